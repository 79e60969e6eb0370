"""A member continues from memory while it can write neither its records nor its reserve."""

import pytest

from fedauc.member.sent_record import SentRecord


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the record is only in memory")
def test_update_that_was_sent_without_any_writable_file_has_a_record_after_a_restart(tmp_path):
    blocked_paths = tmp_path / "records", tmp_path / "reserve"
    for path in blocked_paths:
        path.touch()  # Each write under this path fails.
    SentRecord(tmp_path).add_update(1, 0, b"payload")
    for path in blocked_paths:
        path.unlink()
    SentRecord(tmp_path).add_update(1, 1, b"payload")
    assert len((tmp_path / "records/job-000001.jsonl").read_text().splitlines()) == 2
