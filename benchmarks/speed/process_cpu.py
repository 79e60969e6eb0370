"""Run one simulated job, and print the CPU time that each kind of process uses per round.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.speed.process_cpu DATA_DIR [--seed 1]

The first rounds, in which processes load the job, are left out. The round's timeline follows.
"""

import os
from collections import defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import psutil
import typer

from benchmarks.speed.round_timeline import print_timeline
from fedauc.protocol.operator_messages import Progress
from fedauc.simulation.runner import run_simulation
from fedauc.simulation.settings import SimulationSettings

FIRST_VERSION = 3


def read_usage() -> dict[str, np.ndarray]:
    """Return the user and system milliseconds and the page faults of each kind of process."""
    usage: dict[str, np.ndarray] = defaultdict(lambda: np.zeros(3))
    for process in [psutil.Process(), *psutil.Process().children(recursive=True)]:
        arguments, kind = process.cmdline(), "simulator"
        if "fedauc.simulation.member_host" in arguments:
            kind = "members"
        elif "fedauc.coordinator.workers.fork_server" in arguments:
            kind = f"replica {os.getpgid(process.pid)} workers"
        elif "coordinator" in arguments:
            kind = f"replica {os.getpgid(process.pid)} main"
        times = process.cpu_times()
        fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
        usage[kind] += 1000 * times.user, 1000 * times.system, int(fields[7])
    return usage


def measure_job(
    data_directory: Path,
    seed: int = 1,
    rounds: int | None = None,
    workers: int | None = None,
    member_processes: int | None = None,
) -> None:
    samples: dict[int, dict[str, np.ndarray]] = {}  # By version.

    def sample_usage(progress: Progress) -> None:
        job = progress.status.job
        if job.last_version >= FIRST_VERSION and (not samples or job.state != "running"):
            samples[job.last_version] = read_usage()

    with TemporaryDirectory(prefix="fedauc-benchmark-") as directory:
        settings = SimulationSettings(
            data_directory,
            Path(directory),
            round_count=rounds,
            seed=seed,
            worker_count=workers,
            member_process_count=member_processes,
        )
        last = run_simulation(settings, sample_usage).versions[-1]
        start, end = min(samples), max(samples)
        for kind, usage in sorted(samples[end].items()):
            user, system, fault_count = (usage - samples[start][kind]) / (end - start)
            print(f"{kind}: user {user:.0f} ms, system {system:.0f} ms, {fault_count:.0f} faults")
        print_timeline(Path(directory))
    print(f"{last.version} rounds in {last.seconds:.2f} s, AUC {last.holdout_auc:.4f}")


if __name__ == "__main__":
    typer.run(measure_job)
