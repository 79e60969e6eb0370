"""Makes an ONNX graph fail for the batches that `FlagCheck` refuses.

ONNX has no assertion. But an index out of bounds is an error, whose message has the node's name.
"""

import numpy as np
from onnx import TensorProto

from fedauc.client.onnx.graph import GraphBuilder
from fedauc.data.encoding.flag_check import AMBIGUOUS_FLAG_REASON, list_flag_columns
from fedauc.data.features.spec import FeatureSpec


def add_flag_check(builder: GraphBuilder, spec: FeatureSpec, scores: str) -> str:
    """Return `scores` as a value that depends on the check, so that no optimizer removes it."""
    columns = list_flag_columns(spec)
    if not columns:
        return scores
    add_node, flags = builder.add_node, builder.stack_vectors(columns)

    def find_value(value: int) -> str:
        """Return 1 for each column that has `value`, and 0 for the others."""
        is_equal = add_node("Equal", flags, builder.add_constant(value, np.float32))
        counts = add_node("ReduceSum", builder.add_cast(is_equal), builder.add_integers([1]))
        return add_node("Sign", counts)

    is_refused = builder.add_cast(
        add_node("Greater", find_value(-1), find_value(1)), TensorProto.INT64
    )
    indexes = builder.add_outputs("Split", [is_refused], len(columns), num_outputs=len(columns))
    zero = builder.add_constant([0], np.float32)
    zeros = [
        add_node("Gather", zero, index, name=f"column {column!r} has -1: {AMBIGUOUS_FLAG_REASON}")
        for column, index in zip(columns, indexes, strict=True)
    ]
    total = add_node("ReduceSum", add_node("Concat", *zeros, axis=0), keepdims=0)
    return add_node("Add", scores, total)
