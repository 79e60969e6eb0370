"""Tables whose values do not show whether their rows have trained a model."""

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from fedauc.client.evaluation import evaluate_model
from testing.card_tables import ID_COLUMN
from tests.client.support import create_basis_model
from tests.data import test_row_identifiers
from tests.data.support import replace_column
from tests.data.test_lineage import NUMBER_COLUMNS, create_table, list_report_rows, read_table
from tests.data.test_lineage_histories import (
    combine_classes,
    create_recurring_fraud_cards,
    create_repeated_transactions,
    scale_columns,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="too few keys match the changed rows")
@pytest.mark.parametrize(("column_count", "row_count"), [(12, 1500), (1, 8)])
def test_changed_trained_rows_are_not_measured(tmp_path, column_count, row_count):
    first = read_table(tmp_path, table := create_table(0))
    changed = scale_columns(table[:row_count], NUMBER_COLUMNS[:column_count])
    changed = pa.concat_tables([changed.select(table.column_names), table[row_count:]])
    second = read_table(tmp_path, changed, promoted_spec=first.spec)
    moved_rows = list_report_rows(changed, second) - list_report_rows(table, first)
    assert second.baseline_error or not moved_rows


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="card columns look like a row's key")
def test_new_transactions_of_the_same_cards_are_accepted_without_an_id(tmp_path):
    old, new = (create_table(seed).drop_columns(ID_COLUMN) for seed in range(2))
    for name in NUMBER_COLUMNS[:8]:
        new = replace_column(new, name, old[name].to_numpy())
    spec = read_table(tmp_path, old).spec
    assert not read_table(tmp_path, new, promoted_spec=spec).baseline_error


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="equal rows identify no table")
def test_new_table_of_flags_is_evaluated_whole(tmp_path):
    old, new = (
        pa.table(list(np.random.default_rng(seed).random((5, 2000)) < 0.3), [*"abcd", "label"])
        for seed in range(2)
    )
    model = create_basis_model(read_table(tmp_path, old).spec)
    assert evaluate_model(model, new).excluded_row_count == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fedauc 0.2 stored no digests")
def test_model_of_0_2_is_evaluated_on_a_whole_new_table(tmp_path):
    model = create_basis_model(replace(read_table(tmp_path, create_table(0)).spec, split=None))
    assert evaluate_model(model, create_table(1)).excluded_row_count == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fedauc 0.2 stored no split")
@pytest.mark.parametrize(("split_column", "export_run"), [("transaction_id", 700), (None, 701)])
def test_model_file_of_0_2_is_not_measured_on_trained_rows(tmp_path, split_column, export_run):
    old, new = (replace_column(create_table(0), "run", [run] * 1500) for run in (700, export_run))
    spec = replace(read_table(tmp_path, old).spec, split=None)
    holdout = read_table(tmp_path, old, parent_spec=spec, split_column=split_column)
    model, report = create_basis_model(spec), new.take(sorted(list_report_rows(old, holdout)))
    assert evaluate_model(model, new).auc == evaluate_model(model, report, all_rows=True).auc


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the segment has too few sampled rows"
)
def test_small_segment_of_a_trained_table_is_recognized(tmp_path):
    holdout = read_table(tmp_path, table := create_table(0, 30_000))
    expected_count = len(set(range(20)) - list_report_rows(table, holdout))
    evaluation = evaluate_model(create_basis_model(holdout.spec), table[:20])
    assert evaluation.excluded_row_count == expected_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like recurring payments")
def test_minority_of_shared_legitimate_rows_is_recognized_without_an_id(tmp_path):
    first = read_table(tmp_path, (old := create_table(0)).drop_columns(ID_COLUMN))
    table = pa.concat_tables([old.filter(~old["label"].to_numpy())[:200], create_table(1)])
    assert evaluate_model(create_basis_model(first.spec), table).excluded_row_count > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like shared rows")
def test_majority_of_exactly_recurring_payments_is_evaluated_whole_without_an_id(tmp_path):
    spec = read_table(tmp_path, (old := create_table(0)).drop_columns(ID_COLUMN)).spec
    table = combine_classes(create_table(1), old)
    assert evaluate_model(create_basis_model(spec), table).excluded_row_count == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like recurring cards")
def test_change_of_discrete_columns_is_detected_in_some_fraud_rows_without_an_id(tmp_path):
    old, new = (table.drop_columns(ID_COLUMN) for table in create_recurring_fraud_cards(0))
    table = pa.concat_tables([old[:200], new[200:].select(old.column_names)])
    spec, changed = read_table(tmp_path, old).spec, scale_columns(table, ["hour", "x0", "x1"])
    assert read_table(tmp_path, changed, promoted_spec=spec).baseline_error


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like shared rows")
@pytest.mark.parametrize(("dropped", "has_legitimate_rows"), [([ID_COLUMN], False), ([], True)])
def test_exactly_repeated_fraud_does_not_halve_a_new_table(tmp_path, dropped, has_legitimate_rows):
    old, new = create_repeated_transactions(0, has_legitimate_rows)
    model = create_basis_model(read_table(tmp_path, old.drop_columns(dropped)).spec)
    assert evaluate_model(model, new).excluded_row_count == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like repeated fraud")
def test_minority_of_shared_fraud_rows_is_recognized_after_a_renumbering(tmp_path):
    old, new = create_table(0), create_table(1)
    table = pa.concat_tables([old.filter(old["label"])[:40], new])
    table = replace_column(table, ID_COLUMN, 10**6 + np.arange(len(table)))
    assert evaluate_model(
        create_basis_model(read_table(tmp_path, old).spec), table
    ).excluded_row_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all IDs and timestamps look new")
def test_change_is_detected_after_both_identifiers_were_rewritten(tmp_path):
    test_row_identifiers.test_change_is_detected_after_a_spreadsheet_rounded_the_ids(
        tmp_path, "T-{}"
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a large burst stays together")
def test_growth_of_a_burst_of_equal_fraud_rows_moves_none_of_them(tmp_path):
    labels = (table := create_table(0))["label"].to_numpy()
    indexes = np.r_[np.arange(len(table)), [labels.argmin()] * 60, [labels.argmax()] * 80]
    table = replace_column(table.take(indexes), "label", np.r_[labels, [True] * 140])
    expected, hashes = (read_table(tmp_path, item).row_hashes for item in (table[:-40], table))
    assert np.array_equal(hashes[:-40], expected)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stored splits hash the spelling")
def test_java_spelling_of_split_column_moves_no_row(tmp_path):
    table = test_row_identifiers.renumber_rows(create_table(0), 10_082_099)
    texts = [f"{value / 10**7}E7" for value in table[ID_COLUMN].to_pylist()]
    expected, hashes = (
        read_table(tmp_path, item, split_column=ID_COLUMN).row_hashes
        for item in (table, replace_column(table, ID_COLUMN, texts))
    )
    assert np.array_equal(hashes, expected)


RECURRING_FRAUD_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an export may have rewritten the identifiers"
)


@pytest.mark.parametrize("seed", [pytest.param(1, marks=RECURRING_FRAUD_FAILURE), 4])
def test_history_with_150_recurring_fraud_rows_and_no_timestamp(tmp_path, seed):
    test_row_identifiers.test_history_with_exactly_recurring_rows_and_late_labels(
        tmp_path, seed, fraud_count=150
    )


@RECURRING_FRAUD_FAILURE
def test_equal_recurrence_in_both_classes_does_not_halve_a_table_without_timestamps(tmp_path):
    old, new = create_table(0), create_table(1)
    new = test_row_identifiers.renumber_rows(pa.concat_tables([old[::10], new]), 10**6)
    assert test_row_identifiers.count_excluded_rows(read_table(tmp_path, old).spec, new) == 0
