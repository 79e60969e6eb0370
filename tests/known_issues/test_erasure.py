"""What an erasure keeps, and what it does to a copy that is being made."""

from datetime import datetime

import msgspec
import pytest

from fedauc.replication.consensus.erasure import advance_erasure
from fedauc.replication.contract import records
from fedauc.replication.storage.offline import ReadOnlyLog, open_log_read_only
from testing.deterministic.erasure import is_table
from tests.replication.stores import create_store, flush_store
from tests.support import wait_until
from tests.upgrade.support import extract_fixture, run_fixture


def list_jobs_after_erasure(release, directory):
    """Return the `JobStarted` records of a release's deployment, as dictionaries."""

    def is_erased(status):
        return not isinstance(status, str) and status.erasure.erased_index >= last_index

    root = extract_fixture(release, directory)
    with run_fixture(root) as cluster:
        last_index = cluster.erase_tables(datetime(2999, 1, 1)).last_index
        wait_until(lambda: all(map(is_erased, cluster.get_replica_statuses())))
    log = open_log_read_only(root / "deployment/replicas/0/log")
    entries = [msgspec.msgpack.decode(data) for *_, data in log if data]
    return [entry for entry in entries if entry["type"] == "JobStarted"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they are in the job's record")
def test_erasure_removes_the_hashes_of_its_rows(tmp_path):
    specs = [job["feature_spec"] for job in list_jobs_after_erasure("0.5.0", tmp_path)]
    assert not any(spec.get("report_filter") for spec in specs)
    assert not any(spec["split"].get("trained_row_hashes") for spec in specs)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an erasure writes in place")
def test_copy_that_an_erasure_overtakes_is_intact():
    disk, store = create_store()
    for data in b"", b"table" * 1000, b"table" * 1000:
        store.append_entry(1, data)
    flush_store(store)
    store.commit_index, name = 3, records.get_segment_name(1)
    copied_part = disk.read(name, 0, store.locate_record(2)[1].data_offset + 100)
    for last_index in 2, 3:
        advance_erasure(store, last_index, is_table)
        flush_store(store)
    disk.damage_file(name, (0, copied_part))
    log = ReadOnlyLog(disk)
    assert (len(list(log)), log.damage) == (3, [])
