"""The authority's record: the enrolled members, and every certificate that it has issued.

The roster decides who takes part in a job. It does not decide who may connect: a certificate of
the authority is valid until it expires or the replicated revocation list covers it.
"""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal

import msgspec

from fedauc.errors import FedaucError
from fedauc.files import write_private_file
from fedauc.pki import cutoffs
from fedauc.pki.identity import Enrollment, Identity, Role
from fedauc.pki.revocation_list import RevocationList

ROSTER_FILE = "roster.json"


class RosterError(FedaucError):
    """The roster is unreadable, or does not allow the requested change."""


class IssuedCertificate(msgspec.Struct):
    identity: Identity
    public_key: bytes
    is_revoked: bool = False
    is_revocation_pending: bool = False  # From `mark_revoked` until the cluster's confirmation.


class Roster(msgspec.Struct, kw_only=True):
    format_version: Literal[1, 2] = 2  # Format 2 adds the role `worker`.
    members: dict[str, Enrollment] = {}
    certificates: list[IssuedCertificate] = []
    # The range serials of cutoffs, and revoked serials that only the cluster knew.
    other_revoked_serials: list[int] = []

    def list_revoked_serials(self) -> list[int]:
        serials = [item.identity.serial for item in self.certificates if item.is_revoked]
        return serials + self.other_revoked_serials

    def add_revoked_serials(self, serials: list[int]) -> None:
        self.other_revoked_serials = list(dict.fromkeys(self.other_revoked_serials + serials))

    def list_superseded_serials(self) -> dict[str, set[int]]:
        """Return the serials of each enrolled member's earlier certificates."""
        serials: dict[str, set[int]] = {}
        for identity in (item.identity for item in self.certificates):
            member = self.members.get(identity.name)
            if identity.role == "member" and member and identity.serial != member.serial:
                serials.setdefault(identity.name, set()).add(identity.serial)
        return serials

    def list_certificates(self, role: Role, name: str) -> list[IssuedCertificate]:
        return [
            item
            for item in self.certificates
            if (item.identity.role, item.identity.name) == (role, name)
        ]


def load_roster(operator_directory: Path) -> Roster:
    """Return an empty roster for an operator who does not hold the authority."""
    path = operator_directory / ROSTER_FILE
    if not path.exists():
        return Roster()
    try:
        return msgspec.json.decode(path.read_bytes(), type=Roster)
    except msgspec.DecodeError as error:
        raise RosterError(f"{path}: {error}") from error


@contextmanager
def edit_roster(operator_directory: Path) -> Iterator[Roster]:
    """Exclude other editors, and save the roster unless the block raises."""
    with (operator_directory / "roster.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        roster = load_roster(operator_directory)
        yield roster
        roster.format_version = 2
        data = msgspec.json.format(msgspec.json.encode(roster))
        write_private_file(operator_directory / ROSTER_FILE, data, is_durable=True)


def mark_revoked(operator_directory: Path, role: Role, name: str) -> list[int]:
    """Remove a name from the roster. Return the serials of its certificates and cutoffs."""
    with edit_roster(operator_directory) as roster:
        certificates = roster.list_certificates(role, name)
        if not certificates:
            raise RosterError(f"{operator_directory / ROSTER_FILE} has no {role} named {name!r}")
        if role == "replica":
            _require_remaining_majority(roster, name)
        for certificate in certificates:
            certificate.is_revoked = certificate.is_revocation_pending = True
        if role == "member":
            roster.members.pop(name, None)
        # `enroll` skips revoked times, so an issue time can be ahead of the clock.
        known_serials = RevocationList(operator_directory).serials.union(
            roster.other_revoked_serials
        )
        cutoff_ms = cutoffs.find_unrevoked_time(role, name, cutoffs.read_clock_ms(), known_serials)
        roster.add_revoked_serials(cutoffs.list_cutoff_serials(role, name, cutoff_ms))
    range_serials = cutoffs.select_range_serials(role, name, roster.other_revoked_serials)
    return [certificate.identity.serial for certificate in certificates] + range_serials


def mark_unlisted_revoked(
    operator_directory: Path, role: Role, name: str, serials: list[int]
) -> list[int]:
    """Record and return those of the name's `serials` that cover no replacement in the roster.

    No later enrollment gets a recorded time, even while its revocation is unconfirmed.
    """
    with edit_roster(operator_directory) as roster:
        certificates = roster.list_certificates(role, name)
        listed_serials = {item.identity.serial for item in certificates}
        for identity in (item.identity for item in certificates if not item.is_revoked):
            listed_serials.update(cutoffs.list_covering_serials(role, name, identity.issue_time_ms))
        unlisted_serials = [serial for serial in serials if serial not in listed_serials]
        roster.add_revoked_serials(unlisted_serials)
    return unlisted_serials


def list_superseded_revocations(operator_directory: Path, role: Role, name: str) -> list[int]:
    """Return the serials of a pending revocation, if the name has been enrolled again since."""
    roster = load_roster(operator_directory)
    certificates = roster.list_certificates(role, name)
    if all(item.is_revoked for item in certificates):
        return []
    serials = [item.identity.serial for item in certificates if item.is_revocation_pending]
    range_serials = cutoffs.select_range_serials(role, name, roster.other_revoked_serials)
    return serials + range_serials if serials else []


def clear_pending_revocations(operator_directory: Path, serials: list[int]) -> None:
    with edit_roster(operator_directory) as roster:
        for certificate in roster.certificates:
            if certificate.identity.serial in serials:
                certificate.is_revocation_pending = False


def _require_remaining_majority(roster: Roster, revoked_name: str) -> None:
    certificates = [item for item in roster.certificates if item.identity.role == "replica"]
    names = {item.identity.name for item in certificates}
    valid_names = {item.identity.name for item in certificates if not item.is_revoked}
    is_last_of_majority = revoked_name in valid_names and 2 * (len(valid_names) - 1) < len(names)
    if is_last_of_majority and (missing_names := sorted(names - valid_names)):
        raise RosterError(
            f"revoking replica {revoked_name} would leave no majority with a valid certificate; "
            f"first enroll a replacement for replica {missing_names[0]}"
        )
