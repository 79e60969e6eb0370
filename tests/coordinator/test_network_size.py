"""The default network's size comes from the log, whoever submits the job."""

from fedauc.api import Cluster, JobSpec
from fedauc.data.partitions.loading import list_member_files
from fedauc.deployment.provisioning import enroll_members
from tests.coordinator.live_cluster import run_cluster


def test_operator_without_a_roster_gets_the_network_of_the_logged_ceilings(tmp_path):
    with run_cluster(tmp_path) as cluster:
        names = list_member_files(tmp_path / "data")
        enroll_members(cluster.directory, [(name, (200_000, 2_000_000)) for name in names])
        cluster.client.wait_for_job(cluster.submit_job(rounds=1).job_id)
        result = cluster.run_command("enroll", cluster.directory, "second", "--role", "operator")
        assert result.returncode == 0, result.stderr
        with Cluster(cluster.directory / "operators" / "second") as client:
            spec = JobSpec(holdout=str(tmp_path / "data" / "holdout.parquet"), rounds=1)
            client.wait_for_job(client.submit_job(spec).job_id)
            unit_counts = [client.get_model(index).model_settings.unit_count for index in (1, 2)]
    assert unit_counts == [96, 96]
