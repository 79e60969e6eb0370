"""What a state machine needs from the replicated log. Indexes start at 1."""

from collections.abc import Callable
from typing import Literal, Protocol

import msgspec

from fedauc.errors import FedaucError

HEARTBEATS_PER_TIMEOUT = 4

Role = Literal["recovering", "follower", "candidate", "leader"]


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
        """Return a committed entry. A new leader's first entry is empty."""

    def confirm_leadership(self, callback: Callable[[], None]) -> None:
        """Call `callback` once a majority has confirmed this leader after this call.

        `commit_index` then covers every entry that was committed anywhere before this call.
        `callback` is dropped if this replica is not, or stops being, the leader.
        """

    def set_impairment(self, reason: str) -> None:
        """Declare that this replica cannot lead because of `reason`. An empty `reason` ends that.

        A leader hands over to an electable peer that is not impaired, if there is one. The replica
        still votes and stores entries, and campaigns only if no peer wins for five timeouts.
        """
