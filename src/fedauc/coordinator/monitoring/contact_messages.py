"""What a replica and its workers tell each other about the holders of certificates."""

import msgspec

from fedauc.pki.identity import Identity
from fedauc.pki.renewal import RenewalRequest
from fedauc.protocol.promoted_model import ServedModel


class Contact(msgspec.Struct, frozen=True, omit_defaults=True):
    """Only a member's has the fields after `connected_at`."""

    identity: Identity
    connected_at: float = 0.0  # Unix time at which it was last connected, or 0.
    release: str = ""
    refusal: str = ""  # Of its newest attempt to connect.
    renewal_request: RenewalRequest | None = None
    renewed_certificate: bytes = b""  # Answers `renewal_request`.
    served_models: dict[str, ServedModel] = {}  # By model name.


class DeliverRenewals(msgspec.Struct, tag=True, frozen=True, array_like=True):
    certificates: dict[str, bytes]  # By member name.
