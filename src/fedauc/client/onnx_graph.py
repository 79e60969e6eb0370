"""Collects the inputs, nodes and constants of an ONNX graph."""

from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike, DTypeLike
from onnx import TensorProto, helper, numpy_helper

OPSET_VERSION = 20  # The first with RegexFullMatch.
ML_OPSET_VERSION = 3
IR_VERSION = 9
ML_DOMAIN = "ai.onnx.ml"


class GraphBuilder:
    def __init__(self) -> None:
        self.inputs: list[onnx.ValueInfoProto] = []
        self.nodes: list[onnx.NodeProto] = []
        self.constants: list[TensorProto] = []

    def add_input(self, column: str, element_type: int) -> str:
        """Declare the input and return it as a [row_count, 1] matrix."""
        self.inputs.append(helper.make_tensor_value_info(column, element_type, ["row_count"]))
        return self.add_node("Unsqueeze", column, self.add_constant([1], np.int64))

    def add_constant(self, value: ArrayLike, data_type: DTypeLike = np.float64) -> str:
        name = f"fedauc/constant_{len(self.constants)}"
        self.constants.append(numpy_helper.from_array(np.asarray(value, data_type), name))
        return name

    def add_node(self, operator: str, *inputs: str, **attributes: Any) -> str:
        name = f"fedauc/{operator}_{len(self.nodes)}"
        self.nodes.append(helper.make_node(operator, inputs, [name], **attributes))
        return name

    def add_cast(self, value: str, element_type: int = TensorProto.FLOAT) -> str:
        return self.add_node("Cast", value, to=element_type)
