"""The local trees of an ONNX model, which onnxmltools converts."""

from onnx import TensorProto, helper

from fedauc.client.model_file import LocalTrees
from fedauc.client.onnx.graph import ML_DOMAIN, GraphBuilder
from fedauc.client.onnx.rules import add_row_sums, scale_scores
from fedauc.client.scoring.local_trees import LocalScorer, import_extra
from fedauc.data.features.spec import FeatureSpec


def add_local_trees(
    builder: GraphBuilder, trees: LocalTrees, spec: FeatureSpec, inputs: str, scores: str
) -> str:
    """`scores` are the shared model's. Return the float32 scores of the adapted one."""
    booster, tools = LocalScorer(trees, spec).booster, import_extra("onnxmltools")
    input_type = tools.convert.common.data_types.FloatTensorType([1, len(trees.columns)])
    graph = tools.convert_lightgbm(booster, initial_types=[("bins", input_type)]).graph
    (node,) = (node for node in graph.node if node.domain == ML_DOMAIN)
    attributes = {item.name: helper.get_attribute_value(item) for item in node.attribute}

    def add_row_sum(bins: str, _: list[int]) -> str:
        row = builder.add_node("Unsqueeze", builder.add_cast(bins), builder.add_integers([0]))
        total = builder.add_node(node.op_type, row, domain=ML_DOMAIN, **attributes)
        return builder.add_cast(builder.add_node("Squeeze", total), TensorProto.DOUBLE)

    scores = scale_scores(builder, scores, trees.shared_weight)
    return add_row_sums(builder, dict(enumerate(trees.columns)), add_row_sum, inputs, scores)
