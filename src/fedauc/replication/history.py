"""Tells the histories apart that `fedauc recover` creates.

`recover` can discard committed entries, so across it a higher term does not imply a superset. A
candidate therefore lists each term of its log since the first `recover`, and a replica does not
vote for a log that lacks its own committed entries. The history of a majority wins. A range of
terms would not do, because the terms of two histories can interleave.
"""

from bisect import bisect_left

from fedauc.replication.filesystem import StorageError
from fedauc.replication.messages import Span
from fedauc.replication.records import MIN_OVERRIDE_TERM_STEP, Position
from fedauc.replication.store import LogStore


class History:
    def __init__(self, store: LogStore) -> None:
        self._store = store
        # By term: the entry before its first one. It is the same in every log that has the term.
        self._predecessors: dict[int, Position] = {}

    def list_spans(self) -> list[Span]:
        store, spans = self._store, []
        term, index = store.get_last_position()
        while term >= MIN_OVERRIDE_TERM_STEP:
            predecessor, is_exact = self._find_predecessor(index, term)
            spans.append(Span(term if is_exact else predecessor[0], term, index))
            term, index = predecessor
        return [*spans, Span(1, term, index)] if index else spans

    def is_contained_in(self, spans: list[Span]) -> bool:
        """Return whether the log that `spans` describes has this replica's committed entries."""
        index = self._store.skip_gaps(self._store.commit_index)
        term = self._store.get_term(index)
        return not index or any(
            span.first_term <= term <= span.last_term and index <= span.last_index for span in spans
        )

    def _find_predecessor(self, last_index: int, term: int) -> tuple[Position, bool]:
        """Return the entry before `term`, and False if a gap follows it, whose term is a bound.

        Search backward in doubling steps, so that a short term reads only nearby segments.
        """
        store, step = self._store, 1
        # A gap has the term of a later entry, so it can precede the first entry of that term.
        if (predecessor := self._predecessors.get(term)) and predecessor[1] < last_index:
            return predecessor, True
        while step < last_index and store.get_term(last_index - step) >= term:
            step *= 2
        start_index = max(last_index - step, 0)
        index = start_index + bisect_left(range(start_index, last_index), term, key=store.get_term)
        predecessor = store.get_term(index - 1), index - 1
        if not (store.is_gap(index - 1) or store.is_gap(index)):
            self._predecessors[store.get_term(index)] = predecessor
        return predecessor, not store.is_gap(index)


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
