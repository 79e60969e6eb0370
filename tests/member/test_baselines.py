"""A baseline applies only to the label and columns on which it passed, and a fault persists."""

import json

import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedauc.api import extend_consent
from fedauc.data.spec import LabelValues
from fedauc.errors import FedaucError
from fedauc.member.data_history import HISTORY_FILE, MAX_JOB_COUNT, load_history
from tests.member.support import ROW_COUNT, WindowBank, replace_column


def set_placeholder(columns):
    return {"velocity": 0 * columns["velocity"] - 999}


def offset_labels(columns):
    return {"label": np.roll(columns["label"], 1)}


def remove_values(column, share, factor=1):
    def change(columns):
        is_missing = np.arange(len(columns[column])) % 100 < 100 * share
        return {column: np.where(is_missing, np.nan, factor * columns[column])}

    return change


def test_newer_history_format_is_refused_and_kept(tmp_path):
    bank, text, message = WindowBank(tmp_path, day_count=1), json.dumps({"format_version": 4}), ""
    (tmp_path / HISTORY_FILE).write_text(text)
    try:
        bank.restart()
        bank.run_job()
    except FedaucError as error:
        message = str(error)
    assert (tmp_path / HISTORY_FILE).read_text() == text and "format_version 4" in message


@pytest.mark.parametrize("reused_job_id", [1, 2, 3])
def test_reused_job_id_keeps_the_baselines(tmp_path, reused_job_id):
    bank = WindowBank(tmp_path, day_count=2)
    bank.run_job(job_id=3)
    assert bank.run_job(job_id=reused_job_id) == {"unchanged": False}
    assert not bank.report.has_new_data
    bank.add_day(set_placeholder)
    assert bank.run_job(job_id=reused_job_id) == {"distribution:velocity": True}


@pytest.mark.parametrize("day_count", [1, 3])
@pytest.mark.parametrize("trial_count", [1, 2 * MAX_JOB_COUNT])
def test_jobs_that_ignore_a_column_accept_none_of_its_faults(tmp_path, day_count, trial_count):
    bank = WindowBank(tmp_path, day_count=day_count)
    bank.run_job()
    bank.fit_spec(ignore=("velocity",))
    for _ in range(trial_count):
        assert bank.run_day(set_placeholder) == {}
    assert len(load_history(tmp_path).jobs) <= MAX_JOB_COUNT + 1
    bank.fit_spec()
    assert bank.run_day(set_placeholder) == {"distribution:velocity": True}
    assert bank.row_count == max(day_count - trial_count - 1, 0) * ROW_COUNT


@pytest.mark.parametrize(
    ("valid_day_count", "factor", "expected"),
    [(0, 100, "scale:risk"), (3, -1, "distribution:risk")],
)
def test_baseline_without_the_column_hides_no_fault(tmp_path, valid_day_count, factor, expected):
    bank = WindowBank(tmp_path, change=lambda c: {"risk": None})
    bank.fit_spec(optional=("risk",))
    assert bank.run_job() == {}
    for _ in range(valid_day_count):
        assert bank.run_day() == {}
    assert bank.run_day(lambda c: {"risk": factor * c["risk"]}).get(expected)


@pytest.mark.parametrize(
    ("column", "change"),
    [("velocity", set_placeholder), ("amount", remove_values("amount", 0, -1))],
)
def test_first_job_reports_a_partition_with_disjoint_values(tmp_path, column, change):
    bank = WindowBank(tmp_path, day_count=3)
    bank.add_day(change)
    assert bank.run_job() == {f"distribution:{column}": False}


def test_small_baseline_hides_no_fault(tmp_path):
    bank = WindowBank(tmp_path, day_count=3)
    bank.add_day(row_count=10, fraud_count=0)
    bank.run_job()
    assert bank.run_day(remove_values("amount", 0.7)) == {"missing_values:amount": True}


@pytest.mark.parametrize("is_waived", [False, True])
def test_permitted_missing_values_hide_no_other_fault(tmp_path, is_waived):
    bank = WindowBank(tmp_path, day_count=3)
    bank.fit_spec(optional=() if is_waived else ("amount",))
    extend_consent(tmp_path, findings=["missing_values:amount"] * is_waived)
    bank.run_job()
    assert bank.run_day(remove_values("amount", 0.7, 100)).get("scale:amount")


def test_heavy_tailed_column_in_cents_in_all_partitions_is_a_fault(tmp_path):
    bank = WindowBank(tmp_path, day_count=3, change=lambda c: {"amount": 100 * c["amount"] ** 2.2})
    bank.fit_spec(lambda c: {"amount": c["amount"] ** 2.2})
    assert bank.run_job() == {"scale:amount": True} and bank.row_count == 0


@pytest.mark.parametrize("holdout_delay_days", [-1, 0, 1])
def test_unit_change_by_a_factor_of_ten_leaves_out_the_old_unit(tmp_path, holdout_delay_days):
    bank, change_unit = WindowBank(tmp_path), remove_values("amount", 0, 10)
    bank.run_job()
    for day in range(-1, 3):
        bank.fit_spec(change_unit if day >= holdout_delay_days else None)
        bank.run_day(change_unit if day >= 0 else None)
    assert bank.row_count == 3 * ROW_COUNT


@pytest.mark.parametrize("name", ["cleared", "legitimate"])  # Sorted before and after "fraud".
@pytest.mark.parametrize("failure", ["placeholder", "unreadable", "absent"])
def test_kind_of_partition_stays_a_baseline_while_it_is_not_used(tmp_path, name, failure):
    bank, path = WindowBank(tmp_path, day_count=0), tmp_path / "data" / f"{name}.parquet"
    path.parent.mkdir()

    def run_day(change=None, is_absent=False):
        pq.write_table(bank.draw_table(change, fraud_count=0), path)
        pq.write_table(bank.draw_table(None, 300, 300), path.with_stem("fraud"))
        if is_absent:
            path.unlink()
        bank.run_job()
        return bank.report.row_counts[1]

    assert run_day() == ROW_COUNT
    change = set_placeholder if failure == "placeholder" else lambda c: {"risk": None}
    for _ in range(3 if failure == "absent" else MAX_JOB_COUNT + 2):
        assert run_day(change, failure == "absent") == 0
    assert [run_day(set_placeholder), run_day()] == [0, ROW_COUNT]


@pytest.mark.parametrize("is_rewritten_daily", [False, True])
def test_lost_labels_stay_a_fault_although_new_labels_are_late(tmp_path, is_rewritten_daily):
    bank = WindowBank(tmp_path, day_count=2)
    bank.run_job()
    for day in range(MAX_JOB_COUNT + 2):
        if is_rewritten_daily or day == 0:
            pq.write_table(bank.draw_table(fraud_count=0), bank.paths[0])
        pq.write_table(bank.draw_table(), bank.paths[-1])
        bank.add_day(fraud_count=max(10 - 10 * day, 0))
        assert bank.run_job().get("label_rate")
        assert bank.row_count == (len(bank.paths) - 1) * ROW_COUNT


@pytest.mark.parametrize("change", [offset_labels, lambda c: {"label": 0 * c["label"]}])
@pytest.mark.parametrize("is_known", [False, True])
def test_partitions_with_wrong_labels_leave_a_valid_one_in(tmp_path, change, is_known):
    bank = WindowBank(tmp_path, day_count=5)
    bank.run_job()
    for _ in range(24):
        bank.add_day(change)
    if is_known:
        bank.run_job()
    bank.add_day(fraud_count=12)
    bank.run_job()
    assert bank.report.row_counts[0] == 5 * 30 + 12


def test_partition_that_is_rewritten_in_the_old_unit_is_not_used(tmp_path):
    def change_unit(columns):
        return {"amount": 10 * columns["amount"]}

    bank = WindowBank(tmp_path, day_count=3)
    bank.run_job()
    bank.fit_spec(change_unit)
    bank.run_day(change_unit)
    pq.write_table(bank.draw_table(), bank.paths[0])
    bank.run_job()
    assert bank.row_count == ROW_COUNT


def test_rarer_label_is_no_fault(tmp_path):
    def add_label(columns):
        return {"takeover": columns["label"] & (columns["label"].cumsum() <= 20)}

    counts = {"row_count": 3000, "fraud_count": 300}
    bank = WindowBank(tmp_path, day_count=0)
    extend_consent(tmp_path, label="takeover")
    for label in "label", "takeover", "label", "takeover":
        bank.add_day(add_label, **counts)
        assert bank.run_job(label) == {}
        bank.delete_oldest_day()


@pytest.mark.parametrize(("positive", "expected"), [(("1", "3"), False), (("1", "2", "3"), True)])
def test_label_counts_are_a_baseline_only_for_an_equivalent_mapping(tmp_path, positive, expected):
    def grade_labels(columns):
        return {"label": columns["label"] * (1 + (columns["label"].cumsum() > 9))}

    bank = WindowBank(tmp_path, day_count=2, change=grade_labels, fraud_count=150)
    bank.spec = replace(bank.spec, labels=LabelValues(positive=("1", "2"), negative=("0",)))
    bank.run_job()
    negative = tuple(sorted({"0", "2"} - set(positive)))
    bank.spec = replace(bank.spec, labels=LabelValues(positive=positive, negative=negative))
    table = pq.ParquetFile(bank.paths[0]).read()
    pq.write_table(replace_column(table, "label", table["label"].to_numpy() % 2), bank.paths[0])
    assert bank.run_job().get("label_rate", False) == expected


@pytest.mark.parametrize("group", ["positive", "negative", "skip"])
def test_added_label_value_keeps_the_baselines_of_replaced_files(tmp_path, group):
    bank, groups = (
        WindowBank(tmp_path, day_count=1),
        {"positive": ("true",), "negative": ("false",)},
    )
    bank.run_job()
    groups[group] = (*groups.get(group, ()), "added")
    bank.spec = replace(bank.spec, labels=LabelValues(**groups))
    assert bank.run_day(fraud_count=0) == {"label_rate": True}


@pytest.mark.parametrize("factor", [1 / 10, 8])
@pytest.mark.parametrize("mistake_factor", [1 / 1000, 1000])
@pytest.mark.parametrize("is_table_wrong", [False, True])
def test_repair_ends_a_fault_beside_a_steady_shift(
    tmp_path, factor, mistake_factor, is_table_wrong
):
    valid = remove_values("amount", 0, factor)
    bank = WindowBank(tmp_path, day_count=1, change=valid)
    if is_table_wrong:
        bank.fit_spec(remove_values("amount", 0, mistake_factor))
        assert bank.run_job()["scale:amount"]
        bank.fit_spec()
    else:
        bank.run_job()
        assert bank.run_day(remove_values("amount", 0, factor * mistake_factor))["scale:amount"]
        pq.write_table(bank.draw_table(valid), bank.paths[0])
    bank.restart()
    assert not any(bank.run_job().values()) and bank.row_count == ROW_COUNT


def create_bank_with_one_strong_column(directory, day_count):
    """Return the bank, and the change that leaves a strong signal in `risk` alone."""
    bank = WindowBank(directory, day_count=0)

    def change(columns):
        names = "amount", "age_days", "velocity"
        shuffled = {name: bank.generator.permutation(columns[name]) for name in names}
        return shuffled | {"risk": columns["risk"] + columns["label"]}

    bank.fit_spec(change)
    for _ in range(day_count):
        bank.add_day(change)
    assert bank.run_job() == {}
    return bank, change


@pytest.mark.parametrize(("value", "optional"), [(np.nan, ()), (np.nan, ("risk",)), (-999, ())])
def test_lost_column_is_no_label_fault(tmp_path, value, optional):
    bank, change = create_bank_with_one_strong_column(tmp_path, 3)
    bank.fit_spec(change, optional=optional)
    findings = bank.run_day(lambda columns: change(columns) | {"risk": np.full(ROW_COUNT, value)})
    assert "label_signal" not in findings
    bank.fit_spec(change, ignore=("risk",))
    assert not any(bank.run_job().values()) and bank.row_count == 3 * ROW_COUNT


@pytest.mark.parametrize("day_count", [1, 4])
def test_job_that_ignores_the_strong_column_accepts_no_offset_labels(tmp_path, day_count):
    bank, change = create_bank_with_one_strong_column(tmp_path, day_count)
    bank.fit_spec(change, ignore=("risk",))
    assert bank.run_day(lambda columns: change(columns) | offset_labels(columns)) == {}
    bank.fit_spec(change)
    for _ in range(2):
        assert bank.run_job().get("label_signal")
        assert bank.row_count == (day_count - 1) * ROW_COUNT


@pytest.mark.parametrize("missing_share", [0.3, 0.45])
@pytest.mark.parametrize("is_offset", [False, True])
def test_partly_missing_column_still_checks_the_labels(tmp_path, missing_share, is_offset):
    bank, change = create_bank_with_one_strong_column(tmp_path, 3)

    def change_columns(columns):
        changed = change(columns) | (offset_labels(columns) if is_offset else {})
        changed["risk"][bank.generator.random(ROW_COUNT) < missing_share] = np.nan
        return changed

    assert bank.run_day(change_columns).get("label_signal", False) == is_offset


@pytest.mark.parametrize("missing_share", [0.45, 0.6, 0.8, 0.9])
def test_lost_sparse_column_is_no_label_fault(tmp_path, missing_share):
    bank = WindowBank(tmp_path, day_count=0)

    def change_columns(columns):
        names = "amount", "age_days", "velocity"
        shuffled = {name: bank.generator.permutation(columns[name]) for name in names}
        risk = columns["risk"] + 3 * columns["label"]
        risk[bank.generator.random(len(risk)) < missing_share - 0.3 * columns["label"]] = np.nan
        return shuffled | {"risk": risk}

    bank.fit_spec(change_columns, optional=("risk",))
    for _ in range(5):
        bank.add_day(change_columns)
    bank.run_job()
    missing = {"risk": np.full(ROW_COUNT, np.nan)}
    assert "label_signal" not in bank.run_day(lambda columns: change_columns(columns) | missing)


def test_late_label_does_not_end_a_fault_of_few_offset_labels(tmp_path):
    def weaken_signal(columns):
        return {name: np.roll(columns[name], 7) for name in ("age_days", "velocity")}

    def offset_weak_labels(columns):
        return weaken_signal(columns) | offset_labels(columns)

    bank = WindowBank(tmp_path, day_count=5, change=weaken_signal, fraud_count=60)
    bank.run_job()
    bank.add_day(offset_weak_labels, fraud_count=60)
    assert bank.run_job()["label_signal"]
    for change, day_count in *[(offset_weak_labels, 5)] * 4, (weaken_signal, 6):
        pq.write_table(bank.draw_table(change, fraud_count=12), bank.paths[-1])
        bank.run_job()
        assert bank.row_count == day_count * ROW_COUNT


def test_rewrite_with_nine_offset_labels_stays_a_fault(tmp_path):
    bank = WindowBank(tmp_path, day_count=5)
    bank.run_job()
    bank.add_day(offset_labels)
    assert bank.run_job()["label_signal"]
    table = bank.draw_table(fraud_count=9)
    offset = replace_column(table, "label", np.roll(table["label"].to_numpy(), 1))
    for version, day_count in (offset, 5), (table, 6):
        pq.write_table(version, bank.paths[-1])
        bank.run_job()
        assert bank.row_count == day_count * ROW_COUNT


@pytest.mark.parametrize("delay_days", [1, 3])
def test_reused_names_are_no_fault_with_late_labels(tmp_path, delay_days):
    bank = WindowBank(tmp_path, day_count=7)
    tables = [bank.draw_table(row_count=ROW_COUNT + day) for day in range(16)]
    for today in range(6, 16):
        for day in range(today - 6, today + 1):
            labels = tables[day]["label"].to_numpy() & (today - day >= delay_days)
            pq.write_table(replace_column(tables[day], "label", labels), bank.paths[day % 7])
        assert not any(bank.run_job().values())


def test_small_partition_without_fraud_hides_no_lost_labels(tmp_path):
    bank = WindowBank(tmp_path, day_count=3)
    bank.add_day(row_count=10, fraud_count=0)
    bank.run_job()
    assert bank.run_day(fraud_count=0).get("label_rate")
