"""Measure the commit gap across a kill, a pause and a partition of the leader.

    python -m benchmarks.faults.failover DATA_DIR [--trials 20] [--actions kill pause partition]

Each action gets one `fedauc simulate` run with a fault every `--interval` versions. A trial's gap
is the longest time between two commits from its fault to the next one, so it includes any stall
when the old leader returns. The interval must give that replica time to restart and catch up.
The exit status is 1 if a gap exceeds `--limit`.
"""

import argparse
import statistics
import sys
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

import tomli_w

from benchmarks.speed.time_to_target import run_simulate
from fedauc.simulation.report import Report

ACTIONS = ["kill", "pause", "partition"]
WARMUP_VERSION_COUNT = 20


def compute_trial_gaps(report: Report, fault_versions: range) -> list[float]:
    gaps = {new.version: new.seconds - old.seconds for old, new in pairwise(report.versions)}
    return [
        max(gaps[version + offset + 1] for offset in range(fault_versions.step))
        for version in fault_versions
    ]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="Other options, such as --replicas, go to `fedauc simulate`.",
        allow_abbrev=False,
    )
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("--actions", nargs="+", choices=ACTIONS, default=ACTIONS)
    parser.add_argument("--interval", type=int, default=120, help="versions between two faults")
    parser.add_argument("--duration", type=float, default=2.5, help="seconds that a fault lasts")
    parser.add_argument("--limit", type=float, default=2.0, help="the longest accepted gap")
    arguments, simulate_options = parser.parse_known_args()
    if arguments.duration <= arguments.limit:
        parser.error("--duration must exceed --limit, or the old leader's return can end a gap")

    round_count = WARMUP_VERSION_COUNT + arguments.trials * arguments.interval
    fault_versions = range(WARMUP_VERSION_COUNT, round_count, arguments.interval)
    max_gap = 0.0
    for action in arguments.actions:
        fault = {"action": action, "target": "leader", "duration_seconds": arguments.duration}
        faults = [fault | {"at_version": version} for version in fault_versions]
        with TemporaryDirectory() as directory:
            scenario_path = Path(directory, "scenario.toml")
            scenario_path.write_text(tomli_w.dumps({"fault": faults}))
            options = ["--scenario", scenario_path, "--rounds", round_count, "--no-audit"]
            report = run_simulate(arguments.data_directory, [*options, *simulate_options])
        gaps = compute_trial_gaps(report, fault_versions)
        max_gap = max(max_gap, *gaps)
        print(
            f"{action}: {len(gaps)} trials with {report.member_count} members, "
            f"median {statistics.median(gaps):.2f} s, maximum {max(gaps):.2f} s, "
            f"{report.election_count} elections\n  " + " ".join(f"{gap:.2f}" for gap in gaps),
            flush=True,
        )
    sys.exit(max_gap > arguments.limit)


if __name__ == "__main__":
    main()
