import shutil

import pytest
from typer.testing import CliRunner

from fedauc.cli.main import app
from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import lock_directory
from fedauc.replication.storage.store import LogStore, StoreLimits
from tests.coordinator.runbook import MANUAL_DIRECTORY, read_manual_block, run_manual_script
from tests.replication.stores import flush_store


@pytest.fixture
def replica_directory(tmp_path):
    arguments = ["init", str(tmp_path / "cluster"), "--replica=localhost:7400"]
    assert CliRunner().invoke(app, arguments).exit_code == 0
    return tmp_path / "cluster" / "replicas" / "0"


def append_empty_entry(replica_directory):
    with lock_directory(replica_directory / "log") as filesystem:
        store = LogStore(filesystem, records.read_metadata(filesystem), StoreLimits())
        store.append_entry(1, b"")
        flush_store(store)


def test_backup_commands_of_the_manual_verify_the_new_copy_each_time(replica_directory, tmp_path):
    script = read_manual_block("backup.md", "Restore from a copy", 0)
    replacements = {"/backup/": "./", MANUAL_DIRECTORY: replica_directory}
    for entry_count in (1, 2):
        append_empty_entry(replica_directory)
        output = run_manual_script(script, tmp_path, replacements)
        assert output.startswith(f"{entry_count} entries are intact")


@pytest.mark.parametrize("command", [["verify"], ["recover", "--yes"]])
def test_backup_with_a_nested_copy_is_refused(replica_directory, tmp_path, command):
    shutil.copytree(replica_directory, tmp_path / "backup")
    shutil.copytree(replica_directory, tmp_path / "backup" / "replica")
    result = CliRunner().invoke(app, [*command, str(tmp_path / "backup")])
    assert "contains another replica directory" in str(result.exception)


def test_backup_of_a_replica_that_has_not_caught_up_is_refused(replica_directory):
    shutil.rmtree(replica_directory / "log")
    with lock_directory(replica_directory / "log") as filesystem:
        LogStore(filesystem, records.create_metadata("test", 0, 1), StoreLimits())
    result = CliRunner().invoke(app, ["verify", str(replica_directory)])
    assert result.exit_code == 1
    assert "had not caught up" in result.output
