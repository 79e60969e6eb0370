"""A member's own record of what it sent: one JSON Lines file per job, under records/.

A line is written and synced before its message is sent. If that fails, the line stays in memory
and in a `ReserveFile` until a later write succeeds, so a full disk does not stop the member. If
that file cannot take the line either, it is logged, because no other copy would outlast a restart.
"""

import logging
import os
from collections import deque
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

import msgspec

from fedauc.errors import describe_error
from fedauc.files import sync_path
from fedauc.member.reserve import RESERVE_DIRECTORY, ReserveFile
from fedauc.protocol.data_report import DataReport
from fedauc.protocol.member_messages import Assignment, Receipt, compute_payload_digest

logger = logging.getLogger(__name__)

RECORD_DIRECTORY = "records"
# In format 1, `files_checksum` is that of the concatenated files. Before 3, receipts lack `digest`.
FORMAT_VERSION = 3
MAX_PENDING_LINE_COUNT = 100_000
RESERVE_BYTES = 4 << 20  # About 20,000 lines.
_APPEND_FLAGS = os.O_WRONLY | os.O_APPEND | os.O_CREAT


class SentRecord:
    def __init__(self, member_directory: Path, is_durable: bool = True) -> None:
        self._directory, self._is_durable = member_directory / RECORD_DIRECTORY, is_durable
        self._synced_job_id: int | None = None  # Its file's directory entries are synced.
        self._job_id = 0
        self._pending_lines: dict[int, deque[bytes]] = {}  # By job ID.
        self._update_id = (0, 0)
        self._update_digests: set[str] = set()  # Of the payloads sent under `_update_id`.
        self._last_fields: dict[str, dict[str, object]] = {}  # By event.
        self._warned_job_ids: set[int] = set()
        path = member_directory / RESERVE_DIRECTORY / RECORD_DIRECTORY
        self._reserve = ReserveFile(path, RESERVE_BYTES * is_durable)
        self._load_reserved_lines()
        self.flush_lines()

    def add_report(
        self, assignment: Assignment, report: DataReport, columns: list[str], checksum: str
    ) -> None:
        self._append_event(
            report.job_id,
            "report",
            job_name=assignment.job_name,
            label=assignment.label,
            columns=columns,
            files_checksum=checksum,
            sent=report,
        )

    def add_decline(self, job_id: int, reason: str) -> None:
        self._append_event(job_id, "decline", reason=reason)

    def add_update(
        self, job_id: int, base_version: int, payload: bytes, event: str = "update"
    ) -> None:
        digest = compute_payload_digest(payload).hex()
        if self._update_id != (job_id, base_version):
            self._update_id, self._update_digests = (job_id, base_version), set()
        self._update_digests.add(digest)
        self._append_event(
            job_id, event, base_version=base_version, byte_count=len(payload), digest=digest
        )

    def add_receipt(self, receipt: Receipt) -> None:
        """A `conflict` with this member's earlier copy of the update is that copy's acceptance."""
        status, digest = receipt.status, receipt.digest.hex()
        if status == "conflict" and receipt.detail in self._update_digests:
            status, digest = "accepted", receipt.detail
        fields = {"base_version": receipt.base_version, "status": status, "digest": digest}
        if status == "conflict":
            fields["accepted_digest"] = receipt.detail
        self._append_event(receipt.job_id, "receipt", **fields)

    def flush_lines(self) -> None:
        """Write the pending lines, as far as possible."""
        for job_id in list(self._pending_lines):
            self._flush_job_lines(job_id)
        if not self._pending_lines:
            self._reserve.clear_entries()

    def retry_writes(self) -> None:
        self.flush_lines()
        self._reserve.allocate_blocks()

    def _load_reserved_lines(self) -> None:
        """Skip those that were written before the restart. Each line has a unique time."""
        stored_lines: dict[int, set[bytes]] = {}
        for entry in self._reserve.entries:
            job_id, line = msgspec.msgpack.decode(entry, type=tuple[int, bytes])
            if job_id not in stored_lines:
                stored_lines[job_id] = set()
                with suppress(OSError), Path(self._get_path(job_id)).open("rb") as file:
                    stored_lines[job_id].update(file)
            if line not in stored_lines[job_id]:
                self._pending_lines.setdefault(job_id, deque()).append(line)

    def _get_path(self, job_id: int) -> str:
        return f"{self._directory}/job-{job_id:06d}.jsonl"

    def _flush_job_lines(self, job_id: int) -> None:
        lines = self._pending_lines[job_id]
        try:
            while lines:
                self._write_line(job_id, lines[0])
                lines.popleft()
            del self._pending_lines[job_id]
            self._warned_job_ids.discard(job_id)
        except OSError as error:
            if job_id not in self._warned_job_ids:
                logger.warning("cannot record what job %d sends: %s", job_id, describe_error(error))
            self._warned_job_ids.add(job_id)

    def _append_event(self, job_id: int, event: str, **fields: object) -> None:
        """A repetition is not recorded."""
        if job_id != self._job_id:
            self._job_id, self._last_fields = job_id, {}
        if self._last_fields.get(event) != fields:
            self._last_fields[event] = fields
            header = {"format_version": FORMAT_VERSION, "time": datetime.now(UTC), "event": event}
            line = msgspec.json.encode(header | fields) + b"\n"
            self._pending_lines.setdefault(job_id, deque()).append(line)
            if sum(map(len, self._pending_lines.values())) > MAX_PENDING_LINE_COUNT:
                next(iter(self._pending_lines.values())).popleft()
            self.flush_lines()
            if job_id in self._pending_lines:
                self._reserve_line(job_id, line)

    def _reserve_line(self, job_id: int, line: bytes) -> None:
        if not self._reserve.append_entry(msgspec.msgpack.encode((job_id, line))):
            logger.warning("unsaved record of job %d: %s", job_id, line.decode().rstrip())

    def _write_line(self, job_id: int, line: bytes) -> None:
        """Append all of `line`, or nothing."""
        path = self._get_path(job_id)
        try:
            descriptor = os.open(path, _APPEND_FLAGS, 0o666)
        except FileNotFoundError:
            self._directory.mkdir(parents=True, exist_ok=True)
            descriptor = os.open(path, _APPEND_FLAGS, 0o666)
        written_bytes = 0
        try:
            if job_id != self._synced_job_id and self._is_durable:
                _remove_torn_line(path)
            while written_bytes < len(line):
                written_bytes += os.write(descriptor, line[written_bytes:])
            if self._is_durable:
                os.fdatasync(descriptor)
                if job_id != self._synced_job_id:
                    sync_path(self._directory)
                    sync_path(self._directory.parent)
                    # A named model's directory and models/ may be new too. For the default model,
                    # these are outside the member's directory, and may not allow a sync.
                    for directory in self._directory.parents[1:3]:
                        with suppress(OSError):
                            sync_path(directory)
                    self._synced_job_id = job_id
        except OSError:
            os.ftruncate(descriptor, os.fstat(descriptor).st_size - written_bytes)
            raise
        finally:
            os.close(descriptor)


def _remove_torn_line(path: str) -> None:
    """A power loss can leave a part of an unsynced line, which the next line would continue."""
    data = Path(path).read_bytes()
    if (end := data.rfind(b"\n") + 1) < len(data):
        os.truncate(path, end)
