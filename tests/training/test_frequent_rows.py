"""A frequent row keeps its weight in a clipped sum, but only in the direction of its grid cell."""

from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest

from fedauc.data.rows import MemberRows
from fedauc.data.spec import CategoricalFeature, FeatureSpec, NumericFeature
from fedauc.training.batches import compute_class_overlap
from fedauc.training.broadcast import decode_broadcast, encode_broadcast
from fedauc.training.frequent_rows import FrequentRows, list_quantized_inputs, quantize_rows
from fedauc.training.local import create_local_trainer
from fedauc.training.settings import TrainingSettings
from fedauc.training.sum_noise import SumNoise
from tests.training.support import INPUT_WIDTH, Job, create_consortium
from tests.training.table_jobs import (
    MAX_AUC_LOSS,
    draw_rows,
    measure_clipping_loss,
)
from tests.training.test_opened_sums import MODEL, repeat_rows

CONSORTIUM = create_consortium([(300, 300)])
[MEMBER_ROWS] = CONSORTIUM.members


@pytest.fixture
def job(monkeypatch):
    monkeypatch.setattr(SumNoise, "add_noise", Mock())
    return Job(CONSORTIUM, TrainingSettings(model=MODEL, regularization=0))


def append_rows(class_index, rows):
    samples = list(MEMBER_ROWS[:2])
    samples[class_index] = np.concatenate([samples[class_index], rows], dtype=np.float32)
    return MemberRows(*samples, tuple(map(len, samples)))


def compute_gradients(job, rows, table_factor=1.0):
    broadcast = decode_broadcast(job.snapshots[0].broadcast)
    data = encode_broadcast(broadcast._replace(tables=broadcast.tables * np.float32(table_factor)))
    trainer = create_local_trainer(job.engine.create_member_plan(job.plan, 0), rows, noise_seed=0)
    return trainer.compute_update(data, 0).gradients


def compute_excess_gradients(job, rows, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(FrequentRows, "sum_excess_gradients", Mock(return_value=0))
        clipped = compute_gradients(job, rows)
    return compute_gradients(job, rows) - clipped


@pytest.mark.parametrize("copy_count", [50, 300, 3000])
@pytest.mark.parametrize("class_index", range(2))
def test_copies_have_the_loss_coefficients_of_as_many_distinct_rows(job, class_index, copy_count):
    generator = np.random.default_rng(copy_count)
    copies = np.tile(generator.standard_normal(INPUT_WIDTH), (copy_count, 1))
    mass_indexes = decode_broadcast(job.snapshots[0].broadcast).sum_noise.mass_indexes
    actual, expected = (  # With this `table_factor`, no row reaches its own limit.
        compute_gradients(job, append_rows(class_index, rows), 0.1)[class_index, mass_indexes]
        for rows in (copies, generator.normal(copies, 1e-3))
    )
    assert actual == pytest.approx(expected, rel=0.03)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("class_index", range(2))
def test_excess_has_one_direction_for_all_rows_of_a_grid_cell(job, class_index, seed, monkeypatch):
    generator, directions = np.random.default_rng(seed), []
    center = generator.integers(-2, 3, INPUT_WIDTH)
    for offset in (-0.49, 0.49, generator.uniform(-0.49, 0.49, INPUT_WIDTH)):
        rows = append_rows(class_index, np.tile(center + offset, (900, 1)))
        excess = compute_excess_gradients(job, rows, monkeypatch)[class_index]
        directions.append(excess / np.linalg.norm(excess))
    assert np.ptp(directions, axis=0).max() < 1e-4


@pytest.mark.parametrize(("other_copy_count", "has_excess"), [(10, False), (100, True)])
@pytest.mark.parametrize("class_index", range(2))
def test_row_that_is_frequent_in_one_class_keeps_its_weight_in_both(
    job, class_index, other_copy_count, has_excess, monkeypatch
):
    copy_counts = [10 if index == class_index else other_copy_count for index in range(2)]
    samples = [
        append_rows(index, np.ones((count, INPUT_WIDTH)))[index]
        for index, count in enumerate(copy_counts)
    ]
    rows = MemberRows(*samples, tuple(map(len, samples)))
    assert compute_excess_gradients(job, rows, monkeypatch)[class_index].any() == has_excess


def test_only_a_value_with_a_set_level_indicator_is_not_rounded():
    knots, outputs = (0, 10, 20), (-1.3, 0.3, 1.3)
    spec = FeatureSpec(
        (
            NumericFeature("amount", knots, outputs),
            CategoricalFeature("channel", ("web",)),
            NumericFeature("count", knots, outputs, levels=(0, 10)),
            CategoricalFeature("country", ("de",)),
        )
    )
    rows = np.float32([[0.3, 1, -1.3, 1, 0, 1], [1.3, 1, 0.3, 0, 1, 1], [0.6, 1, 0.8, 0, 0, 1]])
    expected = np.float32([[0, 1, -1.3, 1, 0, 1], [1, 1, 0.3, 0, 1, 1], [1, 1, 1, 0, 0, 1]])
    assert quantize_rows(rows, [0, 2], spec).tolist() == expected.tolist()


@pytest.mark.parametrize(
    ("row_count", "value_count", "expected"),
    [(80, 40, [0]), (2000, 256, [0]), (2000, 257, [0, 1]), (50, 40, [0, 1]), (1, 1, [0, 1])],
)
def test_only_an_input_with_few_shared_values_is_not_quantized(row_count, value_count, expected):
    rows = np.float32([[index, index % value_count] for index in range(row_count)])
    assert list_quantized_inputs(rows, (0, 0, 1)) == expected


def test_class_overlap_counts_the_copies_of_a_row_once():
    fraud_rows = MEMBER_ROWS.positive[np.r_[:100, [0] * 900]].repeat(3, axis=0)
    assert compute_class_overlap(fraud_rows, MEMBER_ROWS.negative) == 0
    assert compute_class_overlap(fraud_rows, MEMBER_ROWS.positive[:25]) == 0.25


@pytest.mark.parametrize("is_coarse", [False, True])
def test_equal_rows_lower_the_input_noise_only_in_a_coarse_table(is_coarse):
    consortium, deviations = CONSORTIUM, []
    if is_coarse:
        consortium = replace(consortium, holdout_features=np.sign(consortium.holdout_features))
    for copy_count in (1, 8):
        members = [repeat_rows(MEMBER_ROWS, copy_count)]
        job = Job(replace(consortium, members=members), TrainingSettings(model=MODEL))
        deviations.append(decode_broadcast(job.run_round().broadcast).noise.input_deviations.mean())
    assert (deviations[1] < 0.8 * deviations[0]) == is_coarse


def test_repeated_file_has_no_excess(job, monkeypatch):
    """The first row occurs 20 times in the file, which is repeated 40 times."""
    samples = [rows[np.r_[:60, [0] * 19]] for rows in MEMBER_ROWS[:2]]
    rows = repeat_rows(MemberRows(*samples, (79, 79)), 40)
    assert not compute_excess_gradients(job, rows, monkeypatch).any()


def test_clipping_costs_little_auc_with_columns_of_small_counts(tmp_path):
    def draw_count_rows(*arguments):
        return (0.6 * np.exp(draw_rows(*arguments))).clip(max=8).astype(int)

    assert measure_clipping_loss(tmp_path, draw_count_rows) < MAX_AUC_LOSS


def test_clipping_costs_little_auc_with_frequent_rows_at_adjacent_prices(tmp_path):
    def draw_adjacent_rows(generator, row_count, is_fraud, member_index):
        prices, fees = (generator.integers(count, size=row_count) for count in (40, 200))
        rows = np.c_[0.99 + prices, 0.5 + fees]
        rows[generator.random(row_count) < (0.4 if is_fraud else 0.1)] = 20.99 + is_fraud, 100.5
        return rows

    assert measure_clipping_loss(tmp_path, draw_adjacent_rows) < MAX_AUC_LOSS
