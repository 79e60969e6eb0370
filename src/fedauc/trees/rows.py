"""Rows that keep their bins and scores during the boosting stage.

Invariant: `scores` equals the scores of the join of all applied increments.
"""

import copy
from typing import Self

import numpy as np

from fedauc.algorithms.model import FloatArray
from fedauc.trees.columns import compute_folds
from fedauc.trees.ensemble import Ensemble


class ScoredRows:
    def __init__(
        self, rows: FloatArray, network_scores: FloatArray, is_training: bool = False
    ) -> None:
        """`is_training` says that the rows contribute to the rounds' sums."""
        self.rows, self.network_scores = rows, network_scores
        self.folds = compute_folds(rows) if is_training else None
        self.bins = np.empty((len(rows), 0), np.uint8)
        self.exact_scores = np.zeros(len(rows))
        # Separate sums round equally whether increments are applied one by one or joined.
        self._network_weight, self._rule_sums = 0.0, np.zeros(len(rows))

    def __len__(self) -> int:
        return len(self.rows)

    @property
    def scores(self) -> FloatArray:
        return self.exact_scores.astype(np.float32)

    def create_checkpoint(self) -> Self:
        """Return a copy that later increments do not change."""
        checkpoint = copy.copy(self)
        checkpoint._rule_sums = self._rule_sums.copy()
        return checkpoint

    def apply_increment(self, increment: Ensemble) -> None:
        if increment.columns:
            bins = increment.bin_table.compute_bins(self.rows, self.folds)
            self.bins = np.hstack([self.bins, bins])
        self._network_weight += increment.network_weight
        if len(increment.values):
            from fedauc.trees import kernels

            increment.nodes.check_columns(self.bins.shape[1])
            table, values = increment.nodes.condition_table, increment.values.astype(np.float64)
            kernels.add_node_values(table, values, self.bins, self._rule_sums)
        self.exact_scores = self._network_weight * self.network_scores.astype(np.float64)
        self.exact_scores += self._rule_sums
