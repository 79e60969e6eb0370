"""The network of an ONNX model: from encoded inputs to scores."""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray
from onnx import TensorProto

from fedauc.algorithms.lookup import LOOKUP_SCALE, LookupModel
from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.network import COSINE_OFFSET, COSINE_TERMS, SQUARE_SCALE, BasisNetwork
from fedauc.client.model_file import TrainedModel
from fedauc.client.onnx.graph import GraphBuilder
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT


def add_network(
    builder: GraphBuilder, model: TrainedModel, inputs: str, allowed_modules: Collection[str]
) -> str:
    """Return the float32 scores of the encoded `inputs`."""
    network = model.create_network(allowed_modules)
    parameters = model.split_weights(network)
    if not isinstance(network, LookupModel):
        return _add_dense_network(builder, model, network, parameters, inputs)
    terms = _add_lookup(builder, network, parameters.pop(network.table_name), inputs)
    scores = _add_dense_network(builder, model, network.network, parameters, inputs)
    scores = builder.add_node("Reshape", scores, builder.add_constant([-1, 1], np.int64))
    return builder.add_node("Add", scores, terms)


def _add_lookup(builder: GraphBuilder, network: LookupModel, table: FloatArray, inputs: str) -> str:
    add_node, add_constant = builder.add_node, builder.add_constant
    indexes = add_node("Gather", inputs, add_constant(network.inputs, np.int64), axis=1)
    indexes = add_node("Div", indexes, add_constant(LOOKUP_INPUT_UNIT, np.float32))
    indexes = builder.add_cast(indexes, TensorProto.INT64)
    indexes = add_node("Add", indexes, add_constant(network.offsets, np.int64))
    terms = add_node("Gather", add_constant(LOOKUP_SCALE * table.ravel(), np.float32), indexes)
    return add_node("ReduceSum", terms, add_constant([1], np.int64))


def _add_dense_network(
    builder: GraphBuilder,
    model: TrainedModel,
    network: Model,
    parameters: dict[str, FloatArray],
    inputs: str,
) -> str:
    if isinstance(network, BasisNetwork):
        return _add_basis_network(builder, network, parameters, inputs)
    if model.model_settings.module is None:
        return _add_perceptron(builder, list(parameters.values()), inputs)
    from fedauc.client.onnx.module import add_torch_module  # PyTorch is optional.

    return add_torch_module(builder, network, parameters, model.feature_spec, inputs)


def _add_basis_network(
    builder: GraphBuilder,
    network: BasisNetwork,
    parameters: dict[str, FloatArray],
    inputs: str,
) -> str:
    add_node = builder.add_node

    def apply_constant(operator: str, value: str, constant: float | FloatArray) -> str:
        return add_node(operator, value, builder.add_constant(constant))

    def gather_inputs(terms: NDArray[np.intp]) -> str:
        values = add_node(
            "Gather", inputs, builder.add_integers(network.term_inputs[terms]), axis=1
        )
        return builder.add_cast(values, TensorProto.DOUBLE)

    is_used = parameters["hidden.weight"].any(axis=1) | parameters["skip.weight"].any(axis=1)
    terms = np.union1d(np.flatnonzero(is_used), 0)  # ONNX Runtime cannot multiply empty matrices.
    linear, squared, periodic = np.split(terms, network.term_orders[terms].searchsorted([1, 2]))
    scales = network.input_scales[network.term_inputs[linear]]
    parts, values = [apply_constant("Mul", gather_inputs(linear), scales)], gather_inputs(squared)
    squares = apply_constant("Sub", add_node("Mul", values, values), 1)
    parts.append(apply_constant("Mul", squares, SQUARE_SCALE))
    amplitudes, frequencies = np.array(COSINE_TERMS, np.float32)[
        network.term_orders[periodic] - 2
    ].T
    angles = apply_constant("Add", gather_inputs(periodic), COSINE_OFFSET)
    angles = builder.add_cast(apply_constant("Mul", angles, frequencies))
    cosines = builder.add_cast(add_node("Cos", angles), TensorProto.DOUBLE)
    embedding = add_node("Concat", *parts, apply_constant("Mul", cosines, amplitudes), axis=1)

    units = apply_constant("MatMul", embedding, parameters["hidden.weight"][terms])
    units = apply_constant("Add", units, parameters["hidden.bias"])
    units = add_node(
        "Div", units, apply_constant("Add", add_node("Exp", add_node("Neg", units)), 1)
    )
    logits = apply_constant("MatMul", embedding, parameters["skip.weight"][terms])
    logits = apply_constant("Add", logits, parameters["output.bias"])
    logits = add_node("Add", logits, apply_constant("MatMul", units, parameters["output.weight"]))

    def gather_logits(outputs: slice) -> str:
        indexes = builder.add_constant(np.arange(outputs.start, outputs.stop), np.int64)
        return add_node("Gather", logits, indexes, axis=1)

    score, axis = gather_logits(slice(0, 1)), builder.add_constant([1], np.int64)
    for outputs, sign in network.heads:
        head = add_node("ReduceLogSumExp", gather_logits(outputs), axis)
        head = apply_constant("Sub", head, np.log(outputs.stop - outputs.start))
        score = add_node("Add" if sign > 0 else "Sub", score, head)
    return builder.add_cast(score)


def _add_perceptron(builder: GraphBuilder, parameters: list[FloatArray], inputs: str) -> str:
    value = builder.add_cast(inputs, TensorProto.DOUBLE)
    for index in range(0, len(parameters), 2):
        if index:
            value = builder.add_node("Relu", value)
        value = builder.add_node("MatMul", value, builder.add_constant(parameters[index]))
        value = builder.add_node("Add", value, builder.add_constant(parameters[index + 1]))
    return builder.add_cast(value)
