"""Prints the time that each fault of `distributed_faults.py` added to a `distributed_job.py` job.

    python -m benchmarks.faults.fault_delays OUTPUT_DIR...   # the operator's and the replicas'

It is the duration of the interrupted round and the next two, less three times the median of
the ten rounds before them. The two stages' rounds differ too much for the whole job's median.
"""

import bisect
from pathlib import Path

import numpy as np
import typer

from fedauc.simulation.checker.events import FaultInjected, VersionObserved, read_events

AFFECTED_ROUND_COUNT, BASELINE_ROUND_COUNT = 3, 10


def print_fault_delays(output_directories: list[Path]) -> None:
    paths = [path for directory in output_directories for path in directory.glob("*.jsonl")]
    events = [event for path in paths for event in read_events(path)]
    commit_times = sorted(event.time for event in events if isinstance(event, VersionObserved))
    for fault in (event for event in events if isinstance(event, FaultInjected)):
        index = bisect.bisect(commit_times, fault.time) - 1
        if not 1 <= index < len(commit_times) - AFFECTED_ROUND_COUNT:
            print(f"{fault}: too near the start or the end of the job")
            continue
        gaps = np.diff(commit_times[index : index + AFFECTED_ROUND_COUNT + 1])
        earlier_gaps = np.diff(commit_times[: index + 1])[-BASELINE_ROUND_COUNT:]
        expected_seconds = AFFECTED_ROUND_COUNT * np.median(earlier_gaps)
        print(f"{fault}: added {gaps.sum() - expected_seconds:.2f} s; rounds of {gaps.round(2)} s")


if __name__ == "__main__":
    typer.run(print_fault_delays)
