"""`fedauc export --replica` reads only the entries that a replica has stored as committed."""

import pytest

from fedauc.replication.storage.offline import ReadOnlyLog
from tests.replication.support import ScriptedCluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an idle replica stores it")
def test_one_disk_has_the_commit_index_of_a_confirmed_entry():
    cluster = ScriptedCluster(3, archive_url="")
    replica_ids = cluster.list_leader_first()
    index = cluster.commit_entry(b"confirmed")
    logs = [ReadOnlyLog(cluster.processes[key].store.filesystem) for key in replica_ids]
    assert max(log.commit_index for log in logs) >= index
