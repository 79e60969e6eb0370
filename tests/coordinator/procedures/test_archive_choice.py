"""A new deployment on several hosts takes no job until the operator has decided on an archive."""

import pytest

from fedauc.api import FedaucError
from fedauc.cli.init import init_deployment
from fedauc.deployment.config import load_replica_config, save_config
from tests.coordinator.runbook import open_runbook


@pytest.mark.parametrize(
    ("hosts", "is_required"),
    [
        (["r0.example.org", "r1.example.org", "r2.example.org"], True),
        (["r0.example.org"] * 3, False),
        (["localhost", "127.0.0.1", "127.0.0.2"], False),
    ],
)
def test_only_a_deployment_on_several_hosts_requires_the_choice(tmp_path, hosts, is_required):
    init_deployment(tmp_path, [f"{host}:{7400 + 3 * index}" for index, host in enumerate(hosts)])
    assert load_replica_config(tmp_path / "replicas/2").requires_archive_choice == is_required


def test_jobs_are_refused_until_the_operator_has_chosen(tmp_path):
    with open_runbook(tmp_path) as runbook:
        runbook.kill_replicas(*runbook.directories)
        for config in map(load_replica_config, runbook.directories):
            config.requires_archive_choice = True
            save_config(config)
        runbook.start_replicas(*runbook.directories)
        runbook.wait_for_replicas([0, 1, 2])
        with pytest.raises(FedaucError, match="jobs are refused: this cluster has no archive"):
            runbook.run_job()
        assert "--archive none" in runbook.run_failing_command(
            "reconfigure", runbook.cluster.directory
        )
        runbook.reconfigure_cluster("--archive", "none")
        assert len(runbook.run_job()) == 3
