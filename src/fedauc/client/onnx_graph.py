"""Collects the inputs, nodes and constants of an ONNX graph."""

from itertools import count
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike, DTypeLike
from onnx import TensorProto, helper, numpy_helper

OPSET_VERSION = 20  # The first with RegexFullMatch.
IR_VERSION = 9
ML_DOMAIN = "ai.onnx.ml"
RUNTIME_DOMAIN = "com.microsoft"  # The operators that ONNX Runtime adds to the standard.
_DOMAIN_VERSIONS = {"": OPSET_VERSION, ML_DOMAIN: 3, RUNTIME_DOMAIN: 1}


class GraphBuilder:
    def __init__(self) -> None:
        self.inputs: list[onnx.ValueInfoProto] = []
        self.nodes: list[onnx.NodeProto] = []
        self.constants: list[TensorProto] = []
        self._node_indexes = count()

    def add_input(self, column: str, element_type: int) -> None:
        self.inputs.append(helper.make_tensor_value_info(column, element_type, ["row_count"]))

    def stack_vectors(self, vectors: list[str]) -> str:
        """Return the matrix [len(vectors), row_count]."""
        shape = self.add_integers([len(vectors), -1])
        return self.add_node("Reshape", self.add_node("Concat", *vectors, axis=0), shape)

    def add_integers(self, value: ArrayLike) -> str:
        return self.add_constant(value, np.int64)

    def map_integers(self, value: str, mapping: dict[int, int], default: int = -1) -> str:
        return self.add_node(
            "LabelEncoder",
            value,
            domain=ML_DOMAIN,
            keys_int64s=list(mapping),
            values_int64s=list(mapping.values()),
            default_int64=default,
        )

    def replace_negative(self, value: str, replacement: str) -> str:
        is_negative = self.add_node("Less", value, self.add_integers(0))
        return self.add_node("Where", is_negative, replacement, value)

    def list_opsets(self) -> list[onnx.OperatorSetIdProto]:
        domains = sorted({node.domain for node in self.nodes})
        return [helper.make_opsetid(domain, _DOMAIN_VERSIONS[domain]) for domain in domains]

    def add_constant(self, value: ArrayLike, data_type: DTypeLike = np.float64) -> str:
        name = f"fedauc/constant_{len(self.constants)}"
        self.constants.append(numpy_helper.from_array(np.asarray(value, data_type), name))
        return name

    def add_node(self, operator: str, *inputs: str, **attributes: Any) -> str:
        name = f"fedauc/{operator}_{next(self._node_indexes)}"
        self.nodes.append(helper.make_node(operator, inputs, [name], **attributes))
        return name

    def add_cast(self, value: str, element_type: int = TensorProto.FLOAT) -> str:
        return self.add_node("Cast", value, to=element_type)
