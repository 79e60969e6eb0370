from datetime import datetime, timedelta
from decimal import Decimal

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedauc.data.batches.batch import Batch
from fedauc.data.encoding.inputs import Encoder
from fedauc.data.errors import DataError
from fedauc.data.features.spec import (
    CategoricalFeature,
    FeatureSettings,
    FeatureSpec,
    NumericFeature,
)
from fedauc.data.fitting import spec_fitting as fitting
from tests.data.support import create_table, fit_holdout

ROW_COUNT = 2000
TABLE = create_table(ROW_COUNT)
INDEXES = np.random.default_rng(1).permutation(ROW_COUNT)
START = datetime(2024, 1, 1)


def create_batch(**columns):
    table = pa.table(columns)
    return Batch("table", table, np.arange(1, len(table) + 1))


def fit_column(directory, name, values, **settings):
    spec = fit_holdout(directory, TABLE.append_column(name, pa.array(values)), **settings).spec
    features = {feature.column: feature for feature in spec.features}
    return features.get(name) or spec.ignored_columns[name]


def test_labels_do_not_affect_the_spec_or_the_features(tmp_path):
    original = fit_holdout(tmp_path, TABLE)
    labels = TABLE["label"].take(INDEXES)
    permuted = fit_holdout(tmp_path, TABLE.drop_columns("label").append_column("label", labels))
    row_fields = {"split": None, "report_filter": None}
    assert replace(permuted.spec, **row_fields) == replace(original.spec, **row_fields)
    np.testing.assert_array_equal(permuted.features, original.features)


@pytest.mark.parametrize(
    ("name", "values", "reason"),
    [
        ("reference", [f"T{i}" for i in INDEXES], "identifier or free text"),
        ("customerId", [f"C{i % 50}" for i in INDEXES], "identifier"),
        ("Cardholder Name", [f"Person {i % 200}" for i in INDEXES], "identifier"),
        ("email", [f"user{i % 200}@example.org" for i in INDEXES], "identifier"),
        ("street", [f"{i % 200} Main Street" for i in INDEXES], "identifier"),
        ("account_number", INDEXES % 500, "identifier"),
        ("line", np.arange(ROW_COUNT), "identifier or timestamp"),
        ("card", 4_000_000_000_000_000 + INDEXES % 20, "identifier or timestamp"),
        ("booked", [START + timedelta(minutes=int(i)) for i in INDEXES], "timestamp"),
        ("booked", [f"2024-01-0{1 + i % 3}" for i in INDEXES], "timestamp"),
        ("booked", [f"0{1 + i % 3}.01.2024 10:00" for i in INDEXES], "timestamp"),
        ("value_date", 20240101 + INDEXES % 3, "timestamp"),
        ("value_date", 45292 + INDEXES % 3, "timestamp"),
        ("currency", ["EUR"] * ROW_COUNT, "constant"),
        ("version", [3.5] * ROW_COUNT, "constant"),
        ("note", [None] * ROW_COUNT, "no values"),
    ],
)
def test_column_is_ignored_with_a_reason(tmp_path, name, values, reason):
    assert fit_column(tmp_path, name, values) == reason


@pytest.mark.parametrize(
    ("name", "values", "expected_type"),
    [
        ("email_domain", [f"mail{i % 50}.example" for i in INDEXES], CategoricalFeature),
        ("months_at_address", INDEXES % 200, NumericFeature),
        ("branch_id", INDEXES % 20, CategoricalFeature),
        ("response_code", INDEXES % 40, CategoricalFeature),
        ("status", np.array(["F", "N", "T"])[INDEXES % 3], CategoricalFeature),
        ("is_new", np.array(["no", "yes"])[INDEXES % 2], NumericFeature),
        ("delay", [timedelta(seconds=int(i)) for i in INDEXES], NumericFeature),
        ("cents", INDEXES * 37, NumericFeature),
        ("fee", [Decimal(int(i)) / 100 for i in INDEXES], NumericFeature),
        ("fee", [f"{i / 100}" for i in INDEXES], NumericFeature),
        ("dep_time", INDEXES % 2400, NumericFeature),
    ],
)
def test_column_type_is_inferred(tmp_path, name, values, expected_type):
    assert isinstance(fit_column(tmp_path, name, values), expected_type)


def test_settings_override_the_inference(tmp_path):
    assert fit_column(tmp_path, "x", INDEXES % 40, categorical=("X",)).width == 40
    assert fit_column(tmp_path, "x", np.arange(ROW_COUNT), numeric=("x",)).width == 1
    assert fit_column(tmp_path, "x", INDEXES, ignore=("x",)) == "listed in features.ignore"
    with pytest.raises(DataError, match="column 'typo' is missing"):
        fit_holdout(tmp_path, TABLE, ignore=("typo",))


@pytest.mark.parametrize(
    "values", [["oops", *map(str, INDEXES[1:] / 8)], [f"${i / 100:.2f}" for i in INDEXES]]
)
def test_damaged_numeric_column_is_rejected_instead_of_ignored(tmp_path, values):
    with pytest.raises(DataError, match="row 1, column 'fee': expected a number"):
        fit_column(tmp_path, "fee", values)


def test_heavy_tail_is_encoded_close_to_a_standard_normal(tmp_path):
    values = np.random.default_rng(0).pareto(0.5, ROW_COUNT)
    encoded = fit_holdout(tmp_path, {"x": values, "label": TABLE["label"]}).features[:, 0]
    assert abs(encoded.mean()) < 0.05
    assert abs(encoded.std() - 1) < 0.05


@settings(derandomize=True, max_examples=100, deadline=None)
@given(st.lists(st.floats(), min_size=1, max_size=80), st.lists(st.floats(), min_size=1))
def test_encoding_is_a_bounded_interpolation_for_any_numbers(fitted_values, values):
    batch = create_batch(x=[0.0, 1.0, *fitted_values])
    spec = fitting.fit_spec([batch], ["x"], FeatureSettings(numeric=("x",)))
    assert msgspec.json.decode(msgspec.json.encode(spec), type=FeatureSpec) == spec
    values = np.sort(values)
    encoded = Encoder(spec).encode_batch(create_batch(x=values))
    assert np.all(np.abs(encoded) <= 4)
    (feature,) = spec.features
    expected = np.interp(create_batch(x=values).read_numbers("x"), feature.knots, feature.outputs)
    np.testing.assert_allclose(encoded[:, 0], np.nan_to_num(expected), atol=1e-6)


def test_knots_do_not_reveal_the_value_of_a_single_row():
    amounts = np.random.default_rng(0).lognormal(9, 1, ROW_COUNT).round(2)
    amounts[:500] = 4999.99
    batch = create_batch(x=amounts)
    (feature,) = fitting.fit_spec([batch], ["x"], FeatureSettings()).features
    assert set(feature.knots) & set(batch.read_numbers("x").tolist()) == {np.float32(4999.99)}
    assert len(feature.knots) > 20


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        *[(text, "Online") for text in ("ONLINE.", " online\u00a0", "\uff2fnline", '"Online";')],
        *[(text, "5") for text in ("\uff15", "05 ", "'005", "5.0")],
        *[(text, "") for text in (" N/A ", ".")],
        ("ｶﾞｽ", "ガス"),
        ("a+", "a+"),
        ("A+ ", "A+"),
        *[(text, None) for text in ("A-", "A", ".5", "-5", "On line", "Online2")],
    ],
)
def test_spellings_of_a_category(text, expected):
    feature = CategoricalFeature("x", ("", "5", "A+", "Online", "a+", "ガス"))
    (encoded,) = Encoder(FeatureSpec((feature,))).encode_batch(create_batch(x=[text]))
    assert encoded.tolist() == [category == expected for category in feature.categories]


def test_spec_from_the_job_file_is_applied_as_written(tmp_path):
    text = """
        [[spec]]
        type = "numeric"
        column = "x"
        knots = [0, 10, 110]
        outputs = [-1, 1, 2]
        levels = [10]
        has_missing_indicator = true
        [[spec]]
        type = "categorical"
        column = "code"
        categories = ["007", "12", ""]
    """
    features = msgspec.toml.decode(text, type=FeatureSettings).spec
    table = {"x": [-5, 10, 60, None], "code": [7.0, 12.0, 13.0, None], "label": [0, 1, 0, 1]}
    assert fit_holdout(tmp_path, table, spec=features).features.tolist() == [
        [-1, 0, 0, 1, 0, 0],
        [1, 1, 0, 0, 1, 0],
        [1.5, 0, 0, 0, 0, 0],
        [0, 0, 1, 0, 0, 1],
    ]


@pytest.mark.parametrize(
    "fields",
    [
        {"ignore": ["a"], "numeric": ["A"]},
        {"spec": [{"type": "numeric", "column": "x", "knots": [1, 1], "outputs": [0, 1]}]},
        {"spec": [{"type": "numeric", "column": "x", "knots": [0, 1], "outputs": [0, np.nan]}]},
        {
            "spec": [
                {"type": "categorical", "column": "x", "categories": list(map(str, range(3000)))}
            ]
        },
    ],
)
def test_invalid_settings_are_rejected(fields):
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert(fields, FeatureSettings)


def test_typographic_punctuation_matches_plain_punctuation():
    feature = CategoricalFeature("x", ("Baden-Baden", "L'Aquila", "O\u2019Hare"))
    batch = create_batch(x=["Baden\u2013Baden", "L\u2019Aquila", "O'Hare"])
    np.testing.assert_array_equal(Encoder(FeatureSpec((feature,))).encode_batch(batch), np.eye(3))
