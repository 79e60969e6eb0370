"""The values that a hash of their text does not keep apart, or that lose a weight."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.api import predict_table
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec
from testing.category_tables import (
    compute_digests,
    create_shop_table,
    list_shops,
    remove_long_hashes,
    start_warm,
)
from tests.client.support import create_basis_model
from tests.data.support import fit_holdout

NAMES = list_shops(300)
TABLE = create_shop_table(NAMES)
LISTED_SPEC = FeatureSpec(
    (CategoricalFeature("merchant", ("Mall", *NAMES[:9]), tuple(NAMES[9:300])),)
)


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def assert_equal_scores(model, parent):
    np.testing.assert_allclose(predict_table(model, TABLE), predict_table(parent, TABLE), atol=1e-5)


@expect_failure("an inherited digest keeps every text that matches it")
def test_recurring_values_that_share_an_inherited_digest_get_separate_weights(tmp_path):
    feature = CategoricalFeature("merchant", ("Mall",), compute_digests(["Shop 0"], 8))
    stores = (f"Store {index}" for index in range(10_000))
    name = next(text for text in stores if feature.get_matcher().find_index(text) >= 0)
    table = create_shop_table(["Shop 0", name] * 6 + ["Mall"] * 1000).drop_columns("amount")
    model = start_warm(tmp_path, create_basis_model(FeatureSpec((feature,))), table)
    assert (
        len(set(map(model.feature_spec.features[0].get_matcher().find_index, ["Shop 0", name])))
        == 2
    )


@expect_failure("a value with an indicator loses its bucket's weight")
def test_warm_start_keeps_all_scores_of_a_newly_public_column(tmp_path):
    parent = create_basis_model(fit_holdout(tmp_path, TABLE).spec)
    assert_equal_scores(start_warm(tmp_path, parent, TABLE, public=("merchant",)), parent)


@expect_failure("a bucket cannot inherit the weights of an indicator")
def test_warm_start_keeps_all_scores_of_a_column_that_is_no_longer_public(tmp_path):
    parent = create_basis_model(LISTED_SPEC)
    assert_equal_scores(start_warm(tmp_path, parent, TABLE), parent)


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
