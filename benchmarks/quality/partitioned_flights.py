"""Retrain on a real local deployment whose data is Hive-partitioned directories of flights.

    python examples/flights/prepare.py DATA_DIRECTORY
    python -m benchmarks.quality.partitioned_flights DATA_DIRECTORY OUTPUT_DIRECTORY

Each airport is a member process that reads `flights/origin=<airport>/`. The first job has the
partitions of January to November. Then December's arrive, and the second job is a warm start.
"""

import argparse
import json
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.quality.week.deployment import Deployment

AIRPORTS = ("EWR", "JFK", "LGA")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    directory = arguments.output_directory.absolute()
    holdout_path = arguments.data_directory.absolute() / "holdout.parquet"
    tables = {
        "flights": pq.read_table(arguments.data_directory / "members"),
        "holdout": pq.read_table(holdout_path),
    }
    with ExitStack() as stack:
        deployment = Deployment(directory, stack)
        job = 'holdout = "holdout"\nhas_immutable_rows = true\n'
        for airport in AIRPORTS:
            deployment.run_script(f"fedauc enroll consortium {(name := airport.lower())}")
            deployment.start_member(name, directory / f"flights/origin={airport}")
        for months in (pc.field("month") < 12, pc.field("month") == 12):
            for name, table in tables.items():
                pq.write_to_dataset(
                    table.filter(months), directory / name, ["origin", "month", "day"]
                )
            (directory / "job.toml").write_text(job)
            deployment.wait_for_members()
            print(deployment.run_script("fedauc job submit job.toml"))
            last_version = json.loads(deployment.run_script("fedauc history --json"))[-1]
            job += f"warm_start_version = {last_version['version']}\n"
        deployment.run_script(
            """fedauc export --output model.safetensors
            fedauc predict model.safetensors holdout --output directory.parquet
            fedauc predict model.safetensors "$HOLDOUT" --output file.parquet""",
            HOLDOUT=holdout_path,
        )
    paths = directory / "directory.parquet", directory / "file.parquet"
    first, second = (np.sort(pq.read_table(path)["score"]) for path in paths)
    print(f"Largest score difference, directory against file: {abs(first - second).max():.1g}")


if __name__ == "__main__":
    main()
