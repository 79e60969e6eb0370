"""A process reads entries only from a log that holds the newest one that it has reported.

The application's state derives from that entry, and a reopened log can be refilled with another
history.
"""

from fedauc.replication.contract.filesystem import StorageError
from fedauc.replication.contract.interface import EntryUnavailableError, LogUsageError
from fedauc.replication.storage.generation_entries import get_application_data
from fedauc.replication.storage.store import LogStore


class ObsoleteProcessError(StorageError):
    """The directory is usable, but the state in this process's memory is of another history."""


class ReportedCommit:
    def __init__(self) -> None:
        self.index = self._term = 0
        self._history_id = ""
        self._max_commit_index = 0  # A reopened or truncated store can have a lower one.
        self.is_verified = True

    def check_store(self, store: LogStore, history_id: str, is_reported: bool) -> None:
        """Raise if `store` has committed another history, or is about to."""
        self._max_commit_index = max(self._max_commit_index, store.commit_index)
        if not self.is_verified:
            index = store.skip_gaps(min(store.commit_index, self.index))
            term = store.get_term(index)
            if (
                (self.index and history_id != self._history_id)
                or term > self._term
                or (index == self.index and term != self._term)
            ):
                raise ObsoleteProcessError(
                    f"the cluster's history lacks log entry {self.index}, which this process had "
                    "applied before its log was replaced; restart this replica"
                )
            self.is_verified = index == self.index
        if self.is_verified and is_reported and store.commit_index > self.index:
            index = store.skip_gaps(store.commit_index)
            self.index, self._term = max((self.index, self._term), (index, store.get_term(index)))
            self._history_id = history_id

    def read_entry(self, store: LogStore, index: int) -> bytes:
        if store.commit_index < index <= self._max_commit_index:
            raise EntryUnavailableError(f"log entry {index} is being recovered from a peer")
        if not 1 <= index <= store.commit_index:
            raise LogUsageError(
                f"log entry {index} is not committed; the commit index is {store.commit_index}"
            )
        if not self.is_verified:
            raise EntryUnavailableError("the log is being recovered from a peer")
        return get_application_data(store.read_part(index, "data"))
