"""The requests on `GENERATION_PATH`. Any replica answers them, one at a time, without a leader."""

import msgspec

from fedauc.protocol.message import Message
from fedauc.protocol.operator_messages import Revoke
from fedauc.replication.contract.generation import Generation, Voter
from fedauc.replication.contract.interface import DirectoryReport

ARCHIVE_CHOICE_MESSAGE = (
    "this cluster has no archive yet; run `fedauc reconfigure --archive URL`, or accept the risk "
    "of lost versions with `--archive none`"
)


class ReplicaReport(msgspec.Struct, frozen=True):
    directory: DirectoryReport
    is_serving: bool  # Whether it answers requests as the leader.
    conflicts: list[Generation]  # See `GenerationPin.conflicts`.
    requires_archive_choice: bool = False  # As in its `ReplicaConfig`.
    voters_by_number: dict[int, tuple[Voter, ...]] = {}  # Of the generations in its log.
    lost_version: str = ""  # Describes the version for which a leader has stopped its log, if any.


class GetReport(Message, frozen=True):
    """Returns a `ReplicaReport`."""

    checks_disk: bool = False  # The replica first writes and syncs a file in its directory.
    lists_voters: bool = False  # The report then has `voters_by_number`.


class AuthorityRequest(Message, frozen=True):
    delegation: bytes  # See `sign_delegation`. A replica without a log knows of no revocation.


class CheckArchive(AuthorityRequest, frozen=True):
    """Returns the token of the archive that the replica finds at `url`."""

    url: str
    may_create: bool
    required_index: int = 0  # If positive, the archive must have no gap, and reach this entry.


class PrepareGeneration(AuthorityRequest, frozen=True):
    """Returns a `ReplicaReport`."""

    parent: Generation | None  # None for a forced generation.
    archive_url: str
    learner_key_digests: list[str]  # These keys may copy the log while the connection lasts.
    # Directories with these keys vote in generation 0 again, as replicas that have lost data.
    rejoining_key_digests: tuple[str, ...] = ()


class RequireRevocations(AuthorityRequest, frozen=True):
    """Returns None once the replica has stored them. It precedes a forced generation."""

    request: Revoke


class ProposeGeneration(AuthorityRequest, frozen=True):
    """Returns a `ReplicaReport` once the leader has appended the record."""

    generation: Generation


class FetchEntries(Message, frozen=True):
    """Returns the bytes of `LogService.answer_fetch`."""

    request: bytes


GenerationRequest = (
    GetReport
    | CheckArchive
    | PrepareGeneration
    | RequireRevocations
    | ProposeGeneration
    | FetchEntries
)


class GenerationResponse(msgspec.Struct, frozen=True):
    body: bytes = b""
    error: str = ""
