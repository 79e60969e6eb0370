"""Raises the L1 penalty in each round in which the network overfits.

The row count alone does not show how much regularization a table needs. Selection cannot replace
this: few validation rows miss the loss, but not the step rows' far larger gain.
See journal/decisions/overfitting.md.
"""

import msgspec
import numpy as np

from fedauc.algorithms.model import FloatArray, Model
from fedauc.training.holdout.chunks import ClassRows
from fedauc.training.leader.selection import compute_ranks, estimate_gain

L1_GROWTH_FACTOR, MAX_L1_FACTOR = 1.15, 2.0
BASELINE_ROUND_INDEX = 2  # The last round that cannot have overfitted yet.
# The network overfits if its step rows gain this much more AUC than the validation rows may have.
MAX_AUC_GAP = 0.015
SCORED_ROW_COUNT = 4096  # Of each class of the step rows.


class OverfittingState(msgspec.Struct):
    l1_factor: float = 1.0
    baseline_ranks: bytes = b""
    baseline_step_auc: float = 0.0

    def record_version(self, step_auc: float, ranks: FloatArray, is_baseline: bool) -> None:
        """`ranks` are those of the validation rows. Gains count from the last baseline."""
        if is_baseline:
            self.baseline_ranks, self.baseline_step_auc = ranks.tobytes(), step_auc
            return
        gain, error = estimate_gain(np.frombuffer(self.baseline_ranks, np.float32), ranks)
        if step_auc - self.baseline_step_auc - max(gain + error, 0) > MAX_AUC_GAP:
            self.l1_factor = min(self.l1_factor * L1_GROWTH_FACTOR, MAX_L1_FACTOR)


def compute_step_auc(model: Model, weights: FloatArray, step_rows: ClassRows) -> float:
    scores = (model.compute_scores(weights, rows[:SCORED_ROW_COUNT]) for rows in step_rows)
    return float(compute_ranks(*scores).mean())
