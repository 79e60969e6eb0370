"""Evaluation with a member's model. See journal/member-model-measures-changed-rows.md."""

from contextlib import suppress

import pyarrow as pa
import pytest

from fedauc.errors import FedaucError
from fedauc.protocol.stored_model import create_member_spec
from tests.data.test_lineage import create_table, read_table
from tests.data.test_lineage_histories import scale_columns
from tests.data.test_row_identifiers import add_timestamps, count_excluded_rows, renumber_rows

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a member has only digests of whole rows"
)
pytestmark = pytest.mark.parametrize(
    "is_member", [False, pytest.param(True, marks=EXPECTED_FAILURE)]
)
TABLE = add_timestamps(create_table(0))


@pytest.fixture
def spec(tmp_path, is_member):
    spec = read_table(tmp_path, TABLE).spec
    return create_member_spec(spec) if is_member else spec


def test_changed_trained_rows_are_not_measured(spec):
    excluded_row_count = None
    with suppress(FedaucError):
        excluded_row_count = count_excluded_rows(spec, scale_columns(TABLE, ["x0"]))
    assert excluded_row_count is None


def test_recurring_fraud_does_not_halve_a_new_table(spec):
    table = pa.concat_tables([TABLE.filter(TABLE["label"])[:40], add_timestamps(create_table(1))])
    assert count_excluded_rows(spec, add_timestamps(renumber_rows(table, 10**6))) == 0
