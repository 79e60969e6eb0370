"""Messages between replicas. Any of them may be lost, duplicated, delayed or reordered."""

from typing import Literal

import msgspec

from fedauc.replication.consensus.quorum import Trust
from fedauc.replication.contract.generation import INITIAL_DIGEST, Generation
from fedauc.replication.contract.records import Incarnation, Position
from fedauc.replication.storage.store import Part


class Entry(msgspec.Struct, array_like=True):
    term: int
    data: bytes


class _Body(msgspec.Struct, array_like=True, tag=True):
    pass


class TermNotice(_Body, tag="Notice"):
    """Tells the sender of an outdated message the current term and crash vector."""


class GenerationNotice(_Body):
    """Tells a replica of another generation the sender's. The other fields are unused."""

    generation: Generation


class VoteRequest(_Body):
    is_pre_vote: bool
    last_position: Position


class VoteResponse(_Body):
    is_pre_vote: bool
    is_granted: bool
    last_position: Position | None = None  # Of the voter's log.


class Heartbeat(_Body):
    """Between a leader and its followers. It may overtake entries, so it names no log position."""

    leader_id: int
    is_overloaded: bool  # See `FailureDetector`.


class AppendRequest(_Body):
    previous_index: int
    previous_term: int
    entries: list[Entry]
    commit_index: int
    round_number: int  # Echoed, to confirm that the sender is still the leader.
    rewind_count: int  # Echoed in a rejection, so that the leader rewinds once per loss.
    recovery_index: int | None  # The receiver has recovered once it stores this entry.
    last_index: int = 0  # Of the leader's log.
    acknowledged_index: int = 0  # By the receiver's current incarnation, in this term.
    majority_index: int = 0  # A majority stores the entries up to it. The archive may lack some.
    awaits_archive: bool = False  # The receiver should try to reach the archive itself.


class AppendResponse(_Body):
    matched_index: int  # Entries up to it match the log of the leader.
    durable_index: int  # Entries up to it match and are on disk.
    round_number: int
    archive_seconds: float | None = None  # See `ArchiveProbe.duration_seconds`.
    lacks_archive: bool = False  # Its last request to the archive failed.


class AppendRejection(_Body):
    hint_index: int  # The last entry that can match the leader's log.
    hint_term: int
    rewind_count: int


class Resignation(_Body):
    successor_id: int  # It campaigns at once.


class Probe(_Body):
    """See `Connectivity`."""

    hop_count: int  # From the nearest impaired replica to the sender.
    heard_ids: list[int]  # The peers whose probes the sender receives.
    is_electable: bool  # The sender and its linked peers are a quorum.
    successor_ids: list[int]  # The unimpaired peers to which the sender could hand over as leader.


class RepairRequest(msgspec.Struct, array_like=True, tag=True, frozen=True):
    index: int
    term: int
    part: Part
    is_committed: bool


# A "damaged" copy is known to have been synced.
CopyState = Literal["intact", "damaged", "possibly torn", "missing"]


class RepairResponse(_Body):
    request: RepairRequest
    state: CopyState
    content: bytes  # Empty unless the copy is intact.


Vote = VoteRequest | VoteResponse
Body = (
    TermNotice
    | GenerationNotice
    | VoteRequest
    | VoteResponse
    | Heartbeat
    | AppendRequest
    | AppendResponse
    | AppendRejection
    | Resignation
    | Probe
    | RepairRequest
    | RepairResponse
)


class Message(msgspec.Struct, array_like=True):
    term: int
    incarnations: dict[int, Incarnation]  # The sender's crash vector.
    trust: Trust
    body: Body
    is_impaired: bool = False  # The sender should not lead.
    write_seconds: float = 0.0  # The duration of the sender's last or current disk write.
    generation_digest: str = INITIAL_DIGEST
