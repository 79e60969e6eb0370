"""Who a peer is. An identity comes only from a verified certificate, never from a message."""

from typing import Literal

import msgspec

from fedauc.errors import FedaucError

Role = Literal["member", "operator", "replica"]

MAX_NAME_BYTES = 200


class InvalidNameError(FedaucError):
    """A name cannot be used in a certificate and as a directory name."""


class Identity(msgspec.Struct, frozen=True):
    role: Role
    name: str  # A replica's name is its decimal id.
    serial: int  # Of the certificate; positive and below 2**63.
    expires_at: float  # Unix time.


class Enrollment(msgspec.Struct, frozen=True):
    """One member on the roster."""

    name: str
    serial: int  # Of the member's newest certificate.
    row_ceilings: tuple[int, int] | None  # Fraud rows, legitimate rows.


def validate_name(name: str) -> None:
    if not name.isprintable() or not 0 < len(name.encode()) <= MAX_NAME_BYTES:
        raise InvalidNameError(
            f"name {name[:MAX_NAME_BYTES]!r} must be 1 to {MAX_NAME_BYTES} bytes of printable text"
        )
    if name in (".", "..") or "/" in name:
        raise InvalidNameError(f"name {name!r} must not be '.' or '..', or contain '/'")
