"""What a state machine needs from the replicated log. Indexes start at 1."""

from collections.abc import Awaitable, Callable
from typing import Literal, NamedTuple, Protocol

import msgspec

from fedauc.errors import FedaucError
from fedauc.replication.contract.archive import ArchiveStore
from fedauc.replication.contract.generation import Generation, Voter
from fedauc.replication.contract.records import GenerationStart, Position

HEARTBEATS_PER_TIMEOUT = 4
MAX_ENTRY_BYTES = 14 << 20

Role = Literal["sealed", "learner", "recovering", "follower", "candidate", "leader"]
DirectoryRole = Literal["sealed", "learner", "voter"]
# Takes at least an entry's first 64 bytes. Returns None if it does not recognize them. For a whole
# entry, it may return the remainder, which must be `REMAINDER_OFFSET` bytes shorter.
EntrySelector = Callable[[bytes], bool | bytes | None]


class LogUsageError(FedaucError):
    """A call broke the contract of `ReplicatedLog`."""


class EntryUnavailableError(FedaucError):
    """The local copy is damaged and is being repaired from a peer. Retry later."""


class LogStatus(msgspec.Struct, frozen=True):
    role: Role
    term: int
    leader_id: int | None
    commit_index: int  # 0 after a start, until the replica counts in quorums.
    last_index: int
    detail: str = ""  # Why this replica cannot make progress, for operators.
    impairment: str = ""  # Why this replica should not lead. `detail` includes it.
    archive_error: str = ""  # Why its last request to the generation's archive failed.
    # Of `erase_entries`: the index up to which its own log is erased, and a leader's archive.
    erased_index: int = 0
    archive_erased_index: int = 0
    erasure_error: str = ""
    has_archive_access: bool = True  # False on a follower unless its last request succeeded.
    # How many of its `later_indexes` remain in its own log, and in a leader's archive.
    unerased_count: int = 0
    archive_unerased_count: int = 0


class DirectoryReport(msgspec.Struct, frozen=True, kw_only=True):
    """What `fedauc reconfigure` needs to know of one replica directory."""

    replica_id: int
    voter_id: str
    role: DirectoryRole
    generation: Generation  # The newest one that it knows.
    status: LogStatus
    commit_index: int  # Of a learner: the last entry that it has copied and synced.
    archived_index: int  # Of a leader: the last entry in the archive that was last prepared.
    error: str  # Of the last request to a peer or an archive.
    sealed_digest: str  # Of the generation in which it gave up its vote.
    log_start: GenerationStart
    log_generations: tuple[Generation, ...]  # The log's own, and any whose record ends the log.
    durable_position: Position
    last_digest: str  # Of the entry at `durable_position`.
    required_position: Position  # The end of a newer log that it has heard of.
    has_lost_data: bool


class GenerationHooks(NamedTuple):
    """What a change of generation needs from the layers above the log."""

    verify_generation: Callable[[Generation], None]  # Raises a `FedaucError` for a bad signature.
    # Passes a request to that replica's `answer_fetch`. Raises `OSError` or a `FedaucError`.
    fetch: Callable[[Voter, bytes], Awaitable[bytes]]
    open_archive: Callable[[str], ArchiveStore]


class HeartbeatSender(Protocol):
    """A second path to the peers, which waits neither for the first nor for the caller."""

    def set_heartbeats(self, heartbeats: list[tuple[int, bytes]]) -> None:
        """Repeat each (peer id, message) until the next call or for `TIMEOUTS.max_busy_seconds`."""

    def send_vote(self, peer_id: int, data: bytes) -> None: ...


class ReplicatedLog(Protocol):
    """No method calls back into its caller before it returns."""

    def get_status(self) -> LogStatus: ...

    def propose_entry(self, data: bytes) -> int:
        """Append an entry as the leader and return its index."""

    def read_entry(self, index: int) -> bytes:
        """Return a committed entry. A term or a generation starts with an empty one."""

    def erase_entries(
        self,
        last_index: int,
        is_erasable: EntrySelector,
        later_indexes: frozenset[int] = frozenset(),
    ) -> None:
        """Start to erase the committed entries up to `last_index` and at `later_indexes`.

        Those that `is_erasable` selects then read as empty, on a replica that copies them too. It
        must refuse an entry of under 32 bytes.
        """

    def confirm_leadership(self, callback: Callable[[], None]) -> None:
        """Call `callback` once a majority and any archive confirm this leader after this call.

        `commit_index` then covers every entry that was committed anywhere before this call.
        `callback` is dropped if this replica is not, or stops being, the leader.
        """

    def set_impairment(self, reason: str) -> None:
        """Declare that this replica cannot lead because of `reason`. An empty `reason` ends that.

        A leader hands over to an electable peer that is not impaired, if there is one. The replica
        still votes and stores entries, and campaigns only if no peer wins for five timeouts.
        """
