"""Replaces damaged headers and entries with any peer's copy. It needs no leader.

An uncommitted entry may have no intact copy. It would block a leader forever, so the leader
discards it once its peers' answers show that a majority cannot have acknowledged it. This follows
Alagappan et al., "Protocol-Aware Recovery for Consensus-Based Storage" (FAST 2018).

Repairs proceed in batches of bounded size. A large batch is requested from one peer at a time, and
again only after silence or a loss, so that a slow link carries each entry once. A small probe
follows the requests: if its answer arrives before theirs, they were lost.
"""

from itertools import islice

import msgspec

from fedauc.replication.consensus.messages import CopyState, Message, RepairRequest, RepairResponse
from fedauc.replication.consensus.quorum import Trust, count_majority, intersects_every_majority
from fedauc.replication.consensus.state import ReplicaState
from fedauc.replication.contract import records
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.replication.storage import chain
from fedauc.timeouts import TIMEOUTS

_MAX_CONCURRENT_REPAIRS = 4
_MAX_BATCH_BYTES = 1 << 20  # A batch ends with the entry that reaches this size.
_MAX_BROADCAST_BYTES = 4096  # A batch up to this size is requested from all peers at once.
_MAX_INFERRED_GAP_COUNT = 64  # Bounds the search of `_infer_term`, which each request repeats.


class Repair:
    def __init__(self, state: ReplicaState) -> None:
        self._state = state
        self._store = state.store
        self._retry_time = 0.0
        self._source_ids = list(state.peer_ids)  # The one that last sent a copy comes first.
        self._unqueried_ids: list[int] = []  # For the current batch.
        self._queried_ids: list[int] = []  # Most recently.
        self._is_batch_large = False
        self._probe: RepairRequest | None = None
        self._probe_time = 0.0
        # By current request and peer: the answers that had no content.
        self._answers: dict[RepairRequest, dict[int, tuple[Message, CopyState]]] = {}

    def send_requests(self) -> None:
        state, store = self._state, self._store
        if not store.damaged_parts:
            return
        is_batch_open = any(map(self._is_open, self._answers))
        if is_batch_open and state.now < self._retry_time:
            if self._is_batch_large and state.now >= self._probe_time:
                self._send_probe()
            return
        if not (is_batch_open and self._unqueried_ids):
            self._start_batch()
        peer_count = 1 if self._is_batch_large else len(self._unqueried_ids)
        self._queried_ids = self._unqueried_ids[:peer_count]
        del self._unqueried_ids[:peer_count]
        self._retry_time = state.now + (
            TIMEOUTS.max_busy_seconds if self._is_batch_large else state.election_timeout_seconds
        )
        self._probe, self._probe_time = None, state.now + state.election_timeout_seconds
        for request in filter(self._is_open, self._answers):
            for peer_id in self._queried_ids:
                state.send(peer_id, request)

    def handle_progress(self, peer_id: int) -> None:
        """Bytes have arrived from the peer, which may be a requested copy or precede one."""
        is_awaited = peer_id not in self._unqueried_ids and not self._has_answered(peer_id)
        if self._is_batch_large and is_awaited:
            self._retry_time = self._state.now + TIMEOUTS.max_busy_seconds

    def handle_request(self, peer_id: int, request: RepairRequest) -> None:
        self._state.send(peer_id, RepairResponse(request, *self._read_copy(request)))

    def handle_response(self, peer_id: int, message: Message, response: RepairResponse) -> None:
        store, request = self._store, response.request
        if request == self._probe and peer_id in self._queried_ids:
            self._retry_time = self._state.now
            self.send_requests()
        if not self._is_open(request):
            return
        if response.state == "intact":
            store.repair_part(request.index, request.part, response.content)
            self._source_ids.sort(key=lambda source_id: source_id != peer_id)
            self.handle_progress(peer_id)
            self.send_requests()
        elif request in self._answers:
            self._answers[request][peer_id] = message, response.state
            have_all_answered = len(self._answers[request]) == len(self._source_ids)
            if request.part == "header" and have_all_answered:
                self._accept_last_candidate(request.index)
            if self._unqueried_ids and all(map(self._has_answered, self._queried_ids)):
                self._retry_time = self._state.now

    def find_uncommitted_index(self) -> int | None:
        """Return an entry that cannot be repaired or have been committed. For a leader only."""
        store = self._store
        for request in filter(self._is_open, self._answers):
            # The answers about a gap refer to the next intact header, whose term it has.
            index = request.index
            while index < store.last_index and store.is_gap(index):
                index += 1
            if index > store.commit_index and self._lacks_majority(request, index):
                return index
        return None

    def _accept_last_candidate(self, index: int) -> None:
        """Accept a candidate of format 1 or 2 by its offset, after no peer has served its header.

        In those formats, a peer's copy of the lost header at `index + 1` cannot prove it.
        """
        store = self._store
        if index > store.commit_index or index + 2 > store.last_index:
            return
        first_index, gap = store.locate_record(index)
        later_first_index, later = store.locate_record(index + 2)
        if (
            (candidate := gap.stored_record)
            and later_first_index == first_index
            and store.get_stored_header(index + 1) is None
            and chain.is_linked_by_offset(candidate, later)
            # The index file may be of another history than the segment.
            and records.is_prefix_intact(store.filesystem, first_index, candidate)
            and records.is_prefix_intact(store.filesystem, first_index, later)
        ):
            store.repair_part(index, "header", records.encode_header(candidate.header))

    def _start_batch(self) -> None:
        store, byte_count = self._store, 0
        self._answers = {}
        required_parts = (key for key in store.damaged_parts if store.needs_copy(*key))
        for index, part in list(islice(required_parts, _MAX_CONCURRENT_REPAIRS)):
            # Moved to the end, so that a part with no copy does not block the others.
            store.damaged_parts[index, part] = store.damaged_parts.pop((index, part))
            term = self._infer_term(index)
            self._answers[RepairRequest(index, term, part, index <= store.commit_index)] = {}
            byte_count += store.locate_record(index)[1].header.data_bytes
            if byte_count >= _MAX_BATCH_BYTES:
                break
        self._is_batch_large = byte_count > _MAX_BROADCAST_BYTES
        self._unqueried_ids = list(self._source_ids)

    def _send_probe(self) -> None:
        state = self._state
        request = next(item for item in self._answers if item.part == "data")
        self._probe = msgspec.structs.replace(request, part="header")
        self._probe_time = state.now + state.election_timeout_seconds
        for peer_id in self._queried_ids:
            state.send(peer_id, self._probe)

    def _has_answered(self, peer_id: int) -> bool:
        return all(peer_id in self._answers[item] for item in filter(self._is_open, self._answers))

    def _lacks_majority(self, request: RepairRequest, index: int) -> bool:
        state, metadata = self._state, self._state.metadata
        # A peer that has reached this term acknowledges nothing more to an earlier leader.
        answers = [
            (message.trust, copy_state)
            for message, copy_state in self._answers[request].values()
            if (message.term, message.incarnations) == (metadata.term, metadata.incarnations)
        ]
        missing = [trust for trust, copy_state in answers if copy_state == "missing"]
        if intersects_every_majority(missing, state.replica_count):
            return True
        # A power loss can tear an entry on every replica. Only when it is certain that no intact
        # copy exists, a possibly torn copy counts as never acknowledged.
        answers.append((Trust.ACTIVE, self._classify_damage(index)))
        acknowledgement_count = sum(
            trust is Trust.LOST or copy_state == "damaged" for trust, copy_state in answers
        )
        have_all_answered = len(answers) == state.replica_count
        return have_all_answered and acknowledgement_count < count_majority(state.replica_count)

    def _read_copy(self, request: RepairRequest) -> tuple[CopyState, bytes]:
        store, index = self._store, request.index
        if index > store.last_index:
            return "missing", b""
        if store.is_gap(index):
            return self._read_candidate(request)
        # Two logs that both have an entry of one term at or after `index` agree up to `index`.
        later_index = max(index, store.find_last_index(store.last_index, request.term))
        # In one generation, two committed entries of one index are equal.
        is_committed = request.is_committed and index <= store.commit_index
        if store.get_term(later_index) != request.term and not is_committed:
            if later_index < store.last_index and store.is_gap(later_index + 1):
                return self._classify_damage(later_index + 1), b""  # It may have that term.
            return "missing", b""
        try:
            return "intact", store.read_part(index, request.part)
        except EntryUnavailableError:
            return self._classify_damage(index), b""

    def _read_candidate(self, request: RepairRequest) -> tuple[CopyState, bytes]:
        """A candidate belongs to the requester's log if it leads to an entry of the same term."""
        store = self._store
        first_index, gap = store.locate_record(request.index)
        header = store.get_stored_header(request.index)
        while header and header.term < request.term:
            successor = store.get_stored_header(header.entry_index + 1)
            header = successor if successor and chain.is_predecessor(header, successor) else None
        if header and header.term == request.term and (record := gap.stored_record):
            if request.part == "header":
                return "intact", records.encode_header(record.header)
            if (data := records.read_data(store.filesystem, first_index, record)) is not None:
                return "intact", data
        return self._classify_damage(request.index), b""

    def _classify_damage(self, index: int) -> CopyState:
        store = self._store
        # A candidate lacks its proof because of damage to a later entry.
        while index < store.last_index and store.locate_record(index)[1].candidate:
            index += 1
        return "damaged" if index <= store.durable_index else "possibly torn"

    def _is_open(self, request: RepairRequest) -> bool:
        needs_copy = self._store.needs_copy(request.index, request.part)
        return needs_copy and self._infer_term(request.index) == request.term

    def _infer_term(self, index: int) -> int:
        """Return the entry's term, or its upper bound for a gap.

        In formats 1 and 2, a term's first header names no predecessor. But an entry between one of
        term t and the first of term t + 1 has term t. An entry with data begins no term.
        """
        store = self._store
        term = store.get_term(index)
        is_first_gap = index > 1 and store.is_gap(index) and not store.is_gap(index - 1)
        if is_first_gap and self._is_gap_with_data(index):
            return store.get_term(index - 1)
        if not is_first_gap or store.get_term(index - 1) != term - 1:
            return term
        for next_index in range(index, min(index + _MAX_INFERRED_GAP_COUNT, store.last_index) + 1):
            if not (record := store.locate_record(next_index)[1]).is_gap:
                return term if record.header.previous_term else term - 1
        return term

    def _is_gap_with_data(self, index: int) -> bool:
        """Return whether the next record's offset proves that. The previous one is no gap."""
        store = self._store
        if index >= store.last_index:
            return False
        first_index, later = store.locate_record(index + 1)
        offset = store.locate_record(index - 1)[1].end_offset if index > first_index else 0
        return (
            index >= first_index
            and chain.has_proven_offset(later)
            and later.offset > offset + records.RECORD_PREFIX_BYTES
            # The index file may be of another history than the segment.
            and records.is_prefix_intact(store.filesystem, first_index, later)
        )
