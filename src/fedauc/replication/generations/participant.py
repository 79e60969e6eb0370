"""A directory takes part in consensus only while its log is that of a generation that names it.

Entering a generation is a restart: it creates a new `ConsensusNode`, which trusts no disk.
Until then a `Transfer` copies the log. Like them, this class has no clock, socket or thread. After
each input, the driver calls `advance_state`, and executes the store's next batch and `take_tasks`.
"""

import logging
from collections.abc import Callable
from contextlib import suppress
from random import Random

from msgspec.structs import replace

from fedauc.replication.consensus.archive_watch import SuccessorSearch
from fedauc.replication.consensus.erasure import advance_erasure
from fedauc.replication.consensus.messages import GenerationNotice, Message
from fedauc.replication.consensus.node import ConsensusNode
from fedauc.replication.consensus.quorum import Trust
from fedauc.replication.consensus.status import create_non_voter_status
from fedauc.replication.contract.archive import ArchiveTask
from fedauc.replication.contract.filesystem import FileSystem
from fedauc.replication.contract.generation import Generation, GenerationError
from fedauc.replication.contract.interface import (
    DirectoryReport,
    EntrySelector,
    EntryUnavailableError,
    LogStatus,
    LogUsageError,
)
from fedauc.replication.generations import fetching
from fedauc.replication.generations.fetching import FetchRequest, FetchResponse, get_entry_key
from fedauc.replication.generations.transfer import FetchTask, Transfer
from fedauc.replication.storage.generation_entries import (
    create_start,
    find_last_data_index,
    find_record_index,
    get_application_data,
    list_generations,
    read_generation,
)
from fedauc.replication.storage.reported_commit import ReportedCommit
from fedauc.replication.storage.store import LogStore
from fedauc.replication.storage.voter_file import VoterState, write_voter_state

_logger = logging.getLogger(__name__)


class Participant:
    """Implements `ReplicatedLog`. `directory` holds `voter.json`."""

    def __init__(
        self,
        directory: FileSystem,
        voter_state: VoterState,
        store: LogStore,
        election_timeout_seconds: float,
        random: Random,
    ) -> None:
        self.voter_state = voter_state
        self.node: ConsensusNode | None = None
        self._directory = directory
        self._replica_id = store.metadata.replica_id
        self._election_timeout_seconds, self._random = election_timeout_seconds, random
        self._transfer: Transfer | None = None
        self._reported_commit = ReportedCommit()
        self._impairment = self._seal_reason = ""
        self._outbox: list[tuple[int, Message]] = []
        self._ticked_commit_index = 0
        self._erasure: tuple[int, EntrySelector, frozenset[int]] | None = None
        self._open_store(store)

    @property
    def generation(self) -> Generation:
        return self.voter_state.generation

    def replace_store(self, store: LogStore) -> None:
        """Start again on `store`, after a `MissingFileError` or a `ForeignLogError`."""
        self._reported_commit.is_verified = False
        self._open_store(store)

    def get_status(self) -> LogStatus:
        if self.node is None:
            status = create_non_voter_status(self.voter_state, self.store, self._get_error())
        else:
            status = self.node.get_status()
        if self._erasure:
            status = replace(
                status,
                erased_index=self.store.get_erased_index(),
                unerased_count=len(self._erasure[2] - self.store.get_erased_later_indexes()),
            )
        error = self._search.error
        if self.node and (leader := self.node.leader) and leader.archiver:
            if self._erasure:
                eraser = leader.archive_eraser
                status = replace(
                    status,
                    archive_erased_index=eraser.erased_index or 0,
                    archive_unerased_count=len(self._erasure[2] - eraser.later_indexes),
                    erasure_error=eraser.requests.error,
                )
            error = leader.archiver.error or leader.read_fence.requests.error or error
        elif self.node and self.node.follower and self.generation.archive_url:
            probe = self.node.archive_probe
            error, status = (
                probe.requests.error,
                replace(status, has_archive_access=probe.has_access),
            )
        return replace(status, archive_error=error) if error else status

    def propose_entry(self, data: bytes) -> int:
        if self.node is None:
            raise LogUsageError(f"replica {self._replica_id} is not the leader")
        return self.node.propose_entry(data)

    def read_entry(self, index: int) -> bytes:
        return self._reported_commit.read_entry(self.store, index)

    def erase_entries(
        self,
        last_index: int,
        is_erasable: EntrySelector,
        later_indexes: frozenset[int] = frozenset(),
    ) -> None:
        self._erasure = last_index, is_erasable, later_indexes

    def confirm_leadership(self, callback: Callable[[], None]) -> None:
        if self.node:
            self.node.confirm_leadership(callback)

    def set_impairment(self, reason: str) -> None:
        self._impairment = reason
        if self.node:
            self.node.set_impairment(reason)

    def is_peer_responsive(self, peer_id: int) -> bool:
        return self.node is not None and self.node.is_peer_responsive(peer_id)

    def get_report(self) -> DirectoryReport:
        store, metadata = self.store, self.store.metadata
        leader = self.node.leader if self.node else None
        record_index = min(metadata.generation_start.record_index, store.last_index)
        generations = []
        for index in sorted({record_index, find_last_data_index(store, record_index)}):
            with suppress(EntryUnavailableError):
                generations.append(read_generation(store, index))
        durable_index = store.skip_gaps(store.durable_index)
        term, digest = get_entry_key(store, durable_index) or (0, b"")
        return DirectoryReport(
            replica_id=self._replica_id,
            voter_id=self.voter_state.voter_id,
            role=self.voter_state.role,
            generation=self.generation,
            status=self.get_status(),
            commit_index=(
                min(self._transfer.matched_index, store.durable_index)
                if self._transfer
                else store.commit_index
            ),
            archived_index=leader.archivers[-1].archived_index
            if leader and leader.archivers
            else 0,
            error=self._get_error(),
            sealed_digest=self.voter_state.sealed_digest,
            log_start=metadata.generation_start,
            log_generations=tuple(filter(None, generations)),
            durable_position=(term, durable_index),
            last_digest=digest.hex(),
            required_position=metadata.required_position,
            has_lost_data=metadata.has_lost_data,
        )

    def prepare_generation(self, parent: Generation | None, archive_url: str = "") -> None:
        """Become ready to be named by a planned child of `parent`, or else by a forced record."""
        if parent:
            self.adopt_generation(parent)
            self._require_generation(parent.digest)
        state = self.voter_state
        if state.role != "voter":
            # Only the operator's copy of generation 0 has its addresses.
            role, generation = ("learner", parent) if parent else ("sealed", state.generation)
            state = replace(state, role=role, generation=generation)
        elif parent is None:
            raise GenerationError(
                f"replica {self._replica_id} is a voter of generation {self.generation.number}. "
                "Stop it, seal it with `fedauc recover`, and start it"
            )
        if not state.voter_id:
            state = replace(state, voter_id=self._random.randbytes(16).hex())
        self._set_voter_state(state)
        if self.node and self.node.leader:
            self.node.leader.prepare_archive(archive_url)

    def rejoin_initial_generation(self) -> None:
        """Make a learner of generation 0 a voter that has lost data. Repeat until it is one.

        That generation names no directory, so this equals the start of a voter with a wiped log.
        """
        store, state = self.store, self.voter_state
        if state.role != "learner" or state.generation.number or store.metadata.generation_starts:
            return
        if not store.metadata.has_lost_data:
            store.metadata.has_lost_data = True
            store.save_metadata()
        if store.is_metadata_durable and not store.has_pending_writes:
            self._set_voter_state(VoterState("voter", state.generation, state.voter_id))

    def list_generations(self) -> list[Generation]:
        """Return the readable records that this log has begun."""
        indexes = (start.record_index for start in self.store.metadata.generation_starts)
        stored_indexes = [index for index in indexes if index <= self.store.last_index]
        return list(list_generations(self.store, stored_indexes).values())

    def read_last_entry(self, max_bytes: int) -> bytes:
        """Return the last non-empty entry, committed or not, or b"" if it is long or unreadable."""
        if index := find_last_data_index(self.store, 0):
            record = self.store.locate_record(index)[1]
            if not record.is_gap and record.header.data_bytes <= max_bytes:
                with suppress(EntryUnavailableError):
                    return get_application_data(self.store.read_part(index, "data"))
        return b""

    def propose_generation(self, generation: Generation) -> None:
        if generation.digest == self.generation.digest:
            return
        self._require_generation(generation.parent_digest)
        if generation.is_forced or not generation.is_newer_than(self.generation):
            raise GenerationError(f"generation {generation.digest} is not a planned one")
        if not (self.node and self.node.leader) or self.store.metadata.term != generation.term:
            raise GenerationError(
                f"replica {self._replica_id} is not the leader of term {generation.term}"
            )
        self.node.leader.append_generation(generation)

    def adopt_generation(self, generation: Generation) -> None:
        """`generation` is in effect, and the caller has verified its signature."""
        if not generation.is_newer_than(previous := self.generation):
            return
        self._set_voter_state(self.voter_state.adopt_generation(generation, self._replica_id))
        for peer_id in sorted(
            {*previous.replica_ids, *generation.replica_ids} - {self._replica_id}
        ):
            self._send_notice(peer_id)

    def answer_fetch(self, request: FetchRequest) -> FetchResponse:
        self.adopt_generation(request.generation)
        store, generation = self.store, self.generation
        index = find_record_index(store, generation)
        # Generation 0 has no record, so only a vote shows that a log is of its history.
        if (
            generation.digest != request.generation.digest
            or index is None
            or not (index or self.node)
        ):
            return FetchResponse(generation)
        last_index = max(index, store.commit_index) if self.node else index
        return fetching.read_from_log(store, request, index, last_index)

    def handle_tick(self, elapsed_seconds: float) -> None:
        if handler := self.node or self._transfer:
            handler.handle_tick(elapsed_seconds)
        if self._erasure and self.node and self._reported_commit.is_verified:
            last_index, is_erasable, later_indexes = self._erasure
            commit_index = self.store.commit_index
            later_indexes = frozenset(index for index in later_indexes if index <= commit_index)
            advance_erasure(self.store, min(last_index, commit_index), is_erasable, later_indexes)
        has_committed = self.store.commit_index != self._ticked_commit_index
        self._ticked_commit_index = self.store.commit_index
        is_following = self.node is not None and self.node.follower is not None
        self._search.handle_tick(elapsed_seconds, has_committed or is_following)

    def receive_message(self, peer_id: int, message: Message) -> None:
        if isinstance(message.body, GenerationNotice):
            self.adopt_generation(message.body.generation)
            if self.generation.is_newer_than(message.body.generation):
                self._send_notice(peer_id)
        elif not self._is_same_generation(message):
            self._send_notice(peer_id)
        elif self.node and peer_id in self.node.state.peer_ids:
            self.node.receive_message(peer_id, message)

    def advance_state(self) -> tuple[list[tuple[int, Message]], list[Callable[[], None]]]:
        """Act on the inputs so far. Return the messages to send and the callbacks to call."""
        if self._search.generation:
            self.adopt_generation(self._search.generation)
        if self._transfer and self._transfer.response:
            self.adopt_generation(self._transfer.response.generation)
        if self._transfer and (record_index := self._transfer.advance_state()) is not None:
            self._enter_generation(record_index)
        node = self.node
        messages, callbacks = node.advance_state() if node else ([], [])
        is_reported = node is not None and node.state.trust is Trust.ACTIVE
        self._reported_commit.check_store(self.store, self.generation.history_id, is_reported)
        if node and (generation := node.state.find_committed_generation()):
            self.adopt_generation(generation)
        elif (
            node and node.leader and (archiver := node.leader.archiver) and archiver.conflict_index
        ):
            self._set_voter_state(self.voter_state.seal_directory())
            self._seal_reason = archiver.error
        if self._outbox:
            messages, self._outbox = messages + self._outbox, []
        return messages, callbacks

    def take_tasks(self) -> list[FetchTask | ArchiveTask]:
        tasks: list[FetchTask | ArchiveTask | None] = [self._search.take_task()]
        if self.node and self.node.leader:
            tasks += self.node.leader.take_archive_tasks()
        elif self.node and self.node.follower and self.generation.archive_url:
            tasks.append(self.node.archive_probe.take_task())
        elif self._transfer:
            tasks.append(self._transfer.take_task())
        return list(filter(None, tasks))

    def _open_store(self, store: LogStore) -> None:
        self.store, metadata, state = store, store.metadata, self.voter_state
        if state.record_index and metadata.has_lost_data and not metadata.generation_starts:
            # Every copy of the metadata may have been lost, and the entries kept.
            indexes = range(state.record_index, store.last_index + 1)[:1]
            if list_generations(store, indexes) == {state.record_index: state.generation}:
                store.set_generation_starts((create_start(state.record_index, state.generation),))
        self._start_role()

    def _set_voter_state(self, state: VoterState) -> None:
        if state == (previous := self.voter_state):
            return
        write_voter_state(self._directory, state)
        self.voter_state, self._seal_reason = state, ""
        if (state.role, state.generation) != (previous.role, previous.generation):
            _logger.info("has the role %s in generation %d", state.role, state.generation.number)
            self._start_role()

    def _start_role(self) -> None:
        store, state = self.store, self.voter_state
        if self.node:
            self._impairment = self.node.state.host_impairment
        self.node = self._transfer = None
        self._search = SuccessorSearch(state.generation.archive_url)
        if state.role == "sealed":
            return
        if (
            state.role == "voter"
            and store.metadata.generation_start.digest == state.generation.digest
            and find_record_index(store, state.generation) == state.record_index
        ):
            store.commit_index = max(store.commit_index, state.record_index)
            self.node = self._create_node()
            self.node.set_impairment(self._impairment)
        else:
            self._transfer = Transfer(store, state)

    def _create_node(self) -> ConsensusNode:
        return ConsensusNode(
            self.store,
            self.generation,
            self._election_timeout_seconds,
            self._random,
        )

    def _enter_generation(self, record_index: int) -> None:
        """The log ends with the record. Start to vote once that is durable."""
        store, metadata = self.store, self.store.metadata
        # A directory can have lost promises only if it has voted in this generation before.
        has_voted = bool(self.voter_state.record_index)
        required_position = metadata.required_position if has_voted else (0, 0)
        incarnations = {self._replica_id: metadata.incarnations.get(self._replica_id, (0, 0))}
        fields = has_voted, required_position, incarnations
        if (metadata.has_lost_data, metadata.required_position, metadata.incarnations) != fields:
            metadata.has_lost_data, metadata.required_position, metadata.incarnations = fields
            store.save_metadata()
        if store.is_metadata_durable and not store.has_pending_writes:
            metadata.term = max(metadata.term, self.generation.term)
            self._set_voter_state(replace(self.voter_state, record_index=record_index))
            self._start_role()
            if self.node and not self._reported_commit.index:
                self.node.election.postpone_campaign()  # A peer may have applied the log already.

    def _is_same_generation(self, message: Message) -> bool:
        return message.generation_digest == self.generation.digest

    def _require_generation(self, digest: str) -> None:
        if digest != self.generation.digest:
            raise GenerationError(
                f"replica {self._replica_id} knows generation {self.generation.number} "
                f"({self.generation.digest}); expected {digest}"
            )

    def _send_notice(self, peer_id: int) -> None:
        self._outbox.append(
            (peer_id, Message(0, {}, Trust.LOST, GenerationNotice(self.generation)))
        )

    def _get_error(self) -> str:
        if self.node and self.node.leader:
            return "; ".join(item.error for item in self.node.leader.archivers if item.error)
        return self._transfer.error if self._transfer else self._seal_reason
