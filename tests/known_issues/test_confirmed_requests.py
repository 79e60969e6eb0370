import pytest
from typer.testing import CliRunner

from fedauc.api import Cluster
from fedauc.cli.main import app
from fedauc.client.connection import UnavailableError
from tests.coordinator.live_cluster import run_cluster

TIMEOUT_MESSAGE = "no leader answered within 30 s"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the reads for the output raise a bare timeout"
)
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
    assert "job 1" in f"{result.output} {result.exception}"
