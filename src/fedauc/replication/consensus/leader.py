"""One term of leadership: pipelined replication, commitment, reads and followers' recovery.

- Only active replicas count toward a commit or a read. Entries are sent before the leader's own
  sync, and the leader counts itself only up to its durable index.
- A heartbeat names the last entry sent, so a follower rejects it after any loss.
- A follower recovers in two steps. A quorum confirms this leader in a round that began after the
  last change of the crash vector, and thereby stores that vector. The follower then stores the
  log as it was at that change, which covers all that its earlier incarnations acknowledged.
- The next generation's record ends the log. Only a new leader's empty entry follows it, and the
  commit index stops at it.
- With an archive, the commit index covers only archived entries. A read that a majority has
  confirmed then passes the `ReadFence`, because a forced generation tells no old replica.
- A leader that waits for the archive resigns only to a follower that reaches it much sooner.
"""

import math
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from fedauc.replication.consensus.archive_requests import SLOW_REQUEST_SECONDS
from fedauc.replication.consensus.archive_watch import ReadFence
from fedauc.replication.consensus.archiver import Archiver, skip_empty_entries
from fedauc.replication.consensus.connectivity import Connectivity
from fedauc.replication.consensus.erasure import ArchiveEraser
from fedauc.replication.consensus.messages import (
    AppendRejection,
    AppendRequest,
    AppendResponse,
    Entry,
)
from fedauc.replication.consensus.quorum import Trust, count_majority, is_quorum
from fedauc.replication.consensus.state import ReplicaState
from fedauc.replication.contract.archive import ArchiveTask
from fedauc.replication.contract.generation import Generation, GenerationError, encode_generation
from fedauc.replication.contract.interface import HEARTBEATS_PER_TIMEOUT, EntryUnavailableError
from fedauc.replication.storage.generation_entries import find_last_data_index
from fedauc.replication.storage.store import ENTRY_OVERHEAD_BYTES
from fedauc.timeouts import TIMEOUTS

MAX_IN_FLIGHT_BYTES = 16 << 20  # Per follower: 200 MB/s at a round trip of 80 ms.
MAX_UNSYNCED_BYTES = 256 << 20  # Per follower: 64 MB/s on a disk that takes 2 s per sync.
MAX_BATCH_BYTES = 1 << 20  # A message ends with the entry that reaches this size.
_MIN_SUCCESSOR_SPEEDUP = 10  # If every disk or archive request is slow, a new leader gains nothing.
_MAX_DOUBLING_COUNT = 20


class Window:
    """The sizes of the messages that a follower has not acknowledged."""

    def __init__(self) -> None:
        self.byte_count = 0
        self._messages: deque[tuple[int, int]] = deque()

    def add_message(self, last_index: int, byte_count: int) -> None:
        self._messages.append((last_index, byte_count))
        self.byte_count += byte_count

    def acknowledge_entries(self, last_index: int) -> None:
        while self._messages and self._messages[0][0] <= last_index:
            self.byte_count -= self._messages.popleft()[1]


@dataclass(slots=True)
class FollowerProgress:
    next_index: int
    is_probing: bool  # No entries are sent until the follower accepts `next_index - 1`.
    response_time: float
    match_index: int = 0
    trust: Trust = Trust.LOST  # Until a response shows better.
    round_number: int = 0
    rewind_count: int = 0
    recovery_index: int | None = None
    sent_commit_index: int = 0
    in_flight: Window = field(default_factory=Window)
    unsynced: Window = field(default_factory=Window)
    needs_heartbeat: bool = True
    # The duration of its requests to the archive, and since when they succeed.
    archive_seconds: float = math.inf
    archive_time: float = math.inf
    lacks_archive: bool = False
    is_disconnected: bool = True  # Until its first response in this term, or after a disconnection.


class Leader:
    def __init__(self, state: ReplicaState, connectivity: Connectivity) -> None:
        self._state, self._connectivity = state, connectivity
        self._store = state.store
        self.first_index = self._store.last_index + 1
        self.progress = {
            peer_id: FollowerProgress(self.first_index, False, state.now)
            for peer_id in state.peer_ids
        }
        self.next_generation: Generation | None = None
        # The index of its record, or of an unreadable entry that may be one. Otherwise 0.
        self.final_index = find_last_data_index(self._store, self._store.commit_index)
        self._read_final_entry()
        self._store.append_entry(state.metadata.term, b"")
        # Committed, except that the archive may lack it, or that it follows `final_index`.
        self.majority_index = 0
        url = state.generation.archive_url
        self.archiver = Archiver(state, url) if url else None
        self.archivers = [self.archiver] if self.archiver else []  # And the next generation's.
        self.read_fence, self.archive_eraser = ReadFence(state, url), ArchiveEraser(state, url)
        self._start_time = self._heartbeat_time = state.now
        self._read_progress_time = state.now
        self._round_number = 0
        self._needs_round = True
        self._recovery_round_number = 1
        self._recovery_index = self.first_index
        self._reads: deque[tuple[int, Callable[[], None]]] = deque()

    @property
    def awaits_archive(self) -> bool:
        return self._get_archive_wait_seconds() >= SLOW_REQUEST_SECONDS

    def has_quorum(self, timeout_seconds: float) -> bool:
        """Only responses count, because other messages do not show that a peer hears the leader."""
        state = self._state
        is_read_overdue = state.now - self._read_progress_time > TIMEOUTS.stall_seconds
        reachable = state.get_reachable_replicas(timeout_seconds)
        for peer_id, progress in self.progress.items():
            # A peer with a blocked disk may respond, yet confirm no read.
            is_blocked = (
                peer_id in reachable
                and state.contacts[peer_id].write_seconds >= TIMEOUTS.stall_seconds
            )
            is_silent = state.now - progress.response_time > timeout_seconds
            if is_silent or (is_blocked and is_read_overdue):
                reachable.pop(peer_id, None)
        is_new = state.now - self._start_time <= timeout_seconds
        return is_new or is_quorum(reachable.values(), state.replica_count)

    def find_archive_successor(self) -> int | None:
        """Return a peer that has long reached the archive, while this replica has waited for it.

        A store may answer reads and refuse all writes. So the wait doubles with each leader that
        has committed nothing, which keeps the empty entries of an outage few.
        """
        state, store = self._state, self._store
        if (wait_seconds := self._get_archive_wait_seconds()) < TIMEOUTS.stall_seconds:
            return None
        last_index = max(skip_empty_entries(store, self.first_index), store.commit_index)
        factor = 2 ** min(max(self.first_index - last_index - 1, 0), _MAX_DOUBLING_COUNT)
        reachable = state.get_reachable_replicas(state.election_timeout_seconds)
        # In a ring, so that each replica gets its turn. An impaired one would resign again.
        ranks = {
            key: (state.contacts[key].is_impaired, key < state.replica_id, key)
            for key in self.progress.keys() & reachable.keys()
        }
        for peer_id in sorted(ranks, key=ranks.__getitem__):
            progress = self.progress[peer_id]
            seconds = max(TIMEOUTS.stall_seconds, _MIN_SUCCESSOR_SPEEDUP * progress.archive_seconds)
            if (
                min(wait_seconds, state.now - progress.archive_time) >= factor * seconds
                and self._can_take_over(progress)
                and self._connectivity.is_electable(peer_id)
            ):
                return peer_id
        return None

    def _get_archive_wait_seconds(self) -> float:
        if self.archiver is None:
            return 0.0
        return max(self.archiver.requests.wait_seconds, self.read_fence.requests.wait_seconds)

    def find_successor(self) -> int | None:
        """Return an electable, up-to-date peer that would lead better than this impaired one."""
        state = self._state
        reachable = state.get_reachable_replicas(state.election_timeout_seconds)
        ranks = []
        for peer_id, progress in self.progress.items():
            if peer_id not in reachable or (contact := state.contacts[peer_id]).is_impaired:
                continue
            is_faster = contact.write_seconds * _MIN_SUCCESSOR_SPEEDUP < state.current_write_seconds
            is_eligible = self._can_take_over(progress) and self._connectivity.is_electable(peer_id)
            if is_eligible and (is_faster or state.service_impairment):
                ranks.append((contact.trust, contact.write_seconds, peer_id))
        return min(ranks)[-1] if ranks else None

    def find_indirect_successor(self) -> int | None:
        """Return a peer that can hand over to a replica to which this one is not linked."""
        peer_ids = self._connectivity.list_intermediate_successors()
        return next((key for key in peer_ids if self._can_take_over(self.progress[key])), None)

    def _can_take_over(self, progress: FollowerProgress) -> bool:
        is_sent = not progress.is_probing and progress.next_index > self._store.last_index
        is_stored = progress.match_index >= self._store.commit_index
        return is_sent and is_stored and not progress.lacks_archive

    def handle_tick(self) -> None:
        state = self._state
        interval_seconds = state.election_timeout_seconds / HEARTBEATS_PER_TIMEOUT
        if state.now - self._heartbeat_time >= interval_seconds:
            self._needs_round = True

    def add_read(self, callback: Callable[[], None]) -> None:
        self._reads.append((self._round_number + 1, callback))
        self._needs_round = True

    def prepare_archive(self, url: str) -> None:
        """Copy the log ahead to the next generation's archive, so that its first commit is fast."""
        if url and all(archiver.url != url for archiver in self.archivers):
            self.archivers = [*filter(None, [self.archiver]), Archiver(self._state, url)]
        self.archivers = [
            item for item in self.archivers if item is self.archiver or item.url == url
        ]

    def take_archive_tasks(self) -> list[ArchiveTask]:
        commit_index = self._store.commit_index
        tasks = (
            item.take_task(max(commit_index, self._get_majority_end() * (item is self.archiver)))
            for item in self.archivers
        )
        erasure = self.archive_eraser.take_task(
            self.archiver.archived_index if self.archiver else 0
        )
        return list(filter(None, [*tasks, self.read_fence.take_task(), erasure]))

    def append_generation(self, generation: Generation) -> None:
        if self.next_generation and self.next_generation.digest == generation.digest:
            return
        if self.final_index:
            raise GenerationError(
                f"log entry {self.final_index} may start another generation; repeat this command"
            )
        self._store.append_entry(generation.term, encode_generation(generation))
        self.next_generation, self.final_index = generation, self._store.last_index

    def _read_final_entry(self) -> None:
        with suppress(EntryUnavailableError):
            self.next_generation = self._state.read_next_generation(self.final_index)
            if self.next_generation is None:
                self.final_index = 0

    def handle_new_incarnations(self, replica_ids: list[int]) -> None:
        for peer_id in replica_ids:
            self.progress[peer_id] = FollowerProgress(
                self._store.last_index + 1, True, self._state.now
            )
        self._recovery_round_number = self._round_number + 1
        self._recovery_index = self._store.last_index
        self._needs_round = True

    def has_requested(self, response: AppendResponse) -> bool:
        is_known_round = response.round_number <= self._round_number
        return is_known_round and response.matched_index <= self._store.last_index

    def handle_response(self, peer_id: int, trust: Trust, response: AppendResponse) -> None:
        progress = self.progress[peer_id]
        if response.round_number >= progress.round_number:  # Else a newer one has overtaken it.
            progress.response_time, progress.is_disconnected = self._state.now, False
        progress.trust = min(progress.trust, trust)
        progress.lacks_archive = response.lacks_archive
        if response.archive_seconds is None:
            progress.archive_time = math.inf
        else:
            progress.archive_seconds = response.archive_seconds
            progress.archive_time = min(progress.archive_time, self._state.now)
        progress.round_number = max(progress.round_number, response.round_number)
        progress.match_index = max(progress.match_index, response.durable_index)
        progress.next_index = max(progress.next_index, progress.match_index + 1)
        if response.matched_index >= progress.next_index - 1:
            progress.is_probing = False
        progress.in_flight.acknowledge_entries(response.matched_index)
        progress.unsynced.acknowledge_entries(progress.match_index)

    def handle_rejection(self, peer_id: int, rejection: AppendRejection) -> None:
        progress = self.progress[peer_id]
        progress.response_time, progress.is_disconnected = self._state.now, False
        if rejection.rewind_count != progress.rewind_count:
            return
        index = self._store.find_last_index(rejection.hint_index, rejection.hint_term)
        progress.next_index = max(index, progress.match_index) + 1
        progress.is_probing = self._store.get_term(index) != rejection.hint_term
        progress.rewind_count += 1
        progress.in_flight, progress.unsynced = Window(), Window()
        progress.needs_heartbeat = True

    def advance_state(self) -> list[Callable[[], None]]:
        """Commit, send what each follower lacks, and return the callbacks of confirmed reads."""
        if self.final_index and self.next_generation is None:
            self._read_final_entry()
        if self._needs_round:
            self._needs_round = False
            self._round_number += 1
            self._heartbeat_time = self._state.now
            for progress in self.progress.values():
                progress.needs_heartbeat = True
        active = [item for item in self.progress.values() if item.trust is Trust.ACTIVE]
        self._advance_commit_index(active)
        if len(active) < len(self.progress):
            self._confirm_recoveries()
        for peer_id, progress in self.progress.items():
            self._replicate_log(peer_id, progress)

        callbacks = []
        if self._reads and self._store.commit_index >= self.first_index:
            round_numbers = [self._round_number, *(item.round_number for item in active)]
            confirmed_round_number = self._get_majority_value(round_numbers)
            while self._reads and self._reads[0][0] <= confirmed_round_number:
                callbacks.append(self._reads.popleft()[1])
        if callbacks or not self._reads or self._store.commit_index < self.first_index:
            self._read_progress_time = self._state.now
        return self._fence_reads(callbacks) if self.archiver else callbacks

    def _fence_reads(self, callbacks: list[Callable[[], None]]) -> list[Callable[[], None]]:
        confirmed_reads = self.read_fence.pop_confirmed_reads(self._store.commit_index)
        for callback in callbacks:
            self.read_fence.add_read(callback)
        return confirmed_reads

    def _get_majority_value(self, values: list[int]) -> int:
        """Return the largest value that a majority of the replicas has reached."""
        majority = count_majority(self._state.replica_count)
        return sorted(values)[-majority] if len(values) >= majority else 0

    def _advance_commit_index(self, active: list[FollowerProgress]) -> None:
        store = self._store
        index = self._get_majority_value([store.durable_index, *(p.match_index for p in active)])
        # Only an entry of the current term commits by counting copies.
        if index >= self.first_index:
            self.majority_index = max(self.majority_index, index)
        store.commit_index = max(store.commit_index, self._get_reportable_index())

    def _get_reportable_index(self) -> int:
        return self.archiver.archived_index if self.archiver else self._get_majority_end()

    def _get_majority_end(self) -> int:
        return min(self.majority_index, self.final_index or self.majority_index)

    def _is_round_confirmed(self, round_number: int) -> bool:
        trust_levels = [Trust.ACTIVE] + [
            progress.trust
            for progress in self.progress.values()
            if progress.round_number >= round_number
        ]
        return is_quorum(trust_levels, self._state.replica_count)

    def _confirm_recoveries(self) -> None:
        if self._store.is_metadata_durable and self._is_round_confirmed(
            self._recovery_round_number
        ):
            for progress in self.progress.values():
                if progress.recovery_index is None:
                    progress.recovery_index = self._recovery_index
                    progress.needs_heartbeat = True

    def _replicate_log(self, peer_id: int, progress: FollowerProgress) -> None:
        # This leader may be stale, and a forced generation could start from the empty log's copy.
        awaits_confirmation = (
            progress.next_index == 1
            and progress.trust is not Trust.ACTIVE
            and progress.recovery_index is None
            and self._recovery_round_number > 1  # Otherwise the election followed its start.
        )
        while (
            not (progress.is_probing or awaits_confirmation)
            and progress.next_index <= self._store.last_index
            and progress.in_flight.byte_count < MAX_IN_FLIGHT_BYTES
            and progress.unsynced.byte_count < MAX_UNSYNCED_BYTES
        ):
            entries, size = self._read_entries(progress.next_index)
            if not entries:
                break
            self._send_entries(peer_id, progress, entries)
            progress.next_index += len(entries)
            progress.in_flight.add_message(progress.next_index - 1, size)
            progress.unsynced.add_message(progress.next_index - 1, size)
        if progress.needs_heartbeat or progress.sent_commit_index < self._store.commit_index:
            self._send_entries(peer_id, progress, [])

    def _read_entries(self, index: int) -> tuple[list[Entry], int]:
        store = self._store
        entries, size = [], 0
        while index <= store.last_index and size < MAX_BATCH_BYTES:
            try:
                data = store.read_part(index, "data")
            except EntryUnavailableError:
                break  # Replication continues after the repair.
            entries.append(Entry(store.get_term(index), data))
            size += len(data) + ENTRY_OVERHEAD_BYTES
            index += 1
        return entries, size

    def _send_entries(self, peer_id: int, progress: FollowerProgress, entries: list[Entry]) -> None:
        request = AppendRequest(
            progress.next_index - 1,
            self._store.get_term(progress.next_index - 1),
            entries,
            self._store.commit_index,
            self._round_number,
            progress.rewind_count,
            progress.recovery_index,
            self._store.last_index,
            progress.match_index,
            max(self.majority_index, self._store.commit_index),
            self.awaits_archive,
        )
        self._state.send(peer_id, request)
        progress.needs_heartbeat = False
        progress.sent_commit_index = self._store.commit_index
