"""The weights with which members' updates enter a round's sum."""

from itertools import islice

import numpy as np
import pytest

from fedauc.data.encoding.rows import MemberRows, remove_repetitions
from fedauc.masking.plan import MAX_OVERSIZED_SHARE_GAIN, create_plan
from fedauc.masking.quantization import compute_batch_scales
from fedauc.screening.admission import compute_class_weights
from fedauc.training.contract.interface import TrainingError
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.member.batches import select_batch_indexes
from testing.in_process import run_rounds
from tests.training.support import Job, create_consortium

# A sum gives no member more than its weight's share, although it must be spread over many rows.


@pytest.fixture
def without_ceilings(monkeypatch):
    monkeypatch.setattr("testing.in_process.compute_row_ceilings", lambda _: None)


def compute_fraud_shares(row_counts, weights, multipliers, min_sum_rows):
    sizes, indexes = np.c_[row_counts, 0 * row_counts], np.arange(len(row_counts))
    arguments = np.c_[weights, 0 * weights], indexes < 0, True, np.random.default_rng(0)
    plan = create_plan(indexes, indexes, sizes, *arguments, min_sum_rows)
    integers = plan.compute_weights(plan.compute_levels(multipliers, min_sum_rows))
    shares = (integers * compute_batch_scales(sizes))[:, 0]
    return shares / (shares.sum() or 1)


@pytest.mark.parametrize(
    ("fraud_counts", "min_sum_rows"),
    [([500] + [3] * 9, 32), ([500] + [30] * 9, 300), ([500] * 4 + [10] * 6, 32)],
)
def test_holder_without_ceilings_has_a_fifth_of_a_sum(fraud_counts, min_sum_rows, without_ceilings):
    consortium = create_consortium([(count, 200) for count in fraud_counts])
    results = islice(run_rounds(consortium, TrainingSettings(min_sum_rows=min_sum_rows)), 3)
    shares = [item.trace.opened.aggregate.coefficients[0, 0] for item in results]
    assert shares == pytest.approx([0, 0.2, 0.2], abs=0.001)


def test_batches_within_their_weights_open_the_sums_that_oversized_batches_cannot():
    for seed in range(300):
        generator = np.random.default_rng(seed)
        counts = generator.lognormal(2, 2.5, generator.integers(3, 30)).astype(int).clip(1, 4096)
        weights = compute_class_weights(counts[:, None], np.full((len(counts), 1), np.nan))[:, 0]
        min_sum_rows, multipliers = int(generator.choice([32, 100, 300])), np.ones(len(counts))
        for sizes in (counts, np.ceil(weights).astype(int)):
            shares = compute_fraud_shares(sizes, weights, multipliers, min_sum_rows)
            assert (shares <= weights / weights.sum() + MAX_OVERSIZED_SHARE_GAIN).all(), seed
        assert shares.any() == (sizes.sum() >= min_sum_rows), seed


def test_gains_of_many_oversized_batches_share_one_tolerance():
    """Member 0 has ceilings. The others have none, so each weighs a hundredth of its rows."""
    opened_count = 0
    for seed in range(100):
        generator = np.random.default_rng(seed)
        counts = generator.integers(5, 60, generator.integers(20, 400))
        ceilings = np.full((len(counts), 1), np.nan)
        counts[0] = ceilings[0] = generator.integers(10, 200)
        weights = compute_class_weights(counts[:, None], ceilings)[:, 0]
        shares = compute_fraud_shares(counts, weights, np.ones(len(counts)), 32)
        assert shares[1:].sum() <= 1 - weights[0] / weights.sum() + MAX_OVERSIZED_SHARE_GAIN, seed
        opened_count += shares.any()
    assert opened_count > 30


def test_members_without_ceilings_do_not_take_a_class_together(monkeypatch):
    """100 members have half of the fraud weight, but a sum of 32 equal rows would give them 99%."""
    monkeypatch.setattr("testing.in_process.compute_row_ceilings", {(20, 200): (20, 200)}.get)
    consortium = create_consortium([(20, 200)] + [(30, 200)] * 100)
    with pytest.raises(TrainingError, match="enroll ceilings for all members"):
        for result in run_rounds(consortium, TrainingSettings(rounds=3)):
            assert result.trace.opened.aggregate.coefficients[1:, 0].sum() <= 0.51


@pytest.mark.parametrize("enrolled_count", [101, 115])
def test_weight_limit_just_above_one_row_opens_the_class(enrolled_count, monkeypatch):
    """In batches of two, the rows of the members without ceilings would be too light."""
    counts = enrolled_count, 4000
    monkeypatch.setattr("testing.in_process.compute_row_ceilings", {counts: counts}.get)
    results = run_rounds(create_consortium([counts] + [(5, 40)] * 250), TrainingSettings())
    *_, result = islice(results, 2)
    assert result.trace.opened.aggregate.coefficients[0, 0] == pytest.approx(1 / 3.5, abs=0.03)


def test_excluded_member_does_not_give_its_accomplice_the_sum():
    counts, weights = np.array([500] + [34] * 9), np.array([76.5] + [34] * 9)
    assert compute_fraud_shares(counts, weights, np.arange(10) != 1, 300)[0] <= 76.5 / 348.5


def test_oversized_batch_closes_no_sum_that_the_other_rows_can_fill():
    counts, weights = np.array([4096, 1] + [20] * 8), np.array([60.0, 60] + [20] * 8)
    assert compute_fraud_shares(counts, weights, np.ones(10), 32).all()


def test_batch_limits_follow_the_ceilings_and_survive_a_failover():
    consortium = create_consortium([(6, 200), (12, 200)] + [(3, 200)] * 8)
    job = Job(consortium, TrainingSettings(sum_noise=0), min_class_rows=1)
    rows = create_consortium([(2000, 200)]).members[0]
    for index in (0, 1):
        plan = job.engine.create_member_plan(job.plan, index)
        job.members[index] = type(job.members[index])(plan, rows, 1, 0)
    for _ in range(3):
        job.run_round()
        job.restore_trainer()
    assert job.trace.plan.batch_sizes[:2].tolist() == [[6, 200], [12, 200]]
    assert job.trace.opened.aggregate.coefficients[:2, 0] == pytest.approx([1 / 7, 2 / 7], 0.01)


@pytest.mark.parametrize("copy_count", [1, 2, 30])
@pytest.mark.parametrize(("max_size", "expected"), [(3, 5), (7, 7), (20, 20), (32, 32)])
def test_limited_batch_has_its_limit_or_min_class_rows(copy_count, max_size, expected):
    generator = np.random.default_rng(0)
    rows = generator.permutation(generator.random((40, 3), np.float32).repeat(copy_count, 0))
    rows = remove_repetitions(MemberRows(rows, rows, (len(rows),) * 2)).positive
    indexes = select_batch_indexes(rows, 1000, 5, 0, generator, max_size)
    assert len(indexes) == len(np.unique(rows[indexes], axis=0)) == expected


def test_job_whose_weights_cannot_fill_a_sum_fails_in_its_first_round(without_ceilings):
    consortium = create_consortium([(500, 200)] + [(1, 200)] * 5)
    with pytest.raises(TrainingError, match=r"only 8 of their 505 fraud rows.*enroll ceilings"):
        next(run_rounds(consortium, TrainingSettings()))


@pytest.mark.parametrize(
    ("row_counts", "ceilings"),
    [([(500, 200)] + [(1, 200)] * 5, {}), ([(28, 200)] + [(300, 200)] * 5, {(28, 200): (28, 200)})],
)
def test_job_that_lacks_verified_rows_trains_once_all_members_have_ceilings(
    row_counts, ceilings, monkeypatch
):
    consortium, settings = create_consortium(row_counts), TrainingSettings(rounds=2)
    monkeypatch.setattr("testing.in_process.compute_row_ceilings", ceilings.get)
    with pytest.raises(TrainingError, match="enroll ceilings for all members"):
        list(run_rounds(consortium, settings))
    monkeypatch.undo()
    sums = [result.trace.opened.aggregate for result in run_rounds(consortium, settings)]
    assert [item.coefficients.all() for item in sums] == [True, True]


# Sums that one member would fill alone, or void.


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
