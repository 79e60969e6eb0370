"""A member's rows get the weights of their days, in any layout of its files."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedauc.member import sample_weights
from fedauc.protocol.job import JobFileError, load_job_spec
from testing.window_bank import WindowBank, set_labels

DAY_COUNT, DELAYS = 40, (3, 20)


def write_files(directory, layout, fraud_count=60, delays=DELAYS):
    """Return the bank. The column `risk` rises with a row's age."""
    bank, tables = WindowBank(directory, day_count=0), {}
    bank.spec = replace(bank.spec, id_column="id" if layout == "chargebacks" else None)
    for day in range(DAY_COUNT):
        age = DAY_COUNT - 1 - day
        table = bank.draw_table(None, 200, fraud_count)
        table = table.set_column(3, "risk", pa.array(np.full(200, 0.1 + age / 100)))
        table = table.append_column("id", pa.array(200 * day + np.arange(200)))
        arrivals = day + bank.generator.uniform(*delays, 200).round().astype(int)
        is_reported = table["label"].to_numpy() & (arrivals < DAY_COUNT)
        if layout == "cases":
            tables[f"day-{day}"] = table.filter(is_reported)
            continue
        tables[f"day-{day}"] = set_labels(table, is_reported & (layout == "labels"))
        for arrival in np.unique(arrivals[is_reported]) if layout == "chargebacks" else ():
            cases = [tables.get(name := f"day-{arrival}-cases", table[:0])]
            tables[name] = pa.concat_tables(
                [*cases, table.filter(is_reported & (arrivals == arrival))]
            )
    (directory / "data").mkdir()
    for name, table in tables.items():
        pq.write_table(table, directory / "data" / f"{name}.parquet")
    return bank


def load_rows(bank, row_limits=(9000, 9000), **options):
    return bank.loader.load_rows(1, "label", bank.spec, row_limits, 5, **options)


def read_ages(bank, rows):
    """Equal inputs have equal ages, and older rows have the higher ones."""
    features = bank.spec.features[: bank.spec.column_names.index("risk")]
    index = sum(feature.width for feature in features)
    return np.unique(rows[:, index], return_inverse=True)[1]


@pytest.mark.parametrize("row_limit", [1200, 9000])
@pytest.mark.parametrize("layout", ["labels", "chargebacks", "cases"])
def test_weights_restore_the_total_of_the_newest_days(tmp_path, monkeypatch, layout, row_limit):
    monkeypatch.setattr(sample_weights, "MAX_EXPONENT", 1)
    checked = load_rows(bank := write_files(tmp_path, layout), (row_limit, row_limit))
    rows = checked.rows
    ages = read_ages(bank, rows.positive)
    counts, totals = (
        np.bincount(ages),
        np.bincount(ages, rows.fraud_weights),
    )
    assert not checked.faults and counts[1:11].mean() < 0.5 * counts[-15:].mean()
    young_day_count = 11 + DAY_COUNT - len(totals)  # With those that have no label yet.
    assert totals[:11].sum() == pytest.approx(young_day_count * totals[-15:].mean(), rel=0.35)


@pytest.mark.parametrize(("delays", "is_steeper"), [((0, 6), False), ((8, 25), True)])
def test_weights_are_steeper_if_the_newest_days_have_no_labels(tmp_path, delays, is_steeper):
    weights = load_rows(write_files(tmp_path, "labels", delays=delays)).rows.fraud_weights
    assert (weights.max() > 20) == is_steeper


def test_days_without_labels_give_few_legitimate_rows_but_are_reported(tmp_path):
    checked = load_rows(bank := write_files(tmp_path, "labels"))
    assert sum(checked.row_counts) == 200 * DAY_COUNT
    assert checked.rows.row_counts[1] == len(checked.rows.negative)
    newest_first = np.bincount(read_ages(bank, checked.rows.negative))
    assert newest_first[0] < 50 and newest_first[-30:].min() >= 140


@pytest.mark.parametrize("declared", [(), DELAYS])
def test_prompt_bank_keeps_all_rows_without_weights(tmp_path, declared):
    bank = write_files(tmp_path, "labels", delays=(0, 0))
    rows = load_rows(bank, label_delay_days=declared).rows
    assert rows.fraud_weights is None and len(rows.negative) == 140 * DAY_COUNT


def test_fixed_delay_is_no_fault_if_the_job_declares_it(tmp_path):
    bank = write_files(tmp_path, "labels", delays=(6, 6))
    assert load_rows(bank).faults and not load_rows(bank, label_delay_days=(6,)).faults


@pytest.mark.parametrize("value", ["[9, 5]", "[-1]", "[nan]", "5"])
def test_invalid_delays_are_refused(tmp_path, value):
    (path := tmp_path / "job.toml").write_text(f"label_delay_days = {value}")
    with pytest.raises(JobFileError, match="label_delay_days"):
        load_job_spec(path)
