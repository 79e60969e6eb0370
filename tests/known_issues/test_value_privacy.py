"""What digests and old logs still reveal, and what short digests cost."""

import numpy as np
import pytest

from fedauc.api import load_model
from tests.data.support import fit_holdout
from tests.upgrade.support import extract_fixture, run_fixture


def fit_spec(directory, column, values):
    indexes = np.arange(6 * len(values))
    table = {column: values * 6, "amount": indexes % 50 / 3, "label": indexes % 7 == 0}
    return fit_holdout(directory, table).spec


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a short digest matches by chance")
def test_unseen_merchant_gets_no_other_merchants_weight(tmp_path):
    feature = fit_spec(tmp_path, "merchant", [f"Shop {index}" for index in range(300)]).features[1]
    assert max(feature.get_matcher().find_index(f"Store {index}") for index in range(2000)) == -1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="few guesses cover a small domain")
def test_hidden_postal_codes_cannot_be_enumerated(tmp_path):
    codes = list(range(1000, 10_000, 10))
    matcher = fit_spec(tmp_path, "zip", codes).features[1].get_matcher()
    assert sum(matcher.find_index(str(code)) >= 0 for code in range(1000, 10_000)) > 2 * len(codes)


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
