"""Collects the inputs, nodes and constants of an ONNX graph."""

from collections.abc import Callable, Sequence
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
        self._name_indexes = count()
        self._domains = {""}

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
        domains = sorted(self._domains)
        return [helper.make_opsetid(domain, _DOMAIN_VERSIONS[domain]) for domain in domains]

    def add_constant(self, value: ArrayLike, data_type: DTypeLike = np.float64) -> str:
        name = f"fedauc/constant_{len(self.constants)}"
        self.constants.append(numpy_helper.from_array(np.asarray(value, data_type), name))
        return name

    def add_node(self, operator: str, *inputs: str, **attributes: Any) -> str:
        return self.add_outputs(operator, inputs, 1, **attributes)[0]

    def add_outputs(
        self, operator: str, inputs: Sequence[str], output_count: int, **attributes: Any
    ) -> list[str]:
        names = self._create_names(operator, output_count)
        self.nodes.append(helper.make_node(operator, inputs, names, **attributes))
        self._domains.add(self.nodes[-1].domain)
        return names

    def apply_operator(self, operator: str, *operands: str | int, **attributes: Any) -> str:
        """An `int` operand becomes an int64 constant."""
        names = (item if isinstance(item, str) else self.add_integers(item) for item in operands)
        return self.add_node(operator, *names, **attributes)

    def add_branches(
        self, condition: str, add_value: Callable[[], str], default: str, element_type: int
    ) -> str:
        """Return `default` unless `condition` holds. Only then do the nodes of `add_value` run."""
        branches = {
            "then_branch": lambda: [add_value()],
            "else_branch": lambda: [self.add_node("Identity", default)],
        }
        graphs = {
            key: self._create_subgraph(add, [], element_type, None) for key, add in branches.items()
        }
        return self.add_node("If", condition, **graphs)

    def scan_columns(
        self,
        add_step: Callable[..., list[str]],
        states: list[str],
        matrices: list[str],
        is_reversed: bool = False,
    ) -> list[str]:
        """`add_step` maps the states and int64 columns to new states and the results' columns."""
        input_types = [TensorProto.INT64] * (len(states) + len(matrices))
        body = self._create_subgraph(add_step, input_types, TensorProto.INT64, [None])

        # ONNX's reference evaluator scans only forwards, and only along the first axis.
        def order_rows(matrix: str) -> str:
            bounds = (self.add_integers([value]) for value in (-1, -(1 << 62), 0, -1))
            return self.add_node("Slice", matrix, *bounds) if is_reversed else matrix

        inputs = [order_rows(self.add_node("Transpose", matrix)) for matrix in matrices]
        outputs = self.add_outputs(
            "Scan", states + inputs, len(body.output), body=body, num_scan_inputs=len(matrices)
        )
        return [self.add_node("Transpose", order_rows(item)) for item in outputs[len(states) :]]

    def map_rows(self, add_value: Callable[[str], list[str]], matrix: str) -> str:
        """Return the vector of one float64 value per row of the float32 `matrix`."""
        body = self._create_subgraph(add_value, [TensorProto.FLOAT], TensorProto.DOUBLE, [])
        # A `Scan` needs at least one row.
        row_count = self.add_node("Shape", matrix, end=1)
        padding = self.apply_operator("Sub", 1, self.add_node("Sign", row_count))
        padding = self.add_node("Mul", padding, self.add_integers([0, 0, 1, 0]))
        matrix = self.add_node("Pad", matrix, padding)
        values = self.add_node("Scan", matrix, body=body, num_scan_inputs=1)
        return self.add_node("Slice", values, self.add_integers([0]), row_count)

    def fold_values(
        self, add_step: Callable[..., list[str]], states: list[str], values: str
    ) -> list[str]:
        """`add_step` maps the float64 state vectors and one of the int64 `values` to new states."""
        input_types = [TensorProto.DOUBLE] * len(states) + [TensorProto.INT64]
        body = self._create_subgraph(add_step, input_types, TensorProto.DOUBLE, [None])
        column = self.add_node("Unsqueeze", values, self.add_integers([1]))
        return self.add_outputs(
            "Scan", [*states, column], len(states), body=body, num_scan_inputs=1
        )

    def add_cast(self, value: str, element_type: int = TensorProto.FLOAT) -> str:
        return self.add_node("Cast", value, to=element_type)

    def _create_subgraph(
        self,
        add_nodes: Callable[..., list[str]],
        input_types: Sequence[int],
        output_type: int,
        output_shape: list[None] | None,
    ) -> onnx.GraphProto:
        """The inputs are vectors. ONNX Runtime 1.20 needs the output shapes of a `Scan`."""
        outer_nodes, self.nodes = self.nodes, []
        name, *names = self._create_names("subgraph", 1 + len(input_types))
        declare_value = helper.make_tensor_value_info
        inputs = [declare_value(*pair, [None]) for pair in zip(names, input_types, strict=True)]
        outputs = [declare_value(value, output_type, output_shape) for value in add_nodes(*names)]
        nodes, self.nodes = self.nodes, outer_nodes
        return helper.make_graph(nodes, name, inputs, outputs)

    def _create_names(self, prefix: str, name_count: int) -> list[str]:
        return [f"fedauc/{prefix}_{next(self._name_indexes)}" for _ in range(name_count)]
