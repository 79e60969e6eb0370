"""Writes the `cards` preset: one data directory per day.

A member's file holds its last `WINDOW_DAY_COUNT` days. Each (member, day) has its own random
stream, so a transaction recurs in later files, with its label as known by then. A held-out table
is a separate sample of its day alone.
"""

import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa

from fedauc.data.errors import DataError
from fedauc.data.synthetic.traffic import (
    NEW_COLUMN,
    NEW_COLUMN_DAY,
    PATTERN_INDEXES,
    WINDOW_DAY_COUNT,
    Traffic,
)
from fedauc.data.synthetic.writing import (
    CHUNK_ROW_COUNT,
    MANIFEST_FORMAT_VERSION,
    MANIFEST_NAME,
    SyntheticSettings,
    list_day_directories,
    retire_directories,
    stage_directory,
    write_chunks,
)

MAX_DAY_COUNT = 99
HOLDOUT_ROW_COUNTS = (2000, 200_000)


def write_days(directory: Path, settings: SyntheticSettings, day_count: int) -> None:
    """Write the data directories day_01, day_02 and so on."""
    traffic = create_traffic(settings, day_count)
    with ExitStack() as stack, ThreadPoolExecutor(pa.cpu_count()) as executor:
        paths = [directory / f"day_{day:02d}" for day in range(1, day_count + 1)]
        other_paths = [path for path in list_day_directories(directory) if path not in paths]
        stack.enter_context(retire_directories([directory, *other_paths]))
        day_directories = [stack.enter_context(stage_directory(path)) for path in paths]
        for day, day_directory in enumerate(day_directories, start=1):
            manifest = {
                "format_version": MANIFEST_FORMAT_VERSION,
                "settings": asdict(settings),
                "day": day,
                "compromised_merchants": traffic.merchants.list_compromised_ids(day),
            }
            (day_directory / MANIFEST_NAME).write_text(json.dumps(manifest) + "\n")
            write_member = partial(_write_member, day_directory, traffic, settings.seed, day)
            results = executor.map(write_member, traffic.list_members(day))
            generator = np.random.default_rng([settings.seed, 1, day])
            holdout = draw_sample(traffic, day, day, settings.holdout_row_counts, generator)
            holdout = holdout.drop_columns([NEW_COLUMN] if day < NEW_COLUMN_DAY else [])
            write_chunks(day_directory / "holdout.parquet", iter([holdout]))
            list(results)


def create_traffic(settings: SyntheticSettings, day_count: int) -> Traffic:
    if not 1 <= day_count <= MAX_DAY_COUNT:
        raise DataError(f"{day_count} days: expected 1 to {MAX_DAY_COUNT}")
    return Traffic(
        settings.member_count, settings.row_count, settings.fraud_rate, day_count, settings.seed
    )


def draw_sample(
    traffic: Traffic,
    day: int,
    label_day: float,
    row_counts: tuple[int, int],
    generator: np.random.Generator,
) -> pa.Table:
    """Return `row_counts` rows of the day's members that have label (1, 0) on `label_day`."""
    members = np.array(traffic.list_members(day))
    parts = []
    for label, row_count in zip((1, 0), row_counts, strict=True):
        weights = traffic.compute_expected_counts(day)[members]
        weights[:, -1] *= 1 - label
        if not weights.any():
            raise DataError(f"no member has a fraud row on day {day}; increase the row count")
        while row_count:
            cells = generator.choice(weights.size, row_count, p=weights.ravel() / weights.sum())
            rows, columns = np.unravel_index(cells, weights.shape)
            part = traffic.draw_rows(
                day, label_day, members[rows], PATTERN_INDEXES[columns], generator
            )
            parts.append(part.filter(part["label"].to_numpy() == label))
            row_count -= len(parts[-1])
    return pa.concat_tables(parts).take(generator.permutation(sum(row_counts)))


def _write_member(
    day_directory: Path, traffic: Traffic, seed: int, file_day: int, member: int
) -> None:
    absent_columns = [NEW_COLUMN] if file_day < traffic.new_column_days[member] else []

    def draw_chunks() -> Iterator[pa.Table]:
        for day in range(file_day - WINDOW_DAY_COUNT + 1, file_day + 1):
            generator = np.random.default_rng([seed, 2, member, day + WINDOW_DAY_COUNT])
            counts = generator.poisson(traffic.compute_expected_counts(day)[member])
            patterns = generator.permutation(np.repeat(PATTERN_INDEXES, counts))
            for chunk in np.array_split(patterns, 1 + len(patterns) // CHUNK_ROW_COUNT):
                members = np.broadcast_to(member, chunk.shape)
                table = traffic.draw_rows(day, file_day, members, chunk, generator)
                yield table.drop_columns(absent_columns)

    write_chunks(day_directory / "members" / f"member_{member:04d}.parquet", draw_chunks())
