"""Erasure in the logs of earlier releases, and what their records keep."""

from datetime import UTC, datetime

import msgspec
import pytest

from fedauc.replication.storage.offline import open_log_read_only
from testing.erased_rows import list_files_with_rows, list_row_samples
from tests.support import wait_until
from tests.upgrade import support


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def test_tables_of_a_release_are_erased_and_its_jobs_keep_their_probe_rows(release, tmp_path):
    root = support.extract_fixture(release, tmp_path)
    log_directory = root / "deployment/replicas/0/log"
    rows = list_row_samples(log_directory)
    with support.run_fixture(root, cancels_job=release >= "0.3.0") as cluster:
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
    records = [
        msgspec.msgpack.decode(data) for *_, data in open_log_read_only(log_directory) if data
    ]
    plans = [record["plan"] for record in records if record["type"] == "JobStarted"]
    assert len(plans) == 3 and all(plan["probe_rows"] for plan in plans)
