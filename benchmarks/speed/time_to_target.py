"""Measure the main job: the time from submission until the held-out AUC stays at its target.

    python -m benchmarks.speed.time_to_target DATA_DIR [--scenario scenario.toml] [--seeds 1 2 3]

The target is the pooled reference minus 0.002, or minus 0.005 with hostile members. The reference
is the entry of pooled_reference.json that has DATA_DIR's name, or `--reference`. Each run is a
`fedauc simulate` process. The exit status is 1 if a run misses the target.

Each seed runs twice: from a plain submission, and from that of a job that was staged before.
Staging saves no work, so its own time is listed too. `--no-staged` omits the second run.
"""

import argparse
import json
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import product
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from benchmarks.target import HONEST_MARGIN, HOSTILE_MARGIN, find_target_index, read_reference_auc
from fedauc.simulation.report import Report, read_report
from fedauc.simulation.run_directory import CLUSTER_DIRECTORY, REPORT_FILE

STAGE_AHEAD_SECONDS = 5  # The members read their rows meanwhile.


def run_simulate(data_directory: Path, options: Sequence[object]) -> Report:
    with open_run(data_directory, options) as run_directory:
        return read_report(run_directory / REPORT_FILE)


@contextmanager
def open_run(data_directory: Path, options: Sequence[object]) -> Iterator[Path]:
    """Yield the directory of a successful run. Exit with the run's own message otherwise."""
    with TemporaryDirectory(prefix="fedauc-benchmark-") as output_directory:
        arguments = ["simulate", data_directory, "--output", output_directory, *options]
        result = subprocess.run(
            [sys.executable, "-m", "fedauc", *map(str, arguments)], capture_output=True, text=True
        )
        if result.returncode:
            sys.exit(result.stderr)
        yield Path(output_directory)


def measure_replica_disk_bytes(run_directory: Path) -> int:
    return max(
        sum(512 * path.stat().st_blocks for path in directory.rglob("*"))
        for directory in run_directory.glob(f"{CLUSTER_DIRECTORY}/deployment/replicas/*")
    )


def measure_run(report: Report, reference_auc: float) -> dict[str, float | None]:
    versions = report.versions
    target_auc = reference_auc - (HOSTILE_MARGIN if report.hostile_members else HONEST_MARGIN)
    index = find_target_index([version.holdout_auc for version in versions], target_auc)
    target_version = None if index is None else versions[index]
    gaps_ms = 1000 * np.diff([version.seconds for version in versions])
    participant_counts = [version.participant_count for version in versions]
    member_round_bytes = (
        report.upload_bytes_per_member_round + report.download_bytes_per_member_round
    )
    return {
        "seed": report.seed,
        "time_to_target_seconds": target_version and target_version.seconds,
        "staging_seconds": report.staging_seconds,
        "rounds_to_target": target_version and target_version.version,
        "target_auc": target_auc,
        "final_auc": versions[-1].holdout_auc,
        "final_recall_at_0_1_percent": versions[-1].recall_at_0_1_percent,
        "round_count": len(versions),
        "first_commit_seconds": versions[0].seconds,
        "job_seconds": versions[-1].seconds,
        "median_commit_gap_ms": np.median(gaps_ms),
        "p99_commit_gap_ms": np.percentile(gaps_ms, 99),
        "max_commit_gap_ms": gaps_ms.max(),
        "mean_participation": np.mean(participant_counts) / report.member_count,
        "min_participation": min(participant_counts) / report.member_count,
        "final_pool_size": versions[-1].pool_size,
        "kilobytes_per_member_round": member_round_bytes / 1e3,
        "peak_memory_gigabytes": report.peak_memory_bytes / 1e9,
        "peak_leader_memory_gigabytes": report.peak_leader_memory_bytes / 1e9,
        "election_count": report.election_count,
        "excluded_member_count": len(report.excluded_members),
    }


def print_runs(runs: list[dict[str, float | None]]) -> None:
    for name in runs[0]:
        cells = ("missed" if run[name] is None else f"{run[name]:.6g}" for run in runs)
        print(f"{name:30}" + "".join(f"{cell:>12}" for cell in cells))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="Other options, such as --scenario and --replicas, go to `fedauc simulate`.",
        allow_abbrev=False,
    )
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--reference", type=float, help="the pooled reference AUC")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="one run each")
    parser.add_argument("--json", action="store_true", help="print the figures as JSON")
    parser.add_argument("--staged", action=argparse.BooleanOptionalAction, default=True)
    arguments, simulate_options = parser.parse_known_args()
    reference_auc = arguments.reference
    if reference_auc is None:
        reference_auc = read_reference_auc(arguments.data_directory, "--reference")

    runs = []
    clocks = [[], ["--stage-ahead", STAGE_AHEAD_SECONDS]][: 1 + arguments.staged]
    for clock_options, seed in product(clocks, arguments.seeds):
        # Logging every payload would be part of the measured time; `--audit` turns it back on.
        options = ["--seed", seed, "--no-audit", *clock_options, *simulate_options]
        with open_run(arguments.data_directory, options) as run_directory:
            run = measure_run(read_report(run_directory / REPORT_FILE), reference_auc)
            run["replica_disk_mebibytes"] = measure_replica_disk_bytes(run_directory) / 2**20
        runs.append(run)
    if arguments.json:
        print(json.dumps(runs, indent=1))
    else:
        print_runs(runs)
    sys.exit(any(run["time_to_target_seconds"] is None for run in runs))


if __name__ == "__main__":
    main()
