"""An evaluation needs noted rows of both classes to notice that an export has changed the IDs."""

import numpy as np
import pyarrow as pa
import pytest

from testing.window_bank import replace_column
from tests.member.evaluating_bank import EvaluatingBank, create_model, draw_day


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a row is recognized by its ID")
@pytest.mark.parametrize(
    ("fraud_count", "max_sample_size"), [(10_000, 10_000), (0, 10_000), (60, 200)]
)
def test_trained_rows_with_other_ids_do_not_count(tmp_path, fraud_count, max_sample_size):
    bank, model = EvaluatingBank(tmp_path), create_model(tmp_path)
    bank.row_limits = 10_000, max_sample_size
    bank.write_file("a.parquet", table := draw_day(np.random.default_rng(1), 10_000, fraud_count))
    bank.join_job(model)
    bank.write_file("a.parquet", replace_column(table, "id", np.arange(len(table))))
    assert bank.count_rows(model) == (0, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the IDs differ, as in a copy")
def test_new_file_in_which_both_classes_recur_counts(tmp_path):
    bank, model = EvaluatingBank(tmp_path), create_model(tmp_path)
    generator = np.random.default_rng(1)
    bank.write_file("january.parquet", debits := draw_day(generator))
    bank.join_job(model)
    rows = pa.concat_tables([debits[:200], draw_day(generator)[:200]])
    bank.write_file("february.parquet", replace_column(rows, "id", draw_day(generator)["id"]))
    assert sum(bank.count_rows(model)) == 400


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each note adds the file's share")
def test_changed_ids_are_detected_after_warm_starts_on_two_double_charges(tmp_path):
    bank, model, job_ids = EvaluatingBank(tmp_path), create_model(tmp_path), range(4, 0, -1)
    generator = np.random.default_rng(1)
    rows = pa.concat_tables([payments := draw_day(generator, 300, 0), payments[:2]])
    bank.write_file("small.parquet", replace_column(rows, "id", draw_day(generator, 302)["id"]))
    bank.write_file("a.parquet", table := draw_day(generator, 3000))
    for job_id in job_ids:
        bank.join_job(model, job_id)
    bank.write_file("a.parquet", replace_column(table, "id", np.arange(len(table))))
    assert bank.count_rows(model, job_ids, job_ids[0]) == (0, 0)
