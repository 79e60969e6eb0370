"""What hashed buckets keep less well than the digests of fedauc 0.4."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.api import predict_table
from fedauc.data.holdout import read_holdout
from fedauc.data.spec import CategoricalFeature, FeatureSettings, FeatureSpec
from testing.category_tables import create_shop_table, list_shops, start_warm
from testing.split_tables import write_table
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


@expect_failure("values can share a bucket")
def test_every_rare_value_has_its_own_weight(tmp_path):
    assert (
        len(np.unique(fit_holdout(tmp_path, TABLE.drop_columns("amount")).features, axis=0)) == 301
    )


@expect_failure("a value with an indicator loses its bucket's weight")
def test_warm_start_keeps_all_scores_of_a_newly_public_column(tmp_path):
    parent = create_basis_model(fit_holdout(tmp_path, TABLE).spec)
    assert_equal_scores(start_warm(tmp_path, parent, TABLE, public=("merchant",)), parent)


@expect_failure("a bucket cannot inherit the weights of an indicator")
def test_warm_start_keeps_all_scores_of_a_column_that_is_no_longer_public(tmp_path):
    parent = create_basis_model(LISTED_SPEC)
    assert_equal_scores(start_warm(tmp_path, parent, TABLE), parent)


@expect_failure("a fixed layout has no buckets")
def test_fixed_layout_of_a_module_keeps_the_weights_of_the_values_that_it_hides(tmp_path):
    parent, path = create_basis_model(LISTED_SPEC), write_table(tmp_path / "rows.parquet", TABLE)
    spec = read_holdout(path, "label", FeatureSettings(), LISTED_SPEC).spec
    assert_equal_scores(replace(parent, feature_spec=spec), parent)
