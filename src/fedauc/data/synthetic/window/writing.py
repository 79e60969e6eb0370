"""Writes a window preset. Each file has its own random stream, so threads change no output."""

import json
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from fedauc.data.synthetic.window import cards, pilot, transfers
from fedauc.data.synthetic.window.arrays import (
    Columns,
)
from fedauc.data.synthetic.window.events import Events, TableKind, sample_table_events
from fedauc.data.synthetic.window.population import Population, build_population
from fedauc.data.synthetic.window.rows import RowSampler
from fedauc.data.synthetic.window.workload import (
    Workload,
)
from fedauc.data.synthetic.writing import (
    MANIFEST_FORMAT_VERSION,
    MANIFEST_NAME,
    TEST_TABLE_NAME,
    PresetName,
    SyntheticSettings,
    stage_directory,
)

TEST_ROW_COUNTS = 30_000, 1_000_000  # Fraud, legitimate.
CHUNK_ROW_COUNT = 100_000
MAX_THREAD_COUNT = 4  # A chunk of `card_window` takes about 150 MB.
SECONDS_PER_DAY = 86_400
START_EPOCH_SECONDS = 1_772_323_200  # 2026-03-01T00:00:00Z


class WindowPreset(NamedTuple):
    workload: Workload
    build_columns: Callable[[RowSampler], Columns]


WINDOW_PRESETS = {
    "card_window": WindowPreset(cards.WORKLOAD, cards.build_columns),
    "instant_scams": WindowPreset(transfers.WORKLOAD, transfers.build_columns),
    "bank_pilot": WindowPreset(pilot.WORKLOAD, pilot.build_columns),
    "merchant_attacks": WindowPreset(cards.ATTACK_WORKLOAD, cards.build_columns),
}


def create_default_settings(preset: PresetName) -> SyntheticSettings:
    workload = WINDOW_PRESETS[preset].workload
    row_count = workload.fraud_row_count + workload.legitimate_row_count
    return SyntheticSettings(
        preset=preset,
        member_count=workload.member_count,
        row_count=row_count,
        fraud_rate=workload.fraud_row_count / row_count,
    )


def write_window(
    data_directory: Path,
    settings: SyntheticSettings,
    test_row_counts: tuple[int, int] = TEST_ROW_COUNTS,
) -> None:
    """Write the members' files, the held-out and test tables, and the manifest."""
    population = build_population(WINDOW_PRESETS[settings.preset].workload, settings.member_count)
    with stage_directory(data_directory, TEST_TABLE_NAME) as directory:
        members = _sample_member_events(population, settings)
        files = {
            TEST_TABLE_NAME: sample_table_events(
                population, TableKind.TEST, test_row_counts, settings.seed
            ),
            "holdout.parquet": sample_table_events(
                population, TableKind.HOLDOUT, settings.holdout_row_counts, settings.seed
            ),
            **dict(_list_member_files(members, bool(population.workload.mean_label_delay_days))),
        }

        def write_file(index: int, name: str) -> None:
            generator = np.random.default_rng([population.workload.seed, 2, index, settings.seed])
            _write_events(directory / name, settings.preset, population, files[name], generator)

        with ThreadPoolExecutor(min(pa.cpu_count(), MAX_THREAD_COUNT)) as executor:
            list(executor.map(write_file, range(len(files)), files))
        _write_manifest(directory, settings, population, members)


def _sample_member_events(population: Population, settings: SyntheticSettings) -> dict[str, Events]:
    """Return the events by member ID, in the order of the member indexes."""
    fraud_count = round(settings.row_count * settings.fraud_rate)
    row_counts = fraud_count, settings.row_count - fraud_count
    events = sample_table_events(population, TableKind.MEMBERS, row_counts, settings.seed)
    offsets = events.member.searchsorted(np.arange(settings.member_count + 1))
    return {
        f"member_{number:04d}": events.select_rows(slice(offsets[index], offsets[index + 1]))
        for index, number in enumerate(population.member_numbers)
    }


def _list_member_files(members: dict[str, Events], is_daily: bool) -> Iterator[tuple[str, Events]]:
    for name, events in members.items():
        if not (is_daily and len(events.day)):
            yield f"members/{name}.parquet", events
            continue
        for day in np.unique(events.day).tolist():
            date = np.datetime64(START_EPOCH_SECONDS // SECONDS_PER_DAY + day, "D")
            yield f"members/{name}/{date}.parquet", events.select_rows(events.day == day)


def _write_events(
    path: Path,
    preset: PresetName,
    population: Population,
    events: Events,
    generator: np.random.Generator,
) -> None:
    def build_chunk(start: int) -> pa.Table:
        chunk = events.select_rows(slice(start, start + CHUNK_ROW_COUNT))
        rows = RowSampler(population, chunk, generator)
        seconds = START_EPOCH_SECONDS + chunk.day.astype(np.int64) * SECONDS_PER_DAY
        seconds += generator.integers(0, SECONDS_PER_DAY, rows.row_count)
        digits = pa.array(chunk.identifier).cast(pa.string())
        columns = {
            "transaction_id": pc.binary_join_element_wise("t", digits, ""),
            "event_time": pa.array(seconds * 1_000, pa.timestamp("ms")),
            **WINDOW_PRESETS[preset].build_columns(rows),
            "label": chunk.label,
        }
        return pa.table(columns).take(np.argsort(seconds, kind="stable"))

    first_chunk = build_chunk(0)
    path.parent.mkdir(exist_ok=True)
    with pq.ParquetWriter(path, first_chunk.schema, compression="zstd") as writer:
        writer.write_table(first_chunk)
        for start in range(CHUNK_ROW_COUNT, len(events.label), CHUNK_ROW_COUNT):
            writer.write_table(build_chunk(start))


def _write_manifest(
    directory: Path, settings: SyntheticSettings, population: Population, members: dict[str, Events]
) -> None:
    descriptions = {
        name: {
            "kind": "bank" if index < population.banks.bank_count else "unit",
            "fraud_rows": int(np.sum(events.label == 1)),
            "legitimate_rows": int(np.sum(events.label == 0)),
        }
        for index, (name, events) in enumerate(members.items())
    }
    manifest = {
        "format_version": MANIFEST_FORMAT_VERSION,
        "settings": asdict(settings),
        "rare_patterns": {},
        "members": dict(sorted(descriptions.items())),
    }
    (directory / MANIFEST_NAME).write_text(json.dumps(manifest) + "\n")
