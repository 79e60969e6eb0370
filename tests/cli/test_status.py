from contextlib import suppress
from pathlib import Path
from unittest.mock import MagicMock

import pytest
from typer import Exit, Typer
from typer.testing import CliRunner

from fedauc.cli.status import show_status
from fedauc.protocol.operator_errors import UnavailableError
from fedauc.protocol.operator_messages import ModelSummary, ReplicaStatus
from fedauc.replication.contract.generation import create_initial_generation
from fedauc.replication.contract.interface import LogStatus


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr("fedauc.client.operator.cluster.Cluster", cluster_type := MagicMock())
    cluster = cluster_type().__enter__()
    replica = ReplicaStatus(0, LogStatus("leader", 4711, 0, 9, 9), 5, True, 3, [])
    cluster.get_replica_statuses.return_value = [replica]
    cluster.list_models.return_value = [ModelSummary("default", 3, 5, None, 1, None, [])]
    cluster.get_generation.return_value = create_initial_generation("test", {0: {}})
    return cluster


@pytest.mark.parametrize("options", [[], ["--json"]])
def test_replicas_are_shown_if_the_newest_job_cannot_be_read(cluster, options):
    cluster.get_job_status.side_effect = UnavailableError("entry 7 has no intact copy")
    app = Typer()
    app.command()(show_status)
    result = CliRunner().invoke(app, ["--operator", "operator", *options])
    assert result.exit_code == 0
    assert "4711" in result.output and "entry 7 has no intact copy" in result.output


def test_replicas_are_shown_before_a_read_that_can_wait_for_the_archive(cluster, capsys):
    outputs = []
    cluster.list_models.side_effect = lambda: outputs.append(capsys.readouterr().out) or []
    with suppress(Exit):
        show_status(Path("operator"))
    assert "4711" in outputs[0]
