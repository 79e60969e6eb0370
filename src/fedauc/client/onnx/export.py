"""Exports a model as an ONNX graph that takes raw columns and returns the scores of `predict`."""

from collections.abc import Collection
from pathlib import Path

import msgspec
import numpy as np
import onnx
from onnx import TensorProto, helper

from fedauc.algorithms.calibration import Calibration
from fedauc.client.model_file import TrainedModel, write_model_file
from fedauc.client.onnx.flags import add_flag_check
from fedauc.client.onnx.graph import IR_VERSION, GraphBuilder
from fedauc.client.onnx.inputs import add_encoded_inputs
from fedauc.client.onnx.network import add_network
from fedauc.client.onnx.rules import add_ensemble


def export_onnx(
    model: TrainedModel,
    path: str | Path,
    allowed_modules: Collection[str] = (),
    *,
    false_positive_rate: float | None = None,
    fraud_rate: float | None = None,
    standard_operators: bool = False,
) -> None:
    """`false_positive_rate` adds the output `alert`, and `fraud_rate` adds `probability`.

    With `standard_operators`, the graph needs no operator of ONNX Runtime. The model must then list
    every text that has a weight.
    """
    builder = GraphBuilder()
    inputs = add_encoded_inputs(builder, model.feature_spec, standard_operators)
    scores = add_network(builder, model, inputs, allowed_modules)
    if ensemble := model.decode_rules():
        scores = add_ensemble(builder, ensemble, inputs, scores)
    scores = add_flag_check(builder, model.feature_spec, scores)
    values = {"score": (scores, TensorProto.FLOAT)}
    properties: dict[str, object] = {}
    if model.metrics and model.metrics.calibration:
        properties.update(thresholds=model.metrics.thresholds, calibration=model.get_calibration())
    if false_positive_rate is not None:
        threshold = builder.add_constant(model.get_threshold(false_positive_rate), np.float32)
        values["alert"] = builder.add_node("Greater", scores, threshold), TensorProto.BOOL
        properties["false_positive_rate"] = float(false_positive_rate)
    if fraud_rate is not None:
        probabilities = _add_probabilities(builder, scores, model.get_calibration(), fraud_rate)
        values["probability"] = probabilities, TensorProto.FLOAT
        properties["fraud_rate"] = float(fraud_rate)

    outputs, flat_shape = [], builder.add_constant([-1], np.int64)
    for name, (value, element_type) in values.items():
        while name in model.feature_spec.column_names:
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
