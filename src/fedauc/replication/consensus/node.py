"""The consensus core of one voter in one generation. It has no clock, socket or thread.

`Participant` feeds it `handle_tick`, `receive_message` and proposals. After each input, the
driver delivers the results of `advance_state`, and executes the store's next batch.
docs/design/replication.md gives the protocol and its safety argument.

Every message carries the sender's crash vector: the newest known incarnation of each replica. A
message from or to a superseded incarnation is ignored, and so are that incarnation's earlier votes
and acknowledgements.
"""

import logging
import math
from collections.abc import Callable
from random import Random

from fedauc.replication.consensus import messages
from fedauc.replication.consensus.archive_watch import ArchiveProbe
from fedauc.replication.consensus.connectivity import Connectivity
from fedauc.replication.consensus.election import Election
from fedauc.replication.consensus.follower import Follower
from fedauc.replication.consensus.leader import Leader
from fedauc.replication.consensus.messages import Message
from fedauc.replication.consensus.quorum import Trust
from fedauc.replication.consensus.repair import Repair
from fedauc.replication.consensus.state import INCOMPLETE_LOG, Contact, ReplicaState
from fedauc.replication.consensus.status import describe_unavailability
from fedauc.replication.contract.generation import Generation
from fedauc.replication.contract.interface import MAX_ENTRY_BYTES, LogStatus, LogUsageError, Role
from fedauc.replication.storage.generation_entries import get_application_data
from fedauc.replication.storage.store import LogStore

_IDLE_SECONDS = 0.5  # After this time without a new entry, the commit index is stored.
_IDLE_WRITE_COUNT = 4  # A slow disk waits this many write times, as that write may delay an entry.
_QUORUM_TIMEOUT_COUNT = 2
_FILE_CHECK_SECONDS = 1.0
_HANDOVER_INTERVAL_SECONDS = 5.0  # Bounds the elections if no successor can win.
# The interval doubles with each further handover in this time, as a flapping successor causes.
_HANDOVER_WINDOW_SECONDS, _UNDELAYED_HANDOVER_COUNT, _MAX_HANDOVER_BACKOFF = 120.0, 2, 16
_MAX_STALL_SECONDS = 20.0  # After so long without a commit, even an impaired leader is better.
_STALL_TIMEOUT_COUNT = 5  # An impaired replica lets its peers replace a stalled leader first.
_logger = logging.getLogger(__name__)


class ConsensusNode:
    def __init__(
        self,
        store: LogStore,
        generation: Generation,
        election_timeout_seconds: float,
        random: Random,
    ) -> None:
        self.store = store
        self.state = ReplicaState(store, generation, election_timeout_seconds, random)
        self.election = Election(self.state)
        self.connectivity = Connectivity(self.state)
        self.archive_probe = ArchiveProbe(self.state)
        self.leader: Leader | None = None
        self.follower: Follower | None = None
        self._repair = Repair(self.state)
        self._last_indexes = (store.last_index, store.commit_index)
        self._change_time = self._next_handover_time = self._file_check_time = 0.0
        self._handover_times: list[float] = []
        self._replacement_time = math.inf  # When to campaign against a stalled leader if impaired.
        self._trusts_disk = not self.state.peer_ids and not store.metadata.has_lost_data
        self._start_incarnation()

    def get_status(self) -> LogStatus:
        state, store = self.state, self.store
        term = state.metadata.term
        impairment = state.impairment or ("" if store.is_complete else INCOMPLETE_LOG)
        detail = describe_unavailability(state, self.leader, self.follower)
        if impairment:
            detail = f"cannot lead: {impairment}" + (detail and f"; {detail}")
        if state.trust is not Trust.ACTIVE:
            return LogStatus(
                "recovering", term, state.leader_id, 0, store.last_index, detail, impairment
            )
        role: Role = "candidate" if self.election.is_candidate else "follower"
        if self.leader:
            role = "candidate" if self.leader.final_index else "leader"
        elif not store.is_complete:
            role = "recovering"  # It counts in quorums, but no other disk may be lost yet.
        commit_index = 0 if state.awaits_archive else store.commit_index
        return LogStatus(
            role, term, state.leader_id, commit_index, store.last_index, detail, impairment
        )

    def propose_entry(self, data: bytes) -> int:
        if self.leader is None or self.leader.final_index:
            raise LogUsageError(f"replica {self.state.replica_id} is not the leader")
        if (size := len(data)) > MAX_ENTRY_BYTES:
            raise LogUsageError(f"a log entry of {size} bytes exceeds the limit {MAX_ENTRY_BYTES}")
        if data and not get_application_data(data):
            raise LogUsageError("data starts like the record of a generation, or a tombstone")
        self.store.append_entry(self.state.metadata.term, data)
        return self.store.last_index

    def confirm_leadership(self, callback: Callable[[], None]) -> None:
        if self.leader:
            self.leader.add_read(callback)

    def set_impairment(self, reason: str) -> None:
        self.state.host_impairment = reason

    def set_overload(self, is_overloaded: bool) -> None:
        self.state.failure_detector.is_overloaded = is_overloaded

    def is_peer_responsive(self, peer_id: int) -> bool:
        """Return whether this replica leads, and has recently heard the peer follow it."""
        progress = self.leader.progress.get(peer_id) if self.leader else None
        silence_seconds = (
            self.state.now - progress.response_time
            if progress and not progress.is_disconnected
            else math.inf
        )
        return (
            silence_seconds <= self.election.timeout_seconds + self.state.election_timeout_seconds
        )

    def list_heartbeats(self) -> list[tuple[int, Message]]:
        """Return the messages for `HeartbeatSender.set_heartbeats`."""
        state = self.state
        if state.leader_id is None or (self.follower and self.follower.is_leader_stalled):
            return []
        message = state.create_message(
            messages.Heartbeat(state.leader_id, state.failure_detector.is_overloaded)
        )
        return [(id_, message) for id_ in (state.peer_ids if self.leader else [state.leader_id])]

    def handle_tick(self, elapsed_seconds: float) -> None:
        state, store = self.state, self.store
        state.advance_time(elapsed_seconds)
        self.connectivity.handle_tick(self.leader is not None and self.leader.awaits_archive)
        self._replace_stalled_leader()
        if self.leader is None:
            self.election.handle_tick()
        elif index := self._repair.find_uncommitted_index():
            self._discard_tail(index)
        elif self.leader.read_fence.is_log_outdated:
            self._step_down()
        elif (successor_id := self.leader.find_archive_successor()) is not None:
            self._resign_leadership(successor_id)
        elif self.leader.has_quorum(_QUORUM_TIMEOUT_COUNT * self.election.timeout_seconds):
            self.leader.handle_tick()
            if state.impairment and state.now >= self._next_handover_time:
                self._hand_over_leadership(self.leader)
        else:
            self._step_down()
        store.advance_verification()
        self._repair.send_requests()
        idle_seconds = max(_IDLE_SECONDS, _IDLE_WRITE_COUNT * state.write_seconds)
        if store.is_writing or self._last_indexes != (store.last_index, store.commit_index):
            self._last_indexes = (store.last_index, store.commit_index)
            self._change_time = state.now
        elif state.now - self._change_time >= idle_seconds:
            store.save_commit_index()
            if state.is_disk_slow:
                store.save_metadata_in_background()  # Only another write can show that it is fast.
        if state.now >= self._file_check_time and not store.has_pending_writes:
            self._file_check_time = state.now + _FILE_CHECK_SECONDS
            store.check_files()

    def receive_message(self, peer_id: int, message: Message) -> None:
        state, body = self.state, message.body
        if isinstance(body, messages.Probe):
            self.connectivity.handle_probe(peer_id, message, body)
            return
        metadata = state.metadata
        if message.incarnations != metadata.incarnations:
            if message.incarnations.keys() != metadata.incarnations.keys():
                _logger.warning(
                    "ignored an invalid message from replica %d: it lists %d replicas",
                    peer_id,
                    len(message.incarnations),
                )
                return
            self._merge_incarnations(message)
            if self._is_message_superseded(peer_id, message):
                self._send_notice(peer_id, message)
                return
        state.contacts[peer_id] = Contact(
            state.now, message.trust, message.is_impaired, message.write_seconds
        )
        if isinstance(body, messages.Heartbeat | messages.AppendRequest | messages.AppendResponse):
            session = message.term, message.incarnations[peer_id]
            state.failure_detector.record_heartbeat(peer_id, session, state.now)
        if message.term > metadata.term:
            metadata.term = message.term
            self.store.save_metadata()
            self._step_down()
            self.election.handle_new_term()
        if isinstance(body, messages.RepairRequest):
            self._repair.handle_request(peer_id, body)
        elif isinstance(body, messages.RepairResponse):
            self._repair.handle_response(peer_id, message, body)
        elif message.term < metadata.term:
            self._send_notice(peer_id, message)
        elif self._has_forgotten_message(message):
            self._restart_as_lost_disk()
        else:
            self._handle_current_message(peer_id, message)

    def handle_disconnect(self, peer_id: int) -> None:
        """The peer's connections have closed, so it has probably crashed. No timeout is needed."""
        if self.leader and peer_id in self.leader.progress:
            self.leader.progress[peer_id].is_disconnected = True
        elif self.leader is None and peer_id == self.state.leader_id:
            self.state.leader_id = None
            self.election.restart_campaign()

    def handle_partial_message(self, peer_id: int) -> None:
        """Part of a large message has arrived. From the leader, it stands for a heartbeat."""
        state = self.state
        self._repair.handle_progress(peer_id)
        if self.follower and peer_id == state.leader_id:
            state.contacts[peer_id] = state.contacts[peer_id]._replace(time=state.now)
            self.follower.repeat_response()
            self.election.handle_heartbeat(self.follower.is_leader_stalled)

    def advance_state(self) -> tuple[list[tuple[int, Message]], list[Callable[[], None]]]:
        """Act on the inputs so far. Return the messages to send and the callbacks to call."""
        state = self.state
        if self.election.advance_state():
            self.election.postpone_campaign()
            state.finish_recovery()
            state.leader_id = state.replica_id
            self.leader = Leader(state, self.connectivity)
        callbacks = []
        if self.leader:
            callbacks = self.leader.advance_state()
            if self.store.commit_index >= self.leader.first_index:
                self.election.handle_commit()
        elif state.leader_id is None:
            self.follower = None
        elif self.follower:
            self.follower.advance_state()
        return state.take_messages(), callbacks

    def _handle_current_message(self, peer_id: int, message: Message) -> None:
        state, body = self.state, message.body
        if isinstance(body, messages.AppendRequest):
            follower = self._follow_leader(peer_id)
            if conflict_index := follower.handle_request(body):
                self._discard_tail(conflict_index)
                return
            if body.previous_term == message.term and body.commit_index >= body.previous_index:
                self.election.handle_commit()
            self.election.handle_heartbeat(follower.is_leader_stalled)
        elif isinstance(body, messages.Heartbeat):
            state.failure_detector.record_peer_overload(peer_id, body.is_overloaded)
            if body.leader_id == peer_id:
                self.election.handle_heartbeat(self._follow_leader(peer_id).is_leader_stalled)
            elif self.leader:
                self.leader.progress[peer_id].response_time = state.now
        elif isinstance(body, messages.Resignation):
            state.leader_id = None
            if body.successor_id == state.replica_id:
                self.election.accept_handover()
        elif isinstance(body, messages.AppendResponse) and self.leader:
            self.leader.handle_response(peer_id, message.trust, body)
        elif isinstance(body, messages.AppendRejection) and self.leader:
            self.leader.handle_rejection(peer_id, body)
        elif isinstance(body, messages.VoteRequest):
            if peer_id == state.leader_id:
                state.leader_id = None  # It has stepped down.
            self.election.handle_request(peer_id, body)
        elif isinstance(body, messages.VoteResponse):
            self.election.handle_response(peer_id, message, body)

    def _has_forgotten_message(self, message: Message) -> bool:
        """Return whether `message` refers to one that this incarnation has sent and forgotten."""
        body = message.body
        if isinstance(body, messages.AppendRequest) and body.acknowledged_index:
            return (message.term, body.acknowledged_index) > self.state.acknowledged_position
        if isinstance(body, messages.AppendResponse) and self.leader:
            return not self.leader.has_requested(body)
        return False

    def _restart_as_lost_disk(self) -> None:
        _logger.warning(
            "this process has resumed from a memory snapshot; it recovers as a lost disk"
        )
        was_leader, self.state.metadata.has_lost_data = self.leader is not None, True
        self._start_incarnation()
        if was_leader:  # It may have used an index of its term twice.
            self.store.truncate_log(self.store.commit_index + 1)

    def _follow_leader(self, leader_id: int) -> Follower:
        if self.follower is None or self.state.leader_id is None:
            self.state.leader_id = leader_id
            self.follower = Follower(self.state, leader_id, self.archive_probe)
        return self.follower

    def _send_notice(self, peer_id: int, outdated_message: Message) -> None:
        if not isinstance(outdated_message.body, messages.TermNotice):
            self.state.send(peer_id, messages.TermNotice())

    def _is_message_superseded(self, peer_id: int, message: Message) -> bool:
        metadata = self.state.metadata
        return any(
            message.incarnations[replica_id] != metadata.incarnations[replica_id]
            for replica_id in (peer_id, self.state.replica_id)
        )

    def _merge_incarnations(self, message: Message) -> None:
        state, metadata, own_id = self.state, self.state.metadata, self.state.replica_id
        known, incarnations = metadata.incarnations, message.incarnations
        restarted_ids = [key for key, item in incarnations.items() if item > known[key]]
        if not restarted_ids:
            return
        metadata.incarnations = {key: max(item, incarnations[key]) for key, item in known.items()}
        self.store.save_metadata()
        for replica_id in restarted_ids:
            state.contacts.pop(replica_id, None)
        if own_id in restarted_ids:
            # This disk lacks an earlier start, whose incarnation the new one must exceed.
            self._start_incarnation()
        elif self.leader:
            self.leader.handle_new_incarnations(restarted_ids)
        else:
            self.election.handle_new_incarnations(restarted_ids)

    def _start_incarnation(self) -> None:
        state, metadata = self.state, self.state.metadata
        start_count = metadata.incarnations[state.replica_id][0] + 1
        incarnation = start_count, state.random.getrandbits(63)
        metadata.incarnations = metadata.incarnations | {state.replica_id: incarnation}
        self.store.save_metadata()
        state.trust = Trust.LOST if metadata.has_lost_data else Trust.RECOVERING
        if self._trusts_disk:
            state.finish_recovery()
        self._step_down()
        self.election.restart_campaign()

    def _discard_tail(self, index: int) -> None:
        """Delete the uncommitted entries from `index` on, and the gaps that they identify."""
        store = self.store
        stored_index = index - 1
        while stored_index and store.get_stored_header(stored_index) is None:
            stored_index -= 1
        last_index = max(stored_index, store.commit_index)
        _logger.warning(
            "discarding log entries %d to %d: one is unreadable, and none is known to be committed",
            last_index + 1,
            store.last_index,
        )
        if store.is_gap(index - 1):
            # This replica may have acknowledged those entries, so it recovers as from a rollback.
            if stored_index < store.durable_index:
                self.state.metadata.has_lost_data, self._trusts_disk = True, False
            self._start_incarnation()
        else:
            self._step_down()
            self.election.restart_campaign()
        store.truncate_log(last_index + 1)
        store.restore_candidates()

    def _hand_over_leadership(self, leader: Leader) -> None:
        state = self.state
        successor_id = leader.find_successor()
        if successor_id is None and state.host_impairment:
            successor_id = leader.find_indirect_successor()
        if successor_id is not None:
            start_time = state.now - _HANDOVER_WINDOW_SECONDS
            times = [*(time for time in self._handover_times if time > start_time), state.now]
            backoff = min(
                2 ** max(len(times) - _UNDELAYED_HANDOVER_COUNT, 0), _MAX_HANDOVER_BACKOFF
            )
            self._handover_times = times
            self._next_handover_time = state.now + backoff * _HANDOVER_INTERVAL_SECONDS
            self._resign_leadership(successor_id)

    def _resign_leadership(self, successor_id: int) -> None:
        self._step_down()
        for peer_id in self.state.peer_ids:
            self.state.send(peer_id, messages.Resignation(successor_id))

    def _replace_stalled_leader(self) -> None:
        """Campaign although impaired, as the unimpaired replicas may lack entries stored here.

        Without an unimpaired successor, a slow leader serves members better than this replica.
        """
        state, leader_id = self.state, self.state.leader_id
        delay_seconds = _STALL_TIMEOUT_COUNT * state.election_timeout_seconds
        if leader_id is None or not (self.follower and self.follower.is_leader_stalled):
            self._replacement_time = state.now + delay_seconds
        elif (
            state.impairment
            and state.now >= self._replacement_time
            and (
                self.connectivity.can_replace_leader(leader_id)
                or self.follower.stalled_seconds >= _MAX_STALL_SECONDS
            )
        ):
            self._replacement_time = state.now + delay_seconds
            self.election.accept_handover()

    def _step_down(self) -> None:
        self.leader = self.follower = self.state.leader_id = None
        self.election.postpone_campaign()
