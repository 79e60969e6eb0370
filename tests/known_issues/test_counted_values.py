"""What a large job's counting rounds reveal about single values."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.privacy.count_recovery import record_fraud_shares
from fedauc.algorithms.metrics import compute_metrics
from fedauc.rounds.leader.job_leader import JobLeader
from fedauc.trees.columns import compute_codes, count_codes, list_feature_inputs
from tests.rounds.counting_job import ALL_MEMBERS, CountingJob
from tests.training.regional_merchants import (
    SETTINGS,
    create_counting_consortium,
)

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    return create_counting_consortium(tmp_path_factory.mktemp("regions"))


def scale_update(update, factor):
    update.gradients[:] *= factor
    return update


@expect_failure(reason="the log announces a count's members, but not their screening weights")
def test_repeated_count_has_the_weights_of_the_lost_sum(consortium, monkeypatch):
    job = CountingJob(consortium, monkeypatch)
    job.run_round(ALL_MEMBERS, loses_version=True)
    member = job.system.members[-1]
    update = member.compute_update
    monkeypatch.setattr(member, "compute_update", lambda: scale_update(update(), -30))
    job.run_round(ALL_MEMBERS)
    if job.coefficients[0][-1, 0] == 0:
        pytest.fail("the member has no weight in the lost sum")
    np.testing.assert_allclose(job.coefficients[-1], job.coefficients[0], rtol=0.01)


@expect_failure(reason="release 0.5.0 does not log the members of a count before it opens the sum")
def test_count_that_an_upgrade_repeats_has_the_members_of_the_lost_sum(consortium, monkeypatch):
    with monkeypatch.context() as patch:  # A leader of 0.5.0 commits no `CountAnnounced`.
        patch.setattr(JobLeader, "_announce_count", lambda *arguments: iter(()))
        job = CountingJob(consortium, monkeypatch)
        job.run_round(ALL_MEMBERS, loses_version=True)
    job.system.restart()  # The upgraded leader.
    if job.openings != {0: [ALL_MEMBERS]}:
        pytest.fail(f"the lost sum is not the only opening: {job.openings}")
    job.run_round(ALL_MEMBERS[:-1])
    assert set(job.openings[0]) == {ALL_MEMBERS}


@expect_failure(reason="each job has new noise, so it averages out")
def test_counts_of_three_jobs_do_not_show_which_bucket_has_one_fraud_row(consortium):
    merchant = list_feature_inputs(consortium.spec)[-1]
    rows = np.concatenate([member.positive for member in consortium.members])
    counts = np.bincount(compute_codes(merchant, rows), minlength=count_codes(merchant))
    shares = np.mean(
        [record_fraud_shares(consortium, replace(SETTINGS, seed=seed)) for seed in range(3)], 0
    )
    assert (
        compute_metrics(np.float32(shares[counts == 1]), np.float32(shares[counts == 0])).auc < 0.75
    )
