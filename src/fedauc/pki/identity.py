"""Who a peer is. An identity comes only from a verified certificate, never from a message.

A name's certificates have the same generation until that generation is revoked. Its *generation
serial* stands for all of them in a revocation list, so a revocation also covers the certificates
that neither the revoking operator nor the cluster has seen.
"""

import hashlib
import re
from collections.abc import Container
from typing import Literal

import msgspec

from fedauc.errors import FedaucError

Role = Literal["member", "operator", "replica", "worker"]

MAX_NAME_BYTES = 200


class InvalidNameError(FedaucError):
    """A name cannot be used in a certificate and as a directory name."""


class Identity(msgspec.Struct, frozen=True):
    role: Role
    name: str  # A replica's name is its decimal id. See `parse_replica_id` for a worker host's.
    serial: int  # Of the certificate; positive and below 2**63.
    expires_at: float  # Unix time.
    generation: int = 0

    @property
    def generation_serial(self) -> int:
        return compute_generation_serial(self.role, self.name, self.generation)

    def is_revoked(self, revoked_serials: Container[int]) -> bool:
        return self.serial in revoked_serials or self.generation_serial in revoked_serials


class Enrollment(msgspec.Struct, frozen=True):
    """One member on the roster."""

    name: str
    serial: int  # Of the member's newest certificate.
    row_ceilings: tuple[int, int] | None  # Fraud rows, legitimate rows.
    generation: int = 0  # Of that certificate.

    @property
    def generation_serial(self) -> int:
        return compute_generation_serial("member", self.name, self.generation)


def compute_generation_serial(role: Role, name: str, generation: int) -> int:
    """The result is negative, so that it is no certificate's serial."""
    digest = hashlib.sha256(f"{role}/{name}/{generation}".encode()).digest()
    return -1 - (int.from_bytes(digest[:8]) >> 1)


def find_unrevoked_generation(
    role: Role, name: str, revoked_serials: Container[int], min_generation: int = 0
) -> int:
    generation = min_generation
    while compute_generation_serial(role, name, generation) in revoked_serials:
        generation += 1
    return generation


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
