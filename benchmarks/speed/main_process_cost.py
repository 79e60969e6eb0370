"""Measures the CPU time per round of the leader's main process, which no worker host can share.

    python -m benchmarks.speed.main_process_cost DATA_DIR [--worker-hosts N]

It runs the `fedauc` that PYTHONPATH selects, so two releases can be compared. The first two rounds
are left out. CPU times hold on an oversubscribed machine, and the phase times do not.
"""

import json
import statistics
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import psutil
import typer

from fedauc.protocol.operator_messages import Progress
from fedauc.simulation.runner import run_simulation
from fedauc.simulation.settings import SimulationSettings

SKIPPED_ROUND_COUNT = 2
PART_NAMES = ("event_loop", "other_threads", "local_workers")


def read_cpu_seconds(replica_id: int) -> list[float]:
    """Return the replica's CPU time so far for each of `PART_NAMES`."""
    children = psutil.Process().children()
    (replica,) = (
        item for item in children if item.cmdline()[-1].endswith(f"replicas/{replica_id}")
    )
    threads = {item.id: item.user_time + item.system_time for item in replica.threads()}
    workers = [sum(item.cpu_times()[:2]) for item in replica.children(recursive=True)]
    return [threads.pop(replica.pid), sum(threads.values()), sum(workers)]


def measure_cost(
    data_directory: Path,
    rounds: int = 8,
    workers: int | None = None,
    worker_hosts: int = 0,
    member_processes: int | None = None,
) -> None:
    samples: dict[int, list[float]] = {}

    def take_sample(progress: Progress) -> None:
        if progress.versions and (newest := progress.versions[-1]).version >= SKIPPED_ROUND_COUNT:
            samples[newest.version] = read_cpu_seconds(newest.leader)

    with TemporaryDirectory() as directory:
        settings = SimulationSettings(
            data_directory,
            Path(directory),
            round_count=rounds,
            worker_count=workers,
            member_process_count=member_processes,
            stall_timeout_seconds=600,
            **({"worker_host_count": worker_hosts} if worker_hosts else {}),
        )
        report = run_simulation(settings, take_sample)
    if report.list_problems() or report.election_count:
        raise SystemExit(f"{report.election_count} elections; problems: {report.list_problems()}")
    first, last = min(samples), max(samples)
    milliseconds = 1000 * np.subtract(samples[last], samples[first]) / (last - first)
    versions = report.versions[SKIPPED_ROUND_COUNT:]
    phases = {
        name: round(1000 * statistics.median(item.phase_seconds[name] for item in versions))
        for name in versions[0].phase_seconds
    }
    costs = dict(zip(PART_NAMES, milliseconds.round().tolist(), strict=True))
    print(json.dumps({"members": report.member_count, "cpu_ms": costs, "phase_ms": phases}))


if __name__ == "__main__":
    typer.run(measure_cost)
