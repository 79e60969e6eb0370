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
    assert counted.update.row_counts == DAY_COUNTS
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


def draw_withdrawals(generator, row_count, amount_count):
    table = draw_day(generator, row_count, row_count // 20)
    amounts = 10.0 * (1 + generator.integers(amount_count, size=row_count))
    return replace_column(replace_column(table, "amount", amounts), "risk", np.full(row_count, 0.3))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("amount_count", [5, 20])
def test_file_of_a_small_channel_with_few_values_counts(tmp_path, amount_count, seed):
    """Under 1% of all noted rows equal another, but many of the channel's rows do."""
    bank, model = EvaluatingBank(tmp_path), create_model(tmp_path)
    bank.row_limits, generator = (100_000, 100_000), np.random.default_rng(seed + 1)
    bank.write_file("cards.parquet", draw_day(generator, 60_000, 300))
    bank.write_file("atm-old.parquet", draw_withdrawals(generator, 300, amount_count))
    bank.join_job(model)
    bank.write_file("atm-new.parquet", draw_withdrawals(generator, 300, amount_count))
    assert bank.count_rows(model) == (15, 285)


@pytest.mark.parametrize("fraud_count", [0, 10])
def test_file_of_monthly_debits_counts(tmp_path, fraud_count):
    bank, model, (old, new) = EvaluatingBank(tmp_path), create_model(tmp_path), draw_days(1, 2)
    bank.write_file("a.parquet", old)
    bank.join_job(model)
    debits, fraud = old.filter(~old["label"].to_numpy()), new.filter(new["label"])
    rows = pa.concat_tables([debits, fraud[:fraud_count]])
    bank.write_file("b.parquet", replace_column(rows, "id", new["id"][: len(rows)]))
    assert bank.count_rows(model) == (fraud_count, 340)


def test_rows_that_equal_those_of_many_ancestors_by_chance_count(tmp_path):
    """In each note, under 1% of the rows equal another. A third of the new rows are in a note."""
    bank, model, job_ids = EvaluatingBank(tmp_path), create_model(tmp_path), range(100, 0, -1)
    generator = np.random.default_rng(1)
    for job_id in job_ids:
        bank.write_file("day.parquet", draw_withdrawals(generator, 3000, 30_000))
        bank.join_job(model, job_id)
    bank.write_file("day.parquet", draw_withdrawals(generator, 3000, 30_000))
    assert bank.count_rows(model, job_ids, 100) == (150, 2850)
