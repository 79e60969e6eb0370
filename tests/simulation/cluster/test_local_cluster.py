import asyncio
import socket
from contextlib import ExitStack
from unittest.mock import AsyncMock

import pytest

from fedauc.simulation.cluster.local_cluster import reserve_port
from fedauc.simulation.cluster.model_files import ModelFileInspector
from fedauc.simulation.cluster.replica_disk import ReplicaDisk
from fedauc.simulation.network.peer_network import HOST
from fedauc.transport.listener import bind_socket


@pytest.mark.parametrize("reuse_port", [False, True])
def test_reserved_port_stays_bound_while_its_replica_restarts(reuse_port):
    with ExitStack() as stack:
        port = reserve_port(stack)
        for _ in range(2):
            with bind_socket(HOST, port, reuse_port) as listener:
                socket.create_connection((HOST, port)).close()
                listener.accept()[0].close()
            with socket.socket() as other, pytest.raises(OSError, match="in use"):
                other.bind((HOST, port))


def test_later_members_files_count_as_progress_while_the_first_is_stale():
    versions, progress_reports = {"first": 0, "second": 2}, []
    client = AsyncMock(**{"get_promoted_version.return_value": 2})
    inspector = ModelFileInspector(client, None, {name: name for name in versions})
    inspector._summarize_file = lambda directory: (versions[directory], 0)

    def record_progress():
        progress_reports.append(versions["first"])
        versions["first"] = 2

    asyncio.run(asyncio.wait_for(inspector.wait_for_files(record_progress), 30))
    assert progress_reports == [0, 2]


def read_files(directory):
    return {path.name: path.read_text() for path in directory.rglob("*") if path.is_file()}


def test_rollback_restores_the_last_backup_and_wipe_keeps_the_credentials(tmp_path):
    directory = tmp_path / "replica"
    (directory / "log").mkdir(parents=True)
    (directory / "key.pem").write_text("key")
    disk = ReplicaDisk(directory, tmp_path / "backup")
    for content in ("a", "ab"):
        (directory / "log" / "1.segment").write_text(content)
        disk.back_up()
    for name in ("log/1.segment", "log/2.segment", "checkpoint"):
        (directory / name).write_text("newer")

    disk.roll_back()
    assert read_files(directory) == {"key.pem": "key", "1.segment": "ab"}
    (directory / "checkpoint").write_text("newer")
    disk.wipe()
    assert read_files(directory) == {"key.pem": "key"}
