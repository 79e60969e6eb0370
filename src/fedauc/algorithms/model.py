"""Scoring models over one flat float32 weight vector.

A model holds no weights, so every role can share one instance across versions. Training sees a
model only through its scores and the gradient of a weighted sum of scores.
"""

import importlib.util
import math
from collections.abc import Callable, Sequence
from itertools import pairwise
from typing import Annotated, Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.errors import FedaucError

FloatArray = NDArray[np.float32]
Dropout = Callable[[int, int], FloatArray]  # Random factors of mean 1, with the given shape.
# An update holds two 16-bit gradients and its scores, and must fit in a message of 4 MiB.
MAX_PARAMETER_COUNT = 2**18
BLOCK_ROW_COUNT = 512  # A block's activations stay in the L2 cache.


class ModelError(FedaucError):
    """The model settings do not describe a usable model."""


class ModelSettings(msgspec.Struct, frozen=True, kw_only=True):
    hidden_sizes: Annotated[
        tuple[Annotated[int, msgspec.Meta(ge=1, le=4096)], ...], msgspec.Meta(max_length=8)
    ] = (64, 64)
    # "package.module:factory", where factory(input_width) returns a torch.nn.Module.
    module: Annotated[str, msgspec.Meta(pattern=r"^[\w.]+:\w+$", max_length=200)] | None = None


class Model(Protocol):
    parameter_count: int
    parameter_shapes: dict[str, tuple[int, ...]]  # In the order of the weight vector.
    matrix_shapes: list[tuple[int, int]]  # The same vector as matrices, for preconditioning.

    def initialize_weights(self, seed: int) -> FloatArray: ...

    def compute_scores(self, weights: FloatArray, rows: FloatArray) -> FloatArray:
        """Return one score per row."""

    def compute_gradient(
        self,
        weights: FloatArray,
        rows: FloatArray,
        compute_coefficients: Callable[[FloatArray], FloatArray],
        get_dropout: Dropout | None = None,
    ) -> tuple[FloatArray, FloatArray]:
        """Return `scores` and the sum over rows of `compute_coefficients(scores) * grad score`.

        `get_dropout` multiplies the input of the output layer, if there is a hidden layer.
        """


def split_matrices(vector: FloatArray, shapes: Sequence[tuple[int, int]]) -> list[FloatArray]:
    """Return consecutive views of `vector` with the given `shapes`."""
    matrices, start = [], 0
    for shape in shapes:
        end = start + shape[0] * shape[1]
        matrices.append(vector[start:end].reshape(shape))
        start = end
    return matrices


class MultilayerPerceptron:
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

    def compute_gradient(
        self,
        weights: FloatArray,
        rows: FloatArray,
        compute_coefficients: Callable[[FloatArray], FloatArray],
        get_dropout: Dropout | None = None,
    ) -> tuple[FloatArray, FloatArray]:
        layers = split_matrices(weights, self.matrix_shapes)
        activations = _compute_activations(layers, rows)
        output_weights = layers[-1][:-1, 0]
        dropout = get_dropout(*activations[-1].shape) if get_dropout and len(layers) > 1 else 1
        hidden = activations[-1] * dropout
        scores = hidden @ output_weights + layers[-1][-1]
        coefficients = compute_coefficients(scores)
        gradient = np.empty(self.parameter_count, np.float32)
        layer_gradients = split_matrices(gradient, self.matrix_shapes)
        np.matmul(coefficients, hidden, out=layer_gradients[-1][:-1, 0])
        gradient[-1] = coefficients.sum()
        delta = np.multiply(dropout, output_weights, out=hidden)
        delta *= coefficients[:, None]
        ones = np.ones(len(rows), np.float32)
        for index in reversed(range(len(layers) - 1)):
            delta *= activations[index + 1] > 0
            np.matmul(activations[index].T, delta, out=layer_gradients[index][:-1])
            np.matmul(ones, delta, out=layer_gradients[index][-1])
            if index > 0:
                delta = delta @ layers[index][:-1].T
        return scores, gradient


def _compute_activations(layers: Sequence[FloatArray], rows: FloatArray) -> list[FloatArray]:
    """Return each layer's input."""
    activations = [rows]
    for layer in layers[:-1]:
        output = activations[-1] @ layer[:-1]
        output += layer[-1]
        activations.append(np.maximum(output, 0, out=output))
    return activations


def create_model(settings: ModelSettings, input_width: int) -> Model:
    """Return the model of `settings`. This imports `settings.module`, if one is named."""
    model: Model
    if settings.module is None:
        model = MultilayerPerceptron(input_width, settings.hidden_sizes)
    elif importlib.util.find_spec("torch") is None:
        raise ModelError(f"model.module {settings.module} needs PyTorch; install fedauc[torch]")
    else:
        from fedauc.algorithms.torch_model import TorchModel

        model = TorchModel(settings.module, input_width)
    if model.parameter_count > MAX_PARAMETER_COUNT:
        raise ModelError(
            f"the model has {model.parameter_count:,} parameters; "
            f"the limit is {MAX_PARAMETER_COUNT:,}"
        )
    return model
