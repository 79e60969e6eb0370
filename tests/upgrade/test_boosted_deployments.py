"""Runs this release on deployments that 0.5.0 and 0.6.0 wrote. See write_fixture_0_5_0.py."""

import json

import msgspec
import pytest

from fedauc.api import save_model
from fedauc.client.offline_export import read_archived_model
from tests.upgrade import support
from tests.upgrade.write_fixture_0_2_0 import LAST_VERSION, ROLLBACK_VERSION
from tests.upgrade.write_fixture_0_5_0 import write_day


@pytest.fixture(params=["0.5.0", "0.6.0"])
def root(request, tmp_path):
    return support.extract_fixture(request.param, tmp_path)


def test_stopped_log_verifies_and_its_archive_exports(root):
    support.assert_log_verifies(root)
    model = read_archived_model(str(root / "archive"), ROLLBACK_VERSION, "default")
    save_model(model, root / "archived.safetensors")
    support.assert_scores_are_unchanged(root, ROLLBACK_VERSION, root / "archived.safetensors")


def test_deployment_keeps_its_state_and_trains_on(root):
    with support.run_fixture(root) as cluster:
        job = cluster.list_jobs()[-1]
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


def test_old_evaluation_is_kept_and_members_still_know_their_trained_rows(tmp_path):
    root = support.extract_fixture("0.6.0", tmp_path)
    expected = json.loads((root / "evaluation.json").read_text())
    with support.run_fixture(root) as cluster:
        stored = json.loads(msgspec.json.encode(cluster.get_evaluation(expected["job_id"])))
        assert support.select_fields(stored, expected) == expected
        version = cluster.get_job_status(2).job.last_version
        result = cluster.get_evaluation(cluster.submit_evaluation(version).job_id)
    # Only day 3 did not train that version, and it has 600 rows at each of four members.
    assert result.fraud_row_count + result.legitimate_row_count == 600 * 4
    assert result.drift.job_id == expected["job_id"]
