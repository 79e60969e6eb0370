"""Runs the arithmetic of a module's float32 graph in float64, as `predict` runs the module.

Invariant: every value keeps its name and its type, so a node that is not widened is unchanged.
"""

import onnx
from onnx import TensorProto, helper

# ONNX Runtime 1.20 has float64 kernels for these, and fuses none into a float32 kernel.
_WIDE_OPERATORS = frozenset(
    {
        *("Abs", "Add", "Div", "Exp", "Log", "Max", "Min", "Mul", "Neg", "Relu", "Sqrt", "Sub"),
        *("Gemm", "MatMul", "ReduceMax", "ReduceMean", "ReduceMin", "ReduceSum", "Softmax", "Tanh"),
        *("Concat", "Expand", "Gather", "Identity", "Reshape", "Slice", "Split", "Squeeze"),
        *("Transpose", "Unsqueeze", "BatchNormalization", "LayerNormalization", "Flatten"),
        *("Einsum", "LogSoftmax", "ReduceL2", "ReduceLogSumExp", "Sum"),
    }
)


def widen_graph(model: onnx.ModelProto) -> None:
    graph = onnx.shape_inference.infer_shapes(model).graph
    values = [*graph.input, *graph.value_info, *graph.output]
    floats = {v.name for v in values if v.type.tensor_type.elem_type == TensorProto.FLOAT}
    floats |= {tensor.name for tensor in graph.initializer if tensor.data_type == TensorProto.FLOAT}
    nodes = []
    wide_names: set[str] = set()
    for node in graph.node:
        if node.op_type not in _WIDE_OPERATORS or not floats.issuperset(
            [*node.input[:1], *node.output]
        ):
            nodes.append(node)
            continue
        for name in sorted(floats.intersection(node.input) - wide_names):
            nodes.append(helper.make_node("Cast", [name], [f"{name}/wide"], to=TensorProto.DOUBLE))
        outputs = list(node.output)
        wide_names |= floats.intersection([*node.input, *outputs])
        node.input[:] = [f"{name}/wide" if name in floats else name for name in node.input]
        node.output[:] = [f"{name}/wide" for name in outputs]
        nodes.append(node)
        nodes += [
            helper.make_node("Cast", [f"{name}/wide"], [name], to=TensorProto.FLOAT)
            for name in outputs
        ]
    model.graph.CopyFrom(
        helper.make_graph(nodes, graph.name, graph.input, graph.output, graph.initializer)
    )
