"""A value has one meaning, whichever way a file or an in-memory table represents it."""

import numpy as np
import pytest

from fedauc.api import predict_table
from fedauc.data.partitions.loading import count_member_rows
from tests.client.support import create_basis_model
from tests.data.support import create_merchant_table, fit_holdout, replace_column


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ID is hashed as it is spelled")
@pytest.mark.parametrize("spelling", ["40000000002,0", "4.0000000002e+10"])
def test_id_that_is_written_as_a_float_matches_its_chargeback(tmp_path, spelling):
    (tmp_path / "day.csv").write_text(f"id;amount;label\n{spelling};11,52;0\n;3,25;0\n")
    (tmp_path / "chargebacks.csv").write_text("id;amount;label\n40000000002;11,52;1\n")
    assert count_member_rows(tmp_path, "label", id_column="id") == (1, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hashed key is not in NFKC")
@pytest.mark.parametrize(
    "spellings", [("ガソリン", "ｶﾞｿﾘﾝ"), ("(株)山田", "㈱山田")], ids=["half_width", "enclosed"]
)
def test_hidden_value_has_one_bucket_in_all_unicode_forms(tmp_path, spellings):
    table = create_merchant_table(np.arange(300))
    suffixes = table["merchant_id"].to_pylist()
    trained, other = (
        replace_column(table, "merchant_id", [prefix + suffix for suffix in suffixes])
        for prefix in spellings
    )
    model = create_basis_model(fit_holdout(tmp_path, trained).spec)
    np.testing.assert_array_equal(predict_table(model, other), predict_table(model, trained))
