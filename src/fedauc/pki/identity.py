"""Who a peer is. An identity comes only from a verified certificate, never from a message."""

import re
from typing import Literal

import msgspec

from fedauc.errors import FedaucError

Role = Literal["member", "operator", "replica", "worker"]

MAX_NAME_BYTES = 200


class InvalidNameError(FedaucError):
    """A name cannot be used in a certificate and as a directory name."""


class Identity(msgspec.Struct, frozen=True, omit_defaults=True):
    """The fields after `expires_at` belong to the key, so a renewal copies them."""

    role: Role
    name: str  # A replica's name is its decimal id. See `parse_replica_id` for a worker host's.
    serial: int  # Of the certificate; positive and below 2**63.
    expires_at: float  # Unix time.
    issue_time_ms: int = 0  # Only for a key of 0.4.0. See `fedauc.pki.legacy_revocations`.
    first_serial: int | None = None  # In a renewal: of the certificate that was renewed first.
    replaced_tokens: tuple[int, ...] = ()  # See `fedauc.pki.allowlist`.
    key_token: int = 0  # A digest of the public key.


class Enrollment(msgspec.Struct, frozen=True, omit_defaults=True):
    """One member on the roster. Except for `row_ceilings`, it describes the newest certificate."""

    name: str
    serial: int
    row_ceilings: tuple[int, int] | None  # Fraud rows, legitimate rows.
    issue_time_ms: int = 0
    first_serial: int | None = None
    replaced_tokens: tuple[int, ...] = ()

    def create_identity(self) -> Identity:
        """Return the fields that `Allowlist.is_revoked` reads."""
        key_fields = self.issue_time_ms, self.first_serial, self.replaced_tokens
        return Identity("member", self.name, self.serial, 0.0, *key_fields)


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
