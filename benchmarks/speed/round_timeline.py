"""Show where the time of a round goes, from the outputs of `fedauc simulate`.

    python -m benchmarks.speed.round_timeline RUN_DIR

Each figure is a median over the rounds, in milliseconds. The leader's phases add up to the commit
gap. Member times count from the first member's receipt of the round's model.
"""

import argparse
from collections import defaultdict
from pathlib import Path

import numpy as np

from fedauc.simulation.checker.events import ModelReceived, UpdateSent, read_events
from fedauc.simulation.report import read_report
from fedauc.simulation.run_directory import HISTORY_FILE, REPORT_FILE

PERCENTILES = (10, 50, 90, 99, 100)


def print_timeline(run_directory: Path) -> None:
    versions = read_report(run_directory / REPORT_FILE).versions
    gaps = 1000 * np.diff([version.seconds for version in versions])
    first = versions[0]
    print(
        f"first commit {first.seconds:.2f} s, of which the first round's collect phase "
        f"{first.phase_seconds['collect']:.2f} s; gap {np.median(gaps):.1f}, "
        f"p99 {np.percentile(gaps, 99):.1f}"
    )
    print("gaps:", *(f"{gap:.0f}" for gap in gaps))
    phases = {
        name: 1000 * np.median([version.phase_seconds[name] for version in versions[1:]])
        for name in first.phase_seconds
    }
    print("leader:", ", ".join(f"{name} {value:.1f}" for name, value in phases.items()))

    model_times, update_times = defaultdict(list), defaultdict(list)
    for event in read_events(run_directory / HISTORY_FILE):
        if isinstance(event, ModelReceived):
            model_times[event.version].append(event.time)
        elif isinstance(event, UpdateSent):
            update_times[event.base_version].append(event.time)
    for name, times in (("model received", model_times), ("update sent", update_times)):
        offsets = [
            np.percentile(times[version], PERCENTILES) - min(model_times[version])
            for version in update_times
        ]
        cells = zip(PERCENTILES, 1000 * np.median(offsets, axis=0), strict=True)
        print(f"{name}:", ", ".join(f"p{percentile} {value:.1f}" for percentile, value in cells))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    print_timeline(parser.parse_args().run_directory)
