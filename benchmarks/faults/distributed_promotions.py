"""Promotes and rolls back during a `distributed_job.py` run, and checks what everyone saw.

    promote   on the operator's machine, until SIGTERM
    watch     on each member machine, until SIGTERM; first let the members follow the last promotion
    check     on the collected --output directories, while the replicas still serve

The history checker takes log indexes from the replicas' answers. This check uses only wall clocks,
the committed records and the files on the members' disks.
"""

import math
import random
import signal
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import typer

from benchmarks.faults.distributed_check import read_entries
from benchmarks.faults.distributed_job import REQUEST_TIMEOUT_SECONDS, OutputDirectory
from benchmarks.faults.summaries import exit_with_summary, summarize_violations
from fedauc.client.model_file import load_model
from fedauc.client.operator.cluster import Cluster
from fedauc.errors import FedaucError
from fedauc.member.promoted_model import MODEL_FILE
from fedauc.simulation.checker import events, records
from fedauc.simulation.checker.increments import IncrementChecker, summarize_weights
from fedauc.simulation.checker.violations import Violations

POLL_SECONDS = 0.1
UNPROMOTED_JOB_PERIOD = 3  # In every third job, the job's own decision takes effect.
UNREADABLE_VERSION = -1

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)


class Operation(msgspec.Struct, frozen=True):
    """A `read` must reflect every promotion confirmed before it. A `stale_read` may lag."""

    client: str
    kind: Literal["promote", "read", "stale_read"]
    start_time: float
    end_time: float
    version: int
    weights_crc32: int | None = None


class Promotion(NamedTuple):
    version: int
    start_time: float
    end_time: float


def append_operation(path: Path, operation: Operation) -> None:
    with path.open("ab") as file:
        file.write(msgspec.json.encode(operation) + b"\n")


def create_stop_event() -> threading.Event:
    is_stopped = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: is_stopped.set())
    return is_stopped


@app.command("promote")
def promote_versions(
    deployment: Path, output_directory: OutputDirectory, mean_period_seconds: float = 2.0
) -> None:
    """Promote a random version, or return to the previous one. A second client reads meanwhile."""
    path, is_stopped = output_directory / "operator.operations", create_stop_event()

    def read_promotions() -> None:
        with Cluster(deployment / "operator", REQUEST_TIMEOUT_SECONDS) as cluster:
            while not is_stopped.wait(POLL_SECONDS):
                start_time, version = time.time(), cluster.get_promoted_version() or 0
                operation = Operation("operator", "read", start_time, time.time(), version)
                append_operation(path, operation)

    threading.Thread(target=read_promotions, daemon=True).start()
    versions, generator = [1, 1], random.Random(0)
    with Cluster(deployment / "operator", REQUEST_TIMEOUT_SECONDS) as cluster:
        while not is_stopped.wait(generator.expovariate(1 / mean_period_seconds)):
            job = next(reversed(cluster.list_jobs()), None)
            # Between jobs, a promotion would make the leader refuse the submission in progress.
            if job and job.state == "running" and job.job_id % UNPROMOTED_JOB_PERIOD != 1:
                version = generator.choice([versions[-2], generator.randint(1, job.last_version)])
                versions.append(version)
                start_time = time.time()
                cluster.promote_version(version, force=True)
                operation = Operation("operator", "promote", start_time, time.time(), version)
                append_operation(path, operation)


@lru_cache(maxsize=8)
def identify_model(content: bytes) -> tuple[int, int]:
    """Return the version and the weights' CRC-32 of a model file."""
    with tempfile.NamedTemporaryFile(buffering=0) as file, suppress(FedaucError):
        file.write(content)
        model = load_model(file.name)
        return model.version, summarize_weights(model.weights, model.ensemble).compute_crc32()
    return UNREADABLE_VERSION, 0


@app.command("watch")
def watch_model_files(
    deployment: Path, machine_index: int, output_directory: OutputDirectory
) -> None:
    """Record each change of a member's model file, and at the end every file as a `read`."""
    output_path = output_directory / f"members-{machine_index}.operations"
    is_stopped, is_last_poll = create_stop_event(), False
    change_times: dict[Path, int] = {}
    while not is_last_poll:
        is_last_poll = is_stopped.wait(POLL_SECONDS)
        for path in deployment.glob(f"members/*/{MODEL_FILE}"):
            start_time, change_time = time.time(), path.stat().st_mtime_ns
            if is_last_poll or change_times.get(path) != change_time:
                change_times[path], model = change_time, identify_model(path.read_bytes())
                kind: Literal["read", "stale_read"] = "read" if is_last_poll else "stale_read"
                operation = Operation(path.parent.name, kind, start_time, time.time(), *model)
                append_operation(output_path, operation)


class PromotionHistory:
    """The promotions in the log's order, each with the interval in which it took effect."""

    def __init__(
        self, entries: Iterable[bytes], calls: list[Operation], job_end_times: dict[int, float]
    ) -> None:
        """`job_end_times` has the time at which each version promoted by its job was reported."""
        self.promotions = [Promotion(0, -math.inf, -math.inf)]
        self.weights_crc32s: dict[int, int] = {}
        self.violations: list[str] = []
        increments = IncrementChecker(Violations())  # The history checker reports these.
        remaining_calls, attempt_ids, is_job_overridden = iter(calls), set(), False
        for record in map(records.decode_record, filter(None, entries)):
            if isinstance(record, records.JobStarted):
                is_job_overridden = False
            elif isinstance(record, records.VersionCommitted):
                self.weights_crc32s[record.version] = increments.check_version(record)
                if (end_time := job_end_times.get(record.version)) is not None:
                    start_time = self.promotions[-1].start_time
                    self.promotions.append(Promotion(record.version, start_time, end_time))
                    if is_job_overridden:
                        self.violations.append(f"version {record.version} overrides an operator")
            elif isinstance(record, records.VersionPromoted):
                if record.promotion.attempt_id not in attempt_ids:
                    self._add_call(record.promotion.version, next(remaining_calls, None))
                    is_job_overridden = True
                attempt_ids.add(record.promotion.attempt_id)
        self.violations += [f"the log lacks the confirmed {call}" for call in remaining_calls]

    def check_reads(self, reads: list[Operation], clock_error_seconds: float) -> None:
        """Match one client's reads, in order, each to the earliest promotion that explains it."""
        index = 0
        for read in reads:
            candidates = list(enumerate(self.promotions))[index:]
            if read.kind == "read":
                deadline = read.start_time - clock_error_seconds
                confirmed = [i for i, promotion in candidates if promotion.end_time < deadline]
                candidates = candidates[max(confirmed, default=index) - index :]
            matches = [
                i
                for i, promotion in candidates
                if promotion.version == read.version
                and promotion.start_time < read.end_time + clock_error_seconds
            ]
            if not matches:
                self.violations.append(f"{read} shows neither {candidates[0][1]} nor a later one")
            elif read.weights_crc32 not in (None, self.weights_crc32s.get(read.version)):
                self.violations.append(f"{read} has other weights than the committed version")
            index = min(matches, default=index)

    def _add_call(self, version: int, call: Operation | None) -> None:
        if call and call.version == version:
            self.promotions.append(Promotion(version, call.start_time, call.end_time))
        else:
            self.violations.append(f"the log promotes version {version}, expected {call}")


@app.command("check")
def check_promotions(
    deployment: Path, output_directory: OutputDirectory, clock_error_seconds: float = 0.1
) -> None:
    """Exit 1 after a lost, repeated or reordered promotion, or a wrong or stale model file."""
    calls, reads = [], defaultdict(list)
    for path in sorted(output_directory.glob("*.operations")):
        for operation in msgspec.json.Decoder(Operation).decode_lines(path.read_bytes()):
            (calls if operation.kind == "promote" else reads[operation.client]).append(operation)
    report_times = {
        event.version: event.time
        for path in output_directory.glob("operator-*.jsonl")
        for event in events.read_events(path)
        if isinstance(event, events.VersionObserved)
    }
    with Cluster(deployment / "operator") as cluster:
        job_end_times = {
            job.last_version: report_times.get(job.last_version, math.inf)
            for job in cluster.list_jobs()
            if job.promotion and job.promotion.is_promoted
        }
    history = PromotionHistory(read_entries(deployment / "operator"), calls, job_end_times)
    violations = history.violations
    for name in ["operator", *(path.name for path in (deployment / "members").iterdir())]:
        history.check_reads(reads[name], clock_error_seconds)
        if not any(read.kind == "read" for read in reads[name]):
            violations.append(f"{name} has no read")
    summary = {
        "manual_promotion_count": len(calls),
        "job_promotion_count": len(job_end_times),
        "operator_read_count": len(reads.pop("operator")),
        "file_read_count": sum(map(len, reads.values())),
        **summarize_violations(violations),
    }
    exit_with_summary(summary)


if __name__ == "__main__":
    app()
