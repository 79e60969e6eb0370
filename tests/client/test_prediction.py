"""Alerts, probabilities, reasons, shift warnings, `evaluate` and `compare`."""

import csv
import json

import numpy as np
import onnx
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from sklearn.metrics import roc_auc_score
from typer.testing import CliRunner

from fedauc.algorithms.metrics import compute_metrics
from fedauc.api import (
    FedaucError,
    Predictor,
    compare_models,
    evaluate_model,
    export_onnx,
    predict_table,
    save_model,
)
from fedauc.cli.main import app
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSpec, LabelValues, NumericFeature
from fedauc.data.features.split import Split
from testing.window_bank import WindowBank
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.data.support import fit_holdout, write_parquet

ROW_COUNT = 6000


def set_column(table, name, values):
    return table.set_column(table.column_names.index(name), name, pa.array(values))


def run_command(*arguments):
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


@pytest.fixture(scope="module")
def model_and_table(tmp_path_factory):
    generator = np.random.default_rng(0)
    columns = {
        "amount": generator.lognormal(3, 1.2, ROW_COUNT).round(2),
        "=risk": generator.random(ROW_COUNT),
        "channel": generator.choice(["chip", "online", "atm"], ROW_COUNT, p=[0.6, 0.3, 0.1]),
        "label": generator.random(ROW_COUNT) < 0.1,
    }
    table = pa.table(columns)
    spec = fit_holdout(tmp_path_factory.mktemp("holdout"), table).spec
    # No row has trained these random weights.
    model = create_basis_model(replace(spec, split=Split()), unit_count=96, head_size=12)
    scores = predict_table(model, table)
    labels = generator.normal(scores, scores.std()) > scores.mean() + 2 * scores.std()
    metrics = compute_metrics(scores[labels], scores[~labels])
    return replace(model, metrics=metrics), set_column(table, "label", labels)


@pytest.fixture
def model(model_and_table):
    return model_and_table[0]


@pytest.fixture
def table(model_and_table):
    return model_and_table[1]


@pytest.fixture
def paths(tmp_path, model, table):
    save_model(model, tmp_path / "model.safetensors")
    return tmp_path / "model.safetensors", write_parquet(tmp_path / "rows.parquet", table)


@pytest.mark.parametrize("rate", [0.01, 0.03])
def test_predict_and_onnx_give_the_stated_rates(tmp_path, table, paths, rate):
    labels = table["label"].to_numpy()
    options = "--false-positive-rate", rate, "--fraud-rate", labels.mean()
    run_command("predict", *paths, "--output", tmp_path / "scores.parquet", *options)
    run_command("export", paths[0], "--output", tmp_path / "model.onnx", *options)
    expected = pq.read_table(tmp_path / "scores.parquet")
    assert expected["alert"].to_numpy()[~labels].mean() == pytest.approx(rate, rel=0.1)
    assert expected["probability"].to_numpy().mean() == pytest.approx(labels.mean(), rel=0.02)
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)
    assert list(actual) == expected.column_names == ["score", "alert", "probability"]
    np.testing.assert_allclose(actual["probability"], expected["probability"], rtol=1e-4)
    np.testing.assert_array_equal(actual["alert"], expected["alert"])


def test_default_onnx_export_has_one_output_and_lists_the_thresholds(tmp_path, model):
    export_onnx(model, tmp_path / "model.onnx")
    exported = onnx.load(tmp_path / "model.onnx")
    assert [output.name for output in exported.graph.output] == ["score"]
    properties = {entry.key: entry.value for entry in exported.metadata_props}
    threshold = json.loads(properties["thresholds"])[0]
    assert threshold["score"] == model.get_threshold(threshold["false_positive_rate"])
    assert json.loads(properties["calibration"])["scores"] == model.get_calibration().scores


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"false_positive_rate": 0.0001}, "too few legitimate rows for a rate below 0.002"),
        ({"false_positive_rate": 1}, "such as 0.001 for 0.1%"),
        ({"false_positive_rate": float("nan")}, "expected a share"),
        ({"fraud_rate": 0}, "between 0 and 1"),
        ({"reason_count": -1}, "must not be negative"),
    ],
)
def test_invalid_option_is_refused_before_any_row_is_read(model, options, message):
    with pytest.raises(FedaucError, match=message):
        Predictor(model, **options)


def test_reasons_are_the_largest_falls_when_a_column_takes_its_typical_value(model, table):
    result = Predictor(model, reason_count=9).score_table(table)
    assert result.column_names[-1] == "reason_3_effect"
    typical = model.feature_spec.statistics.columns
    assert typical["channel"].typical_value == "chip"
    assert typical["amount"].typical_value == pytest.approx(np.exp(3), rel=0.2)
    scores = predict_table(model, table)
    effects = {
        name: scores - predict_table(model, set_column(table, name, [value] * ROW_COUNT))
        for name, value in ((name, column.typical_value) for name, column in typical.items())
    }
    for index, row in enumerate(result[:200].to_pylist()):
        raising = [name for name in effects if effects[name][index] > 0]
        expected = sorted(raising, key=lambda name: -effects[name][index])
        assert [row[f"reason_{rank}"] for rank in (1, 2, 3)] == [*expected, None, None, None][:3]
        if expected:
            assert row["reason_1_effect"] == pytest.approx(effects[expected[0]][index], abs=1e-5)


def test_reason_in_a_csv_file_is_not_a_formula(tmp_path, paths):
    run_command("predict", *paths, "--output", tmp_path / "scores.csv", "--explain", 1)
    reasons = pyarrow.csv.read_csv(tmp_path / "scores.csv")["reason_1"].to_pylist()
    assert set(reasons) == {"amount", "'=risk", "channel", ""}


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda values: values * 2, None),
        (lambda values: values * 100, "about 100 times larger"),
        (lambda values: values / 1000, "about 1,000 times smaller"),
        (lambda values: np.r_[values[:4000], values[4000:] * 100], "are far larger"),
        (lambda values: values * np.nan, "100% of the values are missing"),
        (lambda values: values * 0, "100% of the values are zero"),
    ],
)
def test_predict_warns_of_a_shifted_column(model, table, caplog, change, message):
    predict_table(model, set_column(table, "amount", change(table["amount"].to_numpy())))
    assert len(caplog.messages) == bool(message)
    assert all("column 'amount'" in text and message in text for text in caplog.messages)


def test_evaluate_maps_and_skips_labels_as_the_job_did(model, table):
    labels, is_pending = table["label"].to_numpy(), np.arange(ROW_COUNT) % 3 == 0
    texts = np.where(is_pending, "pending", np.where(labels, "fraud", "legit"))
    values = LabelValues(positive=("fraud",), negative=("legit",), skip=("pending",))
    model = replace(model, feature_spec=replace(model.feature_spec, labels=values))
    evaluation = evaluate_model(model, set_column(table, "label", texts))
    scores = predict_table(model, table)
    expected = roc_auc_score(labels[~is_pending], scores[~is_pending])
    assert evaluation.auc.value == pytest.approx(expected)
    outcome = evaluation.thresholds[2]
    assert outcome.recall == np.mean(scores[labels & ~is_pending] > outcome.score)


def test_table_of_one_class_can_be_evaluated_but_not_compared(tmp_path, model, table, paths):
    legitimate = table.filter(pc.invert(table["label"]))
    pyarrow.csv.write_csv(legitimate, tmp_path / "branch.csv")
    output = run_command("evaluate", paths[0], tmp_path / "branch.csv")
    percent = 100 * (len(legitimate) // 100) / len(legitimate)  # Above the 1% threshold.
    assert "AUC is not defined" in output and str(percent)[:4] in output
    with pytest.raises(FedaucError, match="0 fraud"):
        compare_models(model, model, legitimate)


def test_compare_names_the_better_model(tmp_path, model, paths):
    worse = replace(model, weights=model.get_weights()[::-1].tobytes())
    save_model(worse, tmp_path / "worse")
    comparison = json.loads(run_command("compare", tmp_path / "worse", *paths, "--json"))
    first, second = (comparison[name]["auc"]["value"] for name in ("first", "second"))
    assert second == pytest.approx(model.metrics.auc)
    assert comparison["auc_difference"]["value"] == pytest.approx(second - first)
    assert comparison["better_model"] == "second"
    assert "first model is better" in run_command("compare", paths[0], tmp_path / "worse", paths[1])
    assert "no clear difference" in run_command("compare", paths[0], *paths)
    with pytest.raises(FedaucError, match="version 3 requires --operator"):
        run_command("compare", 3, *paths)
    with pytest.raises(FedaucError, match="different labels"):
        compare_models(model, replace(model, label="chargeback"), paths[1])


@pytest.mark.parametrize(
    ("expected_columns", "change"),
    [
        ([], lambda c: {"weekday": 0 * c["weekday"], "amount": 1.5 * c["amount"]}),
        (["amount"], lambda c: {"amount": -c["amount"]}),
        (["amount"], lambda c: {"amount": 0 * c["amount"] - 999}),
        (["velocity"], lambda c: {"velocity": 0 * c["velocity"] - 999}),
        (["amount", "velocity"], lambda c: {"amount": c["velocity"], "velocity": c["amount"]}),
    ],
)
def test_prediction_warns_of_exactly_the_corrupted_columns(
    tmp_path, caplog, expected_columns, change
):
    bank = WindowBank(tmp_path, day_count=0)
    predict_table(create_basis_model(bank.spec), bank.draw_table(change))
    assert sorted(message.split("'")[1] for message in caplog.messages) == expected_columns


def write_kept_column(directory, values):
    model = create_basis_model(FeatureSpec((NumericFeature("x", (0, 1), (0, 1)),)))
    path = write_parquet(directory / "rows.parquet", {"x": [0.5] * len(values), "note": values})
    Predictor(model).write_scores(path, directory / "scores.csv", ["note"])
    with (directory / "scores.csv").open(newline="") as file:
        return [row["note"] for row in csv.DictReader(file)]


@pytest.mark.parametrize(
    "data_type",
    [pa.string(), pa.large_string(), pa.binary(), pa.dictionary(pa.int8(), pa.string())],
)
def test_kept_text_is_not_a_formula_and_numbers_are_unchanged(tmp_path, data_type):
    values = pa.array(["=1+2", " @A1\n=2", "-1+A1", "-12.5", "a=b"], data_type)
    assert write_kept_column(tmp_path, values) == ["'=1+2", "' @A1\n=2", "'-1+A1", "-12.5", "a=b"]


def test_kept_bytes_that_are_not_text_name_their_column(tmp_path):
    with pytest.raises(DataError, match=r"'note'.*write \.parquet"):
        write_kept_column(tmp_path, [b"\xff"])
