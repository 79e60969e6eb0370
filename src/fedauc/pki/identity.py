"""Who a peer is. An identity comes only from a verified certificate, never from a message."""

import re
from typing import Literal

import msgspec

from fedauc.errors import FedaucError

Role = Literal["member", "operator", "analyst", "auditor", "replica", "worker"]
# These use an operator's directory and client. See `fedauc.coordinator.api.permissions`.
OPERATOR_ROLES = "operator", "analyst", "auditor"

MAX_NAME_BYTES = 200
DEFAULT_MODEL = "default"
MODEL_NAME_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9_-]{0,63}\Z"  # A directory, URL path and TOML key.
MAX_MODELS_PER_MEMBER = 10

RowCeilings = tuple[int, int] | None  # Fraud rows, legitimate rows.


class InvalidNameError(FedaucError):
    """A name cannot be used in a certificate and as a directory name."""


class Identity(msgspec.Struct, frozen=True, omit_defaults=True):
    """`issue_time_ms` to `key_token` belong to the key, so a renewal copies them."""

    role: Role
    name: str  # A replica's name is its decimal id. See `parse_replica_id` for a worker host's.
    serial: int  # Of the certificate; positive and below 2**63.
    expires_at: float  # Unix time.
    issue_time_ms: int = 0  # Only for a key of 0.4.0. See `fedauc.pki.compatibility`.
    first_serial: int | None = None  # In a renewal: of the certificate that was renewed first.
    replaced_tokens: tuple[int, ...] = ()  # See `fedauc.pki.allowlist`.
    key_token: int = 0  # A digest of the public key.
    lacks_default_model: bool = False  # It counts until the log enrolls the name.


class Enrollment(msgspec.Struct, frozen=True, omit_defaults=True):
    """One member on the roster. Except for the ceilings, it describes the newest certificate."""

    name: str
    serial: int
    row_ceilings: RowCeilings
    issue_time_ms: int = 0
    first_serial: int | None = None
    replaced_tokens: tuple[int, ...] = ()
    # The ceilings by model name. None stands for the default model alone, with `row_ceilings`.
    models: dict[str, RowCeilings] | None = None

    def list_models(self) -> dict[str, RowCeilings]:
        return {DEFAULT_MODEL: self.row_ceilings} if self.models is None else self.models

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


def validate_model_name(name: str) -> None:
    if not re.match(MODEL_NAME_PATTERN, name):
        raise InvalidNameError(
            f"model name {name[:MAX_NAME_BYTES]!r} must be 1 to 64 ASCII letters, digits, '_' "
            "or '-', and start with a letter or a digit"
        )


def parse_replica_id(worker_host_name: str) -> int:
    """Return the only replica that a worker host may serve. Its certified name states it."""
    match = re.fullmatch(r"([0-9])\..+", worker_host_name)
    if match is None:
        raise InvalidNameError(
            "a worker host's name is its replica's id, a dot and a label, such as 0.a; "
            f"got {worker_host_name!r}"
        )
    return int(match[1])
