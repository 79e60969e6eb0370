"""A generation is a fixed set of voters, and a party moves only to one that supersedes its own.

The authority signs each record but that of generation 0. A planned record takes effect when its
parent commits it, and a forced one when it is signed, or archived if its base is the archive.
Nobody publishes a record before that, so a valid signature shows that it is in effect.
"""

import hashlib
from collections.abc import Mapping
from functools import cached_property
from typing import Any

import msgspec

from fedauc.errors import FedaucError

INITIAL_DIGEST = "initial"  # Of generation 0, whose addresses each party reads from its own file.
MAX_VOTER_COUNT = 5
MAX_RECORD_BYTES = 64 << 10
ENTRY_PREFIX = b"\xc1generation"  # No MessagePack value starts with the byte 0xc1.

Address = dict[str, Any]  # The log passes it to its driver without reading it.


class GenerationError(FedaucError):
    """A change of generation was refused, and nothing was changed."""


class Voter(msgspec.Struct, frozen=True):
    replica_id: int
    voter_id: str  # Drawn by one replica directory. Empty in generation 0.
    key_digest: str = ""
    address: Address = {}


class Base(msgspec.Struct, frozen=True):
    """The log that a forced record extends."""

    replica_id: int | None  # The voter that holds it, or None for the archive.
    last_index: int
    last_digest: str  # Of the data of the entry at `last_index`.


class Generation(msgspec.Struct, frozen=True, kw_only=True, dict=True, omit_defaults=True):
    """Defaults are not encoded, so a new field with a default changes no stored digest."""

    cluster_id: str
    number: int  # Exceeds that of every superseded generation. Two generations can share one.
    voters: tuple[Voter, ...]
    parent_digest: str = ""
    parent_voters: tuple[Voter, ...] = ()  # Of a planned record: they can supply the log.
    superseded_digests: tuple[str, ...] = ()  # Transitive.
    history_id: str = ""  # Unique to a forced record, and inherited by a planned one.
    term: int = 0  # Of the record's entry. Only that term's leader appends a planned record.
    base: Base | None = None  # None unless the record is forced.
    archive_url: str = ""
    signature: bytes = b""

    @property
    def is_forced(self) -> bool:
        return self.base is not None

    @property
    def replica_ids(self) -> list[int]:
        return [voter.replica_id for voter in self.voters]

    @cached_property
    def signed_content(self) -> bytes:
        return encode_generation(msgspec.structs.replace(self, signature=b""))

    @cached_property
    def digest(self) -> str:
        if not self.number:
            return INITIAL_DIGEST
        return hashlib.sha256(self.signed_content).hexdigest()[:32]

    def is_newer_than(self, other: "Generation") -> bool:
        """Return whether this generation supersedes `other`. Neither may supersede the other."""
        return self.cluster_id == other.cluster_id and other.digest in self.superseded_digests

    def get_voter(self, replica_id: int) -> Voter | None:
        return next((voter for voter in self.voters if voter.replica_id == replica_id), None)


def create_initial_generation(cluster_id: str, addresses: Mapping[int, Address]) -> Generation:
    """Return generation 0, whose voters are the directories of `init` or of an earlier release."""
    voters = tuple(Voter(key, "", address=address) for key, address in sorted(addresses.items()))
    return Generation(cluster_id=cluster_id, number=0, voters=voters)


def encode_generation(generation: Generation) -> bytes:
    """Return the record's log entry."""
    return ENTRY_PREFIX + msgspec.msgpack.encode(generation, order="deterministic")


def is_generation_entry(data: bytes) -> bool:
    return data.startswith(ENTRY_PREFIX)


def decode_generation(data: bytes) -> Generation | None:
    """Return None if `data` is another kind of log entry."""
    if not is_generation_entry(data):
        return None
    return msgspec.msgpack.decode(data[len(ENTRY_PREFIX) :], type=Generation)
