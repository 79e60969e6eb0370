"""A directory votes only in a generation that names the voter ID in its `voter.json`.

The file lies beside the log directory, so a wiped log recovers by itself, and a copy of the log
alone has no vote. Each change is synced before it takes effect. Each adopted record also gets a
file of its own, which outlasts a backup that is copied over the directory.
"""

from collections.abc import Iterator
from typing import Self

import msgspec

from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import DIRECTORY, FileSystem, StorageError
from fedauc.replication.contract.generation import (
    Generation,
    create_initial_generation,
    decode_generation,
    encode_generation,
)
from fedauc.replication.contract.interface import DirectoryRole
from fedauc.replication.contract.records import Metadata
from fedauc.replication.storage.startup import load_metadata

FILE_NAME = "voter.json"
FORMAT_VERSION = 1
_RECORD_SUFFIX = ".generation"
_TEMPORARY_NAME = "voter.json.new"


def format_initial_voter_id(replica_id: int) -> str:
    """Return the ID by which a record names a voter of generation 0 that was not reachable."""
    return f"initial-{replica_id}"


class VoterState(msgspec.Struct, frozen=True):
    role: DirectoryRole
    generation: Generation  # The newest one that this directory knows.
    voter_id: str = ""  # Empty until `fedauc reconfigure` asks for one.
    record_index: int = 0  # Of `generation`, from just before this directory first votes in it.
    sealed_digest: str = ""  # Of the generation in which this directory gave up its vote.

    def seal_directory(self) -> Self:
        digest = self.generation.digest if self.role == "voter" else self.sealed_digest
        return type(self)("sealed", self.generation, sealed_digest=digest)

    def adopt_generation(self, generation: Generation, replica_id: int) -> Self:
        """Return the state after `generation`, which supersedes the current one."""
        # A forced record names sealed directories. Another one has used this ID since.
        is_id_used = self.role == "voter" and generation.history_id != self.generation.history_id
        voter = generation.get_voter(replica_id)
        voter_ids = [self.voter_id]
        if self.role == "voter" and not self.generation.number:
            voter_ids.append(format_initial_voter_id(replica_id))
        if voter and voter.voter_id in voter_ids and not is_id_used:
            return type(self)("voter", generation, voter.voter_id)
        state = self.seal_directory() if self.role == "voter" else self
        return msgspec.structs.replace(state, generation=generation)


class _Envelope(msgspec.Struct):
    format_version: int
    checksum: str
    state: msgspec.Raw


def load_voter_state(directory: FileSystem, log: FileSystem, initial: Metadata) -> VoterState:
    """Read the file, or create it. Call this before opening the log, which migrates its format.

    A log of formats 1 to 3 makes a voter of generation 0, unless `fedauc recover` was pending.
    """
    if directory.get_size(FILE_NAME) is not None:
        directory.sync(DIRECTORY)  # A crash may have followed the rename of the last change.
        state = _decode_state(directory.read(FILE_NAME), initial.cluster_id)
        for generation in _read_records(directory):
            if generation.is_newer_than(state.generation):
                state = state.adopt_generation(generation, initial.replica_id)
                write_voter_state(directory, state)
        return state
    metadata = load_metadata(log, initial)
    generation = create_initial_generation(
        initial.cluster_id, {key: {} for key in metadata.incarnations}
    )
    if metadata.format_version >= 4:
        return VoterState("sealed", generation)
    state = VoterState("voter", generation)
    if metadata.skips_recovery:
        state = state.seal_directory()
    write_voter_state(directory, state)
    return state


def write_voter_state(directory: FileSystem, state: VoterState) -> None:
    generation = state.generation
    name = f"{generation.number:06d}-{generation.digest}{_RECORD_SUFFIX}"
    if generation.number:
        records.write_file(directory, name, records.add_checksum(encode_generation(generation)))
        directory.sync(name)
    content = msgspec.json.encode(state)
    checksum = records.compute_digest(content).hex()
    envelope = _Envelope(FORMAT_VERSION, checksum, msgspec.Raw(content))
    records.write_file(directory, _TEMPORARY_NAME, msgspec.json.encode(envelope) + b"\n")
    directory.sync(_TEMPORARY_NAME)
    directory.rename(_TEMPORARY_NAME, FILE_NAME)
    directory.sync(DIRECTORY)


def _read_records(directory: FileSystem) -> Iterator[Generation]:
    """Yield the intact ones, by number."""
    for name in sorted(name for name in directory.list_files() if name.endswith(_RECORD_SUFFIX)):
        if generation := decode_generation(records.strip_checksum(directory.read(name)) or b""):
            yield generation


def _decode_state(content: bytes, cluster_id: str) -> VoterState:
    try:
        envelope = msgspec.json.decode(content, type=_Envelope)
        if envelope.format_version > FORMAT_VERSION:
            raise StorageError(
                f"{FILE_NAME} has format version {envelope.format_version}; "
                f"this release reads versions up to {FORMAT_VERSION}"
            )
        if records.compute_digest(bytes(envelope.state)).hex() != envelope.checksum:
            raise msgspec.DecodeError("checksum mismatch")
        state = msgspec.json.decode(envelope.state, type=VoterState)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise StorageError(
            f"{FILE_NAME} is damaged ({error}). Delete it, start this replica, and make it a "
            "voter again with `fedauc reconfigure`"
        ) from error
    if state.generation.cluster_id != cluster_id:
        raise StorageError(
            f"{FILE_NAME} belongs to cluster {state.generation.cluster_id!r}; "
            f"expected {cluster_id!r}"
        )
    return state
