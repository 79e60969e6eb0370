"""Which columns become features, and with which categories."""

from datetime import datetime, timedelta

import numpy as np
import pyarrow as pa
import pytest

from fedauc.client.onnx.export import export_onnx
from fedauc.client.prediction import predict_table
from fedauc.data.errors import DataError
from fedauc.data.features.spec import MAX_INPUT_WIDTH, NumericFeature
from fedauc.data.fitting import inference
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.data.support import fit_holdout, get_feature

ROW_COUNT = 3000
INDEXES = np.random.default_rng(0).permutation(ROW_COUNT)


def fit_columns(directory, **columns):
    return fit_holdout(directory, {**columns, "label": INDEXES % 7 == 0})


@pytest.mark.parametrize(
    "groups",
    [
        [["742", "742.0", "00742", "742.00", "7.42E+2"], ["5411", "5,411", "0000005411"]],
        [["online", "ONLINE", " Online."], ["chip", "\uff23hip"], ["", "NULL", None], ["NA"]],
        [["Straße", "STRASSE", "strasse"], ["Zürich", "Zu\u0308rich"], ["NA"], ["*"]],
        [["1.10"], ["1.1"], ["1E3"], ["1000"], ["A+"], ["A-"], ["beta"], ["rc"], ["dev"]],
    ],
)
def test_spellings_in_the_holdout_are_one_category(tmp_path, groups):
    pairs = [(index, spelling) for index, group in enumerate(groups) for spelling in group]
    group_indexes, values = zip(*(pairs[index % len(pairs)] for index in INDEXES), strict=True)
    features = fit_columns(tmp_path, mcc=list(values)).features
    assert features.shape[1] == len(groups)
    assert (features.sum(axis=1) == 1).all()
    assert len(set(zip(group_indexes, features.argmax(axis=1), strict=True))) == len(groups)


@pytest.mark.parametrize(
    ("name", "template"), [("mcc", None), ("reason_code", None), ("zone", "{:05}"), ("zone", "z{}")]
)
def test_many_equally_frequent_codes_are_told_apart(tmp_path, name, template):
    codes = 1000 + INDEXES % 300
    holdout = fit_columns(
        tmp_path, **{name: list(map(template.format, codes)) if template else codes}
    )
    assert not isinstance(holdout.spec.features[0], NumericFeature)
    assert len(np.unique(holdout.features, axis=0)) > 0.95 * 300  # Some codes share a bucket.


def test_no_column_is_dropped_for_the_categories_of_others(tmp_path):
    columns = {f"flag_{index}": np.array(["on", "off"])[INDEXES % 2] for index in range(192)}
    channels = np.array(["atm", "chip", "online", "swipe"])[INDEXES % 4]
    spec = fit_columns(tmp_path, **columns, channel=channels).spec
    assert not spec.ignored_columns
    assert get_feature(spec, "channel").categories == ("atm", "chip", "online", "swipe")


@pytest.mark.parametrize(
    ("name", "values"),
    [
        ("sort_code", ["09-01-28", "20-11-05"]),
        ("branch", ["20-45-77", "09-01-28", "20-11-05"]),
        ("app_version", ["1.2.10", "1.3.11"]),
        ("gateway", ["10.1.22.3", "10.1.22.4"]),
        ("plate", ["12-ABC-34", "13-XYZ-35"]),
    ],
)
def test_code_that_resembles_a_date_is_a_category(tmp_path, name, values):
    spec = fit_columns(tmp_path, **{name: np.array(values)[INDEXES % len(values)]}).spec
    assert set(spec.features[0].categories) == set(values)


@pytest.mark.parametrize(
    "template",
    ["2024-01-0{}T10:00Z", "1/{}/24", "1{}/12/2024 9:30", "0{}-MAR-24", "May {}, 2024", "{}:30pm"],
)
def test_date_text_is_ignored(tmp_path, template):
    spec = fit_columns(
        tmp_path, x=INDEXES % 2, booked=list(map(template.format, 1 + INDEXES % 9))
    ).spec
    assert spec.ignored_columns == {"booked": "timestamp"}


@pytest.mark.parametrize("column_count", [389, 1200])
def test_indicators_of_a_wide_table_are_limited(tmp_path, column_count):
    counts = np.where(INDEXES[:200] % 9, INDEXES[:200] % 7, np.nan)
    table = {f"count_{index}": counts for index in range(column_count)}
    spec = fit_holdout(tmp_path, table | {"label": INDEXES[:200] % 2}).spec
    assert len(spec.features) == column_count
    assert spec.input_width <= MAX_INPUT_WIDTH


def test_numbers_with_a_null_marker_or_a_unit_are_categories_only_if_declared(tmp_path):
    markers = ["missing", "n.a.", "--", ".", "(null)", "<NA>", "#DIV/0!", "k. A.", "X"]
    units = ["${}", "{} €", "{}%", "₹{}", "R$ {}", "EUR {}", "{} kg", "{} km/h", "{}°C", "{} days"]
    for seed in range(100):
        generator = np.random.default_rng(seed)
        numbers = INDEXES[:400] % generator.choice([3, 10, 60, 400])
        template = generator.choice(units) if seed % 3 else "{}"
        cells = list(map(template.format, numbers / 4 if seed % 2 else numbers))
        if seed % 3 < 2:
            count = generator.choice([1, 40, 360])
            cells[:count] = [str(generator.choice(markers))] * count
        table = {"x": cells, "y": INDEXES[:400] % 5, "label": INDEXES[:400] % 2}
        with pytest.raises(DataError, match=r"column 'x'.*features\.categorical"):
            print(seed, fit_holdout(tmp_path, table).spec)
        if seed < 6:
            fit_holdout(tmp_path, table, categorical=("x",))


@pytest.mark.parametrize(
    "text", ["yes,no,unknown", "3G,4G,5G", "36 months,60 months", "1,2,3,4+", "250,401,V57"]
)
def test_categories_with_digits_need_no_declaration(tmp_path, text):
    values = text.split(",")
    spec = fit_columns(tmp_path, x=np.array(values)[INDEXES % len(values)]).spec
    assert len(spec.features[0].categories) == len(values)


# No frequent value and no order of a column is lost between the table and the model.


@pytest.mark.parametrize("value_count", [49, 128, 129])
def test_every_value_of_many_categorical_columns_has_a_weight(tmp_path, value_count):
    values = [f"v{index % value_count}" for index in range(1500)]
    table = {f"kind_{index}": values for index in range(8)} | {"label": np.arange(1500) % 2}
    features = fit_holdout(tmp_path, table, public=tuple(table)[:-1]).features
    assert len(np.unique(features, axis=0)) == value_count
    # Some rare values share a bucket.
    assert len(np.unique(fit_holdout(tmp_path, table).features, axis=0)) > 0.95 * value_count


@pytest.mark.parametrize("column", ["median_income_zip", "distinct_mcc", "households_zip"])
def test_integers_named_like_a_code_keep_their_order(tmp_path, column):
    values = np.random.default_rng(0).integers(1, 400, 3000)
    table = pa.table({column: values, "label": values % 2})
    holdout = fit_holdout(tmp_path, table)
    assert np.corrcoef(holdout.features[:, 0], values)[0, 1] > 0.95
    export_onnx(model := create_basis_model(holdout.spec), tmp_path / "model.onnx")
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, predict_table(model, table), atol=1e-5)


def test_padded_none_is_the_category_none(tmp_path):
    table = {"method": ["None", "PIN", None] * 100, "label": [0, 1] * 150}
    model = create_basis_model(fit_holdout(tmp_path, table).spec)
    padded, plain, missing = predict_table(model, pa.table({"method": ["None  ", "None", None]}))
    assert padded == pytest.approx(plain) != missing


@pytest.mark.parametrize("name", ["booked", "note", "app_version"])
@pytest.mark.parametrize("time_format", ["%Y-%m-%d %H:%M:%S", "%Y-%m-%dT%H:%M:%S.%fZ"])
@pytest.mark.parametrize("other_text", ["", "unknown"])
def test_shortcut_for_iso_times_changes_no_spec(
    tmp_path, monkeypatch, name, time_format, other_text
):
    times = [datetime(2026, 3, 1) + timedelta(minutes=int(index)) for index in INDEXES % 500]
    texts = [time.strftime(time_format) for time in times]
    columns = {name: np.where(INDEXES % 3, other_text, texts), "amount": INDEXES / 7}
    spec = fit_columns(tmp_path, **columns).spec
    monkeypatch.setattr(inference, "_has_iso_times", lambda column: False)
    assert spec == fit_columns(tmp_path, **columns).spec
