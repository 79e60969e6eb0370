"""Runs this release on the deployment that 0.5.0 wrote. See write_fixture_0_5_0.py."""

import pytest

from fedauc.api import save_model
from fedauc.client.offline_export import read_archived_model
from tests.upgrade import support
from tests.upgrade.write_fixture_0_2_0 import LAST_VERSION, ROLLBACK_VERSION
from tests.upgrade.write_fixture_0_5_0 import write_day


@pytest.fixture
def root(tmp_path):
    return support.extract_fixture("0.5.0", tmp_path)


def test_stopped_log_verifies_and_its_archive_exports(root):
    support.assert_log_verifies(root)
    model = read_archived_model(str(root / "archive"), ROLLBACK_VERSION, "default")
    save_model(model, root / "archived.safetensors")
    support.assert_scores_are_unchanged(root, ROLLBACK_VERSION, root / "archived.safetensors")


def test_deployment_keeps_its_state_and_trains_on(root):
    with support.run_fixture(root) as cluster:
        job = cluster.get_job_status(3).job
        assert (job.state, job.last_version) == ("failed", LAST_VERSION)
        assert "upgraded during the job" in job.reason
        assert cluster.get_generation().number == 2
        assert cluster.get_erasure().last_index > cluster.list_jobs()[0].submit_index
        assert [item.name for item in cluster.list_members() if item.refusal] == ["former_bank"]
        assert "admin" in {event.name for event in cluster.list_audit_events()}
        support.assert_history_is_unchanged(cluster, root, LAST_VERSION)
        for version in support.read_expected(root)["scores"]:
            support.assert_version_exports(cluster, root, int(version))
        write_day(root, 4)
        parent_version = cluster.get_promoted_version()
        job = cluster.wait_for_job(cluster.submit_job(root / "job-2.toml").job_id)
        assert job.parent_version == parent_version
