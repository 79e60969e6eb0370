"""An erasure takes each table that may be older than its date, with all that derives from it.

The log's order is certain, and the leaders' clocks are not. So an entry is old if its own time or
that of any later entry is, and a time that a later one contradicts does not show that it is new.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import cast

import msgspec

from fedauc.rounds.state.records import JobQueued, JobStarted
from fedauc.rounds.state.spilled_list import SpilledList

CLOCK_TOLERANCE_SECONDS = 5.0  # A smaller difference does not show that a clock is wrong.


class StoredChunk(msgspec.Struct, frozen=True, array_like=True, tag=0):
    log_index: int
    model_name: str
    uploaded_at: float | None  # Releases before 0.5.0 did not store it.
    sent_at: float | None = None  # As in `ChunkStored`.

    def list_indexes(self) -> list[int]:
        return [self.log_index]


class JobChunks(msgspec.Struct, frozen=True, array_like=True, tag=1):
    model_name: str
    table_indexes: list[int]
    derived_indexes: list[int]  # Of the probe rows and the scores, which each job can add.

    def list_indexes(self) -> list[int]:
        return self.table_indexes + self.derived_indexes


TableEvent = StoredChunk | JobChunks


def create_event_list(events: Iterable[TableEvent] = ()) -> SpilledList[TableEvent]:
    return SpilledList(cast(type[TableEvent], TableEvent), events)


def create_job_chunks(record: JobQueued | JobStarted) -> JobChunks:
    table_digests, items = set(record.chunk_digests), record.chunk_indexes.items()
    derived_indexes = [index for digest, index in items if digest not in table_digests]
    return JobChunks(
        record.model_name,
        [index for digest, index in items if digest in table_digests],
        [*derived_indexes, record.probe_index] if record.probe_index else derived_indexes,
    )


def find_last_old_index(times: dict[int, float], before: float) -> int:
    """`times` is by log index. Return the last index whose entry may precede `before`, or 0."""
    last_index, later_time = 0, math.inf
    for index, time in sorted(times.items(), reverse=True):
        if time < before:
            return last_index or index
        is_contradicted = time > later_time + CLOCK_TOLERANCE_SECONDS
        last_index = (last_index or index) if is_contradicted else 0
        later_time = min(later_time, time)
    return last_index


def select_erased_chunks(events: Iterable[TableEvent], last_old_index: int) -> set[int]:
    """Return the chunks up to `last_old_index`, and the later ones of the same tables.

    A chunk that no job names may hold scores of any table that its model could reuse at that time.
    """
    stored_indexes, erased_indexes, unnamed_indexes = set(), set(), set()
    uploads: defaultdict[str, set[int]] = defaultdict(set)  # By model, since its previous job.
    has_old_table: defaultdict[str, bool] = defaultdict(bool)  # By model.
    for event in events:
        name = event.model_name
        if isinstance(event, StoredChunk):
            stored_indexes.add(event.log_index)
            uploads[name].add(event.log_index)
            if event.log_index <= last_old_index:
                erased_indexes.add(event.log_index)
                has_old_table[name] = True
            elif has_old_table[name]:
                unnamed_indexes.add(event.log_index)
            continue
        table_indexes = set(event.table_indexes)
        if (uploaded_indexes := table_indexes & uploads.pop(name, set())) & erased_indexes:
            erased_indexes |= uploaded_indexes
        has_old_table[name] = bool(table_indexes & erased_indexes)
        if has_old_table[name] or not table_indexes <= stored_indexes:
            erased_indexes.update(stored_indexes.intersection(event.derived_indexes))
        unnamed_indexes.difference_update(event.list_indexes())
    return erased_indexes | unnamed_indexes
