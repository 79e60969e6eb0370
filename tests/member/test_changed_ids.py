"""An evaluation counts no file whose trained rows have other IDs, and keeps equal new rows."""

import numpy as np
import pyarrow as pa
import pytest

from testing.window_bank import replace_column
from tests.member.evaluating_bank import EvaluatingBank, create_model, create_task, draw_day

DAY_COUNTS = 60, 340


def draw_days(seed, day_count):
    generator = np.random.default_rng(seed)
    return [
        replace_column(draw_day(generator), "id", [f"{1000 * day + row:08}" for row in range(400)])
        for day in range(day_count)
    ]


def strip_zeros(table):
    return replace_column(table, "id", table["id"].cast(pa.int64()))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("name", ["a.parquet", "saved-again.csv"])
@pytest.mark.parametrize("max_sample_size", [10_000, 400])
def test_file_whose_trained_rows_have_other_ids_is_left_out(tmp_path, max_sample_size, name, seed):
    bank, model, days = EvaluatingBank(tmp_path), create_model(tmp_path), draw_days(seed, 3)
    bank.row_limits = 10_000, max_sample_size
    bank.write_file("a.parquet", trained := pa.concat_tables(days[:2]))
    bank.join_job(model)
    bank.write_file(name, strip_zeros(trained))
    bank.write_file("b.parquet", days[2])
    counted = bank.evaluate_task(create_task(model, [1]))
    assert counted.counter.update.row_counts == DAY_COUNTS
    assert counted.findings[-1].message.text.endswith("trained rows with other IDs: 1")


@pytest.mark.parametrize("seed", range(3))
def test_recurring_payments_and_a_repeated_attack_count(tmp_path, seed):
    """A tenth of the new legitimate rows equal trained ones, and all new fraud rows do."""
    bank, model, (old, new) = EvaluatingBank(tmp_path), create_model(tmp_path), draw_days(seed, 2)
    bank.write_file("a.parquet", old)
    bank.join_job(model)
    (old_fraud, old_legitimate), (_, legitimate) = (
        (table.filter(table["label"]), table.filter(~table["label"].to_numpy()))
        for table in (old, new)
    )
    rows = pa.concat_tables([old_fraud, old_legitimate[:34], legitimate[34:]])
    bank.write_file("b.parquet", replace_column(rows, "id", new["id"]))
    assert bank.count_rows(model) == DAY_COUNTS
