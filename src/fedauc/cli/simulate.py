"""`fedauc simulate`."""

import signal
import sys
from pathlib import Path
from typing import Annotated

import typer

from fedauc.simulation.settings import DEFAULT_STALL_TIMEOUT_SECONDS, SimulationSettings

MAX_LISTED_PROBLEMS = 5


def simulate_job(
    data_directory: Annotated[
        Path, typer.Argument(metavar="DATA_DIR", help="Holds members/ and the held-out table.")
    ],
    output_directory: Annotated[
        Path, typer.Option("--output", metavar="RUN_DIR", help="For the model and the reports.")
    ],
    replica_count: Annotated[int, typer.Option("--replicas", min=1, max=5, help="1, 3 or 5.")] = 3,
    round_count: Annotated[
        int | None, typer.Option("--rounds", min=1, max=1_000_000, help="Overrides the job file.")
    ] = None,
    seed: Annotated[
        int | None, typer.Option(min=0, max=2**63 - 1, help="For the job and the scenario.")
    ] = None,
    job_path: Annotated[Path | None, typer.Option("--job", help="A job file.")] = None,
    scenario_path: Annotated[
        Path | None, typer.Option("--scenario", help="Delays, hostile members and faults.")
    ] = None,
    worker_count: Annotated[
        int | None, typer.Option("--workers", min=1, max=256, help="Per replica and worker host.")
    ] = None,
    worker_host_count: Annotated[
        int, typer.Option("--worker-hosts", min=0, max=32, help="Per replica.")
    ] = 0,
    member_process_count: Annotated[
        int | None, typer.Option("--member-processes", min=1, max=1024)
    ] = None,
    audit: Annotated[
        bool | None,
        typer.Option(help="Recompute each version from logged payloads. Default: with faults."),
    ] = None,
    stall_timeout_seconds: Annotated[
        float, typer.Option("--stall-timeout", min=1, help="Seconds without progress to accept.")
    ] = DEFAULT_STALL_TIMEOUT_SECONDS,
    member_cache: Annotated[
        bool, typer.Option(help="Members sample their files before the job, as real ones do.")
    ] = True,
    stage_ahead_seconds: Annotated[
        float | None,
        typer.Option(
            "--stage-ahead",
            min=0,
            max=3600,
            help="Seconds from `job stage` to the submission.",
        ),
    ] = None,
) -> None:
    """Run a job on a local cluster of real replicas and members, and check its history."""
    # As in the child processes, a user's attack or model can be in the working directory.
    sys.path.append(str(Path.cwd()))
    run_and_summarize(
        SimulationSettings(
            data_directory=data_directory,
            output_directory=output_directory,
            replica_count=replica_count,
            round_count=round_count,
            seed=seed,
            job_path=job_path,
            scenario_path=scenario_path,
            worker_count=worker_count,
            worker_host_count=worker_host_count,
            member_process_count=member_process_count,
            audit=audit,
            stall_timeout_seconds=stall_timeout_seconds,
            has_member_cache=member_cache,
            stage_ahead_seconds=stage_ahead_seconds,
        )
    )


def run_and_summarize(settings: SimulationSettings) -> None:
    from fedauc.cli.job_report import describe_table_findings, summarize_member_problems
    from fedauc.cli.progress import JobProgress
    from fedauc.errors import escape_text
    from fedauc.simulation.processes.watchdog import SimulationError
    from fedauc.simulation.runner import run_simulation

    # Like Ctrl-C, SIGTERM ends the child processes before this one.
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with JobProgress() as progress:
        report = run_simulation(settings, progress.show_progress)
    # The progress display has printed the declines.
    members = [member for member in report.members if member.status != "declined"]
    lines = describe_table_findings(report.table_findings)
    for line in lines + summarize_member_problems(members, "report.json"):
        print(line)
    if report.promotion and not report.promotion.is_promoted:
        print(escape_text(f"The model was not promoted: {report.promotion.reason}"))
    if problems := report.list_problems():
        if (unlisted_count := len(problems) - MAX_LISTED_PROBLEMS) > 0:
            problems[MAX_LISTED_PROBLEMS:] = [f"and {unlisted_count} more in report.json"]
        raise SimulationError("; ".join(problems))
    if report.boosting:
        print(report.boosting.description)
    last = report.versions[-1]
    print(
        f"Committed {len(report.versions)} versions in {last.seconds:.1f} s with "
        f"{report.member_count:,} members. Held-out AUC {last.holdout_auc:.4f}, "
        f"recall at 0.1% false positives {last.recall_at_0_1_percent:.3f}.\n"
        f"Faults: {len(report.faults)}. Violations: {len(report.violations)}. "
        f"Excluded members: {len(report.excluded_members)}. "
        f"Declined members: {len(report.declined_members)}.\n"
        f"{report.margin}\n"
        f"Wrote model.safetensors, report.json, report.html and history.jsonl to "
        f"{settings.output_directory}"
    )
