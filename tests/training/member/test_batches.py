"""The size, the rows and the weight of a member's batch."""

from functools import partial

import msgspec
import numpy as np
import pytest

from fedauc.simulation.checker import sum_noise as checker
from fedauc.training.member.batches import limit_short_batches, select_batch_indexes
from tests.training.table_jobs import COLUMN_COUNT, MAX_AUC_LOSS, MEMBER_COUNT, draw_rows, run_job

# The limit on the weight of a batch with fewer rows than a noisy sum requests.


def test_short_batch_loses_weight_in_proportion():
    weights, batch_sizes = np.float64([100, 200, 4000]), np.array([100, 50, 40])
    assert limit_short_batches(weights, batch_sizes, weights / 2) == pytest.approx([100, 100, 80])


def test_checker_computes_the_same_weights(monkeypatch):
    monkeypatch.setattr(checker, "decode_row_deviations", lambda _: [1.0, 1.0])
    generator = np.random.default_rng(0)
    broadcast = msgspec.msgpack.encode({"class_totals": (1, 1)})
    for count in generator.integers(1, 8, 200):
        weights = generator.choice([0.0, 100, 200, 4000], (count, 2))
        sizes = np.minimum(weights, generator.choice([10, 70, 4000], (count, 2))).astype(int)
        expected = checker.limit_short_batches(weights, sizes, broadcast, (1, 1), count)
        actual = list(map(limit_short_batches, weights.T, sizes.T, weights.T))
        assert np.transpose(actual) == pytest.approx(expected)


@pytest.mark.parametrize("holder_count", [2, 4])
def test_repeated_fraud_rows_cost_little_auc(tmp_path, holder_count):
    offsets = 0.7 * np.random.default_rng(0).standard_normal((MEMBER_COUNT, COLUMN_COUNT))

    def draw_repeated_rows(copy_count, generator, row_count, is_fraud, member_index):
        rows = draw_rows(generator, row_count, is_fraud)
        if member_index is None:
            return rows + generator.choice(offsets, row_count)
        rows += offsets[member_index]
        return rows.repeat(copy_count if is_fraud and member_index < holder_count else 1, axis=0)

    expected, actual = (
        run_job(tmp_path, partial(draw_repeated_rows, copy_count))[-1].metrics.auc
        for copy_count in (1, 7)
    )
    assert expected - actual < MAX_AUC_LOSS


def test_batch_is_the_window_of_its_round():
    rows = np.random.default_rng(0).standard_normal((4096, 6), np.float32)
    for round_index in range(160):
        indexes = select_batch_indexes(rows, 256, 5, round_index, None)
        np.testing.assert_array_equal(indexes, (round_index * 256 + np.arange(256)) % 4096)
