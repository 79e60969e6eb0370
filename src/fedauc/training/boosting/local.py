"""The member's side of a boosting round: sums of loss coefficients by cell, and a score sample.

An update depends only on its joined broadcast. The rows' bins and scores are a cache.
"""

import math

import numpy as np

from fedauc.algorithms.model import Model
from fedauc.algorithms.scores import quantize_scores
from fedauc.data.rows import MemberRows
from fedauc.masking.plan import MIN_GROUP_ROWS
from fedauc.training.batches import compute_sampling_rate
from fedauc.training.boosting.broadcast import BoostingBroadcast
from fedauc.training.boosting.scoring import EncodedIncrements, IncrementalScores
from fedauc.training.interface import MemberPlan
from fedauc.training.payload import MAX_BATCH_ROWS, LocalUpdate
from fedauc.training.shared_scores import MAX_REUSE_ROUND_COUNT, hide_scores
from fedauc.trees.request import decode_request
from fedauc.trees.sums import compute_mean_vector

# The scores of one round, by class. Each takes two bytes of the version's log entry.
ROUND_SCORE_COUNTS = 8192, 24_576


class BoostingMember:
    def __init__(
        self, plan: MemberPlan, model: Model, rows: MemberRows, min_class_rows: int
    ) -> None:
        """`rows.row_counts` are those to declare."""
        self._plan, self._model, self._rows = plan, model, rows
        self._min_class_rows = min_class_rows
        self._scores: IncrementalScores | None = None

    def compute_update(
        self,
        broadcast: BoostingBroadcast,
        increments: EncodedIncrements,
        generator: np.random.Generator,
    ) -> LocalUpdate:
        request, row_counts = decode_request(broadcast.request), self._rows.row_counts
        vectors = np.zeros((2, request.length), np.float32)
        batch_sizes, codes = [0, 0], [np.empty(0, np.int16)] * 2
        for index, rows in enumerate(self._update_scores(increments).blocks):
            if not row_counts[index]:
                continue
            vectors[index] = compute_mean_vector(request, rows, index, generator)
            batch_sizes[index] = self._compute_batch_size(broadcast, index)
            score_count = self._count_rows(broadcast, index, ROUND_SCORE_COUNTS[index])
            score_count = min(score_count, batch_sizes[index])
            scores = generator.choice(rows.scores, score_count, replace=False, shuffle=False)
            if index == 0 or len(rows.scores) <= MAX_REUSE_ROUND_COUNT * batch_sizes[index]:
                scores = hide_scores(scores, broadcast.max_scores[index], generator)
            codes[index] = quantize_scores(scores)
        if broadcast.sum_noise:
            broadcast.sum_noise.add_noise(vectors, row_counts, generator)
        sizes = batch_sizes[0], batch_sizes[1]
        return LocalUpdate(row_counts, sizes, vectors, (codes[0], codes[1]))

    def _update_scores(self, increments: EncodedIncrements) -> IncrementalScores:
        if self._scores is None or self._scores.increment_count > len(increments):
            class_rows = self._rows.positive, self._rows.negative
            self._scores = IncrementalScores(self._model, class_rows, increments, is_training=True)
        self._scores.add_increments(increments[self._scores.increment_count :])
        return self._scores

    def _compute_batch_size(self, broadcast: BoostingBroadcast, class_index: int) -> int:
        """Return the size that the network stage would declare. A vector covers all rows."""
        round_rows = self._plan.settings.compute_round_rows(broadcast.class_totals[0])
        size = self._count_rows(broadcast, class_index, round_rows[class_index])
        if broadcast.batch_limits[class_index]:
            size = min(size, (self._plan.row_ceilings or broadcast.batch_limits)[class_index])
        sample = self._rows.negative if class_index else self._rows.positive
        return min(max(size, self._min_class_rows), len(sample), MAX_BATCH_ROWS)

    def _count_rows(self, broadcast: BoostingBroadcast, class_index: int, round_rows: int) -> int:
        """Return this member's share of the consortium's `round_rows`."""
        row_count, total = self._rows.row_counts[class_index], broadcast.class_totals[class_index]
        rate = compute_sampling_rate(row_count, total, round_rows, self._plan.member_count)
        return max(math.ceil(float(rate) * row_count), MIN_GROUP_ROWS)
