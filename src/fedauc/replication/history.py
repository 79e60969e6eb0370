"""Tells the histories apart that `fedauc recover` creates.

`recover` can discard committed entries, so across it a higher term does not imply a superset. A
candidate therefore describes its log as spans between such jumps of the term, and a replica does
not vote for a log that lacks its own committed entries. The history of a majority wins.
"""

from fedauc.replication.filesystem import StorageError
from fedauc.replication.messages import Span
from fedauc.replication.records import MIN_OVERRIDE_TERM_STEP
from fedauc.replication.store import LogStore


class History:
    def __init__(self, store: LogStore) -> None:
        self._store = store
        self._span_starts: dict[int, tuple[int, int]] = {}  # By last term: (first index, its term).

    def list_spans(self) -> list[Span]:
        store, spans = self._store, []
        term, index = store.get_last_position()
        while index:
            first_index, first_term = self._find_span_start(index, term)
            spans.append(Span(first_term, term, index))
            index = first_index - 1
            term = store.get_term(index)
        return spans

    def is_contained_in(self, spans: list[Span]) -> bool:
        """Return whether the log that `spans` describes has this replica's committed entries."""
        index = self._store.skip_gaps(self._store.commit_index)
        term = self._store.get_term(index)
        return not index or any(
            span.first_term <= term <= span.last_term and index <= span.last_index for span in spans
        )

    def _find_span_start(self, last_index: int, last_term: int) -> tuple[int, int]:
        store = self._store
        if last_term < MIN_OVERRIDE_TERM_STEP:
            return 1, 1
        if last_term in self._span_starts:
            return self._span_starts[last_term]
        index = store.find_last_index(last_index, last_term - MIN_OVERRIDE_TERM_STEP) + 1
        start = index, store.get_term(index)
        if store.is_complete:  # The term of a gap is only a bound.
            self._span_starts[last_term] = start
        return start


class ReportedCommit:
    """The newest entry that this process has reported as committed.

    The application's state derives from it. A reopened log can be refilled with another history,
    so none of its entries may be read until it has committed the same one.
    """

    def __init__(self) -> None:
        self._index = self._term = 0
        self.is_verified = True

    def check_store(self, store: LogStore, is_reported: bool) -> None:
        """Raise `StorageError` if `store` has committed another history."""
        if not self.is_verified:
            index = store.skip_gaps(min(store.commit_index, self._index))
            term = store.get_term(index)
            if term > self._term or (index == self._index and term != self._term):
                raise StorageError(
                    f"the cluster's history lacks log entry {self._index}, which this process had "
                    "applied before its log files vanished; restart this replica"
                )
            self.is_verified = index == self._index
        if self.is_verified and is_reported and store.commit_index > self._index:
            index = store.skip_gaps(store.commit_index)
            self._index, self._term = max((self._index, self._term), (index, store.get_term(index)))
