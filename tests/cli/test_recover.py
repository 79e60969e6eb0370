from typer.testing import CliRunner

from fedauc.cli.main import app
from fedauc.deployment.config import load_replica_config
from fedauc.replication.service import LogService


def run_recover(tmp_path, answer):
    """Return the command's result, and the role with which the replica then starts."""
    runner, directory = CliRunner(), tmp_path / "cluster"
    addresses = [f"--replica=localhost:{port}" for port in (7400, 7410, 7420)]
    assert runner.invoke(app, ["init", str(directory), *addresses]).exit_code == 0
    config = load_replica_config(directory / "replicas" / "1")
    result = runner.invoke(app, ["recover", str(config.directory)], input=answer)
    service = LogService(config.log_directory, config.cluster_id, 1, 3, print, print)
    return result, service.get_status().role


def test_recover_states_the_risk_and_seals_the_directory(tmp_path):
    result, role = run_recover(tmp_path, "y\n")
    assert (result.exit_code, role) == (0, "sealed")
    assert "committed versions and receipts are lost" in result.output


def test_recover_changes_nothing_without_confirmation(tmp_path):
    result, role = run_recover(tmp_path, "n\n")
    assert (result.exit_code, role) == (1, "recovering")
