"""Shifts that the statistics of an old model do not show."""

import pytest
from msgspec.structs import replace

from fedauc.api import predict_table
from tests.client.support import create_basis_model
from tests.data.support import replace_column
from tests.data.test_lineage import TABLE, read_table

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="fedauc 0.2 stored no quantiles"
)


@pytest.mark.parametrize("changes", [{}, pytest.param({"quantiles": b""}, marks=EXPECTED_FAILURE)])
def test_prediction_warns_of_a_negated_column(tmp_path, caplog, changes):
    spec = read_table(tmp_path, TABLE).spec
    spec.statistics.columns["x0"] = replace(spec.statistics.columns["x0"], **changes)
    predict_table(create_basis_model(spec), replace_column(TABLE, "x0", -TABLE["x0"].to_numpy()))
    assert "column 'x0'" in caplog.text
