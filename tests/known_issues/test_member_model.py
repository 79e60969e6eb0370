"""Evaluation with a model file. See journal/member-model-measures-changed-rows.md."""

from contextlib import suppress

import pyarrow as pa
import pytest

from fedauc.errors import FedaucError
from tests.data.test_lineage import read_table
from tests.data.test_lineage_histories import scale_columns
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
