"""The invariants of the replicated log, checked after every event of every replica.

1. A term of a generation has at most one leader.
2. All replicas of a history commit the same entry at an index, and read back the proposed bytes.
3. An entry is durable on a majority of the disks, and in any archive, when it first commits.
4. A leader holds every entry that an earlier term commits, before or after its election.
5. A confirmed read covers every entry that was committed before it was requested.

A planned generation continues its parent's history. So does a forced one that extends its parent's
archive, or whose plan has no warning although no earlier forced one has the same parent.
"""

import struct
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from typing import NamedTuple

from fedauc.replication.consensus.node import ConsensusNode
from fedauc.replication.consensus.quorum import count_majority
from fedauc.replication.contract.generation import INITIAL_DIGEST, Generation
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.replication.generations.planning import ForcedPlan
from fedauc.replication.storage.offline import ReadOnlyLog
from testing.deterministic.archive import SimulatedArchive
from testing.deterministic.disk import SimulatedDisk
from testing.deterministic.scheduler import ViolationError

LeaderLogs = dict[int, list[int]]  # By term: the entries' terms at the election.


class CommittedEntry(NamedTuple):
    term: int
    data: bytes
    commit_term: int
    generation: Generation  # That first committed it.


class LogChecker:
    def __init__(
        self, disks: list[SimulatedDisk], archives: Mapping[str, SimulatedArchive]
    ) -> None:
        self.committed: list[CommittedEntry] = []  # Of the history that was begun last.
        # Copies and rolled-back disks. A forced generation of one may lose entries unwarned.
        self.outdated_machine_indexes: set[int] = set()
        self.lost_voter_indexes: set[int] = set()  # A rollback has erased their voter IDs.
        self.lost_replica_id: int | None = None  # The one replica that may have forgotten entries.
        # It must find its missing entries by itself, so it is not read, scrubbed or damaged.
        self.reserved_replica_id: int | None = None
        # By replica: the (index, term) of entries that were damaged and may not be repaired yet.
        self.damaged_entries: list[set[tuple[int, int]]] = []
        self.leader_logs: LeaderLogs = {}  # Of generation 0.
        self._leader_logs = defaultdict[str, LeaderLogs](dict, {INITIAL_DIGEST: self.leader_logs})
        self.generations: dict[str, Generation] = {}  # All that were proposed or signed, by digest.
        self.may_be_erased: Callable[[int, bytes], bool] = lambda index, data: False
        self.get_remainder: Callable[[bytes], bytes] = lambda data: b""
        self._disks, self._archives = disks, archives
        self._forced_generations: dict[str, Generation] = {}  # Those in effect.
        self._histories = {"": self.committed}  # By history ID. Several can share one list.
        self._proposals: dict[tuple[str, int, int], bytes] = {}

    def count_elections(self) -> int:
        return sum(map(len, self._leader_logs.values()))

    def get_history(self, generation: Generation) -> list[CommittedEntry]:
        return self._histories[generation.history_id]

    def record_proposal(self, generation: Generation, index: int, term: int, data: bytes) -> None:
        self._proposals[generation.digest, index, term] = data

    def record_generation(self, generation: Generation, index: int) -> None:
        self.generations[generation.digest] = generation
        self._proposals.setdefault((generation.parent_digest, index, generation.term), b"")

    def record_forced_plan(self, plan: ForcedPlan, machine_indexes: list[int]) -> None:
        generation = plan.generation
        assert generation.base
        parent = self.generations.get(generation.parent_digest)
        has_sibling = any(
            item.is_forced and item.parent_digest == generation.parent_digest
            for item in self.generations.values()
        )
        is_outdated = self.outdated_machine_indexes.intersection(machine_indexes)
        has_archive = parent and parent.archive_url and parent.archive_url == generation.archive_url
        is_lossless = has_archive or not (plan.warnings or has_sibling or is_outdated)
        history = self._histories[parent.history_id if parent else ""] if is_lossless else []
        self.committed = self._histories.setdefault(generation.history_id, history)
        self.generations[generation.digest] = generation
        self.record_proposal(generation, generation.base.last_index + 1, generation.term, b"")

    def check_forced_generation(self, generation: Generation) -> None:
        """`generation` is in effect, so no earlier one of its history may commit past its base."""
        assert generation.base
        if generation.archive_url and generation.base.replica_id is not None:
            return  # The archive lacks its base, so the first generation to archive an entry wins.
        history, index = self.get_history(generation), generation.base.last_index + 1
        if len(history) >= index and generation.is_newer_than(history[index - 1].generation):
            raise ViolationError(f"generation {generation.number} lacks committed entry {index}")
        self._forced_generations[generation.digest] = generation

    def check_election(self, node: ConsensusNode) -> None:
        store, term, generation = node.store, node.store.metadata.term, node.state.generation
        if term in (leader_logs := self._leader_logs[generation.digest]):
            raise ViolationError(f"term {term} has two leaders")
        leader_logs[term] = [self._get_term(node, index + 1) for index in range(store.last_index)]
        self.record_proposal(generation, store.last_index, term, b"")
        for index, entry in enumerate(self.get_history(generation), 1):
            self._check_completeness(generation, term, index, entry)

    def check_commit(
        self, node: ConsensusNode, index: int, read_entry: Callable[[int], bytes]
    ) -> None:
        term, generation = self._get_term(node, index), node.state.generation
        history = self.get_history(generation)
        if index > len(history):
            keys = ((digest, index, term) for digest in self._list_ancestors(generation))
            data = next((self._proposals[key] for key in keys if key in self._proposals), None)
            if data is None:
                raise ViolationError(f"entry {index} was proposed in another generation")
            history.append(CommittedEntry(term, data, node.store.metadata.term, generation))
            if index > node.store.metadata.generation_start.record_index:
                self._check_durability(generation, index, term)
            for leader_term in self._leader_logs[generation.digest]:
                self._check_completeness(generation, leader_term, index, history[-1])
            for forced_generation in self._forced_generations.values():
                self.check_forced_generation(forced_generation)
        entry = history[index - 1]
        if term != entry.term:
            raise ViolationError(f"entry {index} committed in terms {entry.term} and {term}")
        if node.state.replica_id == self.reserved_replica_id:
            return
        with suppress(EntryUnavailableError):
            if self.restore_erased_data(history, index, read_entry(index)) != entry.data:
                raise ViolationError(f"entry {index} differs from its proposal")

    def wrap_read(self, node: ConsensusNode, callback: Callable[[], None]) -> Callable[[], None]:
        generation = node.state.generation

        def is_visible(other: Generation) -> bool:
            """Only its archive shows a leader that a forced generation has superseded it."""
            has_same_archive = other.archive_url and other.archive_url == generation.archive_url
            return other.history_id == generation.history_id or bool(has_same_archive)

        history = self.get_history(generation)
        required_index = len(history)
        while required_index and not is_visible(history[required_index - 1].generation):
            required_index -= 1

        def check_read() -> None:
            if (index := node.store.commit_index) < required_index:
                raise ViolationError(f"a read saw entry {index} after {required_index} committed")
            callback()

        return check_read

    def check_final_disks(self, generation: Generation) -> None:
        history = self.get_history(generation)
        expected = [(index, entry.term, entry.data) for index, entry in enumerate(history, 1)]
        for voter in generation.voters:
            log = ReadOnlyLog(self._disks[voter.address["machine"]])
            entries = [
                (index, term, self.restore_erased_data(history, index, data))
                for index, term, data in list(log)[: len(expected)]
            ]
            if entries != expected or log.damage:
                raise ViolationError(
                    f"disk {voter.replica_id} lacks committed entries: {log.damage}"
                )

    def restore_erased_data(self, history: list[CommittedEntry], index: int, data: bytes) -> bytes:
        proposal = history[index - 1].data if index <= len(history) else b""
        is_erased = data == self.get_remainder(proposal) and self.may_be_erased(index, proposal)
        return proposal if is_erased else data

    def _list_ancestors(self, generation: Generation) -> Iterator[str]:
        """Yield the digests from `generation` back to generation 0."""
        yield (digest := generation.digest)
        while digest != INITIAL_DIGEST:
            yield (digest := self.generations[digest].parent_digest)

    def _get_term(self, node: ConsensusNode, index: int) -> int:
        """Resolve a gap's term in the log of the leader that it refers to."""
        term = node.store.get_term(index)
        if node.store.is_gap(index):
            for digest in self._list_ancestors(node.state.generation):
                if terms := self._leader_logs[digest].get(term):
                    return terms[index - 1] if index <= len(terms) else term
        return term

    def _check_completeness(
        self, generation: Generation, leader_term: int, index: int, entry: CommittedEntry
    ) -> None:
        terms = self._leader_logs[generation.digest][leader_term]
        is_later = generation.digest == entry.generation.digest and leader_term > entry.commit_term
        if is_later and terms[index - 1 : index] != [entry.term]:
            raise ViolationError(f"the leader of term {leader_term} lacks committed entry {index}")

    def _check_durability(self, generation: Generation, index: int, term: int) -> None:
        header_start = struct.pack("<QQ", index, term)
        copy_count = sum(
            replica_id == self.lost_replica_id
            or replica_id in self.lost_voter_indexes
            or (index, term) in self.damaged_entries[replica_id]
            or disk.is_durable(".segment", header_start)
            for replica_id, disk in enumerate(self._disks)
        )
        if copy_count < count_majority(len(generation.voters)):
            raise ViolationError(f"entry {index} committed with {copy_count} durable copies")
        if (url := generation.archive_url) and index not in self._archives[url].objects:
            raise ViolationError(f"entry {index} committed before it was archived")
