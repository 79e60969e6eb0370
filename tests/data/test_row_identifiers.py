"""A transaction ID or a timestamp tells shared rows from recurring ones, without `split_column`."""

from random import Random

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import csv

from fedauc.client.evaluation import evaluate_model
from fedauc.data.split import decode_digests
from testing.card_tables import CARD_COLUMNS, ID_COLUMN, TRANSACTION_COLUMNS, create_card_day
from tests.client.support import create_basis_model
from tests.data.support import replace_column, write_parquet
from tests.data.test_lineage import NUMBER_COLUMNS, create_table, list_report_rows, read_table
from tests.data.test_lineage_histories import (
    NO_MODEL,
    Model,
    assert_evaluation_excludes_trained_rows,
    combine_classes,
    create_day,
    create_recurring_fraud_cards,
    create_repeated_transactions,
    list_ids,
    list_traceable_ids,
    scale_columns,
)


def add_timestamps(table):
    seconds = table[ID_COLUMN].to_numpy() % 10**12 // 10**8 * 86_400
    seconds += table[ID_COLUMN].to_numpy() % 10**8 * 7
    return replace_column(table, "created_at", pa.array(seconds, pa.timestamp("s")))


def renumber_rows(table, first_id):
    return replace_column(table, ID_COLUMN, first_id + np.arange(len(table)))


def count_excluded_rows(spec, table):
    return evaluate_model(create_basis_model(spec), table).excluded_row_count


def create_recurring_day(seed, day, legitimate_count, fraud_count):
    """Some rows of each class have exactly the same values on every day, with a new ID."""
    table = create_day(seed, day, payment_count=0, rows_per_card=1 + seed % 3)
    recurring = create_card_day(seed, 99, fraud_count, legitimate_count)
    recurring = renumber_rows(recurring, table[ID_COLUMN].to_numpy().max() + 1)
    return pa.concat_tables([table, recurring.select(table.column_names)])


def hide_late_labels(table, day):
    """A fifth of the fraud is reported only after `day`, the table's last."""
    ids = table[ID_COLUMN].to_numpy()
    is_late = (ids % 10**12 // 10**8 == day) & (ids % 5 == 0)
    return replace_column(table, "label", table["label"].to_numpy() * ~is_late)


@pytest.mark.parametrize("seed", range(6))
def test_history_with_exactly_recurring_rows_and_late_labels(tmp_path, seed, fraud_count=60):
    random, promoted, models = Random(seed), NO_MODEL, []
    # With rows of both classes, only a timestamp shows that the IDs were not renumbered.
    counts = [(4000, 0), (3, fraud_count), (2500, 150)][seed % 3]
    first_day, used_days = 0, set()
    for _ in range(7):
        first_day = max(0, first_day + random.choice([-2, 0, 1, 2, 2]))
        window = set(range(first_day, first_day + random.choice([1, 2])))
        table = pa.concat_tables(create_recurring_day(seed, day, *counts) for day in window)
        table = hide_late_labels(add_timestamps(table) if seed % 3 == 2 else table, max(window))
        is_new, used_days = not window & used_days, used_days | window
        if models and random.random() < 0.2:  # A rollback, or the promotion of a trial.
            promoted = random.choice(models)
        parent = random.choice([promoted] * 4 + [NO_MODEL])
        fraction = random.choice([0.5, 0.5, 0.2, 0.6])
        specs = {"parent_spec": parent.spec, "promoted_spec": promoted.spec}
        holdout = read_table(tmp_path, table, reference_fraction=fraction, **specs)
        assert not holdout.baseline_error
        if promoted.spec:
            assert_evaluation_excludes_trained_rows(promoted, table, holdout, is_new)
        report_ids = list_report_rows(table, holdout, fraction)
        assert not report_ids & (parent.trained_ids | promoted.trained_ids)
        if is_new:
            assert len(report_ids) / len(table) == pytest.approx(1 - fraction, abs=0.05)
        trained_ids = list_traceable_ids(table) - report_ids
        models.append(Model(holdout.spec, parent.trained_ids | trained_ids))
        if random.random() < 0.75:  # Otherwise it was a trial.
            promoted = models[-1]


@pytest.mark.parametrize("has_timestamps", [False, True])
@pytest.mark.parametrize("id_step", [0, 10**6], ids=["row_numbers", "new_ids"])
@pytest.mark.parametrize("is_fraud_only", [False, True])
def test_renumbered_rows_are_still_recognized(tmp_path, has_timestamps, id_step, is_fraud_only):
    days = [create_card_day(0, day, 400, 1600) for day in range(6)]
    old, new = pa.concat_tables(days[:3]), pa.concat_tables(days[1:4])
    new = combine_classes(old, pa.concat_tables(days[3:])) if is_fraud_only else new
    old, new = (add_timestamps(t) if has_timestamps else t for t in (old, new))
    spec, new = read_table(tmp_path, renumber_rows(old, 0)).spec, renumber_rows(new, id_step)
    assert count_excluded_rows(spec, new) > 0.4 * len(new)
    changed = scale_columns(new, ["amount"])
    assert "have changed" in read_table(tmp_path, changed, promoted_spec=spec).baseline_error


def rewrite_identifiers(table, id_format):
    ids = list(map(id_format.format, table[ID_COLUMN].to_pylist()))
    times = [f"{time:%m/%d/%Y %H:%M:%S}" for time in table["created_at"].to_pylist()]
    return replace_column(replace_column(table, ID_COLUMN, ids), "created_at", times)


def create_overlapping_windows(seed):
    days = [add_timestamps(create_card_day(seed, day, 400, 1600)) for day in range(1, 6)]
    return pa.concat_tables(days[:3]), pa.concat_tables(days[2:])


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("id_format", ["{:.5E}", "T-{}"])
def test_shared_rows_are_recognized_after_both_identifiers_were_rewritten(
    tmp_path, seed, id_format
):
    old, new = create_overlapping_windows(seed)
    spec, rewritten = read_table(tmp_path, old).spec, rewrite_identifiers(new, id_format)
    assert count_excluded_rows(spec, rewritten) == count_excluded_rows(spec, new) > 0


TIME_FORMATS = {
    "timestamp": lambda times: times,
    "iso": lambda times: [f"{time}+01:00" for time in times],
    "seconds": lambda times: times.astype(np.int64),
    "milliseconds": lambda times: 1000 * times.astype(np.int64),
}


def format_timestamps(table, time_format, shift_hours=0):
    times = table["created_at"].to_numpy() + np.timedelta64(490_000 + shift_hours, "h")
    return replace_column(table, "created_at", TIME_FORMATS[time_format](times))


@pytest.mark.parametrize(("seed", "time_format"), list(enumerate(TIME_FORMATS)))
@pytest.mark.parametrize("step", [25, 10])
def test_later_recurrence_in_both_classes_does_not_halve_a_table(tmp_path, seed, time_format, step):
    old = create_table(seed)
    new = renumber_rows(pa.concat_tables([old[::step], create_table(9)]), 10**8)
    old, new = (format_timestamps(add_timestamps(table), time_format) for table in (old, new))
    spec = read_table(tmp_path, old).spec
    assert count_excluded_rows(spec, new) == 0
    holdout = read_table(tmp_path, new, parent_spec=spec, reference_fraction=0)
    assert len(list_report_rows(new, holdout, 0)) == len(new)


@pytest.mark.parametrize("time_format", TIME_FORMATS)
@pytest.mark.parametrize("shift_hours", [-9, 2, 240])
def test_shared_rows_are_recognized_with_new_ids_and_shifted_timestamps(
    tmp_path, time_format, shift_hours
):
    old, new = create_overlapping_windows(0)
    spec = read_table(tmp_path, format_timestamps(old, "timestamp")).spec
    rewritten = renumber_rows(format_timestamps(new, time_format, shift_hours), 0)
    expected_count = count_excluded_rows(spec, format_timestamps(new, "timestamp"))
    assert count_excluded_rows(spec, rewritten) == expected_count > 0


def test_change_is_detected_after_a_spreadsheet_rounded_the_ids(tmp_path, id_format="{:.5E}"):
    old, new = create_overlapping_windows(0)
    spec, changed = read_table(tmp_path, old).spec, scale_columns(new, ["amount"])
    holdout = read_table(tmp_path, rewrite_identifiers(changed, id_format), promoted_spec=spec)
    assert "have changed" in holdout.baseline_error


@pytest.mark.parametrize("seed", range(3))
def test_row_numbers_do_not_make_a_new_table_shared(tmp_path, seed):
    old, new = (renumber_rows(create_day(seed, day, 700), 0) for day in range(2))
    spec = read_table(tmp_path, old).spec
    assert not read_table(tmp_path, new, promoted_spec=spec).baseline_error
    assert count_excluded_rows(spec, new) == 0


def test_new_transactions_of_the_same_cards_are_accepted_with_one_row_per_card(tmp_path):
    old, new = create_table(0), create_table(1)
    for name in NUMBER_COLUMNS[:8]:
        new = replace_column(new, name, old[name].to_numpy())
    spec = read_table(tmp_path, old).spec
    assert not read_table(tmp_path, new, promoted_spec=spec).baseline_error


@pytest.mark.parametrize("ignore", [(), (ID_COLUMN,)])
def test_exactly_repeated_fraud_does_not_halve_a_new_table(tmp_path, ignore):
    old, new = create_repeated_transactions(0, has_legitimate_rows=False)
    assert count_excluded_rows(read_table(tmp_path, old, ignore).spec, new) == 0


def test_majority_of_exactly_recurring_payments_is_evaluated_whole(tmp_path):
    spec = read_table(tmp_path, old := create_table(0)).spec
    table = renumber_rows(combine_classes(create_table(1), old), len(old))
    assert count_excluded_rows(spec, table) == 0


@pytest.mark.parametrize("column", [ID_COLUMN, "created_at"])
def test_minority_of_shared_legitimate_rows_is_recognized_in_a_csv_file(tmp_path, column):
    columns = [*NUMBER_COLUMNS, "channel", "label", column]
    old, new = (add_timestamps(create_table(seed)).select(columns) for seed in range(2))
    table = pa.concat_tables([old.filter(~old["label"].to_numpy())[:200], new])
    csv.write_csv(table, path := tmp_path / "table.csv")
    assert count_excluded_rows(read_table(tmp_path, old).spec, path) > 0


@pytest.mark.parametrize("seed", range(3))
def test_change_of_a_tenth_of_the_rows_is_detected(tmp_path, seed):
    spec = read_table(tmp_path, table := create_table(seed)).spec
    changed = scale_columns(table[:150], ["x0"]).select(table.column_names)
    changed = pa.concat_tables([changed, table[150:]])
    assert "have changed" in read_table(tmp_path, changed, promoted_spec=spec).baseline_error


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("split_column", [None, ID_COLUMN])
def test_change_of_all_continuous_columns_in_a_sliding_window(tmp_path, seed, split_column):
    days = [create_card_day(seed, day, 400, 1600) for day in range(4)]
    first = read_table(tmp_path, old := pa.concat_tables(days[:3]), split_column=split_column)
    table = scale_columns(pa.concat_tables(days[1:]), CARD_COLUMNS + TRANSACTION_COLUMNS[:3])
    second = read_table(tmp_path, table, promoted_spec=first.spec)
    if split_column:
        assert not second.baseline_error
        assert list_report_rows(table, second) & list_ids(old) <= list_report_rows(old, first)
    else:
        assert "have changed" in second.baseline_error


def test_change_of_discrete_columns_is_detected_in_half_of_the_fraud_rows(tmp_path):
    old, new = create_recurring_fraud_cards(0)
    table = pa.concat_tables([old[:200], new[200:].select(old.column_names)])
    spec, changed = read_table(tmp_path, old).spec, scale_columns(table, ["hour", "x0", "x1"])
    assert read_table(tmp_path, changed, promoted_spec=spec).baseline_error


def test_ignored_id_without_a_text_form_is_not_an_error(tmp_path):
    table = replace_column(
        create_table(0), "uuid", [b"\xff" + bytes([i % 256]) for i in range(1500)]
    )
    table = table.drop_columns(ID_COLUMN)
    spec = read_table(tmp_path, table, ("uuid",)).spec
    assert not read_table(tmp_path, table, ("uuid",), promoted_spec=spec).baseline_error


def test_file_without_the_id_can_be_evaluated_beside_files_with_it(tmp_path):
    spec = read_table(tmp_path, table := create_table(0)).spec
    (directory := tmp_path / "parts").mkdir()
    write_parquet(directory / "first.parquet", table[:700])
    write_parquet(directory / "second.parquet", table[700:].drop_columns(ID_COLUMN))
    assert count_excluded_rows(spec, directory) == count_excluded_rows(spec, table)


def test_sample_of_ids_does_not_depend_on_the_labels(tmp_path):
    table = create_table(0)
    relabelled = replace_column(table, "label", table["label"].to_numpy()[::-1].copy())
    first, second = (read_table(tmp_path, t).spec.split.tables[0] for t in (table, relabelled))
    assert len(decode_digests(first.identifiers[0].digests)) == 256
    assert first.identifiers == second.identifiers
