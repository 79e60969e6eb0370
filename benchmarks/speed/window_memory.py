"""Measure the memory and time with which one member samples a window of daily partitions.

    python -m benchmarks.speed.window_memory SCRATCH_DIRECTORY [--rows 1000000000] [--days 30]

The rows have distinct IDs, 16 features and 0.1% fraud. Their features repeat, so the files are
small. The member runs a first job, and a second one after the window has moved by a day.
"""

import argparse
import multiprocessing
import resource
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import read_holdout
from fedauc.deployment.config import MemberConfig, ReplicaAddress
from fedauc.member.data_loader import DataLoader
from fedauc.training.contract.payload import MAX_BATCH_ROWS
from fedauc.training.engine import SAMPLED_ROUND_COUNT

BLOCK_ROW_COUNT, DISTINCT_ROW_COUNT = 1 << 20, 1 << 12
ROW_LIMITS = (SAMPLED_ROUND_COUNT * MAX_BATCH_ROWS,) * 2  # The largest that a job can request.


def write_partition(path: Path, first_id: int, row_count: int, fraud_rate: float = 0.001) -> None:
    generator = np.random.default_rng(first_id)
    features = {f"x{index}": generator.normal(size=DISTINCT_ROW_COUNT) for index in range(14)}
    for name in "channel", "country":
        features[name] = generator.choice(list("ABCDEFGH"), DISTINCT_ROW_COUNT)
    block = pa.table(features).take(np.arange(BLOCK_ROW_COUNT) % DISTINCT_ROW_COUNT)
    schema = block.schema.append(pa.field("id", pa.int64())).append(pa.field("label", pa.bool_()))
    options = {"use_dictionary": list(features), "column_encoding": {"id": "DELTA_BINARY_PACKED"}}
    with pq.ParquetWriter(path, schema, compression="zstd", **options) as writer:
        for start in range(0, row_count, BLOCK_ROW_COUNT):
            rows = block.slice(0, row_count - start)
            ids = first_id + start + np.arange(len(rows))
            labels = generator.random(len(rows)) < fraud_rate
            writer.write_table(pa.table([*rows.columns, ids, labels], schema=schema))


def measure_jobs(directory: Path) -> None:
    holdout = read_holdout(
        directory / "holdout.parquet", "label", FeatureSettings(), id_column="id"
    )
    replicas = [ReplicaAddress("127.0.0.1", 1, 2, 3)]  # It is never dialed.
    config = MemberConfig(directory=directory, cluster_id="", replicas=replicas, data="window")
    loader = DataLoader(config)
    for job_id in 1, 2:
        start_time, start_cpu_time = time.monotonic(), time.process_time()
        checked = loader.load_rows(job_id, "label", holdout.spec, ROW_LIMITS, job_id)
        print(
            f"job {job_id}: {checked.row_counts} rows, "
            f"{len(checked.rows.positive) + len(checked.rows.negative):,} sampled, "
            f"{time.monotonic() - start_time:.0f} s, "
            f"{time.process_time() - start_cpu_time:.0f} CPU-s, "
            f"peak {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MiB",
            flush=True,
        )
        del checked
        if job_id == 1:
            (directory / "0.parquet").replace(directory / "window/0.parquet")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("scratch_directory", type=Path)
    parser.add_argument("--rows", type=int, default=10**9)
    parser.add_argument("--days", type=int, default=30)
    arguments = parser.parse_args()
    day_row_count = arguments.rows // arguments.days
    with tempfile.TemporaryDirectory(dir=arguments.scratch_directory) as name:
        directory = Path(name)
        (directory / "window").mkdir()
        paths = [directory / f"window/{day}.parquet" for day in range(arguments.days)]
        for day, path in enumerate([*paths, directory / "0.parquet"]):
            write_partition(path, day * day_row_count, day_row_count)
        write_partition(directory / "holdout.parquet", 2 * arguments.rows, 50_000, 0.1)
        # A new process does not inherit the writer's peak memory.
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            pool.apply(measure_jobs, [directory])


if __name__ == "__main__":
    main()
