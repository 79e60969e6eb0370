"""A certificate that releases 0.1.0 to 0.4.0 revoked stays revoked, and so do its renewals.

Those releases stored sets of serials: in `CertificatesRevoked` records, in the roster and in each
party's `revocations.json`. A positive serial is that of a certificate. Negative serials encode a
*cutoff*: "the name's certificates that were issued up to this time". Times are the leaves of a
binary tree whose root is node 1, and the serial `hash(name) ^ node` covers the leaves of `node`.
Each cutoff also has the serial of the unused node 0.

No clock is read here. A renewal copies the issue time of the certificate that it renews.
"""

import hashlib
import logging
from collections.abc import Container, Set
from pathlib import Path

import msgspec

from fedauc.files import write_private_file
from fedauc.pki.identity import Identity, Role

REVOCATION_FILE = "revocations.json"
_TIME_BITS = 44

logger = logging.getLogger(__name__)


def is_certificate_listed(identity: Identity, serials: Set[int]) -> bool:
    if not serials:
        return False
    if identity.serial in serials or identity.first_serial in serials:
        return True
    if 0 in identity.replaced_tokens:  # Only `enroll` lists it, for a key newer than every cutoff.
        return False
    name_hash = _hash_name(identity.role, identity.name)
    leaf = (1 << _TIME_BITS) + identity.issue_time_ms
    return name_hash in serials and any(
        name_hash ^ (leaf >> level) in serials for level in range(_TIME_BITS)
    )


def has_cutoff(role: Role, name: str, serials: Container[int]) -> bool:
    return _hash_name(role, name) in serials


def read_serials(directory: Path) -> frozenset[int]:
    """Return the stored serials, or none without a readable file. The log has them too."""
    path = directory / REVOCATION_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=frozenset[int])
    except FileNotFoundError:
        return frozenset()
    except (OSError, msgspec.DecodeError) as error:
        logger.warning("%s is damaged or unreadable: %s; copy a replica's file there", path, error)
        return frozenset()


def copy_serials(serials: Set[int], directory: Path) -> None:
    """Make a new directory refuse the replica keys in `serials`. An existing file is kept."""
    path = directory / REVOCATION_FILE
    if serials and not path.exists():
        write_private_file(path, msgspec.json.encode(sorted(serials)), is_durable=True)


def _hash_name(role: Role, name: str) -> int:
    return -1 - (int.from_bytes(hashlib.sha256(f"{role}/{name}".encode()).digest()[:8]) >> 1)
