"""Evaluation with a model file. See journal/member-model-measures-changed-rows.md."""

from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest

from fedauc.data import sketches
from fedauc.errors import FedaucError
from tests.data.test_lineage import read_table
from tests.data.test_lineage_histories import scale_columns
from tests.data.test_model_file_lineage import (
    change_rows,
    create_day,
    create_window,
    try_count_excluded_rows,
)
from tests.data.test_public_sketches import create_rows, export_spec
from tests.data.test_row_identifiers import count_excluded_rows
from tests.data.test_unchanged_tables import create_card_day

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="digests of so few values would reveal the rows"
)


@pytest.mark.parametrize("is_file", [False, pytest.param(True, marks=EXPECTED_FAILURE)])
def test_changed_trained_rows_of_a_narrow_table_without_an_id_are_not_measured(tmp_path, is_file):
    table = create_rows(0, 5).drop_columns(["transaction_id", "created_at"])
    spec, excluded_row_count = read_table(tmp_path, table).spec, None
    spec = export_spec(tmp_path, spec) if is_file else spec
    with suppress(FedaucError):
        excluded_row_count = count_excluded_rows(spec, scale_columns(table, ["x0"]))
    assert excluded_row_count is None


@pytest.mark.parametrize("is_file", [False, pytest.param(True, marks=EXPECTED_FAILURE)])
def test_few_shared_legitimate_rows_of_a_narrow_table_are_recognized(tmp_path, is_file):
    spec = read_table(tmp_path, old := create_rows(0, 2)).spec
    spec = export_spec(tmp_path, spec) if is_file else spec
    table = pa.concat_tables([old.filter(~old["label"].to_numpy())[:100], create_rows(1, 2)])
    assert count_excluded_rows(spec, table) > 0


@pytest.mark.parametrize("is_file", [False, pytest.param(True, marks=EXPECTED_FAILURE)])
@pytest.mark.parametrize(("seed", "column_count"), list(enumerate([2, 4, 5])))
@pytest.mark.parametrize("first_day", [0, 2])
@pytest.mark.parametrize("dropped_columns", [[], ["created_at"]])
def test_changed_fraud_rows_are_not_measured(
    tmp_path, seed, column_count, first_day, dropped_columns, is_file
):
    old, new = (
        create_window(seed, day, column_count).drop_columns(dropped_columns)
        for day in (0, first_day)
    )
    spec = read_table(tmp_path, old).spec
    spec = export_spec(tmp_path, spec) if is_file else spec
    assert try_count_excluded_rows(spec, change_rows(new, new["label"].to_numpy())) is None


@pytest.mark.parametrize("is_file", [False, pytest.param(True, marks=EXPECTED_FAILURE)])
def test_few_changed_rows_in_a_small_overlap_are_not_measured(tmp_path, is_file):
    old, new = (create_window(0, day, 3) for day in (0, 3))
    spec = read_table(tmp_path, old).spec
    spec = export_spec(tmp_path, spec) if is_file else spec
    assert try_count_excluded_rows(spec, change_rows(new, np.arange(len(new)) % 5 == 0)) is None


@pytest.mark.parametrize("is_file", [False, pytest.param(True, marks=EXPECTED_FAILURE)])
def test_sketch_without_public_masks_detects_changed_rows(tmp_path, monkeypatch, is_file):
    """Development builds of 0.4.0 stored unsalted keys, and no identifiers."""
    monkeypatch.setattr(sketches, "MAX_PUBLIC_KEY_PROBABILITY", 0.0)
    monkeypatch.setattr(sketches, "create_identifier_sketches", lambda *_: ())
    spec = read_table(tmp_path, table := create_rows(0, 12)).spec
    spec = export_spec(tmp_path, spec) if is_file else spec
    assert try_count_excluded_rows(spec, change_rows(table)) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no key lacks the changed column")
@pytest.mark.parametrize("is_file", [False, True])
def test_few_changed_rows_of_one_continuous_column_are_not_measured(tmp_path, is_file):
    spec = read_table(tmp_path, table := create_window(4, 0, 1)).spec
    spec = export_spec(tmp_path, spec) if is_file else spec
    is_changed = np.random.default_rng(4).random(len(table)) < 0.15
    assert try_count_excluded_rows(spec, change_rows(table, is_changed)) is None


@pytest.mark.parametrize("is_file", [False, pytest.param(True, marks=EXPECTED_FAILURE)])
def test_changed_rows_with_only_sorted_columns_unchanged_are_not_measured(tmp_path, is_file):
    spec = read_table(tmp_path, table := create_day(0, 0, 1)).spec
    spec = export_spec(tmp_path, spec) if is_file else spec
    assert try_count_excluded_rows(spec, change_rows(table)) is None


@pytest.mark.parametrize("is_file", [False, pytest.param(True, marks=EXPECTED_FAILURE)])
@pytest.mark.parametrize(
    ("seed", "first_day", "column"),
    [*((*case, "booking_key") for case in enumerate([0, 2, 4, 4])), (2, 4, "id")],
)
def test_split_column_finds_changed_rows(tmp_path, seed, first_day, column, is_file):
    old, new = (
        create_window(seed, day, 4).rename_columns({"id": column}) for day in (0, first_day)
    )
    complete = read_table(tmp_path, old, split_column=column).spec
    spec = export_spec(tmp_path, complete) if is_file else complete
    expected = try_count_excluded_rows(complete, change_rows(new))
    assert expected and try_count_excluded_rows(spec, change_rows(new)) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the card's columns form a key")
def test_recurring_cards_with_a_key_of_card_columns_are_no_shared_rows(tmp_path):
    old, new = (create_card_day(day, np.arange(3000), ("credit_limit", "income")) for day in (0, 1))
    assert try_count_excluded_rows(read_table(tmp_path, old, split_column="card_id").spec, new) == 0
