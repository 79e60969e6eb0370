"""What lookup weights and old logs still reveal."""

import numpy as np
import pytest

from fedauc.api import load_model
from tests.data.support import fit_holdout
from tests.upgrade.support import extract_fixture, run_fixture


def fit_spec(directory, column, values):
    indexes = np.arange(6 * len(values))
    table = {column: values * 6, "amount": indexes % 50 / 3, "label": indexes % 7 == 0}
    return fit_holdout(directory, table).spec


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a column's name marks persons")
def test_customers_under_an_unknown_column_name_get_no_weights(tmp_path):
    spec = fit_spec(tmp_path, "kunde", [f"Person {index}" for index in range(300)])
    assert "kunde" not in spec.column_names


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="committed entries never change")
def test_upgrade_removes_the_rare_values_that_0_2_0_logged(tmp_path):
    root = extract_fixture("0.2.0", tmp_path)
    spec = load_model(root / "version-12.safetensors").feature_spec
    rare_value = spec.features[spec.column_names.index("merchant")].lookup_values[-1]
    with run_fixture(root):
        paths = list(root.glob("deployment/replicas/*/log/*.segment"))
    assert not any(rare_value.encode() in path.read_bytes() for path in paths)
