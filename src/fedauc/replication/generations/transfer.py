"""Makes a log that does not vote a prefix of its generation's, and deletes no committed entry.

A learner copies all that is committed. A named voter copies up to the generation's record, and
drops the rest. A log of another history raises `ForeignLogError`, and the driver moves it aside.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from fedauc.replication.consensus.messages import Entry
from fedauc.replication.contract.archive import ArchiveTask
from fedauc.replication.contract.filesystem import StorageError
from fedauc.replication.contract.generation import Voter, encode_generation
from fedauc.replication.contract.records import GenerationStart
from fedauc.replication.contract.tombstone import describe_data
from fedauc.replication.generations import fetching
from fedauc.replication.generations.fetching import FetchRequest, FetchResponse, get_entry_key
from fedauc.replication.storage.generation_entries import create_start, find_record_index
from fedauc.replication.storage.store import LogStore
from fedauc.replication.storage.voter_file import VoterState

MAX_KEY_COUNT = 4096
MISSING_BASE = (
    "its own log is no longer the base. If no other voter has copied that, repeat "
    "`fedauc recover` and `fedauc reconfigure --force`"
)
_POLL_SECONDS = 0.1  # After a request that brought nothing.


class ForeignLogError(StorageError):
    """The log may hold committed entries that its generation lacks."""


class FetchTask(NamedTuple):
    """The driver sends `request` to `source`, and then calls one of the handlers."""

    source: Voter
    request: FetchRequest
    handle_result: Callable[[FetchResponse], None]
    handle_failure: Callable[[str], None]


class Transfer:
    def __init__(self, store: LogStore, voter_state: VoterState) -> None:
        self.error = ""  # Of the last request, unless one has succeeded since.
        self.response: FetchResponse | None = None  # Received, and not yet applied.
        self._store = store
        self._generation = generation = voter_state.generation
        self._is_voter = voter_state.role == "voter"
        # None is the archive. Removed voters come late, because they are often down.
        self._sources: list[Voter | None] = []
        for voter in (*generation.voters, *generation.parent_voters):
            if voter.voter_id != voter_state.voter_id and voter not in self._sources:
                self._sources.append(voter)
        base, start = generation.base, store.metadata.generation_start
        has_archive_base = base is not None and base.replica_id is None
        if self._is_voter and has_archive_base:
            self._sources.append(None)
        self._is_same_history = start.history_id == generation.history_id
        self._is_parent_log = self._is_voter and start.digest == generation.parent_digest
        # The entries up to it are the generation's. In one history, a matching one proves that.
        self.matched_index = 0
        if self._is_same_history or (self._is_parent_log and has_archive_base):
            index = min(store.commit_index, store.durable_index)
            self.matched_index = max(store.skip_gaps(index) - 1, 0)
        self._is_task_open = False
        self._wait_seconds = 0.0

    def handle_tick(self, elapsed_seconds: float) -> None:
        self._wait_seconds -= max(elapsed_seconds, 0.0)

    def advance_state(self) -> int | None:
        """Return the index of the record once this log ends with it, if it is a named voter's."""
        if self._store.is_writing:
            return None  # The driver can move the log aside only between two batches.
        response, self.response = self.response, None
        if response:
            self._apply_response(response)
        if not self._is_voter:
            return None
        store, generation = self._store, self._generation
        self._extend_base()
        index = find_record_index(store, generation)
        if index is None or index > store.get_syncable_index():
            return None
        headers = map(store.get_stored_header, range(index + 1, store.last_index + 1))
        if any(header and header.data_bytes for header in headers):
            # Only a backup that was copied over a later log has such entries.
            if response and response.record_index is not None:
                raise self._create_error(index + 1)
            return None
        if index < store.last_index:
            self._truncate_log(index + 1)
        self._add_starts((create_start(index, generation),), index)
        return index

    def take_task(self) -> FetchTask | ArchiveTask | None:
        if self._is_task_open or self.response or self._wait_seconds > 0 or not self._sources:
            return None
        self._is_task_open = True
        store, generation, first_index = self._store, self._generation, self.matched_index + 1
        indexes = range(first_index, store.get_syncable_index() + 1)[:MAX_KEY_COUNT]
        keys = [get_entry_key(store, index) for index in indexes]
        request = FetchRequest(generation, first_index, keys)
        handlers = partial(self._handle_result, first_index), self._handle_failure
        if source := self._sources[0]:
            return FetchTask(source, request, *handlers)
        assert generation.base
        read_entries = partial(
            fetching.read_from_archive, request=request, record_index=generation.base.last_index + 1
        )
        return ArchiveTask(generation.archive_url, read_entries, *handlers)

    def _handle_result(self, first_index: int, response: FetchResponse) -> None:
        self._is_task_open = False
        if first_index == self.matched_index + 1:
            self.response = response

    def _handle_failure(self, error: str) -> None:
        source = self._sources[0]
        self.error = f"{f'replica {source.replica_id}' if source else 'the archive'}: {error}"
        self._is_task_open = False
        self._change_source()

    def _change_source(self) -> None:
        self._sources.append(self._sources.pop(0))
        self._wait_seconds = _POLL_SECONDS

    def _extend_base(self) -> None:
        """Append a forced record to the log that it names, if that has not changed."""
        store, generation, base = self._store, self._generation, self._generation.base
        if base is None or base.replica_id != store.metadata.replica_id:
            return
        term, digest = get_entry_key(store, base.last_index) or (1, b"")
        if (
            store.metadata.generation_start.digest == generation.parent_digest
            and (term, digest.hex()) == (generation.term, base.last_digest)
            and store.commit_index <= base.last_index <= store.get_syncable_index()
        ):
            self._truncate_log(base.last_index + 1)
            start = create_start(base.last_index + 1, generation)
            self._append_entry(Entry(term, encode_generation(generation)), (start,))
        elif find_record_index(store, generation) is None:
            self.error = MISSING_BASE

    def _apply_response(self, response: FetchResponse) -> None:
        store, record_index = self._store, response.record_index
        is_past_record = record_index is not None and self.matched_index >= record_index > 0
        if is_past_record and find_record_index(store, self._generation) is None:
            self.matched_index = 0  # This log's commit index was no proof.
            return
        if record_index is None or not (response.matched_count or response.entries):
            self._change_source()
            return
        self.error = ""
        self.matched_index += response.matched_count
        for index, entry in enumerate(response.entries, self.matched_index + 1):
            if self._is_voter and index > record_index:
                break
            if self._has_entry(index, entry, is_record=index == record_index):
                self.matched_index = index
                continue
            if index <= store.last_index:
                self._discard_entries(index)
            if index > store.last_index + 1:
                break  # Gaps were discarded too.
            self._append_entry(entry, response.generation_starts)

    def _has_entry(self, index: int, entry: Entry, is_record: bool) -> bool:
        """A gap before the record counts, because a voter repairs it."""
        store = self._store
        if index > store.get_syncable_index() or (is_record and store.is_gap(index)):
            return False
        return get_entry_key(store, index) in (None, (entry.term, describe_data(entry.data)[1]))

    def _discard_entries(self, index: int) -> None:
        store = self._store
        index = store.skip_gaps(index - 1) + 1
        is_committed = index <= min(store.commit_index, store.get_syncable_index())
        if is_committed or not (self._is_same_history or self._is_parent_log):
            raise self._create_error(index)
        self._truncate_log(index)

    def _truncate_log(self, index: int) -> None:
        self._store.discard_entries(index)
        self.matched_index = min(self.matched_index, index - 1)

    def _append_entry(self, entry: Entry, starts: tuple[GenerationStart, ...]) -> None:
        store = self._store
        self._add_starts(starts, store.last_index + 1)
        store.commit_index = store.last_index
        store.append_entry(entry.term, entry.data)
        store.commit_index = self.matched_index = store.last_index

    def _add_starts(self, starts: tuple[GenerationStart, ...], last_index: int) -> None:
        metadata = self._store.metadata
        min_index = metadata.generation_start.record_index
        if new_starts := [item for item in starts if min_index < item.record_index <= last_index]:
            self._store.set_generation_starts((*metadata.generation_starts, *new_starts))

    def _create_error(self, index: int) -> ForeignLogError:
        return ForeignLogError(
            f"log entries {index} to {self._store.last_index} are not those of generation "
            f"{self._generation.number}"
        )
