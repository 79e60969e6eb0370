"""A spec and the files of its model cannot list a text that few held-out rows have."""

from contextlib import suppress

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from fedauc.client.model_file import save_model
from fedauc.client.onnx.export import export_onnx
from fedauc.client.prediction import predict_table
from fedauc.data.errors import DataError
from fedauc.data.features.spec import (
    FeatureSettings,
)
from fedauc.data.fitting import categories
from fedauc.data.fitting.coverage import UncoveredInputError
from fedauc.data.holdout.reading import read_holdout
from fedauc.member.consent import Consent
from testing.category_tables import create_shop_table
from tests.client.support import (
    assert_equal_scores,
    create_basis_model,
    fit_model,
    run_onnx_outputs,
)
from tests.data.support import fit_holdout, get_feature, replace_column, write_parquet

TRANSFERS = [f"TRANSFER HOLDER{index} DE{index:020}" for index in range(60)]
DESCRIPTORS = TRANSFERS * 10 + [f"SHOP {index % 20}" for index in range(3400)]
TABLE = pa.table(
    {
        "amount": np.random.default_rng(0).lognormal(size=4000),
        "descriptor": DESCRIPTORS,
        "label": np.arange(4000) % 7 == 0,
    }
)


def test_rare_values_have_weights_but_no_text_in_any_file(tmp_path):
    holdout = fit_holdout(tmp_path, TABLE.drop_columns("amount"))
    assert len(np.unique(holdout.features, axis=0)) > 0.95 * 80  # Some values share a bucket.
    model = create_basis_model(holdout.spec)
    save_model(model, tmp_path / "model.safetensors")
    export_onnx(model, tmp_path / "model.onnx")
    for path in tmp_path.glob("model.*"):
        assert b"SHOP 7" in path.read_bytes()
        assert b"holder" not in path.read_bytes().lower()


@pytest.mark.parametrize("seed", range(3))
def test_features_do_not_depend_on_which_rare_values_the_table_has(tmp_path, seed):
    features = []
    for codes in np.random.default_rng(seed).permutation(9000)[:1800].reshape(2, -1):
        table = create_shop_table([f"Z{code}" for code in codes] * 6 + ["Mall"] * 1000)
        features.append(fit_holdout(tmp_path, table).spec.features)
    assert features[0] == features[1]


@pytest.mark.parametrize("seed", range(12))
def test_customers_under_an_unknown_name_get_no_weights(tmp_path, seed, caplog):
    generator = np.random.default_rng(seed)
    counts = generator.integers(1, 10, generator.integers(40, 300)) if seed else np.full(300, 6)
    names = [f"Person {index}" for index, count in enumerate(counts) for _ in range(count)]
    table = create_shop_table(names + ["Guest"] * 1000 * (seed % 2))
    table = table.append_column("kunde", table["merchant"])

    def list_hashed_columns(**settings):
        features = fit_holdout(tmp_path, table, **settings).spec.features
        return [feature.column for feature in features if getattr(feature, "bucket_count", 0)]

    assert list_hashed_columns(categorical=("kunde",)) == ["kunde", "merchant"]
    assert not caplog.text
    assert list_hashed_columns() == ["merchant"]
    assert "column 'kunde': its rare values may be customers" in caplog.text


@pytest.mark.parametrize(
    ("column", "value_count", "has_weights"),
    [("email", 200, False), ("contact", 500, False), ("contact", 200, True)],
)
def test_redacted_column_that_is_filled_later_is_not_listed(
    tmp_path, column, value_count, has_weights
):
    redacted = replace_column(TABLE, column, ["REDACTED", None] * 2000)
    parent = create_basis_model(fit_holdout(tmp_path, redacted).spec)
    addresses = [f"u{index % value_count}@example.com" for index in range(4000)]
    table = replace_column(TABLE, column, addresses)
    table = replace_column(table, "amount", np.random.default_rng(1).lognormal(size=4000))
    try:
        spec = read_table(tmp_path, table, parent_spec=parent.feature_spec).spec
    except UncoveredInputError:
        spec = read_table(tmp_path, table).spec
    assert b"example.com" not in msgspec.json.encode(spec)
    assert bool(get_feature(spec, column).bucket_count) == has_weights


def test_public_column_is_listed_and_needs_only_standard_onnx(tmp_path):
    spec = fit_holdout(tmp_path, TABLE, public=("descriptor",)).spec
    assert set(TRANSFERS) < set(get_feature(spec, "descriptor").categories)
    export_onnx(create_basis_model(spec), tmp_path / "model.onnx", standard_operators=True)
    assert b"com.microsoft" not in (tmp_path / "model.onnx").read_bytes()


def test_onnx_and_predict_match_the_same_spellings_of_hidden_values(tmp_path):
    values = ["0", "1", "10", "1000", "-1", "0.1", "1.001", "Zoë & Co.", "L'Été", "東京", "1E3"]
    table = pa.table({"x": values * 6 + ["common"] * 934, "label": np.arange(1000) % 2})
    model = create_basis_model(fit_holdout(tmp_path, table, categorical=("x",)).spec)
    generator = np.random.default_rng(0)
    parts = [
        ["", "", "", "-", "0", " ", '"', "+"],
        [*values, "ZOË & CO", "l\u2019été", "COMMON", "NA", "", "x" * 300],
        ["", "", "", ".", ",", ",000,", "'", " "],
        ["", "", "", "0", "00", "000", "1", "01", "001"],
        ["", "", "", "0", ".0", "; ", "."],
    ]
    columns = [generator.choice(choices, 4000) for choices in parts]
    table = pa.table({"x": values + sorted(set(map("".join, zip(*columns, strict=True))))})
    export_onnx(model, tmp_path / "model.onnx")
    expected = predict_table(model, table)
    assert len(np.unique(expected[: len(values)])) == len(values)
    respelled = pa.table({"x": [" zoë & co ", "L\u2019ÉTÉ", "1,000.0", "010"]})
    np.testing.assert_allclose(predict_table(model, respelled), expected[[7, 8, 3, 2]], atol=1e-6)
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, expected, atol=1e-5)


def test_indicator_count_is_limited(tmp_path, monkeypatch):
    def fit_feature(values):
        table = create_shop_table(values)
        return fit_holdout(tmp_path, table, public=("merchant",)).spec.features[1]

    feature = fit_feature(["private"] * 4 + [f"shop{index % 150}" for index in range(2000)])
    assert (len(feature.categories), len(feature.lookup_values)) == (16, 150 - 16)
    assert fit_feature(["private"] * 4 + ["a", "b"] * 998).categories == ("a", "b")
    monkeypatch.setattr(categories, "MAX_CATEGORIES", 30)
    feature = fit_feature([f"shop{index % 99}" for index in range(2000)])
    assert (len(feature.categories), len(feature.lookup_values)) == (30, 99 - 30)


def test_codes_beside_points_stay_categories(tmp_path):
    codes = [*(f"{index:04d}" for index in range(40)), "."] * 6
    table = {"region": codes, "label": [index % 7 == 0 for index in range(len(codes))]}
    assert len(fit_holdout(tmp_path, table, public=("region",)).spec.features[0].categories) == 41


def read_table(directory, table, settings=None, **options):
    path = write_parquet(directory / "rows.parquet", table)
    return read_holdout(path, "label", settings or FeatureSettings(), **options)


# Integers as text: hidden values, the input limit, and codes that are equal as float32.


def fit_columns(directory, columns, **settings):
    indexes = np.arange(len(next(iter(columns.values()))))
    table = pa.table(columns | {"amount": indexes % 50 / 3, "label": indexes % 7 == 0})
    return fit_holdout(directory, table, **settings).spec


def test_knots_contain_no_hidden_value(tmp_path):
    accounts = [4_718_203 + 17 * index for index in range(20)]
    cells = list(map(str, accounts)) * 6 + [None] * 1080
    feature = get_feature(fit_columns(tmp_path, {"account": cells}), "account")
    assert set(accounts).isdisjoint(feature.quantity.knots if feature.quantity else ())


@pytest.mark.parametrize("value_count", [4, 20, 32, 40, 300])
def test_unseen_integers_in_parquet_text_keep_their_order(tmp_path, value_count):
    model = fit_model(tmp_path, "count", [str(10 * index) for index in range(value_count)])
    cells = ["3", "7", "14", "25"]
    assert_equal_scores(tmp_path, model, cells, [f"{cell}.0" for cell in cells])


@pytest.mark.parametrize("value_count", [4, 40])
def test_integers_declared_numeric_give_one_feature_in_both_formats(tmp_path, value_count):
    cells = list(map(str, range(value_count)))
    lines = (f"{cell},{index % 7 == 0}\n" for index, cell in enumerate(cells * 6))
    (path := tmp_path / "rows.csv").write_text("count,label\n" + "".join(lines))
    (expected,) = read_holdout(path, "label", FeatureSettings()).spec.features
    assert fit_model(tmp_path, "count", cells).feature_spec.features[0].quantity
    model = fit_model(tmp_path, "count", cells, numeric=("count",))
    assert model.feature_spec.features == (expected,)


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
