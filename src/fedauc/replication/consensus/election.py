"""Raft elections with pre-vote and leader stickiness, extended to recovering replicas.

- A replica votes at most once per term, and never in the term that it found on disk. So only the
  term is stored, and a candidate that forgot a term cannot win it again.
- A recovering replica's vote counts only under `is_quorum`, that is with one vote to spare. The
  winner then has the highest (term, index) of a majority of intact logs.
- Such an election counts only the replicas of the pre-vote. They all stored the candidate's crash
  vector and are still running, so a later incarnation of any voter must exceed the one that voted.
- A slow disk delays an election but does not restart it. While a replica syncs its vote, it
  starts and grants no pre-vote. A candidate keeps its votes until another pre-vote has succeeded.
"""

from fedauc.replication.consensus.messages import Message, VoteRequest, VoteResponse
from fedauc.replication.consensus.quorum import Trust, is_quorum
from fedauc.replication.consensus.state import ReplicaState

_MAX_BACKOFF = 8.0
# For this long after rejoining a running cluster, a replica lets its peers campaign first, because
# its clients may not have reconnected yet.
_WARM_UP_SECONDS = 10.0
_IMPAIRED_TIMEOUT_COUNT = 5  # An impaired replica leaves the election to its peers for this long.


class Election:
    def __init__(self, state: ReplicaState) -> None:
        self._state = state
        self._has_voted = True
        self._is_syncing_vote = self._is_leader_stalled = False
        self._pre_votes: dict[int, Trust] = {}  # Empty unless a pre-vote is open.
        self._votes: dict[int, Trust] = {}  # Empty unless a candidate.
        self._pre_voter_ids: set[int] = set()  # Of the pre-vote that led to `_votes`.
        self._deadline = 0.0
        self._leader_time = 0.0  # When this replica last led, heard its leader or voted.
        self._warm_up_end_time = _WARM_UP_SECONDS  # Its first vote ends the warm-up early.
        self._has_yielded = False
        self._handover_term: int | None = None  # Its leader has resigned to this replica.
        self._term_count = 0  # Terms begun since the last one that committed an entry.

    @property
    def is_candidate(self) -> bool:
        return bool(self._votes)

    @property
    def timeout_seconds(self) -> float:
        """The silence after which a known leader, or a leader's follower, counts as failed."""
        return max(self._campaign_seconds, self._state.failure_detector.timeout_seconds)

    @property
    def _campaign_seconds(self) -> float:
        """The failure detector's backoff protects a leader, so it does not apply without one."""
        backoff: float = min(1.5 ** min(max(self._term_count - 2, 0), 8), _MAX_BACKOFF)
        return self._state.election_timeout_seconds * backoff

    def postpone_campaign(self) -> None:
        """End any campaign and restart the election timer."""
        self._votes, self._is_leader_stalled = {}, False
        self._leader_time = self._state.now
        self._restart_timer()

    def handle_heartbeat(self, is_leader_stalled: bool) -> None:
        """A leader that commits nothing stays known, but no longer prevents an election."""
        if is_leader_stalled:
            self._leader_time, self._is_leader_stalled = self._state.now, True
        else:
            self.postpone_campaign()

    def restart_campaign(self) -> None:
        """Begin a pre-vote at the next tick. It also announces this replica's crash vector."""
        self._pre_votes, self._votes = {}, {}
        self._deadline = self._state.now

    def accept_handover(self) -> None:
        """Campaign at once, even if impaired: the leader has found no better successor."""
        self._handover_term = self._state.metadata.term
        self.restart_campaign()

    def handle_new_term(self) -> None:
        self._has_voted = self._has_yielded = False
        self._term_count += 1
        self._state.failure_detector.overloaded_peer_ids.clear()
        self.postpone_campaign()

    def handle_commit(self) -> None:
        self._term_count = 0
        self._has_yielded = False

    def handle_new_incarnations(self, replica_ids: list[int]) -> None:
        state = self._state
        for replica_id in replica_ids:
            self._votes.pop(replica_id, None)
        if state.leader_id in replica_ids:
            state.leader_id = None
            self.restart_campaign()
        elif self._pre_votes:
            self._pre_votes, self._deadline = {}, state.now

    def handle_tick(self) -> None:
        state = self._state
        if state.now < self._deadline:
            return
        if not self._has_live_leader():
            state.leader_id = None
        if self._is_syncing_vote:
            return
        self._pre_votes = {state.replica_id: state.trust}
        # A pre-vote disturbs nobody, so it is repeated sooner than an election.
        self._deadline = state.now + self._campaign_seconds * state.random.uniform(0.3, 0.6)
        self._send_requests(is_pre_vote=True)

    def handle_request(self, peer_id: int, request: VoteRequest) -> None:
        state = self._state
        own_position = state.store.get_last_position()
        state.record_peer_position(peer_id, request.last_position)
        is_granted = request.last_position >= own_position
        if request.is_pre_vote:
            is_granted = is_granted and (self._is_leader_stalled or not self._has_live_leader())
            is_outranked = (request.last_position, -peer_id) > (own_position, -state.replica_id)
            is_granted = is_granted and not self._is_syncing_vote
            should_yield = (is_outranked or not self._pre_votes) and not self._has_yielded
            if is_granted and should_yield and not state.contacts[peer_id].is_impaired:
                # Yielding avoids a split vote. It happens once, as the peer may be unable to win.
                self._has_yielded = True
                self._restart_timer()
        else:
            is_granted = is_granted and not self._has_voted
            if is_granted:
                self._record_vote()
        state.send_after_sync(peer_id, VoteResponse(request.is_pre_vote, is_granted, own_position))

    def handle_response(self, peer_id: int, message: Message, response: VoteResponse) -> None:
        if response.last_position:
            self._state.record_peer_position(peer_id, response.last_position)
        if not response.is_granted:
            return
        if not response.is_pre_vote:
            if self._votes:
                self._votes[peer_id] = message.trust
        elif self._pre_votes and message.incarnations == self._state.metadata.incarnations:
            self._pre_votes[peer_id] = message.trust

    def advance_state(self) -> bool:
        """Start the election after a successful pre-vote. Return True if this replica has won."""
        state = self._state
        if not state.store.is_metadata_durable:
            return False
        if self._is_syncing_vote:
            self._is_syncing_vote = False
            self._restart_timer()
        if self._votes and self._has_won():
            return True
        if self._pre_votes and is_quorum(self._pre_votes.values(), state.replica_count):
            delay_seconds = _IMPAIRED_TIMEOUT_COUNT * state.election_timeout_seconds
            is_preferred = not state.impairment or self._handover_term == state.metadata.term
            if is_preferred or state.now - self._leader_time >= delay_seconds:
                self._request_votes()
        return False

    def _has_won(self) -> bool:
        active_votes = [trust for trust in self._votes.values() if trust is Trust.ACTIVE]
        repeated_votes = [trust for key, trust in self._votes.items() if key in self._pre_voter_ids]
        return any(
            is_quorum(votes, self._state.replica_count) for votes in (active_votes, repeated_votes)
        )

    def _restart_timer(self) -> None:
        state = self._state
        self._pre_votes = {}
        seconds = self._campaign_seconds if state.leader_id is None else self.timeout_seconds
        self._deadline = state.now + seconds * state.random.uniform(1, 1.5)
        if state.leader_id is not None and state.now < self._warm_up_end_time:
            self._deadline += state.election_timeout_seconds

    def _record_vote(self) -> None:
        self._has_voted = self._is_syncing_vote = True
        self._warm_up_end_time = 0.0
        self.postpone_campaign()

    def _request_votes(self) -> None:
        state = self._state
        self._pre_voter_ids = set(self._pre_votes)
        state.leader_id = None
        state.metadata.term += 1
        state.store.save_metadata()
        self.handle_new_term()
        self._record_vote()
        self._votes = {state.replica_id: state.trust}
        # Sent once: every voter then ran at this instant, when at most one had lost data.
        # The candidate's own vote counts only once its term is durable (`advance_state`).
        self._send_requests(is_pre_vote=False)

    def _send_requests(self, is_pre_vote: bool) -> None:
        state = self._state
        position = state.store.get_last_position()
        for peer_id in state.peer_ids:
            state.send(peer_id, VoteRequest(is_pre_vote, position))

    def _has_live_leader(self) -> bool:
        state = self._state
        is_recent = state.now - self._leader_time <= 0.75 * state.failure_detector.timeout_seconds
        return state.leader_id == state.replica_id or (state.leader_id is not None and is_recent)
