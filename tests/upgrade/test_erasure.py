"""Erasure in the logs of earlier releases."""

from datetime import UTC, datetime

import msgspec
import pytest

from fedauc.replication.storage.offline import open_log_read_only
from fedauc.replication.storage.store import HEAD_BYTES
from fedauc.rounds.leader.submission import move_probe_rows
from fedauc.rounds.state.records import ChunkStored, JobStarted, decode_record, select_erased_data
from testing.erased_rows import list_files_with_rows, list_row_samples
from tests.support import wait_until
from tests.upgrade import support


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"])
def test_remainder_decodes_as_its_record_without_the_probe_rows(release, tmp_path):
    log = open_log_read_only(
        support.extract_fixture(release, tmp_path) / "deployment/replicas/0/log"
    )
    remainder_count = 0
    for *_, entry in log:
        record, result = decode_record(entry), select_erased_data(entry)
        assert (result is True) == isinstance(record, ChunkStored)
        assert not result or select_erased_data(entry[:HEAD_BYTES]) is not False
        if isinstance(result, bytes):
            expected = move_probe_rows(record, 0) if isinstance(record, JobStarted) else record
            assert decode_record(result) == expected
            remainder_count += 1
    assert remainder_count == 3 * (release < "0.5.0")


def read_job_records(log_directory):
    entries = (data for *_, data in open_log_read_only(log_directory) if data)
    return [item for item in map(msgspec.msgpack.decode, entries) if item["type"] == "JobStarted"]


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def test_tables_and_probe_rows_of_a_release_are_erased(release, tmp_path):
    root = support.extract_fixture(release, tmp_path)
    log_directory = root / "deployment/replicas/0/log"
    rows, jobs = list_row_samples(log_directory), read_job_records(log_directory)
    for job in jobs:
        probe_rows, job["plan"]["probe_rows"] = job["plan"]["probe_rows"], b""
        rows |= {probe_rows[:200], probe_rows[-200:]}
        for key in "sketches", "own_sketch_count", "tables":  # They have digests of rows.
            (job["feature_spec"].get("split") or {}).pop(key, None)
    with support.run_fixture(root) as cluster:
        last_job = cluster.list_jobs()[-1]
        erasure = cluster.erase_tables(datetime.fromtimestamp(1, UTC))
        assert erasure.last_index == 0
        erasure = cluster.erase_tables(datetime.fromtimestamp(last_job.submitted_at - 1e-5, UTC))
        assert cluster.list_jobs()[-2].last_index <= erasure.last_index < last_job.submit_index
        last_index = cluster.erase_tables(datetime(2999, 1, 1)).last_index
        wait_until(
            lambda: all(
                not isinstance(status, str) and status.erasure.erased_index == last_index
                for status in cluster.get_replica_statuses()
            )
        )
        assert list_files_with_rows(root / "deployment", rows) == []
        support.assert_history_is_unchanged(cluster, root)
        version = int(min(support.read_expected(root)["scores"]))
        support.assert_version_exports(cluster, root, version)
    support.assert_log_verifies(root)
    assert len(jobs) == 3 and read_job_records(log_directory) == jobs
    for path in (root / "deployment/replicas").glob("*/checkpoint"):
        path.unlink()
    with support.run_fixture(root) as cluster:
        support.assert_history_is_unchanged(cluster, root)
        support.assert_version_exports(cluster, root, version)
