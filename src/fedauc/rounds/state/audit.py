"""A request's author is in the record of its change, so no change is committed without one."""

from datetime import UTC, datetime

from fedauc.pki.allowlist import KeyChange
from fedauc.pki.identity import Enrollment
from fedauc.protocol.audit import AuditEvent
from fedauc.rounds.state.records import (
    CertificatesRevoked,
    DecodedRecord,
    EventAudited,
    JobAborted,
    JobDescription,
    KeyChanged,
    MembersEnrolled,
    RetentionSet,
    TablesErased,
    VersionPromoted,
)


def create_audit_event(
    record: DecodedRecord, log_index: int, next_job_id: int
) -> AuditEvent | None:
    """Return None for a record that the leader appends without a request."""
    time, role, name, serial = None, None, None, None
    action: str
    match record:
        case MembersEnrolled():
            action, subjects = "enroll", list(map(_describe_enrollment, record.enrollments))
        case CertificatesRevoked():
            action, subjects = "revoke", [f"serial {item}" for item in record.serials]
        case KeyChanged() if record.author:
            revocations = [item for item in record.changes if item.is_revocation]
            action = "revoke" if revocations else "restore keys"
            subjects = _list_holders(revocations or record.changes)
        case JobDescription() if record.job_id == next_job_id:
            action = "submit" if record.settings.get("promote", True) else "submit trial"
            subjects = [f"job {record.job_id}", f"model {record.model_name}"]
            time = record.submitted_at
            if record.evaluation:
                action, subjects = "evaluate", [*subjects, f"version {record.evaluation.version}"]
        case JobAborted(state="cancelled"):
            action, subjects = "cancel", [f"job {record.job_id}"]
        case VersionPromoted(promotion):
            action = "promote"
            subjects = [f"version {promotion.version}", f"model {record.model_name}"]
            time, role, name = promotion.promoted_at, "operator", promotion.operator
        case TablesErased(before=before):
            date = datetime.fromtimestamp(before, UTC).isoformat(timespec="seconds")
            action, subjects = "erase", [f"tables before {date}"]
            subjects += ["pending copies declared deleted"] * record.are_copies_deleted
        case RetentionSet(days):
            action, subjects = "set retention", [f"{days:g} days" if days else "none"]
        case EventAudited():
            action, subjects = record.action, record.subjects
        case _:
            return None
    if author := record.author:
        time, role, name, serial = author.requested_at, author.role, author.name, author.serial
    return AuditEvent(log_index, time, role, name, serial, action, subjects)


def _describe_enrollment(enrollment: Enrollment) -> str:
    return f"member {enrollment.name} ({', '.join(enrollment.list_models()) or 'no model'})"


def _list_holders(changes: list[KeyChange]) -> list[str]:
    return list(dict.fromkeys(f"{item.role} {item.name}" for item in changes))
