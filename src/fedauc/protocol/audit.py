"""Who asked for each change of the cluster."""

import msgspec


class Author(msgspec.Struct, frozen=True):
    """The sender of a request, from its certificate."""

    role: str
    name: str
    serial: int
    requested_at: float  # Unix time, by the leader's clock.


class AuditEvent(msgspec.Struct, frozen=True):
    """A field is None if the release that wrote the record did not store it."""

    log_index: int
    time: float | None
    role: str | None
    name: str | None
    serial: int | None
    action: str
    subjects: list[str]  # Such as "job 3" or "member south-bank".
