"""The leader's choice of a helper and a screener, and its detection of their failures.

There is one recovery path: when `is_broken`, the caller discards the open round and starts a new
epoch. Intervals are counted, not timed, so a leader that stalls does not blame its peers. A helper
that is only slow is replaced at a commit, so no sum is discarded for it.

Pings queue behind transfers, so missing answers alone prove nothing. A peer has failed only if the
log's failure detector agrees, which has its own connections and backs off.
"""

import logging
import math
from dataclasses import dataclass

from fedauc.protocol.member_messages import HelperKey, RoundModel
from fedauc.rounds.messages.environment import Environment
from fedauc.rounds.messages.role_messages import EpochId, Ping, Pong, RoleReply, RoleRequest
from fedauc.rounds.messages.worker_messages import SetHelperKey
from fedauc.rounds.policy.helper_speed import HelperSpeeds, RouteSeconds
from fedauc.rounds.policy.timing import EpochWaits

logger = logging.getLogger(__name__)

PINGS_PER_TIMEOUT = 4
MAX_SEED_PINGS = 20  # A responsive peer gets the helper's seed within so many intervals.
MAX_SCREENING_FAILURE_COUNT = 2  # A peer then screens nothing until the next commit.


@dataclass
class _Peer:
    is_live: bool = True
    has_workers: bool = True
    missed_count: int = 0
    has_withheld_seed: bool = False  # As the helper, it reached none of the other peers.
    failure_count: int = 0  # Since the last commit, as is the next.
    screening_failure_count: int = 0
    # In this epoch:
    pong: Pong | None = None
    lacks_seed: bool = False
    sent_count: int = 0
    received_count: int = 0

    @property
    def rank(self) -> tuple[bool, bool, int]:
        """The peer with the lowest rank is the best helper."""
        return not self.has_workers, self.has_withheld_seed, self.failure_count


class Epochs:
    """The consecutive epochs of one job under one leader."""

    def __init__(self, environment: Environment, job_id: int, speeds: HelperSpeeds) -> None:
        self.job_id, self.speeds = job_id, speeds
        speeds.start_job()
        self.epoch_id: EpochId = (0, 0)
        self.helper_id: int | None = None
        self.awaited_screener_id: int | None = None  # The caller sets it while a reply is due.
        self.is_broken = False
        self.successor_id: int | None = None  # Of a slow helper. The next commit ends the epoch.
        self.deadline = math.inf  # When `advance_state` must be called next, at the latest.
        self.key_message: SetHelperKey | None = None  # Once the workers have it.
        self.repeated_model: RoundModel | None = None  # The caller sets it before `start_epoch`.
        self.waits: EpochWaits | None = None  # Of the previous epoch.
        self._answered_ids: dict[int, None] = {}  # In the order of their first answers.
        self._seed_holder_ids: dict[int, None] = {}  # In the order of their reports.
        self._environment = environment
        own_id = environment.replica_id
        peer_ids = [peer_id for peer_id in environment.replica_ids if peer_id != own_id]
        self._peers = {peer_id: _Peer() for peer_id in peer_ids or [own_id]}

    def start_epoch(self, epoch_id: EpochId) -> None:
        self.epoch_id, self.is_broken = epoch_id, False
        self.helper_id = self.awaited_screener_id = self.key_message = self.successor_id = None
        self._answered_ids, self._seed_holder_ids = {}, {}
        for peer in self._peers.values():
            peer.pong, peer.sent_count, peer.received_count = None, 0, 0
            peer.lacks_seed = False
        self._send_pings()

    def select_screener(self) -> int | None:
        """Return the helper if no other peer is usable, and None while such a peer is not ready.

        The seed travels the path of a screening in reverse, so its first holder is the fastest.
        """
        candidates = {
            peer_id
            for peer_id, peer in self._peers.items()
            if peer.is_live and peer.screening_failure_count < MAX_SCREENING_FAILURE_COUNT
        } - {self.helper_id}
        for peer_id in self._seed_holder_ids:
            if peer_id in candidates:
                return peer_id
        return None if candidates else self.helper_id

    def can_screen_small_groups(self, screener_id: int) -> bool:
        """Return False if small groups' products would reach a replica that knows the vectors.

        A single replica can read every update anyway, so it screens small groups too.
        """
        return screener_id != self.helper_id or len(self._environment.replica_ids) == 1

    def send_request(self, peer_id: int | None, message: RoleRequest) -> None:
        assert peer_id is not None
        self._peers[peer_id].sent_count += 1
        self._environment.send_to_peer(peer_id, message)

    def record_reply(self, peer_id: int, message: RoleReply) -> None:
        """`message` belongs to the current epoch."""
        peer = self._peers[peer_id]
        if not isinstance(message, Pong):
            peer.received_count += 1
            peer.missed_count = 0
            return
        peer.pong, self._answered_ids[peer_id] = message, None
        if message.has_noise_seed:
            self._seed_holder_ids[peer_id] = None
        else:
            self._seed_holder_ids.pop(peer_id, None)
        # A peer that the helper's seed does not reach is of no use, and times out.
        if not peer.lacks_seed:
            peer.missed_count = 0  # The wait for the seed starts now, however late this answer is.
        peer.lacks_seed = not message.has_noise_seed and self.helper_id in self._seed_holder_ids
        if not peer.lacks_seed:
            peer.is_live, peer.missed_count = True, 0
        if not message.is_intact or message.sent_count != peer.received_count:
            peer.failure_count += not self.is_broken
            self._record_failure(peer_id, "lost a message or its state")
        peer.has_workers = message.has_workers
        has_successor = any(item.is_live and item.has_workers for item in self._peers.values())
        if peer_id == self.helper_id and not peer.has_workers and has_successor:
            self._break_epoch(f"a worker of replica {peer_id} is unavailable")

    def record_collection(self, seconds: RouteSeconds) -> None:
        assert self.helper_id is not None
        candidate_ids = [
            peer_id
            for peer_id, peer in self._peers.items()
            if peer_id != self.helper_id and peer.is_live and peer.has_workers
            if not peer.has_withheld_seed
        ]
        self.speeds.record_round(self.helper_id, seconds)
        self.successor_id = self.speeds.select_successor(self.helper_id, candidate_ids)

    def record_commit(self, is_final: bool) -> None:
        for peer in self._peers.values():
            peer.failure_count = peer.screening_failure_count = 0
        if self.successor_id is not None and not is_final:
            self.speeds.record_change(self.successor_id)
            self._break_epoch(f"uploads to replica {self.helper_id} are slow")

    def advance_state(self) -> None:
        if self._environment.get_monotonic_time() >= self.deadline:
            self._count_missed_pings()
            self._send_pings()
        self.select_helper()

    def _count_missed_pings(self) -> None:
        is_helper_late = (
            self.helper_id is not None
            and self._peers[self.helper_id].missed_count > PINGS_PER_TIMEOUT
        )
        for peer_id, peer in self._peers.items():
            peer.missed_count += 1
            if peer.lacks_seed and is_helper_late:  # It sends the seed in answer to a ping.
                peer.missed_count = min(peer.missed_count, PINGS_PER_TIMEOUT + 1)
            limit: float = PINGS_PER_TIMEOUT
            if self._environment.is_peer_responsive(peer_id):
                limit = MAX_SEED_PINGS if peer.lacks_seed else math.inf
            if peer.is_live and peer.missed_count > limit:
                peer.is_live = False
                peer.failure_count += 1
                if peer_id in (self.helper_id, self.awaited_screener_id):
                    self._record_failure(peer_id, "does not answer")
        self._replace_isolated_helper()

    def _replace_isolated_helper(self) -> None:
        """A helper that reaches no screener would screen alone, although two others might not."""
        if self.helper_id is None or self.select_screener() != self.helper_id:
            return
        helper, is_responsive = self._peers[self.helper_id], self._environment.is_peer_responsive
        count = sum(peer.lacks_seed and is_responsive(id_) for id_, peer in self._peers.items())
        if count >= 2 and not helper.has_withheld_seed:
            helper.has_withheld_seed = True
            for peer in self._peers.values():
                peer.is_live, peer.missed_count = True, 0
            self._break_epoch(f"replica {self.helper_id} reaches no other follower")

    def select_helper(self) -> None:
        """Take the first to answer, which is the nearest, of the most reliable and fast peers."""
        if self.helper_id is not None or self.is_broken:
            return
        ranks = {
            peer_id: (*peer.rank, self.speeds.slowdowns[peer_id])
            for peer_id, peer in self._peers.items()
            if peer.is_live
        }
        for peer_id in self._answered_ids:
            peer = self._peers[peer_id]
            if peer.pong and peer.is_live and ranks[peer_id] == min(ranks.values()):
                key = HelperKey(
                    self.job_id, peer.pong.public_key, peer.pong.signature, self.repeated_model
                )
                self.helper_id, self.key_message = peer_id, SetHelperKey(key)
                self._send_pings()
                self._environment.broadcast_message(self.key_message)
                return

    def _send_pings(self) -> None:
        environment = self._environment
        interval_seconds = environment.peer_timeout_seconds / PINGS_PER_TIMEOUT
        self.deadline = environment.get_monotonic_time() + interval_seconds
        helper_key = self.key_message.key.public_key if self.key_message else b""
        for peer_id, peer in self._peers.items():
            ping = Ping(self.epoch_id, self.job_id, self.helper_id, helper_key, peer.sent_count)
            environment.send_to_peer(peer_id, ping)

    def _record_failure(self, peer_id: int, symptom: str) -> None:
        if peer_id == self.awaited_screener_id != self.helper_id and not self.is_broken:
            self._peers[peer_id].screening_failure_count += 1
        self._break_epoch(f"replica {peer_id} {symptom}")

    def _break_epoch(self, reason: str) -> None:
        if not self.is_broken:
            logger.warning("starting a new masking epoch: %s", reason)
        self.is_broken = True
