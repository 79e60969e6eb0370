import pytest
from typer.testing import CliRunner

from fedauc.api import Cluster
from fedauc.cli.main import app
from fedauc.client.operator.connection import ClusterConnection
from fedauc.client.operator.key_changes import fetch_allowlist
from fedauc.errors import describe_error
from fedauc.pki.allowlist import Allowlist
from fedauc.protocol.operator_errors import UnavailableError
from fedauc.protocol.operator_messages import Revoke
from tests.coordinator.live_cluster import run_cluster
from tests.support import wait_until


def test_label_option_without_check_is_a_usage_error(tmp_path):
    result = CliRunner().invoke(app, ["member", str(tmp_path), "--label", "fraud"])
    assert result.exit_code == 2
    assert "requires" in result.output


def test_failed_rename_names_its_destination(tmp_path):
    source, destination = tmp_path / "temporary", tmp_path / "scores.csv"
    source.touch()
    destination.mkdir()
    with pytest.raises(IsADirectoryError) as caught:
        source.replace(destination)
    assert describe_error(caught.value) == f"{destination}: Is a directory"


TIMEOUT_MESSAGE = "no leader answered within 30 s"


@pytest.mark.parametrize("command", ["submit", "cancel"])
def test_timeout_after_a_confirmed_request_names_the_job(tmp_path, monkeypatch, command):
    def raise_timeout(*arguments):
        raise UnavailableError(TIMEOUT_MESSAGE)

    with run_cluster(tmp_path, replica_count=1) as cluster:
        if command == "submit":
            job_file = tmp_path / "job.toml"
            job_file.write_text(f'holdout = "{cluster.holdout}"\nrounds = 10000\n')
            arguments, expected_state = [str(job_file), "--no-wait"], "running"
        else:
            arguments, expected_state = [str(cluster.submit_job(rounds=10_000).job_id)], "cancelled"
        monkeypatch.setattr(Cluster, "get_job_status", raise_timeout)
        operator_option = f"--operator={cluster.directory / 'operator'}"
        result = CliRunner().invoke(app, ["job", command, *arguments, operator_option])
        if (states := [job.state for job in cluster.client.list_jobs()]) != [expected_state]:
            pytest.fail(f"the job states are {states}; expected {[expected_state]}")
    assert "job 1 was confirmed" in f"{result.output} {result.exception}"


def test_timeout_of_a_revocation_says_that_its_outcome_is_unknown(tmp_path, monkeypatch):
    call_replica = ClusterConnection.call_replica

    async def discard_response(connection, replica_id, request, result_type):
        result = await call_replica(connection, replica_id, request, result_type)
        if isinstance(request, Revoke):
            raise UnavailableError("the connection was closed")
        return result

    with run_cluster(tmp_path, replica_count=1) as cluster:
        cluster.get_leader()
        monkeypatch.setattr(ClusterConnection, "call_replica", discard_response)
        with (
            Cluster(cluster.directory / "operator", timeout_seconds=3) as client,
            pytest.raises(UnavailableError) as caught,
        ):
            client.revoke([1000])
        expected = Allowlist().add_serials([1000])
        wait_until(lambda: fetch_allowlist(cluster.directory / "operator") == expected)
    assert "outcome is unknown" in str(caught.value)
