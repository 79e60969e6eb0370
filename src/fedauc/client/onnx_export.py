"""Exports a model as an ONNX graph that takes raw columns and returns the scores of `predict`."""

from collections.abc import Collection
from pathlib import Path

import numpy as np
import onnx
from onnx import TensorProto, helper

from fedauc.client.model_file import TrainedModel
from fedauc.client.onnx_graph import (
    IR_VERSION,
    ML_DOMAIN,
    ML_OPSET_VERSION,
    OPSET_VERSION,
    GraphBuilder,
)
from fedauc.client.onnx_inputs import add_encoded_inputs
from fedauc.client.onnx_network import add_network
from fedauc.files import replace_file


def export_onnx(
    model: TrainedModel, path: str | Path, allowed_modules: Collection[str] = ()
) -> None:
    builder = GraphBuilder()
    inputs = add_encoded_inputs(builder, model.feature_spec)
    scores = add_network(builder, model, inputs, allowed_modules)

    output_name = "score"
    while output_name in model.feature_spec.column_names:
        output_name += "_"
    flat_shape = builder.add_constant([-1], np.int64)
    builder.nodes.append(helper.make_node("Reshape", [scores, flat_shape], [output_name]))
    output = helper.make_tensor_value_info(output_name, TensorProto.FLOAT, ["row_count"])
    exported = helper.make_model(
        helper.make_graph(builder.nodes, "fedauc", builder.inputs, [output], builder.constants),
        opset_imports=[
            helper.make_opsetid("", OPSET_VERSION),
            helper.make_opsetid(ML_DOMAIN, ML_OPSET_VERSION),
        ],
        ir_version=IR_VERSION,
        producer_name="fedauc",
        model_version=model.version,
    )
    helper.set_model_props(exported, {"job_name": model.job_name})
    onnx.checker.check_model(exported)
    with replace_file(Path(path)) as temporary_path:
        temporary_path.write_bytes(exported.SerializeToString())
