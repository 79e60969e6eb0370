"""Show where the time of a round goes in each stage of a simulated job.

Times are in milliseconds, and the leader's phases and the members' times are medians over the
stage's rounds. Member times count from the first member's receipt of the round's model. CPU time is
the mean per round, and the replicas are in descending order of it. The job's first round is left
out, because it includes the members' start.
"""

import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import groupby, pairwise
from pathlib import Path
from threading import Event, Thread

import numpy as np
import psutil

from benchmarks.speed.process_cpu import read_usage
from fedauc.simulation.checker.events import ModelReceived, UpdateSent, read_events
from fedauc.simulation.report import read_report
from fedauc.simulation.run_directory import HISTORY_FILE, REPORT_FILE

SAMPLE_INTERVAL_SECONDS = 2.0

CpuSamples = dict[float, dict[str, np.ndarray]]  # By the history's time, then by kind of process.


@contextmanager
def sample_cpu_usage() -> Iterator[CpuSamples]:
    samples: CpuSamples = {}
    stop_event = Event()

    def collect_samples() -> None:
        while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            with suppress(psutil.Error, OSError):  # A process ended during the sample.
                samples[time.time()] = read_usage()

    thread = Thread(target=collect_samples)
    thread.start()
    try:
        yield samples
    finally:
        stop_event.set()
        thread.join()


def format_cpu_usage(samples: CpuSamples, start_time: float, end_time: float, count: int) -> str:
    """Describe the CPU time of each of `count` rounds, for the processes that ran throughout."""
    times = [sample_time for sample_time in samples if start_time <= sample_time <= end_time]
    if len(times) < 2:
        return "not sampled"
    first, last = samples[times[0]], samples[times[-1]]
    round_count = count * (times[-1] - times[0]) / (end_time - start_time)
    values = defaultdict(list)
    for kind in first.keys() & last.keys():
        values[kind.split()[-1]].append((last[kind] - first[kind])[:2].sum() / round_count)
    return ", ".join(
        f"{kind} " + "/".join(f"{value:.0f}" for value in sorted(values[kind], reverse=True))
        for kind in sorted(values)
    )


def print_stages(run_directory: Path, samples: CpuSamples) -> None:
    versions = read_report(run_directory / REPORT_FILE).versions
    model_times, update_times = defaultdict(list), defaultdict(list)  # By base version.
    for event in read_events(run_directory / HISTORY_FILE):
        if isinstance(event, ModelReceived):
            model_times[event.version].append(event.time)
        elif isinstance(event, UpdateSent):
            update_times[event.base_version].append(event.time)
    for stage, group in groupby(pairwise(versions), key=lambda pair: pair[1].stage):
        parents, rounds = zip(*group, strict=True)
        gaps = 1000 * np.subtract([v.seconds for v in rounds], [v.seconds for v in parents])
        print(
            f"{stage}: versions {rounds[0].version}-{rounds[-1].version}, "
            f"end {rounds[-1].seconds:.1f} s, held-out AUC {rounds[-1].holdout_auc:.4f}, "
            f"{np.mean([v.participant_count for v in rounds]):.0f} members; "
            f"gap first {gaps[0]:.0f}, median {np.median(gaps):.0f}, max {gaps.max():.0f}"
        )
        phases = (
            f"{name} {1000 * np.median([v.phase_seconds.get(name, 0) for v in rounds]):.0f}"
            for name in rounds[0].phase_seconds
        )
        print(" leader:", ", ".join(phases))
        start_times = {
            v.version: min(model_times[v.version]) for v in parents if update_times[v.version]
        }
        cells = []
        for name, times in (("model received", model_times), ("update sent", update_times)):
            offsets = [
                np.percentile(times[version], (50, 90, 100)) - start_time
                for version, start_time in start_times.items()
            ]
            cells.append(f"{name} " + "/".join(f"{1000 * x:.0f}" for x in np.median(offsets, 0)))
        print(" members p50/p90/max:", ", ".join(cells))
        first, last = min(start_times), max(start_times)
        usage = format_cpu_usage(samples, start_times[first], start_times[last], last - first)
        print(" CPU:", usage)
