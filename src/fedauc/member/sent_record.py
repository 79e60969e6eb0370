"""A member's own record of what it sent: one JSON Lines file per job, under records/."""

import logging
from datetime import UTC, datetime
from pathlib import Path

import msgspec

from fedauc.errors import describe_error
from fedauc.protocol.data_report import DataReport
from fedauc.protocol.member_messages import Assignment, Receipt, compute_payload_digest

logger = logging.getLogger(__name__)

RECORD_DIRECTORY = "records"
FORMAT_VERSION = 2  # In format 1, `files_checksum` is that of the concatenated files.


class SentRecord:
    def __init__(self, member_directory: Path) -> None:
        self._directory = member_directory / RECORD_DIRECTORY
        self._job_id = 0
        self._path = self._directory / "job-000000.jsonl"
        self._last_fields: dict[str, dict[str, object]] = {}  # By event.
        self._has_warned = False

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
        self._append_event(
            job_id,
            event,
            base_version=base_version,
            byte_count=len(payload),
            digest=compute_payload_digest(payload).hex(),
        )

    def add_receipt(self, receipt: Receipt) -> None:
        self._append_event(
            receipt.job_id, "receipt", base_version=receipt.base_version, status=receipt.status
        )

    def _append_event(self, job_id: int, event: str, **fields: object) -> None:
        """A repetition is not recorded. A failure to write does not stop the member."""
        try:
            if job_id != self._job_id:
                self._job_id, self._last_fields, self._has_warned = job_id, {}, False
                self._path = self._directory / f"job-{job_id:06d}.jsonl"
                self._directory.mkdir(exist_ok=True)
            if self._last_fields.get(event) == fields:
                return
            self._last_fields[event] = fields
            header = {"format_version": FORMAT_VERSION, "time": datetime.now(UTC), "event": event}
            with self._path.open("ab", buffering=0) as file:
                file.write(msgspec.json.encode(header | fields) + b"\n")
        except OSError as error:
            if not self._has_warned:
                logger.warning("cannot record what job %d sends: %s", job_id, describe_error(error))
            self._has_warned = True
