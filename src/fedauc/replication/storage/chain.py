"""Ties each entry to its successor, so that files of two histories cannot form one log.

An old copy that is laid over a newer log can hold uncommitted entries that the cluster replaced.
So the last entry defines the log, and an earlier entry belongs to it only with one of these proofs:

- It has the term of a later entry of the log. One leader wrote both.
- The header of the next entry of the log names its term.
- In formats 1 and 2, an entry that follows it through such links records it as committed.

An entry without a proof becomes a gap. It stays on disk as the gap's `candidate`, until a peer's
header confirms or replaces it, or the repair of a later header supplies the proof.
"""

from fedauc.replication.contract.records import RECORD_PREFIX_BYTES, Header, Record, create_gap

_MIN_RECOVERED_TERM = 10**9  # Up to release 0.4.0, `fedauc recover` raised the term beyond it.


def link_records(segment_records: list[Record], successor: Record | None) -> list[Record]:
    """Apply `link_record` from the last record to the first."""
    linked = []
    for record in reversed(segment_records):
        linked.append(successor := link_record(record, successor))
    return linked[::-1]


def link_record(record: Record, successor: Record | None) -> Record:
    """Return the stored record if it has a proof, or else a gap. `successor` is already linked."""
    stored, index = record.stored_record, record.header.entry_index
    if successor is None:
        return stored or record
    term = successor.header.previous_term or successor.header.term
    if stored is None:
        return create_gap(index, term)
    header, next_stored = stored.header, successor.stored_record
    is_linked = next_stored is not None and is_predecessor(header, next_stored.header)
    commit_index = successor.header.commit_index if is_linked else 0
    if header.term == term or (is_linked and not successor.is_gap) or index <= commit_index:
        return stored
    # A commit in an earlier term may be of a discarded history. Only old formats need this proof.
    if not header.linked_term and header.term < term < _MIN_RECOVERED_TERM:
        commit_index = max(commit_index, header.commit_index)
    return create_gap(index, term, commit_index, stored)


def is_linked_by_offset(candidate: Record, later: Record) -> bool:
    """Return whether `later` has a proven offset, and is one empty entry after `candidate`."""
    return (
        has_proven_offset(later)
        and later.header.term > candidate.header.term
        and later.offset == candidate.end_offset + RECORD_PREFIX_BYTES
    )


def has_proven_offset(record: Record) -> bool:
    """Return whether `record` is proven, and was appended in format 1 or 2.

    A header from a peer has `durable_index=0`, and may have been written into another history.
    """
    return not (record.is_gap or record.header.linked_term) and record.header.durable_index > 0


def is_predecessor(header: Header, next_header: Header) -> bool:
    if next_header.previous_term:
        return header.term == next_header.previous_term
    return header.term <= next_header.term
