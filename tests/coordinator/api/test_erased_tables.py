"""Which chunks an erasure selects, after random uploads, reuse, abandoned jobs and wrong clocks."""

from dataclasses import dataclass, field
from random import Random

import pytest

from fedauc.algorithms.model import ModelSettings
from fedauc.coordinator.api.erasure import create_requested_erasure
from fedauc.data.features.spec import FeatureSpec, NumericFeature
from fedauc.pki.identity import Enrollment
from fedauc.protocol.audit import Author
from fedauc.protocol.operator_messages import EraseTables
from fedauc.rounds.state.records import (
    ChunkStored,
    JobAborted,
    JobQueued,
    MembersEnrolled,
    compute_digest,
)
from fedauc.rounds.state.replicated_state import ClusterState, decode_state, encode_state

MODEL_NAMES = "default", "mules"
DAY_SECONDS = 86_400
SETTINGS = {"name": "job", "objective": "auc", "rounds": 1, "warm_start_version": None}


@dataclass
class Table:
    chunks: list[bytes]
    uploaded_at: float  # By the right clock.
    indexes: set[int] = field(default_factory=set)  # With its probe rows and scores.
    job_ids: list[int] = field(default_factory=list)
    has_abandoned_upload: bool = False


class History:
    def __init__(self, seed):
        self.random, self.state = Random(seed), ClusterState()
        self.time, self.clock_offset = 2e9, 0
        self.tables, self.newest_tables = [], {}
        enrollment = Enrollment("bank", 1, None, models=dict.fromkeys(MODEL_NAMES))
        self.append_record(MembersEnrolled, [enrollment])

    def append_record(self, record_type, *arguments, **fields):
        self.time += 60
        author = Author("operator", "admin", 1, self.time + self.clock_offset)
        self.state.apply_record(record_type(*arguments, author=author, **fields), b"")
        return self.state.applied_index

    def submit_job(self, name, is_abandoned):
        model, table = self.state.models[name], self.newest_tables.get(name)
        is_stored = table and all(compute_digest(c) in model.chunk_indexes for c in table.chunks)
        if not is_stored or self.random.random() < 0.5:
            table = Table([self.random.randbytes(8) for _ in range(3)], self.time + 60)
            self.tables.append(table)
            self.newest_tables[name] = table
        chunks = [*table.chunks, self.random.randbytes(8)]  # The last has scores.
        for data in chunks:
            if compute_digest(data) not in model.chunk_indexes:
                table.indexes.add(self.append_record(ChunkStored, data, name, self.time + 60))
        table.indexes.add(probe_index := self.append_record(ChunkStored, b"probe rows", name))
        if is_abandoned:
            table.has_abandoned_upload = True
            return
        digests = list(map(compute_digest, chunks))
        table.job_ids.append(self.state.next_job_id)
        self.append_record(
            JobQueued,
            job_id=self.state.next_job_id,
            request_id="",
            submitted_at=self.time + self.clock_offset,
            settings=SETTINGS | {"model_name": name},
            round_count=1,
            feature_spec=FeatureSpec([NumericFeature("amount", (0.0, 1.0), (0.0, 1.0))]),
            model_settings=ModelSettings(),
            members={},
            row_ceilings=[],
            probe_index=probe_index,
            chunk_indexes={digest: model.chunk_indexes[digest] for digest in digests},
            chunk_digests=digests[:-1],
            report_chunk_count=1,
            probe_rows=b"",
            baseline=None,
        )

    def erase_tables(self, before):
        request = EraseTables(before, self.time)
        record = create_requested_erasure(self.state, request, self.time + self.clock_offset)
        self.append_record(type(record), record.last_index, record.before, record.later_indexes)

    def list_erasable_indexes(self, table):
        last_index, later_indexes = self.state.get_erasable_indexes()
        return {index for index in table.indexes if index <= last_index or index in later_indexes}

    def end_jobs(self):
        for job_id in list(self.state.used_chunk_indexes):
            self.append_record(JobAborted, job_id, "cancelled", "")


@pytest.mark.parametrize("has_wrong_clocks", [False, True])
@pytest.mark.parametrize("seed", range(40))
def test_erasure_takes_each_earlier_table_with_its_probe_rows_and_scores(seed, has_wrong_clocks):
    history, old_tables = History(seed), []
    random, state = history.random, history.state
    for _ in range(40):
        if has_wrong_clocks and random.random() < 0.3:
            history.clock_offset = random.choice([0, 0, -3, 400]) * DAY_SECONDS
        if random.random() < 0.8:
            history.submit_job(random.choice(MODEL_NAMES), is_abandoned=random.random() < 0.2)
            if random.random() < 0.7:
                history.end_jobs()
            continue
        before = history.time + random.randrange(-60, 5) * 60 + 30
        history.erase_tables(before)
        old_tables += [table for table in history.tables if table.uploaded_at < before]
        for table in history.tables:
            for job_id in state.used_chunk_indexes.keys() & table.job_ids:
                assert not history.list_erasable_indexes(table) & state.used_chunk_indexes[job_id]
                assert table not in old_tables or job_id in state.list_erasure_blockers()
        history.end_jobs()
        for table in history.tables:
            if table in old_tables:
                assert history.list_erasable_indexes(table) == table.indexes
            elif not (has_wrong_clocks or table.has_abandoned_upload):
                assert not history.list_erasable_indexes(table)
        assert decode_state(encode_state(state)) == state


@pytest.mark.parametrize("seed", range(10))
def test_upload_is_erased_by_its_senders_date_if_no_entry_contradicts_the_leader(seed):
    history = History(seed)
    history.clock_offset = history.random.randrange(1, 6) * DAY_SECONDS
    history.submit_job(history.random.choice(MODEL_NAMES), is_abandoned=seed % 2)
    history.end_jobs()
    (table,), before = history.tables, history.time + 1
    history.time, history.clock_offset = history.time + 10 * DAY_SECONDS, 0
    history.erase_tables(table.uploaded_at - 1)
    assert not history.list_erasable_indexes(table)
    history.erase_tables(before)
    assert history.list_erasable_indexes(table) == table.indexes
