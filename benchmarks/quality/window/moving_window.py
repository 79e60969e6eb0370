"""Write a window preset with further days, from which each day's job takes its tables.

    python -m benchmarks.quality.window.moving_window PRESET OUTPUT_DIR [--jobs 31] [--scale 0.2]

The patterns drift as much per day as in the preset. Job N has the preset's days plus N. Its test
table, test_N.parquet, has the two days after its held-out table.
"""

import argparse
import dataclasses
import json
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq

from fedauc.data.partitions.loading import list_member_files
from fedauc.data.synthetic.window import writing
from fedauc.data.synthetic.window.events import TableKind, sample_table_events
from fedauc.data.synthetic.window.population import build_population

TEST_DAY_COUNT, TEST_ROW_COUNTS = 2, (30_000, 300_000)
LAYOUT_NAME = "layout.json"


def write_days(
    preset: str, directory: Path, job_count: int, scale: float, test_interval: int, seed: int
) -> None:
    """`scale` multiplies the members' rows, and its square root their count."""
    original = writing.WINDOW_PRESETS[preset].workload
    day_count = original.holdout_days.stop + job_count + TEST_DAY_COUNT
    member_days, holdout_days = (
        range(days.start, days.stop + job_count)
        for days in (original.member_days, original.holdout_days)
    )
    workload = dataclasses.replace(
        original,
        member_days=member_days,
        holdout_days=holdout_days,
        test_days=range(day_count),
        drift_deviation=original.drift_deviation * day_count / original.test_days.stop,
    )
    settings = writing.create_default_settings(preset)
    row_count = settings.row_count * scale * len(member_days) / len(original.member_days)
    member_count = round(settings.member_count * scale**0.5)
    settings = dataclasses.replace(
        settings, row_count=round(row_count), member_count=member_count, seed=seed
    )
    population = build_population(workload, member_count)
    members = writing._sample_member_events(population, settings)
    files = {f"members/{name}.parquet": events for name, events in members.items()}
    factor = len(holdout_days) / len(original.holdout_days)
    counts = tuple(round(factor * count) for count in settings.holdout_row_counts)
    files["holdout.parquet"] = sample_table_events(population, TableKind.HOLDOUT, counts, seed)
    for job_index in range(0, job_count, test_interval):
        first_day = original.holdout_days.stop + job_index
        days = range(first_day, first_day + TEST_DAY_COUNT)
        future = population._replace(workload=dataclasses.replace(workload, holdout_days=days))
        arguments = TableKind.HOLDOUT, TEST_ROW_COUNTS, seed + 100 + job_index
        files[f"test_{job_index}.parquet"] = sample_table_events(future, *arguments)
    (directory / "members").mkdir(parents=True)

    def write_file(index: int, name: str) -> None:
        generator = np.random.default_rng([workload.seed, 2, index, seed])
        writing._write_events(directory / name, preset, population, files[name], generator)

    with ThreadPoolExecutor(writing.MAX_THREAD_COUNT) as executor:
        list(executor.map(write_file, range(len(files)), files))
    (directory / LAYOUT_NAME).write_text(json.dumps({"preset": preset, "job_count": job_count}))


def write_window(source: Path, directory: Path, job_index: int) -> None:
    """Write or replace the members' files and the held-out table of one job."""
    preset = json.loads((source / LAYOUT_NAME).read_text())["preset"]
    workload = writing.WINDOW_PRESETS[preset].workload
    first_time = datetime.fromtimestamp(writing.START_EPOCH_SECONDS, UTC).replace(tzinfo=None)
    (directory / "members").mkdir(parents=True, exist_ok=True)

    def write_table(path: Path) -> None:
        days = workload.holdout_days if path.stem == "holdout" else workload.member_days
        start, end = (first_time + timedelta(day + job_index) for day in (days.start, days.stop))
        time = pc.field("event_time")
        table = pq.read_table(path, filters=(time >= start) & (time < end))
        pq.write_table(table, directory / path.relative_to(source))

    with ThreadPoolExecutor(writing.MAX_THREAD_COUNT) as executor:
        paths = [source / "holdout.parquet", *list_member_files(source).values()]
        list(executor.map(write_table, paths))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("preset", choices=writing.WINDOW_PRESETS)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--jobs", type=int, default=31)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--test-interval", type=int, default=5, help="In jobs.")
    parser.add_argument("--seed", type=int, default=0)
    write_days(*vars(parser.parse_args()).values())


if __name__ == "__main__":
    main()
