"""Prints the time that each fault of `distributed_faults.py` added to a `distributed_job.py` job.

    python -m benchmarks.faults.fault_delays OUTPUT_DIR...   # the operator's and the replicas'

It is the duration of the interrupted round and the next two, less three median rounds.
"""

import bisect
from pathlib import Path

import numpy as np
import typer

from fedauc.simulation.checker.events import FaultInjected, VersionObserved, read_events

AFFECTED_ROUND_COUNT = 3


def print_fault_delays(output_directories: list[Path]) -> None:
    paths = [path for directory in output_directories for path in directory.glob("*.jsonl")]
    events = [event for path in paths for event in read_events(path)]
    commit_times = sorted(event.time for event in events if isinstance(event, VersionObserved))
    expected_seconds = AFFECTED_ROUND_COUNT * np.median(np.diff(commit_times))
    for fault in (event for event in events if isinstance(event, FaultInjected)):
        index = bisect.bisect(commit_times, fault.time) - 1
        if not 0 <= index < len(commit_times) - AFFECTED_ROUND_COUNT:
            print(f"{fault}: too near the start or the end of the job")
            continue
        gaps = np.diff(commit_times[index : index + AFFECTED_ROUND_COUNT + 1])
        print(f"{fault}: added {gaps.sum() - expected_seconds:.2f} s; rounds of {gaps.round(2)} s")


if __name__ == "__main__":
    typer.run(print_fault_delays)
