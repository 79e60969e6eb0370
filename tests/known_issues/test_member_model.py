"""Evaluation with a model file. See journal/member-model-measures-changed-rows.md."""

from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest

from fedauc.data import sketches
from fedauc.errors import FedaucError
from tests.data.support import replace_column
from tests.data.test_lineage import read_table
from tests.data.test_lineage_histories import scale_columns
from tests.data.test_model_file_lineage import change_rows, create_window, try_count_excluded_rows
from tests.data.test_public_sketches import create_rows, export_spec
from tests.data.test_row_identifiers import count_excluded_rows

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
def test_changed_fraud_rows_in_a_window_without_timestamps_are_not_measured(tmp_path, is_file):
    old, new = (create_window(0, day, 4).drop_columns("created_at") for day in (0, 2))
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


@pytest.mark.parametrize("is_file", [False, pytest.param(True, marks=EXPECTED_FAILURE)])
def test_new_fraud_rows_in_the_period_of_a_shared_table_are_accepted(tmp_path, is_file):
    old, other = (create_window(seed, 0, 4) for seed in range(2))
    other = replace_column(other, "id", 10**9 + np.arange(len(other))).filter(other["label"])
    spec = read_table(tmp_path, old).spec
    spec = export_spec(tmp_path, spec) if is_file else spec
    table = pa.concat_tables([old.filter(~old["label"].to_numpy()), other.select(old.column_names)])
    assert try_count_excluded_rows(spec, table) is not None
