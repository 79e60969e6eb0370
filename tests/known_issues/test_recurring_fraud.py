import pytest

from fedauc.client.evaluation import evaluate_model
from tests.client.support import create_basis_model
from tests.data.test_lineage import read_table
from tests.data.test_lineage_histories import create_repeated_transactions


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="equal rows count as shared rows")
def test_exactly_repeated_fraud_does_not_halve_a_new_table_without_a_split_column(tmp_path):
    old, new = create_repeated_transactions(0, has_legitimate_rows=False)
    model = create_basis_model(read_table(tmp_path, old).spec)
    assert evaluate_model(model, new).excluded_row_count == 0
