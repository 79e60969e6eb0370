"""A model with rules has one score: in its file, in `Predictor` and in both kinds of ONNX graph."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import safetensors.numpy
from msgspec.structs import replace
from onnx import helper
from onnx.reference import ReferenceEvaluator

from fedauc.algorithms.metrics import compute_metrics
from fedauc.api import (
    FedaucError,
    JobSpec,
    Predictor,
    compare_models,
    evaluate_model,
    export_onnx,
    load_model,
    predict_table,
    save_model,
)
from fedauc.client.jobs.baseline import score_baseline
from fedauc.client.jobs.submission import read_job_holdout
from fedauc.client.onnx.graph import IR_VERSION, GraphBuilder
from fedauc.client.onnx.inputs import add_encoded_inputs
from fedauc.client.scoring.scorer import Scorer
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec, NumericFeature
from fedauc.training.holdout.parts import compute_report_mask
from fedauc.trees.ensemble import NETWORK_ALONE, encode_ensemble
from fedauc.trees.used_columns import list_used_columns
from testing.random_rules import add_random_rules, compute_bins, encode_table
from tests.client.support import create_basis_model, create_rule_model, draw_table, run_onnx_outputs

TEXT_COLUMNS = "channel", "merchant", "mcc"
RULE_COUNTS = 0, 1, 2, 64, 257, 3000


def compute_expected_scores(model, table):
    scorer, ensemble = Scorer(replace(model, ensemble=b""), ()), model.decode_rules()
    rows, nodes = encode_table(scorer, table), ensemble.nodes
    network_scores = scorer.compute_scores(rows)
    bins = compute_bins(ensemble.columns, rows)
    is_true = nodes.unpack_masks()[np.arange(len(nodes.columns)), bins[:, nodes.columns]]
    scores = ensemble.network_weight * network_scores.astype(float)
    for value, start, end in zip(ensemble.values, nodes.starts, nodes.starts[1:], strict=False):
        scores += value * is_true[:, start:end].all(axis=1)
    return scores


@pytest.mark.parametrize("is_standard", [False, True])
@pytest.mark.parametrize(("seed", "rule_count"), list(enumerate(RULE_COUNTS)))
def test_file_predictor_and_onnx_agree(tmp_path, seed, rule_count, is_standard):
    model, table = create_rule_model(tmp_path, seed, rule_count, public=TEXT_COLUMNS * is_standard)
    save_model(model, tmp_path / "model.safetensors")
    loaded = load_model(tmp_path / "model.safetensors")
    assert loaded.ensemble == model.ensemble
    scores = predict_table(loaded, table)
    np.testing.assert_allclose(scores, compute_expected_scores(model, table), atol=2e-6)
    predictor = Predictor(loaded)
    for index in range(5):
        assert predictor.score_table(table[index : index + 1])["score"][0].as_py() == scores[index]
    export_onnx(loaded, path := tmp_path / "model.onnx", standard_operators=is_standard)
    for row_count in 0, 1, len(table):
        actual = run_onnx_outputs(path, table[:row_count])["score"]
        np.testing.assert_allclose(actual, scores[:row_count], rtol=0, atol=1e-5)


def test_onnx_encodes_each_number_to_the_bits_that_predict_compares(tmp_path):
    generator, features, cells = np.random.default_rng(0), [], {}
    for name in map(str, range(300)):
        knots = np.unique(generator.integers(-9999, 9999, generator.choice([3, 9, 256])))
        outputs = np.sort(generator.normal(size=len(knots)))
        outputs -= outputs[generator.choice([1, -1])]  # Near 0, float32 keeps a float64 error.
        numeric = NumericFeature(name, tuple(map(float, knots)), tuple(outputs.tolist()))
        is_code = generator.random() < 0.2
        features.append(CategoricalFeature(name, ("a",), (), numeric) if is_code else numeric)
        cells[name] = np.append(generator.integers(-11_000, 11_000, 50), knots[[0, 1, -1]])
    table, spec, builder = pa.table(cells), FeatureSpec(tuple(features)), GraphBuilder()
    name = add_encoded_inputs(builder, spec, is_standard=False)
    outputs = [helper.make_empty_tensor_value_info(name)]
    graph = helper.make_graph(builder.nodes, "inputs", builder.inputs, outputs, builder.constants)
    model = helper.make_model(graph, opset_imports=builder.list_opsets(), ir_version=IR_VERSION)
    (tmp_path / "inputs.onnx").write_bytes(model.SerializeToString())
    expected = encode_table(Scorer(create_basis_model(spec), ()), table)
    np.testing.assert_array_equal(run_onnx_outputs(tmp_path / "inputs.onnx", table)[name], expected)


def test_standard_graph_with_rules_runs_in_the_reference_evaluator(tmp_path):
    model, table = create_rule_model(tmp_path, 0, 50, public=TEXT_COLUMNS)
    export_onnx(model, path := tmp_path / "model.onnx", standard_operators=True)
    inputs = {
        name: table[name].fill_null("").to_numpy()[:20]
        if name in TEXT_COLUMNS
        else table[name].to_numpy()[:20].astype(np.float32)
        for name in model.feature_spec.column_names
    }
    (actual,) = ReferenceEvaluator(str(path)).run(None, inputs)
    np.testing.assert_allclose(actual, predict_table(model, table[:20]), atol=1e-5)


@pytest.mark.parametrize(("seed", "rule_count"), list(enumerate(RULE_COUNTS)))
def test_reason_is_the_fall_of_the_whole_score(tmp_path, seed, rule_count):
    model, table = create_rule_model(tmp_path, seed, rule_count)
    spec, scores = model.feature_spec, predict_table(model, table)
    falls = {}
    for name in spec.column_names:
        values = [spec.statistics.columns[name].typical_value] * len(table)
        changed = table.drop_columns(name).append_column(name, pa.array(values))
        falls[name] = scores - predict_table(model, changed)
    reasons = Predictor(model, reason_count=len(falls)).score_table(table)
    for rank, expected in enumerate(-np.sort(-np.array(list(falls.values())), axis=0), start=1):
        effects = reasons[f"reason_{rank}_effect"].fill_null(0).to_numpy()
        np.testing.assert_allclose(effects, expected.clip(0), atol=1e-4)
        for row, name in enumerate(reasons[f"reason_{rank}"].to_pylist()):
            assert name is None or abs(falls[name][row] - effects[row]) < 1e-4


def test_evaluation_and_alerts_use_the_rules(tmp_path, monkeypatch):
    model, table = create_rule_model(tmp_path, 0, 300)
    table, network = draw_table(1, 20_000), replace(model, ensemble=b"")
    labels = table["label"].to_numpy()
    scores, network_scores = predict_table(model, table), predict_table(network, table)
    metrics = compute_metrics(scores[labels], scores[~labels])
    difference = metrics.auc - compute_metrics(network_scores[labels], network_scores[~labels]).auc
    assert abs(difference) > 1e-3
    assert evaluate_model(model, table).all_rows.auc.value == pytest.approx(metrics.auc)
    monkeypatch.setattr(pa, "cpu_count", lambda: 3)
    assert evaluate_model(model, table, may_fork=True) == evaluate_model(model, table)
    comparison = compare_models(network, model, table).all_rows
    assert comparison.auc_difference.value == pytest.approx(difference)

    model, options = replace(model, metrics=metrics), {"false_positive_rate": 0.01}
    alerts = Predictor(model, **options).score_table(table)["alert"].to_numpy()
    assert alerts[~labels].mean() == pytest.approx(0.01, abs=2e-4)
    export_onnx(model, tmp_path / "model.onnx", **options)
    assert (run_onnx_outputs(tmp_path / "model.onnx", table)["alert"] != alerts).sum() <= 1


def test_baseline_scores_the_columns_that_only_rules_use(tmp_path):
    pq.write_table(table := draw_table(0), path := tmp_path / "holdout.parquet")
    job = JobSpec(holdout=str(path))
    model = create_basis_model(read_job_holdout(job, None).spec)
    model = add_random_rules(replace(model, weights=bytes(len(model.weights))), table, 200)
    labels, scores = table["label"].to_numpy(), predict_table(model, table)
    model = replace(model, metrics=compute_metrics(scores[labels], scores[~labels]))
    arguments = model.model_settings, model.feature_spec, model.weights
    assert "amount" not in list_used_columns(*arguments, NETWORK_ALONE)
    assert list_used_columns(*arguments, model.decode_rules()) == model.feature_spec.column_names
    holdout = read_job_holdout(job, None, promoted=model)
    actual = np.frombuffer(b"".join(score_baseline(job, model, holdout).chunks.values()), "f4")
    is_report = compute_report_mask(holdout, None, False)
    expected = np.concatenate([scores[is_report & labels], scores[is_report & ~labels]])
    np.testing.assert_array_equal(actual, expected)


def test_file_with_invalid_rules_is_refused(tmp_path):
    model, path = create_rule_model(tmp_path, 0, 10)[0], tmp_path / "model.safetensors"
    narrow = create_basis_model(FeatureSpec(model.feature_spec.features[:1]))
    for invalid in replace(narrow, ensemble=model.ensemble), replace(model, ensemble=b"rules"):
        save_model(invalid, path)
        with pytest.raises(FedaucError, match=r"model\.safetensors: the model's rules are invalid"):
            load_model(path)
    save_model(replace(model, ensemble=encode_ensemble(NETWORK_ALONE)), path)
    with safetensors.safe_open(path, "numpy") as file:
        metadata = file.metadata()
    tensors = safetensors.numpy.load_file(path)
    del tensors["fedauc/ensemble"]
    safetensors.numpy.save_file(tensors, path, metadata)
    with pytest.raises(FedaucError, match="fedauc/ensemble"):
        load_model(path)
