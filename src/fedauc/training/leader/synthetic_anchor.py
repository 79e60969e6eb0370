"""A warm start's penalty on falling scores of synthetic rows, while large fraud holders are absent.

The coordinator has few rows near a pattern that only an absent member holds, so the anchor misses
it. The synthetic rows are reference rows with a few continuous inputs drawn anew, and with high
scores before the absence. See journal/bugs/training/warm-start-limits.md.
"""

from collections.abc import Container, Iterator
from functools import cached_property
from itertools import islice

import numpy as np

from fedauc.algorithms.model import FloatArray, Model, split_blocks
from fedauc.training.contract.interface import TrainingPlan
from fedauc.training.leader.problem import RoundProblem
from fedauc.training.leader.reference import CoordinatorRows

MIN_ABSENT_SHARE = 0.01  # Of all members' fraud rows.
CANDIDATE_BLOCK_SIZE, MAX_BLOCK_COUNT, MAX_ROW_COUNT = 1024, 40, 2048
REDRAWN_INPUT_COUNT, MAX_REDRAWN_SHARE = 8, 0.4  # Means per row.
SCORE_QUANTILE = 0.9  # Of the probe rows. Only a candidate with a higher score is kept.
WEIGHT = 2.0  # The rows' total curvature, over that of the loss.
MAX_SLOPE = 1.0  # The step ignores that curvature, so a large slope would make it oscillate.
# `score` is relative to the probe rows' mean.
_TARGET_DTYPE = np.dtype([("candidate_index", "<u2"), ("score", "<f2")])


def has_absent_holders(plan: TrainingPlan, absent_members: Container[int]) -> bool:
    """A revoked member has ceilings of 0. It does not count, so its patterns fade."""
    counts = {
        index: plan.previous_row_counts.get(index, ceilings or (0, 0))[0]
        for index, ceilings in enumerate(plan.row_ceilings)
        if ceilings != (0, 0)
    }
    absent_count = sum(count for index, count in counts.items() if index in absent_members)
    return absent_count > MIN_ABSENT_SHARE * sum(counts.values())


class SyntheticAnchor:
    def __init__(self, plan: TrainingPlan, rows: CoordinatorRows, state: bytes | None) -> None:
        """`state` is None until `select_rows` has set it."""
        self._inputs = np.unique(np.array(plan.continuous_inputs, np.intp))
        self._rows, self._seed, self.state = rows, plan.settings.seed, state

    def select_rows(self, model: Model, weights: FloatArray) -> None:
        probe_scores = model.compute_scores(weights, self._rows.probe)
        threshold, scores = np.quantile(probe_scores, SCORE_QUANTILE), np.empty(0, np.float32)
        for block in self._iterate_candidates():
            scores = np.append(scores, model.compute_scores(weights, block))
            if np.count_nonzero(scores > threshold) >= MAX_ROW_COUNT:
                break
        indexes = np.flatnonzero(scores > threshold)[:MAX_ROW_COUNT]
        targets = np.empty(len(indexes), _TARGET_DTYPE)
        targets["candidate_index"] = indexes
        targets["score"] = scores[indexes] - probe_scores.mean()
        self.state = targets.tobytes()

    def compute_gradient(self, problem: RoundProblem) -> FloatArray:
        model, weights = problem.working_set.model, problem.broadcast.weights
        if not self.state:
            return np.zeros_like(weights)
        blocks, probe = split_blocks(self._selected_rows), self._rows.probe
        jacobians = [model.compute_jacobian(weights, block) for block in blocks]
        probe_jacobian = model.compute_jacobian(weights, probe)
        changes = np.concatenate([jacobian.scores for jacobian in jacobians])
        changes -= probe_jacobian.scores.mean() + np.frombuffer(self.state, _TARGET_DTYPE)["score"]
        slopes = changes.clip(-MAX_SLOPE, 0)
        slopes *= WEIGHT * problem.local.row_weights.sum() / len(slopes)
        gradient = probe_jacobian.sum_gradients(
            np.full(len(probe), -slopes.sum() / len(probe), np.float32)
        )
        for jacobian, block in zip(jacobians, split_blocks(slopes), strict=True):
            gradient += jacobian.sum_gradients(block)
        return gradient

    @cached_property
    def _selected_rows(self) -> FloatArray:
        indexes = np.frombuffer(self.state or b"", _TARGET_DTYPE)["candidate_index"]
        block_indexes, offsets = np.divmod(indexes, CANDIDATE_BLOCK_SIZE)
        blocks = enumerate(islice(self._iterate_candidates(), int(block_indexes[-1]) + 1))
        return np.concatenate([block[offsets[block_indexes == index]] for index, block in blocks])

    def _iterate_candidates(self) -> Iterator[FloatArray]:
        """Every leader of the job draws the same rows."""
        rows, inputs = self._rows.unlabelled, self._inputs
        generator = np.random.default_rng([self._seed, 3])
        lows, highs = rows.min(axis=0)[inputs], rows.max(axis=0)[inputs]
        for _ in range(MAX_BLOCK_COUNT if len(inputs) else 0):
            block = rows[generator.integers(len(rows), size=CANDIDATE_BLOCK_SIZE)]
            share = min(REDRAWN_INPUT_COUNT / len(inputs), MAX_REDRAWN_SHARE)
            is_redrawn = generator.random((len(block), len(inputs)), np.float32) < share
            row_indexes, columns = np.nonzero(is_redrawn)
            block[row_indexes, inputs[columns]] = generator.uniform(lows[columns], highs[columns])
            yield block
