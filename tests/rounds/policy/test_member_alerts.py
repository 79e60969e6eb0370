"""A first job is refused if the members' legitimate rows seldom reach the table's threshold."""

import numpy as np
import pytest

from fedauc.algorithms.metrics import compute_metrics
from fedauc.algorithms.pool import GROUP_DTYPE, Segment
from fedauc.algorithms.scores import quantize_scores
from fedauc.rounds.policy.member_alerts import compare_alert_rates
from fedauc.training.holdout.chunks import Part, encode_holdout_chunks
from fedauc.training.member.shared_scores import hide_scores
from tests.rounds import harness, promotions


@pytest.mark.parametrize("unreported_count", [0, 600])
def test_first_table_with_unreported_fraud_is_not_promoted(monkeypatch, unreported_count):
    def generate_rows(seed, row_count, mean):
        return np.random.default_rng(seed).normal(2 * mean, 1, (row_count, 2)).astype(np.float32)

    def encode_chunks(*rows):
        return [*encode_holdout_chunks(*rows, Part.STEP), *encode_holdout_chunks(*rows)]

    monkeypatch.setattr(promotions, "encode_holdout_chunks", encode_chunks)
    monkeypatch.setattr(harness, "generate_rows", generate_rows)
    monkeypatch.setattr(
        promotions, "generate_rows", lambda seed, count, mean: generate_rows(seed, 30 * count, mean)
    )
    monkeypatch.setattr(promotions, "LABELS", np.arange(7500) < 1500 - unreported_count)
    system = harness.System([(500, 8000)] * 4)
    promotion = promotions.run_job(system, range(4), rounds=12, negative_batch_rows=24_000)
    assert promotion.is_promoted == (not unreported_count), promotion.reason
    assert ("it may label fraud as legitimate" in promotion.reason) == bool(unreported_count)


def compute_rate_ratio(generator, deviation, is_hidden, weights, shifts=0, clamp_quantile=0.99):
    """Return the ratio of both rates for a correct table, or 1 if they are not compared."""
    legitimate = np.float32(generator.normal(0, deviation, 20_000))
    metrics = compute_metrics(legitimate[:500] + 3 * deviation, legitimate)
    max_score, groups, codes = np.quantile(legitimate, clamp_quantile), [], []
    for index, (weight, shift) in enumerate(np.broadcast(weights, shifts)):
        scores = generator.normal(shift * deviation, deviation, round(weight * 24_000))
        codes.append(
            quantize_scores(hide_scores(scores, max_score, generator) if is_hidden else scores)
        )
        groups.append((0, index, weight, len(scores), 1))
    segment = Segment(np.array(groups, GROUP_DTYPE), np.concatenate(codes))
    rates = compare_alert_rates(metrics, max_score, segment.encode_entries())
    return rates[0] / rates[1] if rates else 1


@pytest.mark.parametrize("deviation", [0.1, 1, 3, 8])
@pytest.mark.parametrize("is_hidden", [False, True])
@pytest.mark.parametrize("clamp_quantile", [0.9, 0.98, 0.99, 0.999])
def test_clamp_and_noise_do_not_lower_the_ratio(deviation, is_hidden, clamp_quantile):
    generator, weights = np.random.default_rng(0), np.full(10, 0.1)
    assert compute_rate_ratio(generator, deviation, is_hidden, weights, 0, clamp_quantile) > 0.7


@pytest.mark.parametrize(
    ("low_indexes", "is_refused"), [([0], False), (range(1, 7), False), (range(11), True)]
)
def test_low_scores_need_most_members_and_most_weight(low_indexes, is_refused):
    weights, shifts = np.r_[0.8, np.full(10, 0.02)], -3 * np.isin(np.arange(11), low_indexes)
    ratio = compute_rate_ratio(np.random.default_rng(0), 3, False, weights, shifts)
    assert (ratio < 1 / 3) == is_refused


def draw_flag_scores(generator, settings, row_count):
    shares, weights = settings.uniform([[0.01], [0.5]], [[0.3], [3]], (2, settings.integers(3, 7)))
    return (generator.random((row_count, len(shares))) < shares) @ weights


def draw_probabilities(generator, settings, row_count):
    mean, deviation = settings.uniform([-15, 0.5], [-2, 3])
    return 1 / (1 + np.exp(-generator.normal(mean, deviation, row_count)))


@pytest.mark.parametrize("is_hidden", [False, True])
@pytest.mark.parametrize("draw_scores", [draw_flag_scores, draw_probabilities])
def test_tied_or_concentrated_scores_do_not_lower_the_ratio(draw_scores, is_hidden):
    generator = np.random.default_rng(0)
    for seed in range(100):
        legitimate, scores = (
            np.float32(draw_scores(generator, np.random.default_rng(seed), 20_000))
            for _ in range(2)
        )
        metrics = compute_metrics(legitimate[:500] + 1, legitimate)
        max_score = np.quantile(legitimate, 0.99)
        codes = quantize_scores(hide_scores(scores, max_score, generator) if is_hidden else scores)
        segment = Segment(np.array([(0, 0, 1, len(codes), 1)], GROUP_DTYPE), codes)
        rate, expected_rate = compare_alert_rates(metrics, max_score, segment.encode_entries())
        assert rate > 0.7 * expected_rate, seed
