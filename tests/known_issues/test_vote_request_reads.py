"""After `fedauc recover`, each vote request reads the index of every segment that starts a term."""

import pytest

from fedauc.replication import segments
from fedauc.replication.records import MIN_OVERRIDE_TERM_STEP
from tests.replication.test_discarded_histories import create_history


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="finished spans are not cached")
def test_second_vote_request_reads_no_sealed_segment(monkeypatch):
    history = create_history([MIN_OVERRIDE_TERM_STEP + index // 2 for index in range(200)])
    history.list_spans()
    read_records, read_calls = segments.read_records, []

    def record_read(*arguments):
        read_calls.append(arguments)
        return read_records(*arguments)

    monkeypatch.setattr(segments, "read_records", record_read)
    history.list_spans()
    assert len(read_calls) == 0
