"""Integer codes that reveal hidden values, exceed the input limit or become a required column."""

from contextlib import suppress

import numpy as np
import pyarrow as pa

from fedauc.data.errors import DataError
from fedauc.member.consent import Consent
from tests.data.support import fit_holdout, get_feature
from tests.known_issues.test_reading_and_export import expect_failure


def fit_columns(directory, columns):
    indexes = np.arange(len(next(iter(columns.values()))))
    table = pa.table(columns | {"amount": indexes % 50 / 3, "label": indexes % 7 == 0})
    return fit_holdout(directory, table).spec


@expect_failure("each of at most 29 distinct values is a knot of the quantity")
def test_knots_contain_no_hidden_value(tmp_path):
    accounts = [4_718_203 + 17 * index for index in range(20)]
    cells = list(map(str, accounts)) * 6 + [None] * 1080
    feature = get_feature(fit_columns(tmp_path, {"account": cells}), "account")
    assert set(accounts).isdisjoint(feature.quantity.knots if feature.quantity else ())


@expect_failure("quantities are not dropped at MAX_INPUT_WIDTH")
def test_700_columns_of_text_codes_are_accepted(tmp_path):
    codes = np.random.default_rng(0).integers(4, size=(700, 200)).astype(str)
    feature_count = 0
    with suppress(DataError):
        columns = {f"v{index}": cells for index, cells in enumerate(codes)}
        feature_count = len(fit_columns(tmp_path, columns).features)
    assert feature_count == 701


@expect_failure("a column that 0.3.0 ignored as constant is now required")
def test_long_codes_need_no_further_consent(tmp_path):
    codes = [str(4 * 10**14 + index) for index in range(200)]
    spec = fit_columns(tmp_path, {"terminal_id": codes * 6})
    consent = Consent(label="label", columns=["amount"])  # The features of 0.3.0.
    assert set(consent.list_refused_columns(spec.column_names)) <= set(spec.optional_columns)
