"""The limit on the weight of a batch with fewer distinct rows than a noisy sum requests."""

import numpy as np
import pytest

from fedauc.simulation.checker import sum_noise as checker
from fedauc.training.batches import limit_short_batches


@pytest.mark.parametrize(
    ("class_weights", "batch_sizes", "expected"),
    [
        ([100, 200, 400], [10, 20, 40], [100, 200, 400]),
        ([100, 200, 300, 400], [40] * 4, [100, 200, 300, 300]),
        ([100, 100, 4000], [100, 100, 40], [100, 100, 40]),
        ([100, 100, 4000], [100, 50, 40], [100, 100, 80]),
        ([500, 200, 200], [500, 40, 40], [500, 40, 40]),
    ],
)
def test_neither_one_member_nor_a_minority_raises_the_limit(class_weights, batch_sizes, expected):
    weights = np.float64(class_weights)
    assert limit_short_batches(weights, np.array(batch_sizes), weights) == pytest.approx(expected)


def test_checker_computes_the_same_weights(monkeypatch):
    monkeypatch.setattr(checker, "decode_row_deviations", lambda _: [1.0, 1.0])
    generator, broadcast = np.random.default_rng(0), checker.BROADCAST_HEADER.pack(0, 0, 1, 1, 0)
    for count in generator.integers(1, 8, 200):
        weights = generator.choice([0.0, 100, 200, 4000], (count, 2))
        sizes = np.minimum(weights, generator.choice([10, 70, 4000], (count, 2))).astype(int)
        expected = checker.limit_short_batches(weights, sizes, broadcast, (1, 1), count)
        actual = list(map(limit_short_batches, weights.T, sizes.T, weights.T))
        assert np.transpose(actual) == pytest.approx(expected)
