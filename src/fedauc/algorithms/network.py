"""The default model: basis functions, one SiLU layer, a skip path and log-sum-exp heads.

    e = [x * input_scales, basis functions of the continuous inputs]
    z = silu(e @ hidden.weight + hidden.bias) @ output.weight + e @ skip.weight + output.bias
    score = z[0] + the sum over heads of sign * log(mean(exp(z[head])))

A head scores a row by the best matching of several patterns: of fraud, or with the sign -1, of
legitimate rows. The score is nearly linear in most weights, so a Gauss-Newton step predicts it
well. See journal/decisions/gauss-newton.md.
"""

import copy
import math
from collections.abc import Callable, Sequence
from functools import cached_property
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import (
    BLOCK_ROW_COUNT,
    MIN_PARALLEL_PARAMETER_COUNT,
    PARALLEL_BLOCK_PRODUCT_COUNT,
    Dropout,
    FloatArray,
    LayerJacobian,
    Model,
    ModelError,
    ModelSettings,
    ScoreFunction,
    split_matrices,
)
from fedauc.algorithms.parallel import has_threads, map_in_parallel
from fedauc.data.features.spec import FeatureSpec, compute_basis_count, get_continuous_feature

# Stored models depend on the constants of this group.
INDICATOR_SCALE = 2.0
SQUARE_SCALE = 0.4  # The first basis function is SQUARE_SCALE * (x^2 - 1).
COSINE_OFFSET = 3.0  # The others are amplitude * cos(frequency * (x + COSINE_OFFSET)).
COSINE_TERMS = tuple((1.25 / order, (order + 1) * math.pi / 6) for order in (2, 3, 4))

_INITIAL_BASIS_SCALE = 0.2
_INITIAL_OUTPUT_SCALE = 0.85
# An operation with a Python number takes twice as long on a small batch as one with an array.
_ZERO, _HALF, _ONE = (np.array(value, np.float32) for value in (0, 0.5, 1))
_MIN_EXPONENT = np.array(-25, np.float32)  # Avoids subnormal numbers, which are slow.

Terms = NDArray[np.intp]  # Ascending indexes into the full embedding e.


def list_continuous_inputs(spec: FeatureSpec) -> tuple[int, ...]:
    """Return the indexes of the inputs that interpolate between more than two knots.

    An index is repeated `min_basis_count` times after its first occurrence.
    """
    indexes, start = [], 0
    for feature in spec.features:
        if numeric := get_continuous_feature(feature):
            indexes += [start] * (1 + numeric.min_basis_count)
        start += feature.width
    return tuple(indexes)


class BasisNetwork(Model):
    """Activations have one column per table row, so that a head reduces contiguous arrays."""

    def __init__(
        self, settings: ModelSettings, input_width: int, continuous_inputs: Sequence[int]
    ) -> None:
        """`continuous_inputs` is the result of `list_continuous_inputs`."""
        inputs, occurrences = np.unique(np.array(continuous_inputs, np.int64), return_counts=True)
        self.continuous_inputs = inputs
        self.input_scales = np.full(input_width, INDICATOR_SCALE, np.float32)
        self.input_scales[self.continuous_inputs] = 1
        self.basis_count = compute_basis_count(input_width, len(inputs))
        counts = np.maximum(occurrences - 1, self.basis_count)
        groups = [np.arange(input_width)]
        groups += [inputs[counts > order] for order in range(1 + len(COSINE_TERMS))]
        size, end = settings.head_size, 1 + settings.head_count * settings.head_size
        output_count = end + settings.negative_head_size
        self.heads = [(slice(start, start + size), 1) for start in range(1, end, size)]
        self.heads.append((slice(end, output_count), -1))
        self._head_signs = np.array([[sign] for _, sign in self.heads], np.float32)
        sizes = [[outputs.stop - outputs.start] for outputs, _ in self.heads]
        self._head_sizes = np.array(sizes, np.float32)
        self._unit_count, self._output_count = settings.unit_count, output_count
        orders = np.repeat(np.arange(len(groups)), list(map(len, groups)))
        self._set_terms(np.concatenate(groups), orders)

    def select_terms(self, terms: Terms) -> "BasisNetwork":
        """Return the network whose embedding has only `terms`."""
        if len(terms) and terms[-1] >= len(self.term_inputs):
            raise ModelError(f"term {terms[-1]} exceeds the model's {len(self.term_inputs)} terms")
        network = copy.copy(self)
        vars(network).pop("input_indexes", None)
        network._set_terms(self.term_inputs[terms], self.term_orders[terms])
        network.used_inputs = np.flatnonzero(np.bincount(network.term_inputs))
        return network

    @cached_property
    def input_indexes(self) -> NDArray[np.int64]:  # type: ignore[override]
        indexes, width = np.full(self.parameter_count, -1), len(self.term_inputs)
        for matrix in split_matrices(indexes, self.matrix_shapes):
            matrix[-1 - width : -1] = np.arange(width)[:, None]
        return indexes

    def list_term_coordinates(self) -> NDArray[np.intp]:
        """Return indexes into the weights: one row per term, and a last row for the biases."""
        hidden, output = split_matrices(np.arange(self.parameter_count), self.matrix_shapes)
        return np.hstack([hidden, output[self._unit_count :]])

    def find_used_terms(self, weights: FloatArray) -> Terms:
        """Return the terms that have a nonzero weight."""
        hidden, output = split_matrices(weights != 0, self.matrix_shapes)
        return np.flatnonzero(hidden[:-1].any(axis=1) | output[self._unit_count : -1].any(axis=1))

    def compute_embedding(self, rows: FloatArray) -> FloatArray:
        """Return one row per term, and a last row of ones."""
        embedding = np.empty((len(self.term_inputs) + 1, len(rows)), np.float32)
        self._embed_rows(rows, embedding)
        return embedding

    def initialize_weights(self, seed: int) -> FloatArray:
        generator, input_width = np.random.default_rng(seed), self._square_start
        weights = np.zeros(self.parameter_count, np.float32)
        hidden, output = split_matrices(weights, self.matrix_shapes)
        continuous_count = np.isin(self.term_inputs[:input_width], self.continuous_inputs).sum()
        # About the square root of the indicator count is nonzero in one row.
        active_count = math.sqrt(input_width - continuous_count)
        input_norm = math.sqrt(continuous_count + INDICATOR_SCALE**2 * active_count) or 1
        hidden[:-1] = generator.normal(0, 1 / input_norm, hidden[:-1].shape)
        hidden[input_width:] *= _INITIAL_BASIS_SCALE
        linear = output[: self._unit_count + input_width]
        linear[:] = generator.normal(0, _INITIAL_OUTPUT_SCALE / len(output) ** 0.5, linear.shape)
        return weights

    def compute_scores(self, weights: FloatArray, rows: FloatArray) -> FloatArray:
        return self.bind_weights(weights)(rows)

    def bind_weights(self, weights: FloatArray) -> ScoreFunction:
        network, weights = self._omit_unused_terms(weights)
        matrices = split_matrices(weights, network.matrix_shapes)

        def compute_scores(rows: FloatArray) -> FloatArray:
            scores = np.empty(len(rows), np.float32)

            def score_block(block: slice) -> None:
                logits = network._run_layers(matrices, rows[block], None, _multiply_blocks)[2]
                scores[block] = network._sum_heads(logits)[0]

            map_in_parallel(score_block, network._list_score_blocks(len(rows)))
            return scores

        return compute_scores

    def compute_jacobian(
        self, weights: FloatArray, rows: FloatArray, get_dropout: Dropout | None = None
    ) -> LayerJacobian:
        unit_count, matrices = self._unit_count, split_matrices(weights, self.matrix_shapes)
        factors = get_dropout(unit_count, len(rows)) if get_dropout else None
        inputs, gates, output_deltas = self._run_layers(matrices, rows, factors)
        scores = self.reduce_heads(output_deltas)
        # silu'(p) = gate + (1 - gate) silu(p), and `inputs` already includes the dropout.
        slopes = _ONE - gates
        slopes *= inputs[:unit_count]
        if factors is not None:
            gates *= factors
        slopes += gates
        slopes *= matrices[1][:unit_count] @ output_deltas
        return LayerJacobian(scores, [inputs[unit_count:], inputs], [slopes, output_deltas])

    def reduce_heads(self, logits: FloatArray) -> FloatArray:
        """Return the scores, and replace `logits` by d score / d z."""
        scores, totals = self._sum_heads(logits)
        factors = self._head_signs / totals
        for index, (outputs, _) in enumerate(self.heads):
            head = logits[outputs]
            head *= factors[index]
        logits[0] = 1
        return scores

    def _list_score_blocks(self, row_count: int) -> list[slice]:
        """Threads get several whole blocks at once. The last rows' block is the same for both."""
        size = self.parallel_row_count if has_threads() else BLOCK_ROW_COUNT
        end = row_count - row_count % BLOCK_ROW_COUNT
        bounds = [*range(0, end, size), end, row_count]
        return [slice(start, stop) for start, stop in pairwise(bounds) if start < stop]

    def _omit_unused_terms(self, weights: FloatArray) -> tuple["BasisNetwork", FloatArray]:
        terms, unit_count = self.find_used_terms(weights), self._unit_count
        if len(terms) == len(self.term_inputs):
            return self, weights
        (hidden, output), rows = split_matrices(weights, self.matrix_shapes), np.append(terms, -1)
        parts = hidden[rows], output[:unit_count], output[unit_count:][rows]
        return self.select_terms(terms), np.concatenate(parts, axis=None)

    def _set_terms(self, inputs: NDArray[np.intp], orders: NDArray[np.intp]) -> None:
        """A term's order is 0 for an input, 1 for its square, and from 2 for its cosines."""
        self.term_inputs, self.term_orders = inputs, orders
        self._square_start, self._cosine_start = np.searchsorted(orders, (1, 2)).tolist()
        self._term_scales = self.input_scales[inputs[: self._square_start], None]
        cosine_terms = np.array(COSINE_TERMS, np.float32)[orders[self._cosine_start :] - 2]
        self._amplitudes, self._frequencies = cosine_terms.T[..., None]
        width, unit_count, output_count = len(inputs), self._unit_count, self._output_count
        self.parameter_shapes = {
            "hidden.weight": (width, unit_count),
            "hidden.bias": (unit_count,),
            "output.weight": (unit_count, output_count),
            "skip.weight": (width, output_count),
            "output.bias": (output_count,),
        }
        self.matrix_shapes = [(width + 1, unit_count), (unit_count + width + 1, output_count)]
        self.parameter_count = sum(math.prod(shape) for shape in self.matrix_shapes)
        self.has_parallel_blocks = self.parameter_count >= MIN_PARALLEL_PARAMETER_COUNT
        block_products = BLOCK_ROW_COUNT * max(self.parameter_count, MIN_PARALLEL_PARAMETER_COUNT)
        block_count = max(PARALLEL_BLOCK_PRODUCT_COUNT // block_products, 1)
        self.parallel_row_count = BLOCK_ROW_COUNT * block_count

    def _embed_rows(self, rows: FloatArray, embedding: FloatArray) -> None:
        # `take` first copies all columns of row-major rows. With `mode`, it has no output buffer.
        is_take_faster = rows.flags.f_contiguous or rows.shape[1] < len(embedding)
        if is_take_faster and rows.dtype == embedding.dtype:
            rows.T.take(self.term_inputs, axis=0, out=embedding[:-1], mode="clip")
        else:
            embedding[:-1] = rows.T[self.term_inputs]
        embedding[: self._square_start] *= self._term_scales
        embedding[-1] = 1
        squares = embedding[self._square_start : self._cosine_start]
        squares *= squares
        squares -= _ONE
        squares *= SQUARE_SCALE
        cosines = embedding[self._cosine_start : -1]
        cosines += COSINE_OFFSET
        cosines *= self._frequencies
        np.cos(cosines, out=cosines, dtype=np.float32)  # The float64 loop is much slower.
        cosines *= self._amplitudes

    def _run_layers(
        self,
        matrices: list[FloatArray],
        rows: FloatArray,
        dropout_factors: FloatArray | None,
        multiply: Callable[..., FloatArray] = np.matmul,
    ) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return the output layer's input, the sigmoid gates and z."""
        hidden, output = matrices
        inputs = np.empty((len(output), len(rows)), output.dtype)
        units, embedding = inputs[: self._unit_count], inputs[self._unit_count :]
        self._embed_rows(rows, embedding)
        multiply(hidden.T, embedding, units)
        gates = apply_silu(units)
        if dropout_factors is not None:
            units *= dropout_factors
        logits = np.empty((self._output_count, len(rows)), output.dtype)
        return inputs, gates, multiply(output.T, inputs, logits)

    def _sum_heads(self, logits: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Replace each head's z by exp(z - max(z)). Return the scores, and each head's sum."""
        heads = [logits[outputs] for outputs, _ in self.heads]
        terms = np.empty((1 + len(heads), logits.shape[1]), logits.dtype)
        terms[0], maxima = logits[0], terms[1:]
        for index, head in enumerate(heads):
            head -= np.maximum.reduce(head, out=maxima[index])
        exponents, totals = logits[1:], np.empty(maxima.shape, logits.dtype)
        np.exp(exponents.clip(_MIN_EXPONENT, _ZERO, out=exponents), out=exponents)
        for index, head in enumerate(heads):
            np.add.reduce(head, out=totals[index])
        maxima += np.log(totals / self._head_sizes)
        maxima *= self._head_signs
        return np.add.reduce(terms), totals


def _multiply_blocks(matrix: FloatArray, columns: FloatArray, output: FloatArray) -> FloatArray:
    """The rounding of a product depends on its size, so each has at most `BLOCK_ROW_COUNT` rows."""
    for start in range(0, columns.shape[1], BLOCK_ROW_COUNT):
        block = slice(start, start + BLOCK_ROW_COUNT)
        np.matmul(matrix, columns[:, block], out=output[:, block])
    return output


def apply_silu(units: FloatArray) -> FloatArray:
    """Apply the activation in place, and return its sigmoid gates."""
    gates = _HALF * units
    np.tanh(gates, out=gates)
    gates *= _HALF
    gates += _HALF
    units *= gates
    return gates
