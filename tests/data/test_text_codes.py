"""Integers as text: hidden values, the input limit, and codes that are equal as float32."""

from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.errors import DataError
from fedauc.member.consent import Consent
from tests.data.support import fit_holdout, get_feature


def fit_columns(directory, columns, **settings):
    indexes = np.arange(len(next(iter(columns.values()))))
    table = pa.table(columns | {"amount": indexes % 50 / 3, "label": indexes % 7 == 0})
    return fit_holdout(directory, table, **settings).spec


def test_knots_contain_no_hidden_value(tmp_path):
    accounts = [4_718_203 + 17 * index for index in range(20)]
    cells = list(map(str, accounts)) * 6 + [None] * 1080
    feature = get_feature(fit_columns(tmp_path, {"account": cells}), "account")
    assert set(accounts).isdisjoint(feature.quantity.knots if feature.quantity else ())


def test_700_columns_of_text_codes_are_accepted(tmp_path):
    codes = np.random.default_rng(0).integers(4, size=(700, 200)).astype(str)
    feature_count = 0
    with suppress(DataError):
        columns = {f"v{index}": cells for index, cells in enumerate(codes)}
        feature_count = len(fit_columns(tmp_path, columns).features)
    assert feature_count == 701


@pytest.mark.parametrize(("ignore", "expected"), [((), ["terminal_id"]), (("terminal_id",), [])])
def test_long_codes_need_consent_unless_they_are_ignored(tmp_path, ignore, expected):
    codes = [str(4 * 10**14 + index) for index in range(200)]
    spec = fit_columns(tmp_path, {"terminal_id": codes * 6}, ignore=ignore)
    consent = Consent(label="label", columns=["amount"])  # The features of 0.3.0.
    assert list(consent.list_refused_columns(spec.column_names)) == expected


@pytest.mark.parametrize("name", ["card_code", "customer_code", "card_number", "terminal_id"])
@pytest.mark.parametrize("code_count", [4, 30, 100, 200, 1200])
@pytest.mark.parametrize("cell_type", [str, int])
def test_long_codes_are_treated_as_short_codes(tmp_path, name, code_count, cell_type):
    def summarize_feature(first_code):
        """Return the reason for ignoring the column, or whether each value is text or a digest."""
        cells = [cell_type(first_code + index % code_count) for index in range(1200)]
        spec = fit_columns(tmp_path, {name: cells})
        if name in spec.ignored_columns:
            return spec.ignored_columns[name]
        feature = get_feature(spec, name)
        return list(map(type, feature.categories)), list(map(type, feature.lookup_values))

    assert summarize_feature(4 * 10**15) == summarize_feature(10**18) == summarize_feature(4000)
