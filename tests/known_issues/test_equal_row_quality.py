"""Equal rows in all-honest default jobs. See journal/equal-row-quality.md."""

from functools import partial

import numpy as np
import pytest

from fedauc.training.broadcast import decode_broadcast
from tests.training.table_jobs import MAX_AUC_LOSS, draw_rows, measure_clipping_loss, run_job

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@expect_failure(reason="the frequent rows of both classes have the same quantized row")
def test_clipping_costs_little_auc_with_frequent_rows_in_one_grid_cell(tmp_path):
    def draw_adjacent_rows(generator, row_count, is_fraud, member_index):
        rows = draw_rows(generator, row_count, is_fraud)
        rows[generator.random(row_count) < 0.2] = 0.15 if is_fraud else -0.15
        return rows

    assert measure_clipping_loss(tmp_path, draw_adjacent_rows) < MAX_AUC_LOSS


@expect_failure(reason="the frequent row's term makes its holder's gradient an outlier")
def test_honest_holder_of_a_categorical_burst_is_not_named(tmp_path):
    def draw_categorical_rows(generator, row_count, is_fraud, member_index):
        rows = draw_rows(generator, row_count, is_fraud)
        if is_fraud and member_index == 0:
            rows = np.vstack([rows, 1.5 * rows[:1].repeat(3400, axis=0)])
        elif is_fraud and member_index is not None:
            rows = rows[:20]
        return np.array(list("abcd"))[np.digitize(rows, [-1, 0.5, 1.5])]

    assert not any(result.snapshot.findings for result in run_job(tmp_path, draw_categorical_rows))


@expect_failure(reason="`compute_class_overlap` is 1 if each fraud row also has label 0")
def test_copies_of_relabelled_continuous_rows_do_not_lower_the_input_noise(tmp_path):
    def draw_relabelled_rows(copy_count, generator, row_count, is_fraud, member_index):
        is_holdout = member_index is None
        fraud_generator = np.random.default_rng([1, 1, 0 if is_holdout else member_index + 1])
        fraud_rows = draw_rows(fraud_generator, 2000 if is_holdout else 60, True)
        if is_fraud:
            return fraud_rows.repeat(1 if is_holdout else copy_count, axis=0)
        return np.vstack([draw_rows(generator, row_count, False), fraud_rows])

    deviations = []
    for copy_count in (1, 30):
        result = run_job(tmp_path, partial(draw_relabelled_rows, copy_count), rounds=3)[-1]
        deviations.append(decode_broadcast(result.snapshot.broadcast).noise.input_deviations.mean())
    assert deviations[1] > 0.8 * deviations[0]
