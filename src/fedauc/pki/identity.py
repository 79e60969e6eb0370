"""Who a peer is. An identity comes only from a verified certificate, never from a message."""

import re
from collections.abc import Container
from typing import Literal

import msgspec

from fedauc.errors import FedaucError
from fedauc.pki.cutoffs import is_time_revoked

Role = Literal["member", "operator", "replica", "worker"]

MAX_NAME_BYTES = 200


class InvalidNameError(FedaucError):
    """A name cannot be used in a certificate and as a directory name."""


class Identity(msgspec.Struct, frozen=True):
    role: Role
    name: str  # A replica's name is its decimal id. See `parse_replica_id` for a worker host's.
    serial: int  # Of the certificate; positive and below 2**63.
    expires_at: float  # Unix time.
    issue_time_ms: int = 0  # See `fedauc.pki.cutoffs`. 0 in a certificate of an earlier release.

    def is_revoked(self, revoked_serials: Container[int]) -> bool:
        return self.serial in revoked_serials or is_time_revoked(
            self.role, self.name, self.issue_time_ms, revoked_serials
        )


class Enrollment(msgspec.Struct, frozen=True):
    """One member on the roster."""

    name: str
    serial: int  # Of the member's newest certificate.
    row_ceilings: tuple[int, int] | None  # Fraud rows, legitimate rows.
    issue_time_ms: int = 0  # Of that certificate.

    def is_revoked(self, revoked_serials: Container[int]) -> bool:
        return self.serial in revoked_serials or is_time_revoked(
            "member", self.name, self.issue_time_ms, revoked_serials
        )


def validate_name(name: str) -> None:
    if not name.isprintable() or not 0 < len(name.encode()) <= MAX_NAME_BYTES:
        raise InvalidNameError(
            f"name {name[:MAX_NAME_BYTES]!r} must be 1 to {MAX_NAME_BYTES} bytes of printable text"
        )
    if name in (".", "..") or "/" in name:
        raise InvalidNameError(f"name {name!r} must not be '.' or '..', or contain '/'")


def parse_replica_id(worker_host_name: str) -> int:
    """Return the only replica that a worker host may serve. Its certified name states it."""
    match = re.fullmatch(r"([0-9])\..+", worker_host_name)
    if match is None:
        raise InvalidNameError(
            "a worker host's name is its replica's id, a dot and a label, such as 0.a; "
            f"got {worker_host_name!r}"
        )
    return int(match[1])
