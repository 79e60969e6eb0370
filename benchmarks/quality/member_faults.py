"""Measures how often a member names a mistake in its files, and how often it leaves the rows out.

    python -m benchmarks.quality.member_faults [--first-seed 0] [--seed-count 20]

A bank exports twelve days of 2,000 rows for one job. For the next job, the window moves by one day
and has one mistake. Each cell is the share of seeds with a new finding, then that with a fault.
"""

import argparse
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa

from testing.window_bank import WindowBank, replace_column, set_labels

DAY_COUNT, ROW_COUNT, DAILY_FRAUD_COUNTS = 12, 2000, (6, 30, 150)
LAYOUTS = "dated files", "random names", "one file"


def clear_labels(table: pa.Table) -> pa.Table:
    return set_labels(table, False)


def change_column(name: str, change: Callable) -> Callable[[pa.Table], pa.Table]:
    return lambda table: replace_column(table, name, change(table[name].to_numpy()))


def add_false_labels(table: pa.Table) -> pa.Table:
    return set_labels(table, table["label"].to_numpy() | (table["velocity"].to_numpy() >= 4))


# The indexes of the affected days, and their change.
MISTAKES = {
    "None": ([], clear_labels),
    "An old day loses its labels": ([3], clear_labels),
    "The same, with another row count": ([3], lambda table: clear_labels(table[20:])),
    "The newest five days lose their labels": (range(7, 12), clear_labels),
    "Every day loses its labels": (range(12), clear_labels),
    "14% of a day is wrongly fraud": ([11], add_false_labels),
    "A day's labels are inverted": ([11], change_column("label", np.logical_not)),
    "A day's labels are offset by a row": ([11], change_column("label", lambda x: np.roll(x, 1))),
    "A day is in cents": ([11], change_column("amount", lambda amounts: 100 * amounts)),
    "A day's amounts are negated": ([11], change_column("amount", np.negative)),
    "The previous export in another order": (range(12), lambda table: table[::-1]),
}


def export_days(bank: WindowBank, days: list[pa.Table], first_day: int, layout: str) -> None:
    if layout == "one file":
        tables = {"window": pa.concat_tables(days)}
    elif layout == "random names":
        tables = {f"part-{bank.generator.integers(10**6)}": table for table in days}
    else:
        tables = {f"day-{day:02}": table for day, table in enumerate(days, first_day)}
    bank.count_excluded_rows(tables)


def run_case(mistake: str, layout: str, fraud_count: int, seed: int) -> tuple[bool, bool]:
    indexes, change = MISTAKES[mistake]
    with tempfile.TemporaryDirectory() as directory:
        bank = WindowBank(Path(directory), seed, day_count=0)
        bank.row_ceilings = 18 * fraud_count, 18 * ROW_COUNT  # 1.5 times the window.
        bank.row_limits = 1000, 4000
        counts = bank.generator.poisson(fraud_count, DAY_COUNT + 1)
        days = [bank.draw_table(None, ROW_COUNT, count) for count in counts]
        export_days(bank, days[:-1], 0, layout)
        first_day = 0 if mistake.startswith("The previous export") else 1
        days = days[first_day:][:DAY_COUNT]
        for index in indexes:
            days[index] = change(days[index])
        export_days(bank, days, first_day, layout)
    return not all(item.is_steady for item in bank.report.findings), bool(bank.checked.faults)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=20)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    cases = [(LAYOUTS[0], count) for count in DAILY_FRAUD_COUNTS]
    cases += [(layout, DAILY_FRAUD_COUNTS[1]) for layout in LAYOUTS[1:]]
    print(
        "| Mistake", *(f"{name}, {count} fraud rows a day" for name, count in cases), "", sep=" | "
    )
    print("|---" * (1 + len(cases)) + "|")
    for mistake in MISTAKES:
        rates = (np.mean([run_case(mistake, *case, seed) for seed in seeds], 0) for case in cases)
        cells = ("{:.0%}; {:.0%}".format(*pair) for pair in rates)
        print(f"| {mistake}", *cells, "", sep=" | ", flush=True)


if __name__ == "__main__":
    main()
