"""Shows a job's progress: a live bar on a terminal, and a line every few versions elsewhere."""

import time
from typing import Self

from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, TextColumn, TimeElapsedColumn
from rich.progress import Progress as ProgressBar

from fedauc.errors import escape_text
from fedauc.pki.identity import DEFAULT_MODEL
from fedauc.protocol.operator_messages import Job, JobStatus, Progress, VersionSummary
from fedauc.rounds.policy.quorum import join_names

MAX_LISTED_MEMBERS = 10
LINES_PER_JOB = 10
ROUNDS_PER_LINE = 5  # For a job whose round count is not known in advance.
FIRST_ROUND_GRACE_SECONDS = 15  # Until then, members are expected to be reading their files.


class JobProgress:
    def __init__(self) -> None:
        self._console = Console(
            stderr=True, markup=False, highlight=False, emoji=False, soft_wrap=True
        )
        self._bar = ProgressBar(
            BarColumn(bar_width=20),
            MofNCompleteColumn(),
            TimeElapsedColumn(),
            TextColumn("{task.description}", markup=False),
            console=self._console,
            refresh_per_second=4,
            disable=not self._console.is_terminal,
        )
        self._task = self._bar.add_task("members are reading their files", total=None)
        self._printed_notes: set[str] = set()
        self._first_update_time: float | None = None

    def __enter__(self) -> Self:
        self._bar.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        if not self._bar.disable:
            self._bar.stop()

    def show_progress(self, progress: Progress) -> None:
        status, job = progress.status, progress.status.job
        for column, reason in () if job.evaluated_version else job.ignored_columns.items():
            self._print_once(f"column {column!r} is not a feature: {reason}")
        if job.state != "failed":  # The reason of a failed job already quotes a decline.
            for note in describe_declines(status):
                self._print_once(note)
        self._first_update_time = self._first_update_time or time.monotonic()
        if status.waiting_reason and not progress.versions:
            self._bar.update(self._task, description=describe_wait(status))
            is_overdue = time.monotonic() - self._first_update_time > FIRST_ROUND_GRACE_SECONDS
            if self._bar.disable and (
                is_overdue or job.last_version > job.start_version or job.state == "queued"
            ):
                self._print_once(describe_wait(status), key=status.waiting_reason)
        for summary in progress.versions:
            round_number = summary.version - job.start_version
            description = describe_version(summary)
            if summary.stage == "boosting":
                self._print_once(f"boosting from version {summary.version}", key="boosting")
            if summary.is_screened_by_helper:
                self._print_once(describe_two_replica_screening(summary), key="two replicas")
            total = None if job.may_stop_early else job.round_count
            self._bar.update(
                self._task, total=total, completed=round_number, description=description
            )
            interval = max(1, total // LINES_PER_JOB) if total else ROUNDS_PER_LINE
            if self._bar.disable and round_number % interval == 0:
                count = f"{round_number}/{total}" if total else round_number
                self._console.print(f"round {count}  {description}")

    def _print_once(self, note: str, key: str = "") -> None:
        if (key := key or note) not in self._printed_notes:
            self._printed_notes.add(key)
            self._console.print(note)


def describe_job(status: JobStatus) -> list[str]:
    job = status.job
    model = "" if job.model_name == DEFAULT_MODEL else f" of model {job.model_name}"
    line = f"job {job.job_id} ({job.name}){model} {job.state}"
    total = "" if job.may_stop_early else f" of {job.round_count}"
    if not job.evaluated_version:
        line += f", {job.last_version - job.start_version}{total} rounds"
    if job.last_version > job.start_version:
        line += f", newest version {job.last_version}"
    lines = [escape_text(f"{line}: {job.reason}" if job.reason else line)]
    if status.waiting_reason:
        lines.append(describe_wait(status))
    return lines + describe_declines(status)


def describe_promotion(job: Job) -> list[str]:
    if job.promotion is None:
        return []
    version, reason = job.last_version, escape_text(job.promotion.reason)
    if job.promotion.is_unchanged:
        return [f"the promoted model is unchanged: {reason}"]
    if job.promotion.is_promoted:
        return [f"version {version} was promoted: {reason}"]
    option = "" if job.model_name == DEFAULT_MODEL else f" --model {job.model_name}"
    command = f"fedauc promote {version}{option}"
    return [f"version {version} was not promoted: {reason}; `{command}` overrides"]


def describe_version(summary: VersionSummary) -> str:
    rules = f"  rules {summary.rule_count:,}" if summary.stage == "boosting" else ""
    return (
        f"version {summary.version}  AUC {summary.metrics.auc:.4f}  "
        f"members {summary.participant_count}/{summary.member_count}  pool {summary.pool_size:,}"
        + rules
    )


def describe_two_replica_screening(summary: VersionSummary) -> str:
    return (
        f"version {summary.version} was screened in large groups, which weakens screening: no "
        f"third replica reached both leader {summary.leader} and helper {summary.helper}"
    )


def describe_wait(status: JobStatus) -> str:
    if not status.missing_members:
        return status.waiting_reason
    return f"{status.waiting_reason}; missing: {join_names(status.missing_members)}"


def describe_declines(status: JobStatus) -> list[str]:
    declines = sorted(status.declined_members.items())[:MAX_LISTED_MEMBERS]
    return [escape_text(f"{name} cannot take part: {reason}") for name, reason in declines]
