"""Equal rows in all-honest default jobs. See journal/bugs/training/equal-row-quality.md."""

from functools import partial

import numpy as np

from fedauc.training.contract.broadcast import decode_broadcast
from tests.training.table_jobs import draw_rows, run_job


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
