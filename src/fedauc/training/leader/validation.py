"""Applies the rules of `selection.py` to the network's weights, on the validation rows."""

import msgspec
import numpy as np

from fedauc.algorithms.model import FloatArray, Model, compute_precise_scores
from fedauc.algorithms.parallel import MIN_THREAD_COUNT, map_in_parallel
from fedauc.training.holdout.chunks import ClassRows
from fedauc.training.leader.selection import Selection, compute_ranks, should_reject

# Each rejection damps the next steps. A loss that recurs after this many is no oscillation, but a
# group of equal rows that any step moves across the threshold. The selection still refuses it.
MAX_RECALL_REJECTION_COUNT = 3


class ValidatorState(msgspec.Struct):
    initial_ranks: bytes
    selection: Selection
    selected_weights: bytes = b""  # Empty while they are those of the newest version.
    recall_rejection_count: int = 0  # Of the whole job.


class Validator:
    """`weights` and `ranks` are those of the newest accepted step."""

    def __init__(
        self, model: Model, rows: ClassRows, weights: FloatArray, state: ValidatorState | None
    ) -> None:
        self._model, self._rows = model, list(map(np.asfortranarray, rows))  # As it reads them.
        self.weights, self.ranks = weights, self._compute_ranks(weights)
        ranks = self.ranks.tobytes()
        self.state = state or ValidatorState(ranks, Selection(0, ranks, len(rows[1])))

    def validate_step(self, weights: FloatArray) -> bool:
        """Return False if the version must keep its parent's weights instead."""
        ranks = self._compute_ranks(weights)
        if should_reject(self.ranks, ranks):
            return False
        can_reject = self.state.recall_rejection_count < MAX_RECALL_REJECTION_COUNT
        if can_reject and self.state.selection.has_recall_loss(ranks):
            self.state.recall_rejection_count += 1
            return False
        self.state.selected_weights = self.get_selected_weights()
        self.weights, self.ranks = weights, ranks
        return True

    def select_version(self, version: int, prefers_newest: bool = False) -> None:
        """Select `version`, the newest accepted one, unless it is clearly worse than the best."""
        if self.state.selection.record_version(version, self.ranks, prefers_newest):
            self.state.selected_weights = b""

    def restart_selection(self, version: int) -> None:
        """Select `version`, the newest accepted one, and exclude all earlier versions."""
        self.state.selection = Selection(version, self.ranks.tobytes(), len(self._rows[1]))
        self.state.selected_weights = b""

    def get_auc(self) -> float:
        return float(self.ranks.mean())

    def has_large_gain(self) -> bool:
        """Return whether a step back to the job's initial weights would be rejected."""
        return should_reject(self.ranks, np.frombuffer(self.state.initial_ranks, np.float32))

    def get_selected_weights(self) -> bytes:
        return self.state.selected_weights or self.weights.tobytes()

    def _compute_ranks(self, weights: FloatArray) -> FloatArray:
        def score_part(index: int) -> list[FloatArray]:
            parts = (np.array_split(rows, MIN_THREAD_COUNT)[index] for rows in self._rows)
            return [compute_precise_scores(self._model, weights, rows) for rows in parts]

        results = zip(*map_in_parallel(score_part, range(MIN_THREAD_COUNT)), strict=True)
        return compute_ranks(*map(np.concatenate, results))
