"""Measure the time that the loss of the leader or the helper adds to a job on simulated sites.

    python -m benchmarks.faults.failover_cost DATA_DIR --faults 10:kill:leader 35:kill:helper

A fault is VERSION:ACTION:TARGET. Its added time is that of the three rounds from the fault, less
three median rounds of their stage. Leave a replica 10 s between two faults to restart and catch up.
The exit status is 1 if a fault adds more than `--limit`, or if there is a needless election.
"""

import argparse
import statistics
import sys
import tomllib
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

import tomli_w

from benchmarks.speed.stage_profile import print_stages
from benchmarks.speed.time_to_target import open_run
from fedauc.simulation.report import Report, read_report
from fedauc.simulation.run_directory import REPORT_FILE

ROUND_COUNT = 3
OUTAGE_SECONDS = 3.0


def parse_fault(text: str) -> dict[str, object]:
    version, action, target = text.split(":")
    fault = {"at_version": int(version), "action": action, "target": target}
    return fault | {"duration_seconds": OUTAGE_SECONDS}


def print_faults(report: Report) -> float:
    """Return the longest added time."""
    rounds = [(new, new.seconds - old.seconds) for old, new in pairwise(report.versions)]
    max_seconds = 0.0
    for fault in report.faults:
        affected = [item for item in rounds if item[0].seconds > fault.seconds][:ROUND_COUNT]
        stage = affected[-1][0].stage
        median_seconds = statistics.median(gap for item, gap in rounds if item.stage == stage)
        added_seconds = sum(gap - median_seconds for _, gap in affected)
        max_seconds = max(max_seconds, added_seconds)
        slowest, _ = max(affected, key=lambda item: item[1])
        phases = (f"{name} {value:.2f}" for name, value in slowest.phase_seconds.items())
        print(
            f"{fault.action} {fault.target}, {stage}: +{added_seconds:.2f} s; gaps",
            *(f"{gap:.2f}" for _, gap in affected),
            f"({', '.join(phases)})",
        )
    return max_seconds


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="Other options, such as --rounds, go to `fedauc simulate`.",
        allow_abbrev=False,
    )
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--faults", type=parse_fault, nargs="+", required=True)
    parser.add_argument("--scenario", type=Path, default=Path("benchmarks/three_sites.toml"))
    parser.add_argument("--limit", type=float, default=2.0)
    arguments, simulate_options = parser.parse_known_args()
    scenario = tomllib.loads(arguments.scenario.read_text()) | {"fault": arguments.faults}
    with TemporaryDirectory() as directory:
        scenario_path = Path(directory, "scenario.toml")
        scenario_path.write_text(tomli_w.dumps(scenario))
        options = ["--scenario", scenario_path, "--no-audit", *simulate_options]
        with open_run(arguments.data_directory, options) as run_directory:
            print_stages(run_directory, {})
            report = read_report(run_directory / REPORT_FILE)
    max_seconds = print_faults(report)
    leader_fault_count = sum(fault.target == "leader" for fault in report.faults)
    print(f"{report.election_count} elections after {leader_fault_count} faults of the leader")
    sys.exit(max_seconds > arguments.limit or report.election_count > leader_fault_count)


if __name__ == "__main__":
    main()
