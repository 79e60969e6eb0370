import numpy as np
import pytest

from fedauc.algorithms.comparison import compare_auc, estimate_auc


def test_difference_matches_the_pairwise_definition_with_ties():
    generator = np.random.default_rng(0)
    first, second = (
        [generator.integers(6, size=size).astype(np.float32) for size in (30, 70)] for _ in range(2)
    )
    kernels = [(np.sign(pos[:, None] - neg) + 1) / 2 for pos, neg in (first, second)]
    difference = kernels[1] - kernels[0]
    variance = difference.mean(1).var(ddof=1) / 30 + difference.mean(0).var(ddof=1) / 70
    estimate = compare_auc(first, second)
    assert (estimate.value, estimate.standard_error) == pytest.approx(
        (difference.mean(), variance**0.5), rel=1e-5
    )
    assert estimate_auc(*first).value == pytest.approx(kernels[0].mean())


def test_interval_covers_zero_for_95_percent_of_equally_good_correlated_models():
    generator, covered_count = np.random.default_rng(1), 0
    for _ in range(1000):
        shared = generator.normal(1.5, 1, 150), generator.normal(0, 1, 600)
        models = [[generator.normal(rows, 0.3) for rows in shared] for _ in range(2)]
        estimate = compare_auc(*models)
        covered_count += estimate.low <= 0 <= estimate.high
    assert 930 <= covered_count <= 970
    assert estimate.standard_error < 0.6 * estimate_auc(*models[0]).standard_error


def test_one_fraud_row_gives_no_information():
    estimate = estimate_auc(np.ones(1, np.float32), np.zeros(100, np.float32))
    assert (estimate.value, estimate.low, estimate.high) == (1, 0, 1)


@pytest.mark.parametrize("fraud_row_count", [3, 10, 300])
def test_auc_interval_covers_the_true_auc(fraud_row_count):
    generator, covered_count = np.random.default_rng(2), 0
    for _ in range(1000):
        estimate = estimate_auc(generator.normal(2, 1, fraud_row_count), generator.normal(size=900))
        covered_count += estimate.low <= 0.92135 <= estimate.high  # Phi(2 / sqrt(2)).
    assert 930 <= covered_count < 1000


@pytest.mark.parametrize("fraud_row_count", [3, 10, 30, 50])
def test_interval_covers_the_loss_of_a_model_that_misses_a_tenth_of_the_fraud(fraud_row_count):
    generator, covered_count = np.random.default_rng(3), 0
    for _ in range(1000):
        positive, negative = generator.normal(2, 1, fraud_row_count), generator.normal(size=500)
        is_missed = generator.random(fraud_row_count) < 0.1
        second = 1 + positive - 2 * is_missed, 1 + negative
        estimate = compare_auc((positive, negative), second)
        covered_count += estimate.low <= 0.1 * (0.5 - 0.92135) <= estimate.high
    assert covered_count >= 940
