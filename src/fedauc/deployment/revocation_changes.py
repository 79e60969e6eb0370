"""How an enrollment changes the revocation list of its output directory.

- The stored serials stay, except those that an unused enrollment wrote against the certified key.
- The list is written before the certificate, so a directory has the cutoff of its certified key.
"""

from pathlib import Path

import msgspec

from fedauc.deployment.config import Config, ReplicaConfig
from fedauc.deployment.roster import IssuedCertificate, Roster
from fedauc.files import write_private_file
from fedauc.pki.cutoffs import list_cutoff_serials, select_range_serials
from fedauc.pki.revocation_list import (
    REVOCATION_FILE,
    RevocationFileError,
    encode_serials,
    lock_revocation_file,
    read_serials,
)


class RevocationChange(msgspec.Struct):
    added_serials: set[int] = set()
    removed_serials: set[int] = set()  # Applied first, and only to the stored serials.


def read_stored_serials(directory: Path) -> frozenset[int]:
    """Raises for a damaged list, without which `enroll` could certify a revoked key."""
    try:
        return read_serials(directory)
    except RevocationFileError as error:
        raise RevocationFileError(
            f"{error}; restore it, or delete it and run `fedauc status` to fetch the cluster's list"
        ) from error


def write_revocations(
    config: Config, authority_serials: set[int], change: RevocationChange
) -> None:
    path = config.directory / REVOCATION_FILE
    with lock_revocation_file(config.directory):
        stored_serials = read_stored_serials(config.directory)
        serials = (stored_serials - change.removed_serials).union(
            authority_serials, change.added_serials
        )
        # The restore procedure copies a replica's file, so it must exist.
        if serials != stored_serials or (isinstance(config, ReplicaConfig) and not path.exists()):
            write_private_file(path, encode_serials(serials), is_durable=True)


def get_min_issue_time(roster: Roster, replica_name: str, public_key: bytes) -> int:
    """Return a time after the cutoff of the ID's newest key, which only its directory may know."""
    if not (certificates := roster.list_certificates("replica", replica_name)):
        return 0
    newest_key = certificates[-1].public_key
    times = [item.identity.issue_time_ms for item in certificates if item.public_key == newest_key]
    return min(times) + (public_key != newest_key)


def plan_replica_change(
    config: ReplicaConfig,
    roster: Roster,
    issued: IssuedCertificate,
    stored: IssuedCertificate | None,
    stored_serials: frozenset[int],
    is_replacement: bool,
) -> RevocationChange:
    """Return the change that revokes the ID's other keys. `issued` replaces `stored`.

    A cutoff before the first certificate of its key covers those that an outdated `roster` lacks.
    """
    name, change = issued.identity.name, RevocationChange()
    key_identities = [issued.identity]
    for item in roster.list_certificates("replica", name):
        if item.public_key == issued.public_key:
            key_identities.append(item.identity)
        else:
            change.added_serials.add(item.identity.serial)
    is_key_revoked = any(item.is_revoked(stored_serials) for item in key_identities)
    if stored and stored.public_key == issued.public_key and not is_key_revoked:
        return change  # `roster` may lack the key's first certificate, so the stored cutoff stays.
    if not any(config.log_directory.glob("*.segment")):
        change.removed_serials.update(stored_serials & {item.serial for item in key_identities})
        change.removed_serials.update(select_range_serials("replica", name, stored_serials))
    first_time_ms = min(item.issue_time_ms for item in key_identities)
    is_new_key = len(key_identities) == 1
    has_other_keys = bool(change.added_serials or change.removed_serials)
    if (has_other_keys or is_new_key or is_replacement) and first_time_ms:
        change.added_serials.update(list_cutoff_serials("replica", name, first_time_ms - 1))
    return change
