"""Sums that one member would fill alone, or void."""

import pytest

from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.support import Job, create_consortium


@pytest.mark.parametrize("has_ceilings", [True, False])
def test_late_holders_do_not_leave_a_sum_to_one_member(monkeypatch, has_ceilings):
    if not has_ceilings:
        monkeypatch.setattr("testing.in_process.compute_row_ceilings", lambda _: None)
    consortium = create_consortium([(600, 200)] + [(150, 200)] * 3 + [(0, 200)] * 8)
    settings = TrainingSettings(rounds=8)
    results = list(run_rounds(consortium, settings, slow_members={1, 2, 3}, includes_attempts=True))
    shares = [item.trace.opened.aggregate.coefficients[0, 0] for item in results]
    assert max(shares) < 0.6 and all(shares[1:])


def test_job_finishes_if_the_other_holders_never_report():
    consortium = create_consortium([(600, 200), (150, 200)] + [(0, 200)] * 4)
    settings = TrainingSettings(rounds=8)
    results = list(run_rounds(consortium, settings, outages={1: range(8)}, includes_attempts=True))
    assert all(item.trace.step.state for item in results[1:])


@pytest.mark.parametrize("fraud_counts", [(600, 0, 0), (600, 1, 20), (600, 300, 100)])
def test_slow_member_that_would_not_hide_the_holder_causes_no_waiting(fraud_counts):
    consortium = create_consortium([(count, 200) for count in fraud_counts])
    first = next(run_rounds(consortium, TrainingSettings(sum_noise=0), slow_members={1}))
    assert first.trace.step.state and not first.snapshot.is_waiting_round


def test_waiting_for_a_late_holder_survives_a_failover():
    job = Job(create_consortium([(600, 200), (300, 200), (0, 200)]), TrainingSettings())
    job.apply_updates({0: job.compute_updates()[0]})
    job.restore_trainer()
    assert job.run_round().is_waiting_round


@pytest.mark.parametrize("row_counts", [[(3, 300)] * 20, [(31, 300)] * 3 + [(0, 300)] * 9])
def test_excluded_member_does_not_void_the_only_group_of_a_class(row_counts):
    job = Job(create_consortium(row_counts), TrainingSettings(), min_class_rows=1)
    for _ in range(4):
        updates = job.compute_updates()
        updates[0].gradients[1] *= -1
        job.apply_updates(updates)
    coefficients = job.trace.opened.aggregate.coefficients[:, 0]
    assert coefficients[1:3].all() and not coefficients[0]
