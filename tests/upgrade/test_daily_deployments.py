"""Runs this release on deployments that 0.2.0 to 0.4.0 wrote. See write_fixture_0_2_0.py."""

from functools import partial

import pytest
from msgspec.structs import replace

from fedauc.api import FedaucError, load_model
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.holdout.reading import read_holdout
from fedauc.protocol.job import load_job_spec
from fedauc.training.holdout.parts import compute_report_mask
from tests.support import wait_until
from tests.upgrade import support
from tests.upgrade.fixture_writing import MEMBER_NAMES
from tests.upgrade.write_fixture_0_2_0 import (
    LAST_VERSION,
    ROLLBACK_VERSION,
    write_day,
)


@pytest.fixture(scope="module", params=["0.2.0", "0.3.0", "0.4.0"])
def release(request):
    return request.param


@pytest.fixture(scope="module")
def root(release, tmp_path_factory):
    return support.extract_fixture(release, tmp_path_factory.mktemp("upgrade"))


@pytest.fixture(scope="module")
def cluster(root):
    with support.run_fixture(root) as client:
        yield client


def test_stopped_log_verifies(release, tmp_path):
    support.assert_log_verifies(support.extract_fixture(release, tmp_path))


def test_history_is_unchanged(cluster, root):
    support.assert_history_is_unchanged(cluster, root)


@pytest.fixture(scope="module")
def daily_spec(root, release):
    """0.2.0 listed rare merchants. A later release's digests of them always cause a cold start."""
    features = FeatureSettings(public=("merchant",) * (release == "0.2.0"))
    return replace(load_job_spec(root / "job-1.toml"), features=features)


def list_member_models(root):
    return [root / "deployment/members" / name / "model.safetensors" for name in MEMBER_NAMES]


def test_old_warm_start_has_its_report(cluster, release):
    report = cluster.get_job_report(2)
    assert (report.software_version, report.job.parent_version) == (release, 12)
    assert (report.job.promotion.is_promoted, report.job.promotion.baseline_version) == (True, 12)
    assert report.reference_fraud_row_count > 500
    assert "merchant" in report.feature_columns
    for member in report.members:
        assert (member.status, sum(member.row_counts)) == ("participated", 1200)
        assert (member.update_count, member.software_version) == (4, release)
        assert member.data_digest


@pytest.mark.parametrize("changes", [{}, {"seed": 1}, {"promote": False}])
def test_old_request_id_returns_its_job_only_for_the_same_settings(
    cluster, root, tmp_path, changes
):
    write_day(tmp_path, 2)
    holdout = str(tmp_path / "data/holdout.parquet")
    spec = replace(load_job_spec(root / "job-2.toml"), holdout=holdout, **changes)
    try:
        outcome = f"returned job {cluster.submit_job(spec, 'request-2').job_id}"
    except FedaucError as error:
        outcome = str(error)
    assert ("other settings" if changes else "returned job 2") in outcome


def test_rollback_and_members_model_files_are_kept(cluster, root):
    assert cluster.get_promoted_version() == ROLLBACK_VERSION
    assert [item.version for item in cluster.get_job_report(1).manual_promotions] == [12]
    for path in list_member_models(root):
        support.assert_scores_are_unchanged(root, ROLLBACK_VERSION, path)


def test_job_that_was_running_ends_with_a_reason(cluster):
    job = cluster.get_job_status(3).job
    assert (job.state, job.last_version) == ("failed", LAST_VERSION)
    assert "upgraded during the job" in job.reason


@pytest.mark.parametrize("version", [12, 16, 18])
def test_exported_version_and_old_model_file_give_the_same_scores(cluster, root, version):
    support.assert_version_exports(cluster, root, version)


def test_job_with_another_split_starts_cold_and_compares_no_trained_row(cluster, daily_spec):
    spec = replace(daily_spec, has_immutable_rows=True)
    parent = cluster.get_model(LAST_VERSION)
    read_table = partial(
        read_holdout,
        spec.holdout,
        "label",
        spec.features,
        parent.feature_spec,
        has_immutable_rows=True,
    )
    is_trained = ~compute_report_mask(read_table(), None, False)
    holdout = read_table(reference_fraction=0.1, promoted_spec=parent.feature_spec)
    assert "larger reference_fraction" in holdout.warm_start_error
    assert is_trained.any() and not (is_trained & holdout.is_compared).any()


@pytest.mark.parametrize(("day", "expected"), [(1, ROLLBACK_VERSION), (4, None)])
def test_old_job_file_starts_warm_only_on_the_promoted_versions_table(
    cluster, daily_spec, release, tmp_path, day, expected
):
    write_day(tmp_path, day)
    holdout = str(tmp_path / "data/holdout.parquet")
    spec = replace(daily_spec, holdout=holdout)
    assert cluster.check_job(spec).parent_version == (expected if release == "0.2.0" else None)


def test_daily_job_continues_from_the_promoted_version_and_reaches_the_members(
    cluster, root, daily_spec, release
):
    holdout = (root / "data/holdout.parquet").read_bytes()
    write_day(root, 4)
    spec = replace(daily_spec, has_immutable_rows=True)
    job = cluster.wait_for_job(cluster.submit_job(spec).job_id)
    (root / "data/holdout.parquet").write_bytes(holdout)

    assert job.promotion.is_promoted
    assert job.parent_version == (ROLLBACK_VERSION if release == "0.2.0" else None)
    for summary in cluster.list_versions(job.job_id)[0 if job.parent_version else -1 :]:
        assert summary.metrics.auc > job.promotion.baseline_auc - 0.01
    for member in cluster.get_job_report(job.job_id).members:
        assert (member.status, sum(member.row_counts)) == ("participated", 2400)
        assert {finding.kind for finding in member.data_findings} == {"ceiling"}  # Set for one day.
    weights = cluster.get_model().weights
    wait_until(
        lambda: all(load_model(path).weights == weights for path in list_member_models(root))
    )
