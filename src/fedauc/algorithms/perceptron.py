"""The ReLU network that `hidden_sizes` selects."""

import math
from collections.abc import Sequence
from functools import cached_property
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import (
    BLOCK_ROW_COUNT,
    Dropout,
    FloatArray,
    LayerJacobian,
    Model,
    split_matrices,
)


class MultilayerPerceptron(Model):
    """A ReLU network. Layer i is `x @ layers.i.weight + layers.i.bias`; the last is linear."""

    def __init__(self, input_width: int, hidden_sizes: Sequence[int]) -> None:
        sizes = list(pairwise([input_width, *hidden_sizes, 1]))
        # The bias is the last row of its layer's matrix.
        self.matrix_shapes = [(inputs + 1, outputs) for inputs, outputs in sizes]
        self.parameter_count = sum(math.prod(shape) for shape in self.matrix_shapes)
        self.parameter_shapes: dict[str, tuple[int, ...]] = {}
        for index, (inputs, outputs) in enumerate(sizes):
            self.parameter_shapes[f"layers.{index}.weight"] = (inputs, outputs)
            self.parameter_shapes[f"layers.{index}.bias"] = (outputs,)

    @cached_property  # A model above `MAX_PARAMETER_COUNT` is refused before this is allocated.
    def input_indexes(self) -> NDArray[np.int64]:  # type: ignore[override]
        indexes = np.full(self.parameter_count, -1)
        first_layer = split_matrices(indexes, self.matrix_shapes)[0]
        first_layer[:-1] = np.arange(len(first_layer) - 1)[:, None]
        return indexes

    def initialize_weights(self, seed: int) -> FloatArray:
        generator = np.random.default_rng(seed)
        weights = np.zeros(self.parameter_count, np.float32)
        for layer in split_matrices(weights, self.matrix_shapes):
            layer[:-1] = generator.normal(0, len(layer) ** -0.5, layer[:-1].shape)
        return weights

    def compute_scores(self, weights: FloatArray, rows: FloatArray) -> FloatArray:
        layers = split_matrices(weights, self.matrix_shapes)
        block_row_count = min(len(rows), BLOCK_ROW_COUNT)
        # max(x + b, 0) = max(x, -b) + b, and the last term moves into the next layer's bias. With
        # -b repeated for each row, the bias and the ReLU are one contiguous pass.
        bias, floors = layers[0][-1], []
        for layer in layers[1:]:
            floors.append(np.tile(-bias, (block_row_count, 1)))
            bias = bias @ layer[:-1] + layer[-1]
        scores = np.empty(len(rows), np.float32)
        for start in range(0, len(rows), BLOCK_ROW_COUNT):
            values = rows[start : start + BLOCK_ROW_COUNT]
            for layer, floor in zip(layers, floors, strict=False):
                values = values @ layer[:-1]
                np.maximum(values, floor[: len(values)], out=values)
            np.matmul(values, layers[-1][:-1, 0], out=scores[start : start + len(values)])
        scores += bias
        return scores

    def compute_jacobian(
        self, weights: FloatArray, rows: FloatArray, get_dropout: Dropout | None = None
    ) -> LayerJacobian:
        layers = split_matrices(weights, self.matrix_shapes)
        inputs = [np.ones((len(layer), len(rows)), np.float32) for layer in layers]
        inputs[0][:-1] = rows.T
        for layer, (values, output) in zip(layers, pairwise(inputs), strict=False):
            np.maximum(layer.T @ values, 0, out=output[:-1])
        slopes = [(values[:-1] > 0).astype(np.float32) for values in inputs[1:]]
        if get_dropout and slopes:
            factors = get_dropout(*slopes[-1].shape)
            inputs[-1][:-1] *= factors
            slopes[-1] *= factors
        deltas = [np.ones((1, len(rows)), np.float32)]
        for layer, slope in zip(layers[:0:-1], slopes[::-1], strict=True):
            deltas.insert(0, layer[:-1] @ deltas[0] * slope)
        return LayerJacobian(layers[-1][:, 0] @ inputs[-1], inputs, deltas)
