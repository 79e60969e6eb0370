"""Runs 380 days of docs/operators/runbook.md on three replicas, an archive and member processes.

    python -m benchmarks.faults.year [--day-step 1]

A bank joins and one leaves, a replica is replaced, every certificate reaches its expiry, and the
tables expire after 90 days. The check fails with an exception, and prints its measurements as JSON.
"""

import os
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

import typer


def start_year(day_step: int = 1) -> None:
    """Each process needs the clock from its start, so the operator is a new one too."""
    with TemporaryDirectory() as directory:
        (clock_path := Path(directory) / "clock").write_bytes(bytes(8))
        paths = Path(__file__).with_name("clock"), Path(__file__).parents[3]
        variables = {
            "PYTHONPATH": os.pathsep.join(map(str, [*paths, *sys.path])),
            "YEAR_CLOCK_FILE": str(clock_path),
            "FEDAUC_OPERATOR": "consortium/operator",
            "OPENBLAS_NUM_THREADS": "1",
        }
        command = [sys.executable, "-m", f"{__package__}.operator_steps", str(day_step)]
        sys.exit(subprocess.run(command, cwd=directory, env=os.environ | variables).returncode)


if __name__ == "__main__":
    typer.run(start_year)
