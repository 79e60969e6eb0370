"""The invariants of the replicated log, checked after every event of every replica.

1. A term has at most one leader.
2. All replicas commit the same entry at an index, and can read back the proposed bytes.
3. An entry is durable on a majority of the disks when it first commits.
4. A leader holds every entry that an earlier term commits, before or after its election.
5. A confirmed read covers every entry that was committed before it was requested.
"""

import struct
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from fedauc.replication.interface import EntryUnavailableError
from fedauc.replication.node import ConsensusNode
from fedauc.replication.offline import ReadOnlyLog
from fedauc.replication.store import LogStore
from testing.deterministic.disk import SimulatedDisk
from testing.deterministic.scheduler import ViolationError


class CommittedEntry(NamedTuple):
    term: int
    data: bytes
    commit_term: int


class LogChecker:
    def __init__(self, disks: list[SimulatedDisk]) -> None:
        self.committed: list[CommittedEntry] = []
        self.lost_replica_id: int | None = None  # The one replica that may have forgotten entries.
        # It must find its missing entries by itself, so it is not read, scrubbed or damaged.
        self.reserved_replica_id: int | None = None
        # By replica: the (index, term) of entries that were damaged and may not be repaired yet.
        self.damaged_entries: list[set[tuple[int, int]]] = [set() for _ in disks]
        self.leader_logs: dict[int, list[int]] = {}  # By term: the entries' terms at the election.
        self._disks = disks
        self._proposals: dict[tuple[int, int], bytes] = {}

    def record_proposal(self, index: int, term: int, data: bytes) -> None:
        self._proposals[index, term] = data

    def check_election(self, node: ConsensusNode) -> None:
        store, term = node.store, node.store.metadata.term
        if term in self.leader_logs:
            raise ViolationError(f"term {term} has two leaders")
        self.leader_logs[term] = [
            self._get_term(store, index + 1) for index in range(store.last_index)
        ]
        self.record_proposal(store.last_index, term, b"")
        for index, entry in enumerate(self.committed, 1):
            self._check_completeness(term, index, entry)

    def check_commit(self, node: ConsensusNode, index: int) -> None:
        term = self._get_term(node.store, index)
        if index > len(self.committed):
            entry = CommittedEntry(term, self._proposals[index, term], node.store.metadata.term)
            self.committed.append(entry)
            self._check_durability(index, term)
            for leader_term in self.leader_logs:
                self._check_completeness(leader_term, index, entry)
        entry = self.committed[index - 1]
        if term != entry.term:
            raise ViolationError(f"entry {index} committed in terms {entry.term} and {term}")
        if node.state.replica_id == self.reserved_replica_id:
            return
        with suppress(EntryUnavailableError):
            if node.read_entry(index) != entry.data:
                raise ViolationError(f"entry {index} differs from its proposal")

    def wrap_read(self, node: ConsensusNode, callback: Callable[[], None]) -> Callable[[], None]:
        required_index = len(self.committed)

        def check_read() -> None:
            if (index := node.store.commit_index) < required_index:
                raise ViolationError(f"a read saw entry {index} after {required_index} committed")
            callback()

        return check_read

    def check_final_disks(self) -> None:
        expected = [
            (index, entry.term, entry.data) for index, entry in enumerate(self.committed, 1)
        ]
        for replica_id, disk in enumerate(self._disks):
            log = ReadOnlyLog(disk)
            if list(log)[: len(expected)] != expected or log.damage:
                raise ViolationError(f"disk {replica_id} lacks committed entries: {log.damage}")

    def _get_term(self, store: LogStore, index: int) -> int:
        """Resolve a gap's term in the log of the leader that it refers to."""
        term = store.get_term(index)
        if store.is_gap(index) and index <= len(self.leader_logs[term]):
            return self.leader_logs[term][index - 1]
        return term

    def _check_completeness(self, leader_term: int, index: int, entry: CommittedEntry) -> None:
        terms = self.leader_logs[leader_term]
        if leader_term > entry.commit_term and terms[index - 1 : index] != [entry.term]:
            raise ViolationError(f"the leader of term {leader_term} lacks committed entry {index}")

    def _check_durability(self, index: int, term: int) -> None:
        header_start = struct.pack("<QQ", index, term)
        copy_count = sum(
            replica_id == self.lost_replica_id
            or (index, term) in self.damaged_entries[replica_id]
            or disk.is_durable(".segment", header_start)
            for replica_id, disk in enumerate(self._disks)
        )
        if copy_count <= len(self._disks) // 2:
            raise ViolationError(f"entry {index} committed with {copy_count} durable copies")
