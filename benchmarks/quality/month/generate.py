"""Write the files of a 20-bank card consortium as they stand at the end of one day.

    python -m benchmarks.quality.month.generate DATA_DIR --day 40 [--flat] [--no-incidents]

- members/<bank>/date=YYYY-MM-DD/part-0.parquet: a sliding window of 30 days. With --flat, it is
  members/<bank>.parquet. Unreported fraud has label 0.
- holdout.parquet: a processor's sample of 14 days that ends 8 days earlier, with 980 fraud rows.
- test.parquet: the next day, with final labels and oversampled fraud. Its columns `bank` and
  `pattern` are for evaluation only.

A call for a later day on the same directory deletes expired partitions, adds new ones, and
rewrites those whose labels have changed. The first full window ends on day 29.

| Day | Event |
|---|---|
| 32 | bank-07 joins |
| 33 | `wallet_provisioning` starts at bank-03 and bank-06. holdout.parquet has it from day 41 |
| 34 | Incident: the export of bank-05 stops, while its retention job deletes old partitions |
| 35 | Incident: new partitions of bank-02 have cents, other channel codes and no velocities |
| 37 | Black Friday: three times the legitimate volume, with higher amounts and velocities |
"""

import argparse
import shutil
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.quality.month.features import FeatureGenerator
from benchmarks.quality.month.population import (
    BANKS,
    BLACK_FRIDAY,
    NEW_PATTERN_DAILY_ROWS,
    NEW_PATTERN_DAY,
    PATTERNS,
    Bank,
    Population,
    get_date,
    get_population,
)

WINDOW_DAYS = 30
FIRST_DAY, LAST_DAY = WINDOW_DAYS - 1, 60
JOIN_DAY, EXPORT_FAILURE_DAY, MIGRATION_DAY = 32, 34, 35
JOINING_BANK, STALE_BANK, MIGRATING_BANK = "bank-07", "bank-05", "bank-02"
LABEL_DELAY_PROBABILITIES = [0.25, 0.25, 0.17, 0.12, 0.09, 0.07, 0.05]  # By the delay in days.
UNREPORTED_SHARE = 0.04
HOLDOUT_AGE_DAYS, HOLDOUT_DAYS, HOLDOUT_DAILY_FRAUD, HOLDOUT_DAILY_LEGITIMATE = 8, 14, 70, 7000
TEST_FRAUD_ROWS, TEST_LEGITIMATE_ROWS = 4000, 150_000


@dataclass(frozen=True)
class DaySettings:
    output_directory: Path
    day: int  # The last day of the window.
    seed: int = 0
    is_flat: bool = False
    has_incidents: bool = True
    unlabelled_days: range = range(0)  # On these, the largest bank reports no fraud.


def draw_patterns(
    population: Population, generator: np.random.Generator, bank_indexes: np.ndarray
) -> np.ndarray:
    """Return one established fraud pattern for each entry of `bank_indexes`."""
    draws = generator.random((len(bank_indexes), 1))
    return 1 + (draws > population.bank_pattern_cdf[bank_indexes, :-1]).sum(axis=1)


def generate_partition(
    seed: int, bank: Bank, day: int, current_day: int, has_incidents: bool
) -> pa.Table:
    """Return the rows of `bank` on `day`, with the labels that are known on `current_day`."""
    population, generator = get_population(seed), np.random.default_rng([seed, 1, bank.index, day])
    volume = (
        3.0
        if day == BLACK_FRIDAY
        else [1.0, 0.97, 1.0, 1.03, 1.15, 0.85, 0.65][get_date(day).weekday()]
    )
    fraud_count = generator.poisson(bank.daily_fraud_rows * (1.8 if day == BLACK_FRIDAY else 1))
    new_pattern_count = generator.poisson(
        NEW_PATTERN_DAILY_ROWS.get(bank.name, 0) * (day >= NEW_PATTERN_DAY)
    )
    patterns = generator.permutation(
        np.concatenate(
            [
                np.zeros(generator.poisson(bank.daily_legitimate_rows * volume), int),
                draw_patterns(population, generator, np.full(fraud_count, bank.index)),
                np.full(new_pattern_count, len(PATTERNS) - 1),
            ]
        )
    )
    row_count = len(patterns)
    is_migrated = has_incidents and bank.name == MIGRATING_BANK and day >= MIGRATION_DAY
    columns = FeatureGenerator(
        population, generator, day, np.full(row_count, bank.index), patterns, is_migrated
    ).draw_columns()
    delay = generator.choice(len(LABEL_DELAY_PROBABILITIES), row_count, p=LABEL_DELAY_PROBABILITIES)
    is_reported = (day + delay <= current_day) & (generator.random(row_count) >= UNREPORTED_SHARE)
    is_reported |= bank.name.startswith("investigation")
    return pa.table({**columns, "label": ((patterns > 0) & is_reported).astype(np.int8)})


def generate_sample(
    seed: int, stream: int, day: int, fraud_count: int, legitimate_count: int
) -> pa.Table:
    """Return an independent sample of all banks' traffic on `day`, with final labels."""
    population, generator = get_population(seed), np.random.default_rng([seed, stream, day])
    volumes = np.array([bank.daily_legitimate_rows for bank in BANKS])
    fraud_volumes = np.array(
        [bank.daily_fraud_rows for bank in BANKS]
        + [NEW_PATTERN_DAILY_ROWS.get(bank.name, 0) * (day >= NEW_PATTERN_DAY) for bank in BANKS]
    )
    is_new, fraud_banks = np.divmod(
        generator.choice(len(fraud_volumes), fraud_count, p=fraud_volumes / fraud_volumes.sum()),
        len(BANKS),
    )
    fraud_patterns = np.where(
        is_new, len(PATTERNS) - 1, draw_patterns(population, generator, fraud_banks)
    )
    order = generator.permutation(fraud_count + legitimate_count)
    bank_indexes = np.concatenate(
        [fraud_banks, generator.choice(len(BANKS), legitimate_count, p=volumes / volumes.sum())]
    )[order]
    patterns = np.concatenate([fraud_patterns, np.zeros(legitimate_count, int)])[order]
    return pa.table(
        {
            **FeatureGenerator(population, generator, day, bank_indexes, patterns).draw_columns(),
            "label": (patterns > 0).astype(np.int8),
            "bank": pa.array([bank.name for bank in BANKS]).take(bank_indexes),
            "pattern": pa.array(PATTERNS).take(patterns),
        }
    )


def write_table(table: pa.Table, path: Path) -> None:
    """Replace `path` atomically."""
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_name(f".{path.name}.tmp")
    pq.write_table(table, temporary_path, compression="zstd", row_group_size=65536)
    temporary_path.replace(path)


def write_member(settings: DaySettings, bank: Bank) -> None:
    if bank.name == JOINING_BANK and settings.day < JOIN_DAY:
        return
    is_stale = (
        settings.has_incidents and bank.name == STALE_BANK and settings.day >= EXPORT_FAILURE_DAY
    )
    export_day = EXPORT_FAILURE_DAY - 1 if is_stale else settings.day
    days = range(max(0, settings.day - WINDOW_DAYS + 1), export_day + 1)
    member_path = settings.output_directory / "members" / bank.name

    def get_label_day(day: int) -> int:
        """Return the day up to which the partition has its labels."""
        is_unlabelled = bank.index == 0 and day in settings.unlabelled_days
        return -1 if is_unlabelled else min(export_day, day + len(LABEL_DELAY_PROBABILITIES) - 1)

    def generate_day(day: int) -> pa.Table:
        return generate_partition(
            settings.seed, bank, day, get_label_day(day), settings.has_incidents
        )

    if settings.is_flat:
        tables = list(map(generate_day, days))
        write_table(pa.concat_tables(tables), member_path.with_suffix(".parquet"))
        return
    partition_days = {f"date={get_date(day)}": day for day in days}
    for partition in member_path.glob("date=*"):
        if partition.name not in partition_days:
            shutil.rmtree(partition)
    for name, day in partition_days.items():
        path = member_path / name / "part-0.parquet"
        label_day = str(get_label_day(day)).encode()
        if not path.exists() or pq.read_metadata(path).metadata.get(b"label_day") != label_day:
            table = generate_day(day)
            write_table(table.replace_schema_metadata({b"label_day": label_day}), path)


def write_holdout(settings: DaySettings) -> None:
    last_day = settings.day - HOLDOUT_AGE_DAYS
    tables = [
        generate_sample(settings.seed, 2, day, HOLDOUT_DAILY_FRAUD, HOLDOUT_DAILY_LEGITIMATE)
        for day in range(last_day - HOLDOUT_DAYS + 1, last_day + 1)
    ]
    write_table(
        pa.concat_tables(tables).drop_columns(["bank", "pattern"]),
        settings.output_directory / "holdout.parquet",
    )


def write_test(settings: DaySettings) -> None:
    table = generate_sample(
        settings.seed, 3, settings.day + 1, TEST_FRAUD_ROWS, TEST_LEGITIMATE_ROWS
    )
    write_table(table, settings.output_directory / "test.parquet")


def write_day(settings: DaySettings, process_count: int = 3) -> None:
    with ProcessPoolExecutor(process_count) as executor:
        futures = [executor.submit(write_test, settings), executor.submit(write_holdout, settings)]
        futures += [executor.submit(write_member, settings, bank) for bank in BANKS]
        for future in futures:
            future.result()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--day", type=int, default=40, choices=range(FIRST_DAY, LAST_DAY + 1))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--flat", dest="is_flat", action="store_true")
    parser.add_argument(
        "--incidents", dest="has_incidents", action=argparse.BooleanOptionalAction, default=True
    )
    parser.add_argument("--process-count", type=int, default=3)
    arguments = vars(parser.parse_args())
    process_count = arguments.pop("process_count")
    write_day(DaySettings(**arguments), process_count)


if __name__ == "__main__":
    main()
