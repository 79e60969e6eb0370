"""Times the first commit of a daily job when members hold 30 daily partitions, and only one.

    python -m benchmarks.speed.daily_window DATA_DIR WORK_DIR [CHECKOUT ...] [--repeats 3]

The rows of each member are divided into days under WORK_DIR. For each window and checkout in turn,
a new deployment runs a first job and two more. Before each of those, the window moves by a day:

- `prepared`: the job is submitted IDLE_SECONDS after the new day's files.
- `at_once`: it is submitted right after them, so the members read them during the job.
"""

import argparse
import asyncio
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from benchmarks.local_deployment import run_deployment
from fedauc.data.partitions.loading import find_holdout, list_member_files
from fedauc.protocol.job import JobSpec

WINDOW_DAY_COUNTS = 1, 30
IDLE_SECONDS = 15
DELAYS = {"prepared": IDLE_SECONDS, "at_once": 0}
DAY_COUNT = max(WINDOW_DAY_COUNTS) + len(DELAYS)


def write_days(data_directory: Path, days_directory: Path) -> None:
    def write_member(name: str, source: Path) -> None:
        table = pq.read_table(source)
        (days_directory / name).mkdir(parents=True)
        for day in range(DAY_COUNT):
            rows = table.take(np.arange(day, len(table), DAY_COUNT))
            pq.write_table(rows, days_directory / name / f"{day}.parquet", compression="zstd")

    files = list_member_files(data_directory)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        list(executor.map(write_member, files, files.values()))


def move_window(days_directory: Path, members_directory: Path, days: range) -> None:
    for member in days_directory.iterdir():
        directory = members_directory / member.name
        shutil.rmtree(directory / f"day={days[0] - 1:02}", ignore_errors=True)
        for day in days:
            if not (partition := directory / f"day={day:02}").exists():
                partition.mkdir(parents=True)
                (partition / "rows.parquet").hardlink_to(member / f"{day}.parquet")


async def measure_jobs(arguments: argparse.Namespace, directory: Path) -> dict[str, float]:
    def set_first_day(day: int) -> None:
        days = range(day, day + arguments.window)
        move_window(arguments.work_directory / "days", directory / "data" / "members", days)

    set_first_day(0)
    shutil.copy(find_holdout(arguments.data_directory), directory / "data")
    (directory / "run").mkdir()
    worker_count = max(1, len(os.sched_getaffinity(0)) // 8)
    async with run_deployment(
        directory / "run", directory / "data", JobSpec(), worker_count
    ) as deployment:

        async def run_job() -> float:
            start_time = time.monotonic()
            job = await deployment.submit_job(round_count=1)
            await deployment.wait_for_version(job.start_version + 1)
            seconds = time.monotonic() - start_time
            (version,) = (await deployment.client.get_progress(job.job_id, 0)).versions
            if version.participant_count < len(list_member_files(directory / "data")):
                raise RuntimeError(f"only {version.participant_count} members took part")
            return round(seconds, 2)

        results = {"first_job": await run_job()}
        for day, (name, delay_seconds) in enumerate(DELAYS.items(), start=1):
            await asyncio.sleep(IDLE_SECONDS - delay_seconds)
            set_first_day(day)
            await asyncio.sleep(delay_seconds)
            results[name] = await run_job()
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("checkouts", type=Path, nargs="*", default=[Path()])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--window", type=int, help="Measure one deployment, in this process.")
    arguments = parser.parse_args()
    directories = arguments.data_directory.absolute(), arguments.work_directory.absolute()
    if not (directories[1] / "days").exists():
        write_days(directories[0], directories[1] / "days")
    if arguments.window:
        with tempfile.TemporaryDirectory(dir=directories[1]) as directory:
            results = asyncio.run(measure_jobs(arguments, Path(directory)))
        print(json.dumps({"checkout": Path.cwd().name, "window": arguments.window, **results}))
        return
    for window in WINDOW_DAY_COUNTS * arguments.repeats:
        for checkout in map(Path.resolve, arguments.checkouts):
            command = [sys.executable, __file__, *directories, f"--window={window}"]
            environment = os.environ | {"PYTHONPATH": f"{checkout}:{checkout / 'src'}"}
            subprocess.run(command, cwd=checkout, env=environment, check=True)


if __name__ == "__main__":
    main()
