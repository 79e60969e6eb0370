"""Screening and the pool use the weights of the sum, whatever counts the members declare."""

import msgspec
import numpy as np
import pytest

from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.pool import decode_segment
from fedauc.algorithms.scores import MAX_SCORE_CODE
from fedauc.masking.summaries import Summaries, subsample_scores
from fedauc.screening.cohort import Cohort, compute_mass_ratios
from fedauc.screening.leader import LeaderScreening
from fedauc.screening.messages import UPDATE_DTYPE, ScreeningRequest
from fedauc.training.contract.payload import MAX_BATCH_ROWS
from fedauc.training.contract.settings import TrainingSettings
from tests.training.support import Job, create_consortium

ROW_COUNTS = [(5000, 30_000)] * 3 + [(300, 3000)] * 8 + [(9, 400)] * 8
MODEL = ModelSettings(unit_count=4, head_count=1, head_size=4)


@pytest.fixture(scope="module")
def members():
    return create_consortium(ROW_COUNTS)


def declare_counts(update, row_counts, batch_sizes):
    update.row_counts = tuple(map(int, row_counts))
    update.batch_sizes = tuple(map(int, np.minimum(row_counts, batch_sizes)))
    update.score_codes = tuple(
        np.sort(np.resize(codes, size))
        for codes, size in zip(update.score_codes, update.batch_sizes, strict=True)
    )


@pytest.mark.parametrize("seed", range(6))
def test_screener_receives_the_coefficients_of_the_sum(members, monkeypatch, seed):
    requests, create_request = [], LeaderScreening.create_request

    def record_request(*arguments):
        requests.append(create_request(*arguments))
        return requests[-1]

    monkeypatch.setattr(LeaderScreening, "create_request", record_request)
    job, generator = Job(members, TrainingSettings(model=MODEL)), np.random.default_rng(seed)
    for _ in range(2):
        updates = job.compute_updates()
        for index in (0, 3, 4):
            row_counts = generator.choice([32, 40, 10**6, 10**6], 2)
            declare_counts(updates[index], row_counts, generator.choice([1, 32, 511, 4096], 2))
        job.apply_updates(updates)
        request, plan = msgspec.msgpack.decode(requests[-1], type=ScreeningRequest), job.trace.plan
        screened = np.frombuffer(request.updates, UPDATE_DTYPE)["class_weights"]
        summed = plan.base_weights * plan.batch_sizes.clip(max=256)
        assert summed.any()
        np.testing.assert_allclose(screened * summed.sum(0), summed * screened.sum(0), rtol=1e-5)


def test_scores_beyond_the_pool_capacity_displace_no_member(members):
    job = Job(members, TrainingSettings(model=MODEL, pool_capacity=9000))
    updates = job.compute_updates()
    declare_counts(updates[3], [MAX_BATCH_ROWS] * 2, [MAX_BATCH_ROWS] * 2)
    snapshot = job.apply_updates(updates)
    segment = decode_segment(snapshot.pool_entries)
    assert 9000 - len(segment.groups) <= len(segment.codes) == snapshot.pool_size <= 9000
    assert len(segment.groups) == np.count_nonzero(job.trace.opened.aggregate.coefficients)
    pooled, sent = segment.codes[: segment.groups["score_count"][0]], updates[0].score_codes[0]
    ranks = np.searchsorted(pooled, sent) / len(pooled)
    assert abs(ranks - np.searchsorted(sent, sent) / len(sent)).max() <= 1 / len(pooled)


@pytest.mark.parametrize("seed", range(6))
def test_discrepancy_is_that_of_the_sum_after_its_levels_are_limited(monkeypatch, seed):
    cohorts, compare_to_reference = [], Cohort.compare_to_reference

    def record_cohort(cohort, multipliers):
        cohorts.append((cohort, multipliers))
        return compare_to_reference(cohort, multipliers)

    monkeypatch.setattr(Cohort, "compare_to_reference", record_cohort)
    consortium = create_consortium([(4000, 4000)] * 2 + [(700, 700)] * 8 + [(9, 9)] * 12)
    job = Job(consortium, TrainingSettings(model=MODEL))
    updates, generator = job.compute_updates(), np.random.default_rng(seed)
    batch_sizes = generator.permutation([generator.integers(512, 800), 4000])
    declare_counts(updates[0], [4000, 4000], batch_sizes)
    updates[10 + seed].gradients *= -1  # Its exclusion also lowers the levels of its groups.
    job.apply_updates(updates)
    cohort, multipliers = cohorts[-1]
    means = np.einsum("uc,uck->ck", job.trace.opened.aggregate.coefficients, cohort.products)
    reference = np.array(cohort.reference.products)
    expected = compute_mass_ratios(reference[:, -1], means[:, -1]) @ means - reference.sum(axis=0)
    actual = compare_to_reference(cohort, multipliers).discrepancy
    np.testing.assert_allclose(actual, expected, atol=1e-4 * abs(expected).max())


def test_scores_of_an_excluded_member_do_not_enter_the_pool_with_another_members():
    job = Job(create_consortium([(20, 300)] * 30), TrainingSettings(model=MODEL))
    for _ in range(6):
        updates = job.compute_updates()
        declare_counts(updates[0], [4096, 300], [4096, 300])  # It then has no masked histogram.
        updates[1].score_codes[0][:] = -MAX_SCORE_CODE
        for index in (0, 1):
            updates[index].gradients[1] *= -1
        codes = decode_segment(job.apply_updates(updates).pool_entries).codes
        assert len(codes) > 7000 and codes.min() > -MAX_SCORE_CODE


def test_score_flood_of_the_largest_consortium_fits_a_log_entry():
    counts = np.full((20_000, 2), 32)
    counts[:1000] = MAX_BATCH_ROWS
    sent = Summaries(np.arange(20_000), counts, counts, counts, np.zeros(counts.sum(), np.int16))
    kept = subsample_scores(sent, np.ones(counts.shape), pool_capacity=10_000_000)
    assert kept.score_codes.nbytes <= 2 * 2**20 < 14 * 2**20 < sent.score_codes.nbytes
    assert (kept.score_counts == 2**20 // counts.size).all()
