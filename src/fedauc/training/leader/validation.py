"""No step is adopted, and no version is selected, that ranks the reference rows clearly worse.

The AUC is that of the validation rows. Two models are compared on the same rows, so the standard
error of their difference is much smaller than that of either AUC (journal/decisions/validation.md).
The recall needs more legitimate rows, so it also counts the step rows. Training on them favors the
newer model, so it cannot cause a false loss.
"""

from typing import NamedTuple

import msgspec
import numpy as np

from fedauc.algorithms.comparison import compute_shares_below
from fedauc.algorithms.model import FloatArray, Model, compute_precise_scores
from fedauc.algorithms.parallel import MIN_THREAD_COUNT, map_in_parallel
from fedauc.training.holdout.chunks import ClassRows
from fedauc.training.leader.recall_guard import Recall, estimate_recalls, has_recall_loss

# A step is rejected if it loses more AUC than the sum of these two.
REJECTED_STANDARD_ERRORS, REJECTED_AUC_LOSS = 3.0, 0.002
# With fewer validation fraud rows, the loss of an oscillation is within the selection's tolerance.
MAX_UNGUARDED_FRAUD_COUNT = 500
# Shares of the previous version's recall, and of the highest recall of a selected version.
REJECTED_RECALL_LOSS, MAX_SELECTED_RECALL_LOSS = 0.5, 0.2
# Each rejection damps the next steps. A loss that recurs after this many is no divergence, but a
# cell of equal rows that any step moves across the threshold. The selection still guards it.
MAX_RECALL_REJECTION_COUNT = 3
# A job overfits if its step rows gain more AUC than its validation rows, by the sum of these two.
OVERFITTING_STANDARD_ERRORS, OVERFITTING_AUC_GAP = 1.0, 0.015


class ValidatorState(msgspec.Struct):
    peak_ranks: bytes = b""  # Of the version with the highest AUC; see `_Candidate.ranks`.
    initial_ranks: bytes = b""
    selected_version: int = 0
    selected_weights: bytes = b""  # Empty while they are those of the newest version.
    # A warm start's initial weights, until a version shows that the members' updates do no harm.
    fallback_weights: bytes = b""
    selected_ranks: bytes = b""  # Empty while they are those of the newest version.
    peak_recalls: list[Recall] = []  # The highest of the selected versions.
    baseline_ranks: bytes = b""  # See `record_baseline`.
    baseline_step_auc: float = 0.0
    recall_rejection_count: int = 0  # Of the whole job, so that damped steps cannot renew it.


class _Candidate(NamedTuple):
    weights: FloatArray
    # The share of the negative validation rows below each positive one. Their mean is the AUC.
    ranks: FloatArray
    recalls: list[Recall]
    step_auc: float  # 0 without step rows.


class Validator:
    def __init__(
        self,
        model: Model,
        rows: ClassRows,
        weights: FloatArray,
        state: ValidatorState,
        step_rows: ClassRows | None = None,
    ) -> None:
        self._model, self.state, self._step_rows = model, state, step_rows
        self._rows = list(map(np.asfortranarray, rows))  # As the default model reads them.
        self._newest = self._evaluate_weights(weights)
        if not state.initial_ranks:
            state.initial_ranks = state.peak_ranks = self._newest.ranks.tobytes()
        state.peak_recalls = state.peak_recalls or self._newest.recalls
        if not state.baseline_ranks:
            self.record_baseline()

    def validate_step(
        self, version: int, weights: FloatArray, prefers_newest: bool, is_strict: bool = False
    ) -> bool:
        """Record `version`. Return False if it must keep its parent's weights instead.

        With `prefers_newest`, only a loss of AUC that would reject a step selects an earlier
        version. With `is_strict`, a loss that would prevent the selection rejects the step.
        """
        state, parent, candidate = self.state, self._newest, self._evaluate_weights(weights)
        is_acceptable = _is_selectable if is_strict else _is_acceptable
        is_rejected = not is_acceptable(parent.ranks, candidate.ranks)
        if not is_rejected and state.recall_rejection_count < MAX_RECALL_REJECTION_COUNT:
            is_rejected = has_recall_loss(parent.recalls, candidate.recalls, REJECTED_RECALL_LOSS)
            state.recall_rejection_count += is_rejected
        if is_rejected:
            if state.fallback_weights and not _is_selectable(
                _decode_ranks(state.initial_ranks), parent.ranks
            ):
                # This decline's first versions were selected only because their loss was small.
                state.selected_version, state.selected_weights = 0, state.fallback_weights
                state.selected_ranks = state.initial_ranks
            return False
        peak_ranks = _decode_ranks(state.peak_ranks)
        if _compare_ranks(peak_ranks, candidate.ranks)[0] <= 0:
            state.peak_ranks = candidate.ranks.tobytes()
        state.selected_weights = self.get_selected_weights()
        state.selected_ranks = state.selected_ranks or parent.ranks.tobytes()
        self._newest = candidate
        keeps_auc = _is_acceptable if prefers_newest else _is_selectable
        if keeps_auc(peak_ranks, candidate.ranks) and self._keeps_recall():
            self._select_newest(version)
        return True

    def restart_selection(self, version: int) -> None:
        """Select `version`, the newest accepted one, and exclude all earlier versions."""
        self.state.peak_ranks = self._newest.ranks.tobytes()
        self.state.peak_recalls = self._newest.recalls
        self._select_newest(version)

    def get_auc(self) -> float:
        """Return the validation AUC of the newest accepted weights."""
        return float(self._newest.ranks.mean())

    def get_mean_recall(self) -> float:
        """Return the newest accepted weights' mean recall over the guarded false positive rates."""
        return float(np.mean([recall.value for recall in self._newest.recalls]))

    def has_large_gain(self) -> bool:
        """Return whether a step back to the job's initial weights would be rejected for its AUC."""
        return not _is_acceptable(self._newest.ranks, _decode_ranks(self.state.initial_ranks))

    def has_unguarded_fall(self) -> bool:
        """Return whether few rows show the newest accepted weights below the highest AUC."""
        ranks = self._newest.ranks
        loss, standard_error = _compare_ranks(_decode_ranks(self.state.peak_ranks), ranks)
        return len(ranks) < MAX_UNGUARDED_FRAUD_COUNT and loss > REJECTED_AUC_LOSS + standard_error

    def record_baseline(self) -> None:
        """Let `is_overfitting` measure gains from the newest accepted weights."""
        self.state.baseline_ranks = self._newest.ranks.tobytes()
        self.state.baseline_step_auc = self._newest.step_auc

    def is_overfitting(self) -> bool:
        """Return whether the step rows have a clear gain that the validation rows do not share."""
        state, newest = self.state, self._newest
        loss, standard_error = _compare_ranks(_decode_ranks(state.baseline_ranks), newest.ranks)
        step_gain = newest.step_auc - state.baseline_step_auc
        gap = step_gain + loss - OVERFITTING_STANDARD_ERRORS * standard_error
        return min(step_gain, gap) > OVERFITTING_AUC_GAP

    def get_selected_weights(self) -> bytes:
        return self.state.selected_weights or self._newest.weights.tobytes()

    def _keeps_recall(self) -> bool:
        """A version's recall does not protect it against a version with a clearly higher AUC."""
        state, (_, ranks, recalls, _) = self.state, self._newest
        return not (
            has_recall_loss(state.peak_recalls, recalls, MAX_SELECTED_RECALL_LOSS)
            and _is_acceptable(ranks, _decode_ranks(state.selected_ranks))
        )

    def _select_newest(self, version: int) -> None:
        state = self.state
        state.selected_version, state.selected_weights, state.selected_ranks = version, b"", b""
        state.peak_recalls = list(map(max, state.peak_recalls, self._newest.recalls))

    def _evaluate_weights(self, weights: FloatArray) -> _Candidate:
        def score_part(index: int) -> list[FloatArray]:
            parts = [np.array_split(rows, MIN_THREAD_COUNT)[index] for rows in all_rows]
            precise = [compute_precise_scores(self._model, weights, rows) for rows in parts[:2]]
            return precise + [self._model.compute_scores(weights, rows) for rows in parts[2:]]

        all_rows = [*self._rows, *(self._step_rows or ())]
        results = zip(*map_in_parallel(score_part, range(MIN_THREAD_COUNT)), strict=True)
        all_scores = list(map(np.concatenate, results))
        scores, step_scores = all_scores[:2], all_scores[2:]
        ranks = compute_shares_below(*scores).astype(np.float32)
        if not step_scores:
            return _Candidate(weights, ranks, estimate_recalls(*scores), 0.0)
        recalls = estimate_recalls(*map(np.append, scores, step_scores))
        return _Candidate(weights, ranks, recalls, float(compute_shares_below(*step_scores).mean()))


def _decode_ranks(data: bytes) -> FloatArray:
    return np.frombuffer(data, np.float32)


def _is_acceptable(earlier: FloatArray, later: FloatArray) -> bool:
    loss, standard_error = _compare_ranks(earlier, later)
    return loss <= REJECTED_AUC_LOSS + REJECTED_STANDARD_ERRORS * standard_error


def _is_selectable(earlier: FloatArray, later: FloatArray) -> bool:
    """A newer version can have a higher recall, or a pattern that the validation rows lack."""
    loss, error = _compare_ranks(earlier, later)
    null_error = min(error, _estimate_null_error(later - earlier))
    return loss <= max(REJECTED_AUC_LOSS, REJECTED_STANDARD_ERRORS / 2 * null_error)


def _compare_ranks(earlier: FloatArray, later: FloatArray) -> tuple[float, float]:
    """Return the AUC that `later` loses, and the positive rows' part of its standard error."""
    losses = earlier - later
    return float(losses.mean()), float(losses.std() / len(losses) ** 0.5)


def _estimate_null_error(changes: FloatArray) -> float:
    """Return the standard error if losses mirror the gains, as between two equally good models.

    A few rows that lose most of their rank would otherwise raise the error as much as the loss.
    """
    return float(np.sqrt(2 * np.square(changes.clip(0)).mean() / len(changes)))
