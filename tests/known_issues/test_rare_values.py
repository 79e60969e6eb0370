"""The values that a hash of their text does not keep apart."""

import pyarrow as pa
import pytest

from fedauc.api import predict_table
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec
from tests.client.support import create_basis_model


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
