"""What the size of the held-out table determines, on a running cluster."""

import numpy as np
import pyarrow.parquet as pq

from fedauc.api import Cluster, JobSpec
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.holdout.reading import read_holdout
from fedauc.data.partitions.loading import list_member_files
from fedauc.data.synthetic.writing import SyntheticSettings
from fedauc.deployment.provisioning import enroll_members
from fedauc.training.holdout.parts import compute_report_mask
from tests.coordinator.live_cluster import run_cluster

# The default network's size comes from the log, whoever submits the job.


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


# A table whose report rows vary around 10,000 legitimate ones keeps the 0.1% threshold.


SETTINGS = SyntheticSettings(
    member_count=3, row_count=15_000, fraud_rate=0.05, holdout_row_counts=(1000, 22_000), seed=7
)


def test_only_a_much_smaller_table_loses_the_alert_threshold(tmp_path):
    with run_cluster(tmp_path, settings=SETTINGS) as cluster:
        rows, path = pq.read_table(cluster.holdout), tmp_path / "holdout.parquet"
        holdout = read_holdout(cluster.holdout, "label", FeatureSettings())
        report_counts = np.cumsum(
            is_counted := compute_report_mask(holdout, None, False) & ~holdout.labels
        )
        results = []
        for count in (10_103, 9979, 9900, 7900):
            pq.write_table(rows.filter(~is_counted | (report_counts <= count)), path)
            spec = JobSpec(holdout=path, model={"hidden_sizes": [16]}, rounds=3)
            job = cluster.client.wait_for_job(cluster.client.submit_job(spec).job_id)
            findings = cluster.client.get_job_report().table_findings
            thresholds = cluster.client.get_model(job.last_version).metrics.thresholds
            has_fault = any(finding.kind == "size" for finding in findings)
            results.append((has_fault, thresholds[0].false_positive_rate))
            cluster.client.promote_version(job.last_version, force=True)
    assert results == [(False, 0.001)] * 3 + [(True, 0.002)]
