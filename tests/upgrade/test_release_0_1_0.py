"""Runs this release on a deployment that fedauc 0.1.0 wrote. See write_fixture_0_1_0.py."""

import pytest

from tests.support import wait_until
from tests.upgrade import support

RELEASE = "0.1.0"


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    return support.extract_fixture(RELEASE, tmp_path_factory.mktemp("upgrade"))


@pytest.fixture(scope="module")
def cluster(root):
    with support.run_fixture(root) as client:
        yield client


def test_stopped_log_verifies(tmp_path):
    support.assert_log_verifies(support.extract_fixture(RELEASE, tmp_path))


def test_history_is_unchanged(cluster, root):
    support.assert_history_is_unchanged(cluster, root)


def test_old_job_has_a_report_and_was_promoted(cluster):
    report = cluster.get_job_report(2)
    assert (report.software_version, report.settings["local_steps"]) == ("0.1.0", 1)
    assert report.job.promotion.is_promoted
    assert {(item.status, sum(item.row_counts)) for item in report.members} == {
        ("participated", 500)
    }


def test_unmasked_updates_of_the_old_release_are_deleted(cluster, root, tmp_path):
    support.extract_fixture(RELEASE, tmp_path)
    assert list(tmp_path.rglob("*.attachment"))
    wait_until(lambda: not list(root.rglob("*.attachment")))


def test_job_that_was_running_ends_with_a_reason(cluster):
    job = cluster.get_job_status(3).job
    assert (job.state, job.last_version) == ("failed", 24)
    assert "upgraded during the job" in job.reason


@pytest.mark.parametrize("version", [20, 22, 24])
def test_exported_version_and_old_model_file_give_the_same_scores(cluster, root, version):
    support.assert_version_exports(cluster, root, version)


@pytest.mark.parametrize(("job_id", "parent_version"), [(1, None), (1, 20), (2, 22)])
def test_old_job_file_trains_again_cold_and_warm(cluster, root, job_id, parent_version):
    path = root / "retrain.toml"
    warm_start = f"warm_start_version = {parent_version}\n" if parent_version else ""
    path.write_text(warm_start + (root / f"job-{job_id}.toml").read_text())
    job = cluster.wait_for_job(cluster.submit_job(path).job_id)
    aucs = [summary.metrics.auc for summary in cluster.list_versions(job.job_id)]
    old_auc = support.read_expected(root)["versions"][(parent_version or 20) - 1]["metrics"]["auc"]
    assert min(aucs if parent_version else aucs[-1:]) > old_auc - 0.04
