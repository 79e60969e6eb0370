"""A revocation is confirmed only after a majority has stored it outside the log."""

from contextlib import ExitStack, suppress

import pytest

from fedauc.api import Cluster
from fedauc.errors import FedaucError
from fedauc.pki.revocation_list import lock_revocation_file, read_serials
from tests.coordinator.live_cluster import run_cluster


@pytest.mark.parametrize("locked_count", [2, 3])
def test_confirmed_revocation_is_in_the_files_of_a_majority(tmp_path, locked_count):
    with run_cluster(tmp_path) as cluster, ExitStack() as stack:
        directories = list((cluster.directory / "replicas").iterdir())
        # The lock delays the write, as a slow sync does.
        for directory in directories[:locked_count]:
            stack.enter_context(lock_revocation_file(directory))
        with Cluster(cluster.directory / "operator", 20) as client, suppress(FedaucError):
            client.revoke([1000])
            assert sum(1000 in read_serials(directory) for directory in directories) >= 2


def test_blocked_file_of_the_leader_does_not_prevent_the_confirmation(tmp_path):
    with run_cluster(tmp_path) as cluster:
        directories = sorted((cluster.directory / "replicas").iterdir())
        with lock_revocation_file(directories.pop(cluster.get_leader().replica_id)):
            cluster.client.revoke([1000])
            assert all(1000 in read_serials(directory) for directory in directories)
