"""A warm start keeps its parent's scores, whatever the new table does to the spec."""

from itertools import count, islice

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from fedauc.api import export_onnx, predict_table
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec
from testing.category_tables import compute_digests, create_shop_table, list_shops, start_warm
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.data.support import fit_holdout, get_feature


def create_digest_model(shop_count):
    """Return a model as release 0.4 fitted it."""
    digests = tuple(dict.fromkeys(compute_digests(list_shops(shop_count)[:shop_count], 15)))
    width = len(digests) if shop_count <= 128 else 15
    feature = CategoricalFeature("merchant", ("Mall", *digests[:width]), digests[width:])
    return create_basis_model(FeatureSpec((feature,)))


def assert_equal_scores(model, parent, table):
    np.testing.assert_allclose(predict_table(model, table), predict_table(parent, table), atol=1e-5)


# Each first table has an embedding of exactly 2,048 terms, with 4 to 1 basis functions.
@pytest.mark.parametrize(
    ("column_count", "country_count"), [(408, 8), (510, 8), (680, 8), (1020, 8)]
)
def test_new_inputs_remove_no_basis_function(tmp_path, column_count, country_count):
    def create_table(day):
        numbers = np.random.default_rng(day).normal(size=(column_count + day // 2, 120))
        countries = [f"country {index % (country_count + day)}" for index in range(120)]
        columns = {f"x{index}": values for index, values in enumerate(numbers)}
        return pa.table(columns | {"country": countries, "label": np.arange(120) % 3 == 0})

    model = parent = create_basis_model(fit_holdout(tmp_path, create_table(0)).spec)
    for table in map(create_table, (1, 2)):
        model = start_warm(tmp_path, model, table)
        assert_equal_scores(model, parent, table)


@pytest.mark.parametrize("shop_count", [40, 300])  # With indicators, and with lookup weights.
@pytest.mark.parametrize("row_count", [5, 20, 200])
def test_values_that_share_a_digest_keep_its_weight(tmp_path, shop_count, row_count):
    names = list_shops(shop_count)
    parent = create_digest_model(shop_count)
    matcher = get_feature(parent.feature_spec, "merchant").get_matcher()
    candidates = (f"Store {index}" for index in count())
    new_names = list(islice((name for name in candidates if matcher.find_index(name) >= 0), 8))
    table = create_shop_table(names + new_names * row_count)
    model = start_warm(tmp_path, parent, table)
    assert_equal_scores(model, parent, table)
    assert get_feature(model.feature_spec, "merchant").bucket_count


@pytest.mark.parametrize("shop_count", [40, 300])
@pytest.mark.parametrize("has_digests", [False, True])
def test_warm_start_lists_the_values_of_a_newly_public_column(tmp_path, shop_count, has_digests):
    table = create_shop_table(names := list_shops(shop_count))
    parent = create_basis_model(fit_holdout(tmp_path, table).spec)
    parent = create_digest_model(shop_count) if has_digests else parent
    table = table.filter([not name.endswith("7") for name in names])
    model = start_warm(tmp_path, parent, table, public=("merchant",))
    export_onnx(model, tmp_path / "model.onnx", standard_operators=True)
    table = table if has_digests else table[:-1000]  # An indicator loses its bucket's weight.
    scores = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(scores, predict_table(parent, table), atol=1e-5)


@pytest.mark.parametrize(
    ("reason", "settings", "is_feature"),
    [
        ("identifier", {}, False),
        ("identifier or timestamp", {}, False),
        ("identifier", {"numeric": ("count_per_card_id",)}, True),
        ("constant", {}, True),
        ("listed in features.ignore", {}, True),
    ],
)
def test_parents_identifier_becomes_a_feature_only_if_declared(
    tmp_path, reason, settings, is_feature
):
    table = create_shop_table(list_shops(10))
    spec = replace(fit_holdout(tmp_path, table).spec, ignored_columns={"count_per_card_id": reason})
    model = create_basis_model(spec)
    table = table.append_column("count_per_card_id", [np.arange(len(table)) * 7 % 90])
    for _ in range(2):
        model = start_warm(tmp_path, model, table, **settings)
        assert ("count_per_card_id" in model.feature_spec.column_names) == is_feature


def test_warm_start_hides_a_parents_texts_in_a_column_of_personal_names(tmp_path):
    names = list_shops(300)
    feature = CategoricalFeature("customer_name", tuple(names[:16]), tuple(names[16:300]))
    parent = create_basis_model(FeatureSpec((feature,)))
    table = create_shop_table(names).rename_columns({"merchant": "customer_name"})
    model = start_warm(tmp_path, parent, table)
    assert "Shop" not in repr(model.feature_spec)
    assert model.feature_spec.column_names == ["amount"]
