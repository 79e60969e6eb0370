"""Times a member's job on a window of many small files, in each kind of source.

    python -m benchmarks.speed.storage_window [--files 3000] [--delay-ms 20]

SeaweedFS's `weed` must be on PATH. A proxy in another process adds the delay to each request.
"""

import argparse
import multiprocessing
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from multiprocessing.connection import Connection
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import pyarrow as pa

from fedauc.data.partitions.loading import count_member_rows
from fedauc.data.storage import base
from fedauc.data.storage.locations import parse_location
from testing.s3_server import run_s3_server
from testing.stored_tables import ParquetDirectory
from testing.window_bank import WindowBank

FILES_PER_DAY = 100


def write_days(directory: ParquetDirectory, bank: WindowBank, days: range, is_delta: bool) -> None:
    tables = {(day, part): bank.draw_table() for day in days for part in range(FILES_PER_DAY)}
    if is_delta:
        from deltalake import write_deltalake

        table = pa.concat_tables(
            table.append_column("day", pa.repeat(day, len(table))).append_column(
                "part", pa.repeat(part, len(table))
            )
            for (day, part), table in tables.items()
        )
        location = parse_location(directory.source)
        options = {"storage_options": location.store.get_delta_options(), "mode": "append"}
        write_deltalake(location.name, table, partition_by=["day", "part"], **options)
    else:
        names = [f"day={day:03}/{part}.parquet" for day, part in tables]
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(directory.write_file, names, tables.values()))
    time.sleep(base.TIMESTAMP_RESOLUTION_SECONDS + 1)


def serve_proxy(url: str, delay_seconds: float, connection: Connection) -> None:
    directory = ParquetDirectory(url)
    with directory.run_proxy() as proxy:
        proxy.delay_seconds = delay_seconds
        connection.send(directory.source)
        signal.pause()


def time_source(kind: str, root: Path, url: str, day_count: int, delay_seconds: float) -> None:
    directory = ParquetDirectory(url.format(prefix=kind) if "s3" in kind else str(root / "data"))
    with ExitStack() as stack:
        writer = ParquetDirectory(directory.source)
        if "s3" in kind and delay_seconds:
            context = multiprocessing.get_context("spawn")
            receiver, sender = context.Pipe()
            arguments = directory.source, delay_seconds, sender
            (process := context.Process(target=serve_proxy, args=arguments)).start()
            stack.callback(process.kill)
            directory.source = receiver.recv()
        bank = WindowBank(root, day_count=0, data=directory.source)

        def time_step(name: str, step: Callable[[], object]) -> None:
            start, cpu_start = time.perf_counter(), time.process_time()
            step()
            seconds, cpu_seconds = time.perf_counter() - start, time.process_time() - cpu_start
            print(f"{kind:12}{name:22}{seconds:7.2f} s{cpu_seconds:7.2f} CPU s", flush=True)

        write_days(writer, bank, range(day_count), "delta" in kind)
        time_step("first job", bank.run_job)
        bank.loader.prepare_partitions()
        time_step("check between jobs", bank.loader.prepare_partitions)
        write_days(writer, bank, range(day_count, day_count + 1), "delta" in kind)
        time_step("job with a new day", bank.run_job)
        with patch.object(base, "MAX_DOWNLOAD_BYTES", base.MAX_DOWNLOAD_BYTES // 32):
            # As for `predict` or a held-out table, if it is far larger than the limit.
            time_step("one pass", lambda: count_member_rows(directory.source, "label"))
        assert bank.row_count == (day_count + 1) * FILES_PER_DAY * len(bank.draw_table())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=3000)
    parser.add_argument("--delay-ms", type=float, default=0)
    parser.add_argument("--kinds", nargs="+", default=["local", "s3", "local-delta", "s3-delta"])
    arguments = parser.parse_args()
    with TemporaryDirectory() as name, run_s3_server(Path(name)) as url:
        for kind in arguments.kinds:
            (root := Path(name, "members", kind)).mkdir(parents=True)
            day_count = arguments.files // FILES_PER_DAY
            time_source(kind, root, url, day_count, arguments.delay_ms / 1000)


if __name__ == "__main__":
    main()
