"""How far each score falls when one column alone takes its typical value."""

from collections.abc import Sequence

import numpy as np

from fedauc.algorithms.lookup import LookupModel
from fedauc.algorithms.model import BLOCK_ROW_COUNT, FloatArray, Model, split_blocks, split_matrices
from fedauc.algorithms.network import BasisNetwork, apply_silu


class ColumnEffects:
    """Each of `columns` is a range of inputs, and together they are all inputs, in order."""

    def __init__(
        self, model: Model, weights: FloatArray, typical_row: FloatArray, columns: Sequence[slice]
    ) -> None:
        self._starts = np.array([inputs.start for inputs in columns])
        self._typical_row, self._columns = typical_row, columns
        self._lookup = model if isinstance(model, LookupModel) else None
        self._network = self._lookup.network if self._lookup else model
        self._weights, self._table = np.split(weights, [self._network.parameter_count])
        self._terms = None
        if isinstance(self._network, BasisNetwork):
            self._terms = _TermEffects(self._network, self._weights, typical_row, self._starts)

    def compute_effects(self, rows: FloatArray) -> FloatArray:
        """Return [len(columns), len(rows)]."""
        effects = np.zeros((len(self._columns), len(rows)), np.float32)
        if self._terms:
            for block, output in zip(split_blocks(rows), split_blocks(effects.T), strict=True):
                self._terms.write_effects(block, output.T)
        else:
            self._rescore_rows(rows, effects)
        if lookup := self._lookup:
            terms = lookup.compute_terms(self._table, np.vstack([self._typical_row, rows]))
            columns = self._starts.searchsorted(lookup.inputs, "right") - 1
            effects[columns] += (terms[1:] - terms[0]).T
        is_changed = self._typical_row[:, None] != rows.T
        effects *= np.logical_or.reduceat(is_changed, self._starts)
        return effects

    def _rescore_rows(self, rows: FloatArray, effects: FloatArray) -> None:
        changed_rows = rows.copy(order="C")
        scores = self._network.compute_scores(self._weights, changed_rows)
        for output, inputs in zip(effects, self._columns, strict=True):
            changed_rows[:, inputs] = self._typical_row[inputs]
            output[:] = scores - self._network.compute_scores(self._weights, changed_rows)
            changed_rows[:, inputs] = rows[:, inputs]


class _TermEffects:
    """The first layer is a sum over terms, so a column costs only its own terms' products."""

    def __init__(
        self,
        network: BasisNetwork,
        weights: FloatArray,
        typical_row: FloatArray,
        starts: Sequence[int] | np.ndarray,
    ) -> None:
        hidden, output = split_matrices(weights.astype(np.float32), network.matrix_shapes)
        self._network, self._unit_count = network, hidden.shape[1]
        self._unit_weights = output[: self._unit_count]
        self._term_weights = np.hstack([hidden, output[self._unit_count :]])
        self._typical_embedding = network.compute_embedding(typical_row[None])
        terms = network.find_used_terms(weights)
        columns = np.searchsorted(starts, network.term_inputs[terms], "right") - 1
        self._used_columns = np.unique(columns)
        self._column_terms = [terms[columns == column] for column in self._used_columns]
        self._column_weights = [self._term_weights[terms].T for terms in self._column_terms]

    def write_effects(self, rows: FloatArray, effects: FloatArray) -> None:
        embedding = self._network.compute_embedding(rows)
        sums = self._term_weights.T @ embedding
        scores, changes = self._compute_scores(sums.copy()), self._typical_embedding - embedding
        # With few rows, NumPy's cost per call would dominate, so one call takes many columns.
        step = max(BLOCK_ROW_COUNT // len(rows), 1)
        for start in range(0, len(self._used_columns), step):
            columns = self._used_columns[start : start + step]
            changed_sums = np.empty((len(sums), len(columns), len(rows)), np.float32)
            for index, output in enumerate(changed_sums.swapaxes(0, 1), start):
                np.matmul(self._column_weights[index], changes[self._column_terms[index]], output)
            changed_sums += sums[:, None]
            changed_scores = self._compute_scores(changed_sums.reshape(len(sums), -1))
            effects[columns] = scores - changed_scores.reshape(len(columns), -1)

    def _compute_scores(self, sums: FloatArray) -> FloatArray:
        units, logits = sums[: self._unit_count], sums[self._unit_count :]
        apply_silu(units)
        logits += self._unit_weights.T @ units
        return self._network.reduce_heads(logits)
