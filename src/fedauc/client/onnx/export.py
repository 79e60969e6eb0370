"""Exports a model as an ONNX graph that takes raw columns and returns the scores of `predict`."""

from collections.abc import Collection
from pathlib import Path

import msgspec
import numpy as np
import onnx
from onnx import TensorProto, helper

from fedauc.algorithms.calibration import Calibration
from fedauc.client.model_file import ModelFileError, TrainedModel, write_model_file
from fedauc.client.onnx.flags import add_flag_check
from fedauc.client.onnx.graph import IR_VERSION, GraphBuilder
from fedauc.client.onnx.inputs import add_encoded_inputs
from fedauc.client.onnx.network import add_network
from fedauc.client.onnx.rules import add_ensemble
from fedauc.client.scoring.expected_loss import ExpectedLoss
from fedauc.data.features.spec import normalize_column_name


def export_onnx(
    model: TrainedModel,
    path: str | Path,
    allowed_modules: Collection[str] = (),
    *,
    false_positive_rate: float | None = None,
    fraud_rate: float | None = None,
    amount_column: str | None = None,
    standard_operators: bool = False,
) -> None:
    """`false_positive_rate` adds the output `alert`, and `fraud_rate` adds `probability`.

    `amount_column` adds `expected_loss`, on which `alert` then depends.

    With `standard_operators`, the graph needs no operator of ONNX Runtime. The model must then list
    every text that has a weight.
    """
    builder = GraphBuilder()
    inputs = add_encoded_inputs(builder, model.feature_spec, standard_operators)
    shared, shared_inputs = model.get_shared_model(), inputs
    if model.adaptation:
        bounds = map(builder.add_integers, ([0], [shared.feature_spec.input_width], [1]))
        shared_inputs = builder.add_node("Slice", inputs, *bounds)
    scores = add_network(builder, shared, shared_inputs, allowed_modules)
    if ensemble := model.decode_rules():
        scores = add_ensemble(builder, ensemble, inputs, scores)
    if model.adaptation and model.adaptation.trees:
        from fedauc.client.onnx.local_trees import add_local_trees

        scores = add_local_trees(
            builder, model.adaptation.trees, model.feature_spec, inputs, scores
        )
    scores = ranks = add_flag_check(builder, model.feature_spec, scores)
    values = {"score": (scores, TensorProto.FLOAT)}
    properties: dict[str, object] = {}
    if model.metrics and model.metrics.calibration:
        properties.update(thresholds=model.metrics.thresholds, calibration=model.get_calibration())
    loss = ExpectedLoss(model, amount_column, fraud_rate) if amount_column else None
    if loss and amount_column:
        probabilities = _add_probabilities(
            builder, scores, model.get_calibration(), loss.fraud_rate
        )
        ranks = builder.add_node("Mul", probabilities, _add_amounts(builder, amount_column))
        values["expected_loss"] = ranks, TensorProto.FLOAT
        properties.update(loss_thresholds=loss.thresholds, fraud_rate=float(loss.fraud_rate))
    if false_positive_rate is not None:
        score = (loss or model).get_threshold(false_positive_rate)
        alerts = builder.add_node("Greater", ranks, builder.add_constant(score, np.float32))
        values["alert"] = alerts, TensorProto.BOOL
        properties["false_positive_rate"] = float(false_positive_rate)
    if fraud_rate is not None:
        probabilities = _add_probabilities(builder, scores, model.get_calibration(), fraud_rate)
        values["probability"] = probabilities, TensorProto.FLOAT
        properties["fraud_rate"] = float(fraud_rate)

    outputs, flat_shape = [], builder.add_constant([-1], np.int64)
    for name, (value, element_type) in values.items():
        while any(item.name == name for item in builder.inputs):
            name += "_"
        builder.nodes.append(helper.make_node("Reshape", [value, flat_shape], [name]))
        outputs.append(helper.make_tensor_value_info(name, element_type, ["row_count"]))
    exported = helper.make_model(
        helper.make_graph(builder.nodes, "fedauc", builder.inputs, outputs, builder.constants),
        opset_imports=builder.list_opsets(),
        ir_version=IR_VERSION,
        producer_name="fedauc",
        model_version=model.version,
    )
    texts = {key: msgspec.json.encode(value).decode() for key, value in properties.items()}
    helper.set_model_props(exported, {"job_name": model.job_name, **texts})
    onnx.checker.check_model(exported)
    write_model_file(path, exported.SerializeToString())


def _add_amounts(builder: GraphBuilder, column: str) -> str:
    """Return [row_count, 1], with 0 for a missing or negative amount."""
    inputs = {normalize_column_name(item.name): item for item in builder.inputs}
    if not (known := inputs.get(normalize_column_name(column))):
        builder.add_input(column, TensorProto.FLOAT)
    elif known.type.tensor_type.elem_type != TensorProto.FLOAT:
        raise ModelFileError(f"--amount-column {column!r} is a text column of the model")
    amounts = builder.add_node(
        "Unsqueeze", known.name if known else column, builder.add_integers([1])
    )
    zero = builder.add_constant(0, np.float32)
    return builder.add_node("Where", builder.add_node("Greater", amounts, zero), amounts, zero)


def _add_probabilities(
    builder: GraphBuilder, scores: str, calibration: Calibration, fraud_rate: float
) -> str:
    """The log odds are their first value plus one ramp per segment of the calibration."""
    add_node, add_constant = builder.add_node, builder.add_constant
    # A last, flat segment keeps the graph valid for a calibration with one knot.
    widths = np.append(np.diff(calibration.scores), 1)
    log_odds = calibration.compute_log_odds(fraud_rate)
    ramps = add_node("Reshape", scores, add_constant([-1, 1], np.int64))
    ramps = builder.add_cast(ramps, TensorProto.DOUBLE)
    ramps = add_node("Sub", ramps, add_constant(calibration.scores))
    ramps = add_node("Div", ramps, add_constant(widths))
    ramps = add_node("Clip", ramps, add_constant(0), add_constant(1))
    rise = add_node("MatMul", ramps, add_constant(np.diff(log_odds, append=log_odds[-1])[:, None]))
    # ONNX Runtime's Sigmoid has an absolute error that exceeds small probabilities.
    inverse_odds = add_node("Exp", add_node("Sub", add_constant(-log_odds[0]), rise))
    return builder.add_cast(add_node("Reciprocal", add_node("Add", inverse_odds, add_constant(1))))
