"""A replica stores its commit index only when it is idle, so a crash can leave an older one."""

from contextlib import suppress

from fedauc.client.offline_export import read_replica_model
from fedauc.errors import FedaucError
from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import lock_directory
from fedauc.replication.storage.offline import open_log_read_only
from fedauc.replication.storage.store import LogStore, StoreLimits
from fedauc.rounds.state.records import VersionCommitted, decode_record
from tests.coordinator.runbook import open_runbook


def write_crashed_log(log_directory, entries):
    """Sync `entries`. As on a replica, each header has the commit index of its predecessor."""
    with lock_directory(log_directory) as filesystem:
        store = LogStore(filesystem, records.create_metadata("cluster", 0, 3), StoreLimits())
        for entry in entries:
            store.commit_index = store.last_index
            store.append_entry(1, entry)
        for operation in store.take_batch():
            operation()


def test_replica_exports_no_version_that_a_later_leader_can_replace(tmp_path):
    """The log is the same whether or not a majority has stored version 3."""
    with open_runbook(tmp_path) as runbook:
        runbook.run_job(round_count=3)
        runbook.kill_replicas(*runbook.directories)
    logs = [open_log_read_only(directory / "log") for directory in runbook.directories]
    entries = [entry for _, _, entry in max(logs, key=lambda log: log.last_index)]
    while not isinstance(decode_record(entries[-1]), VersionCommitted):
        entries.pop()
    write_crashed_log(tmp_path / "crashed/log", entries)
    versions = []
    for version in 2, 3:
        with suppress(FedaucError):
            versions.append(read_replica_model(tmp_path / "crashed", version, "default").version)
    assert versions == [2]
