"""Checks that the members of a `distributed_job.py` run survive a power loss.

    members   as in `distributed_job.py`, but the history is complete after SIGKILL
    audit     on each member machine: before a power loss, and again before the members restart

Keep DEPLOYMENT on the disk that loses its unsynced writes, and --output on another.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

import msgspec
import typer

from benchmarks.faults.distributed_job import OutputDirectory, run_members
from benchmarks.faults.distributed_promotions import UNREADABLE_VERSION, identify_model
from benchmarks.faults.summaries import exit_with_summary, summarize_violations
from fedauc.member.consent import CONSENT_FILE
from fedauc.member.data_history import HISTORY_FILE, load_history
from fedauc.member.promoted_model import MODEL_FILE
from fedauc.simulation import member_host
from fedauc.simulation.members.deferred_recording import DeferredRecorder
from fedauc.simulation.recording import Recorder

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)
app.command("members")(run_members)


class ImmediateRecorder(DeferredRecorder):
    def enqueue_call(self, function: Callable[..., object], *arguments: object) -> None:
        super().enqueue_call(function, *arguments)
        self.flush_events()


@contextmanager
def open_unbuffered_recorder(path: Path, log_payloads: bool) -> Iterator[Recorder]:
    payload_path = path.with_suffix(".payloads")
    with path.open("wb", buffering=0) as file, payload_path.open("wb", buffering=0) as payloads:

        def store_payload(payload: bytes) -> tuple[str, int, int]:
            return payload_path.name, payloads.tell(), payloads.write(payload)

        yield Recorder(
            lambda event: file.write(msgspec.json.encode(event) + b"\n"),
            store_payload=store_payload if log_payloads else None,
        )


@app.callback()
def install_recorders(context: typer.Context) -> None:
    context.with_resource(
        mock.patch.multiple(
            member_host, open_recorder=open_unbuffered_recorder, DeferredRecorder=ImmediateRecorder
        )
    )


class MemberFiles(msgspec.Struct, frozen=True):
    consent: bytes
    digest_key: bytes
    newest_job_id: int
    model_version: int | None


def read_member_files(directory: Path) -> MemberFiles:
    """A missing or damaged history yields a new `digest_key`."""
    history = load_history(directory)
    consent_path, model_path = directory / CONSENT_FILE, directory / MODEL_FILE
    return MemberFiles(
        consent_path.read_bytes() if consent_path.exists() else b"",
        history.digest_key,
        max((job.job_id for job in history.jobs), default=0),
        identify_model(model_path.read_bytes())[0] if model_path.exists() else None,
    )


def list_lost_files(before: MemberFiles, after: MemberFiles) -> Iterator[str]:
    if not after.consent or after.consent != before.consent:
        yield CONSENT_FILE
    if after.digest_key != before.digest_key or after.newest_job_id < max(1, before.newest_job_id):
        yield HISTORY_FILE
    is_model_deleted = after.model_version is None and before.model_version is not None
    if is_model_deleted or after.model_version == UNREADABLE_VERSION:
        yield MODEL_FILE


@app.command("audit")
def audit_members(deployment: Path, output_directory: OutputDirectory) -> None:
    """Exit 1 if a member's file is damaged, or has lost content since the previous audit."""
    state_path = output_directory / "member-files.json"
    stored = state_path.read_bytes() if state_path.exists() else b"{}"
    previous = msgspec.json.decode(stored, type=dict[str, MemberFiles])
    names = {path.parent.name for path in deployment.glob(f"members/*/{HISTORY_FILE}")}
    current = {
        name: read_member_files(deployment / "members" / name) for name in {*names, *previous}
    }
    violations = [
        f"{name} lost {file_name}"
        for name, files in sorted(current.items())
        for file_name in list_lost_files(previous.get(name, files), files)
    ]
    state_path.write_bytes(msgspec.json.encode(current))
    summary = {
        "member_count": len(current),
        "model_count": sum(files.model_version is not None for files in current.values()),
        **summarize_violations(violations),
    }
    exit_with_summary(summary)


if __name__ == "__main__":
    app()
