"""The authority's record: the enrolled members, and every certificate that it has issued.

The roster decides who takes part in a job. It does not decide who may connect: a certificate of
the authority is valid until it expires or the log's allowlist refuses it.
"""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal

import msgspec

from fedauc.errors import FedaucError
from fedauc.files import write_private_file
from fedauc.pki.allowlist import NO_KEY, Allowlist, KeyChange, create_key_change, create_revocation
from fedauc.pki.authority import compute_key_token
from fedauc.pki.compatibility import read_serials
from fedauc.pki.identity import Enrollment, Identity, Role
from fedauc.replication.contract.generation import Voter

ROSTER_FILE = "roster.json"


class RosterError(FedaucError):
    """The roster is unreadable, or does not allow the requested change."""


class IssuedCertificate(msgspec.Struct):
    identity: Identity
    public_key: bytes
    is_revoked: bool = False  # Not used for a replica. See `replica_changes.list_revoked_tokens`.
    is_revocation_pending: bool = False  # From `mark_revoked` until the cluster's confirmation.

    def __post_init__(self) -> None:
        if not self.identity.key_token:  # Formats 1 and 2 lack it.
            key_token = compute_key_token(self.public_key)
            self.identity = msgspec.structs.replace(self.identity, key_token=key_token)


class Roster(msgspec.Struct, kw_only=True):
    # Format 2 adds the role `worker`, 3 `allowlist`, and 4 `uncertified_serials`.
    format_version: Literal[1, 2, 3, 4] = 4
    members: dict[str, Enrollment] = {}
    # Revoked members of named models, so that a new key returns to the same models.
    revoked_members: dict[str, Enrollment] = {}
    certificates: list[IssuedCertificate] = []
    # By member: the serials of enrollments that `certificates` lacks, such as a restored roster
    # finds in the log. Each is the member's enrollment in `members`, or is superseded by that.
    uncertified_serials: dict[str, set[int]] = {}
    # The cluster's at the last contact, with the revocations that `mark_revoked` has recorded.
    allowlist: Allowlist = Allowlist()
    # By replica ID. See `fedauc.deployment.replica_changes`.
    replica_changes: dict[int, Voter | None] = {}
    change_generation_numbers: dict[int, int] = {}  # Of the pin when each change was recorded.
    removed_replicas: dict[int, Voter] = {}  # The last voter of each ID, for its address.
    other_revoked_serials: list[int] | msgspec.UnsetType = msgspec.UNSET  # Only in format 2.

    def list_member_serials(self) -> dict[str, set[int]]:
        """Return the serials of each name's enrollments that this roster knows."""
        serials = {name: set(items) for name, items in self.uncertified_serials.items()}
        for identity in (item.identity for item in self.certificates):
            if identity.role == "member":
                serials.setdefault(identity.name, set()).add(identity.serial)
        return serials

    def list_superseded_serials(self) -> dict[str, set[int]]:
        """Return the serials of each enrolled member's earlier enrollments."""
        return {
            name: superseded
            for name, serials in self.list_member_serials().items()
            if name in self.members and (superseded := serials - {self.members[name].serial})
        }

    def is_certified(self, name: str) -> bool:
        """Return whether a certificate was issued with the newest enrollment of member `name`."""
        return self.members[name].serial not in self.uncertified_serials.get(name, ())

    def list_certificates(self, role: Role, name: str) -> list[IssuedCertificate]:
        return [
            item
            for item in self.certificates
            if (item.identity.role, item.identity.name) == (role, name)
        ]

    def list_keys(self) -> list[KeyChange]:
        """Return the keys to which the allowlist applies, in the order of their enrollment."""
        identities = (item.identity for item in self.certificates)
        return [create_key_change(item) for item in identities if item.role != "replica"]

    def list_key_changes(self) -> list[KeyChange]:
        """Return the allowlist's changes, and retire each revoked key: the log may not know it."""
        retirements = [
            KeyChange(key.role, key.name, NO_KEY, (key.token,))
            for key in self.list_keys()
            if self.allowlist.get_entry(key.role, key.name).is_revoked(key)
        ]
        return self.allowlist.apply_changes(retirements).list_changes()

    def list_superseded_pending_serials(self, role: Role, name: str) -> list[int]:
        """Return the serials of a pending revocation, if the name has been enrolled again since."""
        certificates = self.list_certificates(role, name)
        if all(item.is_revoked for item in certificates):
            return []
        return [item.identity.serial for item in certificates if item.is_revocation_pending]


def load_roster(operator_directory: Path) -> Roster:
    """Return an empty roster for an operator who does not hold the authority."""
    path = operator_directory / ROSTER_FILE
    try:
        roster = msgspec.json.decode(path.read_bytes(), type=Roster) if path.exists() else Roster()
    except msgspec.DecodeError as error:
        raise RosterError(f"{path}: {error}") from error
    serials = read_serials(operator_directory)
    if roster.format_version < 3:
        serials |= {item.identity.serial for item in roster.certificates if item.is_revoked}
        serials |= set(roster.other_revoked_serials or ())
    roster.allowlist = roster.allowlist.add_serials(serials)
    roster.format_version, roster.other_revoked_serials = 4, msgspec.UNSET
    return roster


@contextmanager
def edit_roster(operator_directory: Path) -> Iterator[Roster]:
    """Exclude other editors, and save the roster unless the block raises."""
    with (operator_directory / "roster.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        roster = load_roster(operator_directory)
        yield roster
        data = msgspec.json.format(msgspec.json.encode(roster))
        write_private_file(operator_directory / ROSTER_FILE, data, is_durable=True)


def mark_revoked(operator_directory: Path, role: Role, name: str) -> list[int]:
    """Record a revocation, which each later key lists. Return the serials of known certificates."""
    with edit_roster(operator_directory) as roster:
        certificates = roster.list_certificates(role, name)
        for certificate in certificates:
            certificate.is_revoked = certificate.is_revocation_pending = True
        member = roster.members.pop(name, None) if role == "member" else None
        if member and member.models is not None:
            roster.revoked_members[name] = member
        roster.allowlist = roster.allowlist.apply_changes([create_revocation(role, name)])
    return [certificate.identity.serial for certificate in certificates]


def mark_replaced(operator_directory: Path) -> None:
    """Record that each later key has connected. Only the lost end of a log could show otherwise."""
    with edit_roster(operator_directory) as roster:
        # Not the keys of automatic renewals, whose certificates may be undelivered.
        enrolled = {
            item.identity.key_token
            for item in roster.certificates
            if not item.identity.first_serial
        }
        later_keys = [
            key for key in roster.list_keys() if key.replaced_tokens and key.token in enrolled
        ]
        roster.allowlist = roster.allowlist.apply_changes(later_keys)


def clear_pending_revocations(operator_directory: Path, serials: list[int]) -> None:
    with edit_roster(operator_directory) as roster:
        for certificate in roster.certificates:
            if certificate.identity.serial in serials:
                certificate.is_revocation_pending = False
