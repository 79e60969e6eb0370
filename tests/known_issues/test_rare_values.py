"""The values that a hash of their text does not keep apart."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.api import predict_table
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec
from testing.category_tables import (
    create_shop_table,
    list_shops,
    remove_long_hashes,
)
from tests.client.support import create_basis_model
from tests.data.support import fit_holdout

NAMES = list_shops(300)


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("without has_long_hashes, as in stored models, `120` and `201` have one hash")
@pytest.mark.parametrize(
    ("categories", "cell", "equivalent_cell"),
    [(("120", "201"), "0201", "201"), (("120", "300"), "201", "202")],
    ids=["another spelling", "an unlisted code"],
)
def test_code_is_not_scored_as_one_with_rotated_digits(categories, cell, equivalent_cell):
    model = create_basis_model(FeatureSpec((CategoricalFeature("code", categories),)))
    scores = predict_table(model, pa.table({"code": [cell, equivalent_cell]}))
    assert scores[0] == pytest.approx(scores[1])


@expect_failure("release 0.5.0 ignores has_long_hashes, so it reads a hidden `201` as `120`")
def test_release_without_long_hashes_reads_a_hidden_code_of_the_table_equally(tmp_path):
    table = create_shop_table([*NAMES, *["120"] * 1000, *["201"] * 6]).drop_columns("amount")
    model = create_basis_model(fit_holdout(tmp_path, table).spec)
    scores = predict_table(remove_long_hashes(model), table)
    np.testing.assert_allclose(scores, predict_table(model, table), atol=1e-5)
