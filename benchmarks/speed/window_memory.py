"""Measure the memory and time with which one member samples a window of partitions.

    python -m benchmarks.speed.window_memory SCRATCH_DIRECTORY [--rows 1000000000] [--files 30]
        [--columns 16] [--text-ids] [--row-limit 262144]

The rows have distinct IDs and 0.1% fraud. Their features repeat, so the files are small. The member
prepares its files, runs a short trial and a full job, and a second job after a file was added.
"""

import argparse
import multiprocessing
import os
import re
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from fedauc.data.features.spec import FeatureSettings, FeatureSpec
from fedauc.data.partitions.loading import read_holdout
from fedauc.deployment.config import MemberConfig, ReplicaAddress
from fedauc.member.data_loader import DataLoader
from fedauc.training.contract.payload import MAX_BATCH_ROWS
from fedauc.training.engine import SAMPLED_ROUND_COUNT

BLOCK_ROW_COUNT, MAX_BLOCK_CELL_COUNT, DISTINCT_ROW_COUNT = 1 << 20, 1 << 26, 1 << 12
TRIAL_ROW_LIMIT = 4096


def write_partition(
    path: Path, first_id: int, row_count: int, fraud_rate: float, arguments: argparse.Namespace
) -> None:
    generator = np.random.default_rng(first_id)
    names = (f"x{index}" for index in range(arguments.columns - 2))
    features = {name: generator.normal(size=DISTINCT_ROW_COUNT) for name in names}
    for name in "channel", "country":
        features[name] = generator.choice(list("ABCDEFGH"), DISTINCT_ROW_COUNT)
    block_row_count = min(row_count, BLOCK_ROW_COUNT, MAX_BLOCK_CELL_COUNT // arguments.columns)
    block = pa.table(features).take(np.arange(block_row_count) % DISTINCT_ROW_COUNT)
    id_field = pa.field("id", pa.string() if arguments.text_ids else pa.int64())
    schema = block.schema.append(id_field).append(pa.field("label", pa.bool_()))
    options = {"use_dictionary": list(features), "column_encoding": {"id": "DELTA_BINARY_PACKED"}}
    with pq.ParquetWriter(
        path, schema, compression="zstd", **{} if arguments.text_ids else options
    ) as writer:
        for start in range(0, row_count, block_row_count):
            rows = block.slice(0, row_count - start)
            ids = pa.array(first_id + start + np.arange(len(rows)))
            if arguments.text_ids:
                ids = pc.utf8_lpad(ids.cast(pa.string()), 32, "T")
            labels = generator.random(len(rows)) < fraud_rate
            writer.write_table(pa.table([*rows.columns, ids, labels], schema=schema))


def read_spec(directory: Path) -> FeatureSpec:
    path = directory / "holdout.parquet"
    return read_holdout(path, "label", FeatureSettings(), id_column="id").spec


def measure_jobs(directory: Path, spec: FeatureSpec, row_limit: int) -> None:
    replicas = [ReplicaAddress("127.0.0.1", 1, 2, 3)]  # It is never dialed.
    config = MemberConfig(directory=directory, cluster_id="", replicas=replicas, data="window")
    loader = DataLoader(config)

    def run_job(job_id: int, limit: int) -> str:
        checked = loader.load_rows(job_id, "label", spec, (limit, limit), job_id)
        loader.register_rows(checked)
        loader.prepare_partitions()
        sample_size = len(checked.rows.positive) + len(checked.rows.negative)
        return f"job {job_id}: {checked.row_counts} rows, {sample_size:,} sampled"

    def add_file() -> str:
        (directory / "new.parquet").replace(directory / "window/new.parquet")
        return run_job(3, row_limit)

    for run_step in (
        lambda: loader.prepare_partitions() or "before a job",
        lambda: run_job(1, TRIAL_ROW_LIMIT),
        lambda: run_job(2, row_limit),
        add_file,
    ):
        start_time, start_cpu_time = time.monotonic(), time.process_time()
        description = run_step()
        cache_bytes = sum(path.stat().st_size for path in directory.glob("cache/*"))
        peak_kibibytes = re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[0]
        print(
            f"{description}, {time.monotonic() - start_time:.0f} s, "
            f"{time.process_time() - start_cpu_time:.0f} CPU-s, "
            f"peak {int(peak_kibibytes) >> 10} MiB, cache {cache_bytes >> 20} MiB",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("scratch_directory", type=Path)
    parser.add_argument("--rows", type=int, default=10**9)
    parser.add_argument("--files", type=int, default=30)
    parser.add_argument("--columns", type=int, default=16)
    parser.add_argument("--text-ids", action="store_true", help="of 32 characters")
    max_row_limit = SAMPLED_ROUND_COUNT * MAX_BATCH_ROWS  # The largest that a job can request.
    parser.add_argument("--row-limit", type=int, default=max_row_limit, help="per class")
    arguments = parser.parse_args()
    row_count = arguments.rows // arguments.files
    with tempfile.TemporaryDirectory(dir=arguments.scratch_directory) as name:
        directory = Path(name)
        (directory / "window").mkdir()
        paths = [directory / f"window/{index}.parquet" for index in range(arguments.files)]
        for index, path in enumerate([*paths, directory / "new.parquet"]):
            write_partition(path, index * row_count, row_count, 0.001, arguments)
        write_partition(directory / "holdout.parquet", 3 * arguments.rows, 50_000, 0.1, arguments)
        os.environ.setdefault("ARROW_DEFAULT_MEMORY_POOL", "system")  # As the command does.
        # A new process does not inherit the writer's peak memory.
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            pool.apply(measure_jobs, [directory, read_spec(directory), arguments.row_limit])


if __name__ == "__main__":
    main()
