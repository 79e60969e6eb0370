"""Run jobs on limited links, in the deterministic simulator and through `fedauc simulate`.

    fedauc synth DATA_DIR --members 1000 --rows 2000000 --fraud-rate 0.02
    python -m benchmarks.faults.slow_links DATA_DIR [--cases 1000:10:5]

The upload ratio is the members' bytes per accepted update, relative to a run on unlimited links.
A failover ends at the next election in the deterministic simulator, whose leader falls silent
right after the job. In `simulate` it ends at the next commit, on unlimited links.
The exit status is 1 after an election, an upload ratio over 1.2 or a failover of over 3 s.
"""

import argparse
import sys
from concurrent.futures import Future, ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import pyarrow.parquet as pq
import tomli_w

from benchmarks.faults.failover import compute_trial_gaps
from benchmarks.speed.time_to_target import open_run
from fedauc.data.storage.sources import find_holdout
from fedauc.simulation.report import Report, read_report
from fedauc.simulation.run_directory import CLUSTER_DIRECTORY, REPORT_FILE
from testing.deterministic.overload import OverloadResult, run_overload_job

CASES = ["1000:1000:2", "1000:100:3", "1000:20:3", "1000:10:5", "1000:5:3", "100:1:3"]
ROUND_COUNT = 2
HOLDOUT_STRIDE = 30  # At 1 Mbit/s, replicating the whole table would take 10 minutes.
FAILOVER_MEMBER_COUNT, FAULT_VERSIONS = 100, range(10, 310, 100)
MAX_UPLOAD_RATIO, MAX_FAILOVER_SECONDS = 1.2, 3.0


def simulate_job(
    data_directory: Path, member_count: int, scenario: dict[str, object], *options: object
) -> tuple[Report, int]:
    """Return the report, and the number of masking epochs."""
    with TemporaryDirectory() as name:
        directory, scenario_path = Path(name), Path(name, "scenario.toml")
        scenario_path.write_text(tomli_w.dumps(scenario))
        holdout = pq.read_table(find_holdout(data_directory))
        pq.write_table(holdout[::HOLDOUT_STRIDE], directory / "holdout.parquet")
        (directory / "members").mkdir()
        for path in sorted((data_directory / "members").iterdir())[:member_count]:
            (directory / "members" / path.name).symlink_to(path.resolve())
        with open_run(directory, ["--scenario", scenario_path, *options]) as run_directory:
            paths = run_directory.glob(f"{CLUSTER_DIRECTORY}/replica-*.log")
            logs = "".join(path.read_text() for path in paths)
            report = read_report(run_directory / REPORT_FILE)
    if report.election_count and not report.faults:
        print(logs, file=sys.stderr)
    return report, 1 + logs.count("new masking epoch")


def compute_bytes_per_update(report: Report) -> float:
    byte_count = report.upload_bytes_per_member_round * report.member_count * len(report.versions)
    return byte_count / sum(version.participant_count for version in report.versions)


def run_limited_job(
    data_directory: Path, update_bytes: float, seed: int, megabits: int, member_count: int
) -> OverloadResult:
    options = "--rounds", ROUND_COUNT, "--seed", seed
    report, epoch_count = simulate_job(
        data_directory, member_count, {"replica_megabits_per_second": megabits}, *options
    )
    return OverloadResult(
        report.versions[-1].seconds - report.versions[-2].seconds,
        report.election_count,
        epoch_count,
        compute_bytes_per_update(report) / update_bytes,
        min(version.participant_count for version in report.versions),
        failover_seconds=0,
    )


def measure_failover(data_directory: Path, action: str) -> list[float]:
    fault = {"action": action, "target": "leader", "duration_seconds": MAX_FAILOVER_SECONDS + 1}
    faults = [fault | {"at_version": version} for version in FAULT_VERSIONS]
    options = "--rounds", FAULT_VERSIONS.stop, "--no-audit"
    report, _ = simulate_job(data_directory, FAILOVER_MEMBER_COUNT, {"fault": faults}, *options)
    return compute_trial_gaps(report, FAULT_VERSIONS)


def print_row(label: str, futures: list[Future[OverloadResult]]) -> bool:
    """Return whether every run was within the limits."""
    results = [future.result() for future in futures]
    worst = OverloadResult(*map(max, zip(*results, strict=True)))
    failover = f"{worst.failover_seconds:.2f}" if worst.failover_seconds else ""
    print(
        f"| {label} | {len(results)} | {worst.round_seconds:.1f} "
        f"| {sum(item.election_count for item in results)} "
        f"| {sum(item.epoch_count - 1 for item in results)} "
        f"| {worst.upload_ratio:.3f} | {failover} |",
        flush=True,
    )
    return (
        not worst.election_count
        and worst.upload_ratio <= MAX_UPLOAD_RATIO
        and worst.failover_seconds <= MAX_FAILOVER_SECONDS
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--cases", nargs="+", default=CASES, metavar="MEMBERS:MEGABITS:RUNS")
    parser.add_argument("--first-seed", type=int, default=300)
    parser.add_argument("--processes", type=int, default=1, help="simultaneous jobs")
    arguments = parser.parse_args()
    directory, outcomes = arguments.data_directory, []
    cases = [tuple(map(int, case.split(":"))) for case in arguments.cases]
    update_bytes = {
        count: compute_bytes_per_update(
            simulate_job(directory, count, {}, "--rounds", ROUND_COUNT)[0]
        )
        for count in {case[0] for case in cases}
    }
    print(
        "| Simulator | Members | Mbit/s | Runs | Round, s | Elections | New epochs | Upload ratio "
        "| Failover, s |\n" + "|---" * 9 + "|"
    )
    with ProcessPoolExecutor(arguments.processes) as executor:
        rows = {}
        for count, megabits, run_count in cases:
            seeds = range(arguments.first_seed, arguments.first_seed + run_count)
            rows[f"`simulate` | {count:,} | {megabits:,}"] = [
                executor.submit(
                    run_limited_job, directory, update_bytes[count], seed, megabits, count
                )
                for seed in seeds
            ]
            rows[f"Deterministic | {count:,} | {megabits:,}"] = [
                executor.submit(run_overload_job, seed, megabits, count, ROUND_COUNT)
                for seed in seeds
            ]
        outcomes += [print_row(label, futures) for label, futures in rows.items()]
    for action in ("kill", "pause"):
        gaps = measure_failover(directory, action)
        print(f"`simulate`, {action} of the leader:", *(f"{gap:.2f} s" for gap in gaps), flush=True)
        outcomes.append(max(gaps) <= MAX_FAILOVER_SECONDS)
    sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()
