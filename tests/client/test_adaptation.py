import subprocess
import sys
from datetime import date
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from fedauc.api import (
    FedaucError,
    Predictor,
    adapt_model,
    compare_models,
    evaluate_model,
    export_onnx,
    load_model,
    predict_table,
    save_model,
)
from fedauc.cli.main import app
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.fitting.spec_fitting import LISTED_REASON
from testing.random_rules import add_random_rules
from tests.client.bank import PRIVATE_COLUMNS, draw_rows, get_labels
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.data.support import fit_holdout, replace_column
from tests.support import wait_until

NEW_ROWS = draw_rows(2, 40_000, date(2026, 4, 1))


def test_private_columns_improve_the_shared_model_on_new_rows(shared_model, adapted_model):
    report = adapted_model.adaptation.report
    assert report.private_columns == PRIVATE_COLUMNS
    assert report.last_training_day < report.last_day == date(2026, 3, 20)
    gain = compare_models(shared_model, adapted_model, NEW_ROWS, all_rows=True).auc_difference
    assert gain.low > 0.04 and report.auc_gain.low < gain.value < report.auc_gain.high
    scores = predict_table(adapted_model.get_shared_model(), NEW_ROWS)
    np.testing.assert_array_equal(scores, predict_table(shared_model, NEW_ROWS))


def test_thresholds_and_probabilities_hold_on_new_rows(adapted_model):
    labels = get_labels(NEW_ROWS)
    predictor = Predictor(adapted_model, false_positive_rate=0.01, fraud_rate=labels.mean())
    columns = predictor.score_table(NEW_ROWS)
    assert columns["alert"].to_numpy()[~labels].mean() == pytest.approx(0.01, rel=0.25)
    assert columns["probability"].to_numpy().mean() == pytest.approx(labels.mean(), rel=0.05)


def test_thresholds_follow_a_bank_whose_rows_differ(shared_model):
    def shift_rows(table):
        return replace_column(table, "velocity", table["velocity"].to_numpy() + 2)

    model = adapt_model(shared_model, shift_rows(draw_rows(1)), thresholds_only=True)
    scores = predict_table(model, table := shift_rows(NEW_ROWS))
    np.testing.assert_array_equal(scores, predict_table(shared_model, table))
    shared_rate, rate = (
        (scores[~get_labels(table)] > item.get_threshold(0.01)).mean()
        for item in (shared_model, model)
    )
    assert shared_rate > 0.03 and rate == pytest.approx(0.01, rel=0.25)


@pytest.mark.parametrize("seed", range(5))
def test_shared_score_is_kept_if_a_private_column_helps_only_on_earlier_days(shared_model, seed):
    table = draw_rows(10 + seed).drop_columns(PRIVATE_COLUMNS)
    signs = np.where(table["event_time"].to_numpy() < np.datetime64("2026-03-15"), 1, -1)
    noise = np.random.default_rng(seed).normal(signs * get_labels(table))
    model = adapt_model(shared_model, table.append_column("signal", [noise]))
    assert model.adaptation.trees is None and model.adaptation.report.auc_gain is not None
    assert model.feature_spec == shared_model.feature_spec
    np.testing.assert_array_equal(*(predict_table(x, NEW_ROWS) for x in (model, shared_model)))


@pytest.mark.parametrize("dropped_columns", [[], PRIVATE_COLUMNS])
@pytest.mark.parametrize("row_count", [30, 150, 700])
def test_small_bank_keeps_the_figures_that_it_cannot_fit(shared_model, row_count, dropped_columns):
    model = adapt_model(shared_model, draw_rows(3, row_count).drop_columns(dropped_columns))
    assert model.adaptation.trees is None
    assert model.get_calibration() == shared_model.get_calibration()
    assert model.get_threshold(0.001) == shared_model.get_threshold(0.001)
    scores = [item.score for item in model.metrics.thresholds]
    assert scores == sorted(scores, reverse=True)


def test_shared_score_is_kept_if_the_trees_would_have_no_column(tmp_path):
    table = draw_rows(1).select(["event_time", "device", "label"])
    model = create_basis_model(fit_holdout(tmp_path, table, categorical=("device",)).spec)
    assert "no column" in adapt_model(model, table).adaptation.report.outcome


def test_rows_that_trained_the_shared_model_validate_only_if_few_others_exist(shared_model):
    def adapt_with_notes(is_noted):
        def mark_rows(batch, *_):
            return (is_noted[batch.row_numbers - 1],) * 2

        noted_rows = SimpleNamespace(columns=[], mark_rows=mark_rows)
        notes = SimpleNamespace(load_earlier_rows=lambda *_: noted_rows)
        return adapt_model(shared_model, table, notes=notes).adaptation.report

    table = draw_rows(1)
    report = adapt_with_notes(is_noted := np.arange(len(table)) % 2 == 0)
    is_later = table["event_time"].to_numpy() > np.datetime64(report.last_training_day)
    assert sum(report.validation_row_counts) == (is_later & ~is_noted).sum()
    assert sum(report.threshold_row_counts) == (~is_noted).sum()
    report = adapt_with_notes(np.ones(len(table), np.bool_))
    assert sum(report.validation_row_counts) == is_later.sum()
    assert f"{is_later.sum():,} of these rows trained" in report.validation_note


def test_file_layout_and_repeated_ids_do_not_change_the_result(tmp_path, shared_model):
    spec = replace(shared_model.feature_spec, id_column="reference")
    model, table = replace(shared_model, feature_spec=spec), draw_rows(1, 5000)
    table = table.append_column("reference", [np.arange(len(table))])
    pq.write_table(table[:1000], tmp_path / "1.parquet")
    pyarrow.csv.write_csv(table[:3000], tmp_path / "2.csv")
    pq.write_table(table[3000:].select(table.column_names[::-1]), tmp_path / "3.parquet")
    expected, actual = adapt_model(model, table), adapt_model(model, tmp_path)
    assert expected.adaptation.trees and actual.metrics == expected.metrics
    assert (
        actual.adaptation.report.training_row_counts
        == expected.adaptation.report.training_row_counts
    )


@pytest.mark.parametrize("has_amounts", [False, True])
def test_column_that_reveals_the_label_needs_a_decision(shared_model, has_amounts):
    table = draw_rows(1, 4000)
    is_reported = get_labels(table) & (np.arange(len(table)) % 2 == 0)
    values = table["amount"].to_numpy() if has_amounts else ["stolen"] * len(table)
    table = table.append_column("dispute_reason", [pa.array(values, mask=~is_reported)])
    with pytest.raises(FedaucError, match=r"'dispute_reason'.*--ignore-column"):
        adapt_model(shared_model, table)
    spec = replace(shared_model.feature_spec, ignored_columns={"Dispute Reason": LISTED_REASON})
    for model, options, expected in [
        (shared_model, {"ignored_columns": ["dispute_reason"]}, PRIVATE_COLUMNS),
        (shared_model, {"private_columns": "dispute_reason"}, ["dispute_reason"]),
        (replace(shared_model, feature_spec=spec), {}, PRIVATE_COLUMNS),
    ]:
        assert adapt_model(model, table, **options).adaptation.report.private_columns == expected


@pytest.mark.parametrize("seed", range(3))
def test_saved_file_and_onnx_give_the_same_outputs(tmp_path, shared_model, seed):
    table = draw_rows(20 + seed, 4000)
    shared = add_random_rules(create_basis_model(shared_model.feature_spec), table, 50, seed)
    model = adapt_model(shared, table, amount_column="amount", fraud_rate=0.01)
    save_model(model, tmp_path / "model.safetensors")
    loaded = load_model(tmp_path / "model.safetensors")
    assert model.adaptation.trees and loaded.adaptation == model.adaptation
    options = {"false_positive_rate": 0.02, "fraud_rate": 0.01, "amount_column": "amount"}
    export_onnx(loaded, tmp_path / "model.onnx", **options)
    for rows in NEW_ROWS[:2000], NEW_ROWS[:1], NEW_ROWS[:0]:
        expected = Predictor(model, **options).score_table(rows)
        outputs = run_onnx_outputs(tmp_path / "model.onnx", rows)
        assert sorted(outputs) == sorted(expected.column_names)
        for name, values in outputs.items():
            np.testing.assert_allclose(values, expected[name].to_numpy(), rtol=1e-4, atol=1e-5)


def test_reason_is_the_fall_of_the_score_at_the_typical_value(adapted_model):
    table, spec = NEW_ROWS[:200], adapted_model.feature_spec
    columns = Predictor(adapted_model, reason_count=1).score_table(table)
    for name in "typing_speed", "card_age", "device":
        typical_value = spec.statistics.columns[normalize_column_name(name)].typical_value
        changed = replace_column(table, name, [typical_value] * len(table))
        effects = predict_table(adapted_model, table) - predict_table(adapted_model, changed)
        is_reason = pc.equal(columns["reason_1"], name).fill_null(False).to_numpy()
        assert is_reason.any()
        actual = columns["reason_1_effect"].to_numpy()[is_reason]
        np.testing.assert_allclose(actual, effects[is_reason], atol=1e-4)


@pytest.mark.parametrize(
    ("change_table", "options", "message"),
    [
        (lambda x: x.drop_columns("event_time"), [], "--time-column"),
        (lambda x: x.drop_columns("label"), [], "'label' is missing"),
        (lambda x: x.drop_columns("velocity"), [], "'velocity' is missing"),
        (lambda x: x.filter(~get_labels(x)), [], "0 fraud and"),
        (lambda x: x[:0], [], "0 fraud and 0 legitimate"),
        (
            lambda x: replace_column(x, "extra", ["?!", *map(str, np.arange(1, 2000) / 7)]),
            [],
            "--ig",
        ),
        (None, ["--time-column", "channel"], "dates of several days"),
        (None, ["--time-column", "absent"], "'absent' is missing"),
        (None, ["--private-column", "absent"], "lacks this column"),
        (None, ["--ignore-column", "amount"], "no private column"),
        (None, ["--amount-column", "channel", "--fraud-rate", "0.01"], "expected a number"),
        (None, ["--amount-column", "amount"], "needs --fraud-rate"),
        (None, ["--fraud-rate", "1"], "between 0 and 1"),
        (None, ["--output", "rows.parquet"], "must end in .safetensors"),
        (None, ["--output", "shared.safetensors"], "would replace"),
    ],
)
def test_bad_input_replaces_no_file(
    tmp_path, monkeypatch, shared_model, change_table, options, message
):
    monkeypatch.chdir(tmp_path)
    table = draw_rows(1, 2000)
    pyarrow.csv.write_csv(change_table(table) if change_table else table, "rows.csv")
    for name in "shared", "own":
        save_model(shared_model, f"{name}.safetensors")
    files = {path: path.read_bytes() for path in tmp_path.iterdir()}
    arguments = ["adapt", "shared.safetensors", "rows.csv", "--output", "own.safetensors", *options]
    with pytest.raises(FedaucError, match=message):
        CliRunner().invoke(app, arguments, catch_exceptions=False)
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == files


def test_damaged_trees_never_reach_lightgbm(adapted_model):
    adaptation, generator = adapted_model.adaptation, np.random.default_rng(0)
    for index in generator.integers(len(adaptation.trees.booster), size=20):
        data = bytearray(adaptation.trees.booster)
        data[index] ^= 1
        damaged = replace(adaptation, trees=replace(adaptation.trees, booster=bytes(data)))
        with pytest.raises(FedaucError, match="local trees are invalid"):
            Predictor(replace(adapted_model, adaptation=damaged))


def test_only_trees_need_the_extra(monkeypatch, shared_model, adapted_model):
    monkeypatch.setitem(sys.modules, "lightgbm", None)
    model = adapt_model(shared_model, NEW_ROWS, thresholds_only=True)
    assert evaluate_model(model, NEW_ROWS).auc
    with pytest.raises(FedaucError, match="adapted already"):
        adapt_model(model, NEW_ROWS)
    for function, argument in (adapt_model, shared_model), (predict_table, adapted_model):
        with pytest.raises(FedaucError, match=r"fedauc\[adapt\]"):
            function(argument, NEW_ROWS)


def test_watch_follows_the_shared_model_in_both_directions(tmp_path, shared_model):
    source, output = tmp_path / "model.safetensors", tmp_path / "own.safetensors"
    pq.write_table(draw_rows(1, 3000), tmp_path / "rows.parquet")
    save_model(shared_model, source)
    arguments = "adapt", source, tmp_path / "rows.parquet", "--output", output, "--watch"
    with subprocess.Popen([sys.executable, "-m", "fedauc", *arguments]) as process:
        try:
            for version in 7, 9, 7:
                save_model(replace(shared_model, version=version), source)
                wait_until(lambda v=version: output.exists() and load_model(output).version == v)
                assert load_model(output).adaptation.trees
        finally:
            process.kill()
