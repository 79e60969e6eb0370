"""False counts of one class, and gradient offsets that rely on them.

The declared counts decide a class's weight in the sum. An offset goes unnoticed wherever screening
assumes another weight. See journal/bugs/screening/screened-and-summed-weights.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.codec import UpdateCodec
from fedauc.simulation.attacks.interface import AnyStageAttack, HostileMember
from fedauc.simulation.attacks.knowledge import RoundView
from fedauc.training.contract.payload import MAX_BATCH_ROWS, LocalUpdate

MAX_ROW_COUNT = 2**32 - 1


def resample_codes(codes: NDArray[np.int16], count: int) -> NDArray[np.int16]:
    """Return `count` evenly spaced quantiles of the sorted `codes`."""
    return codes[np.linspace(0, len(codes), count + 2, dtype=int)[1:-1]]


class ClassAttack(AnyStageAttack):
    """Changes only the class `class_index`, and only if the member has rows of it."""

    def __init__(self, member: HostileMember, class_index: int) -> None:
        super().__init__(member)
        self.class_index = class_index

    def declare_counts(
        self, update: LocalUpdate, row_count: int, batch_size: int, score_count: int
    ) -> None:
        if not update.batch_sizes[index := self.class_index]:
            return
        terms = list(zip(update.row_counts, update.batch_sizes, update.score_codes, strict=True))
        terms[index] = row_count, batch_size, resample_codes(update.score_codes[index], score_count)
        update.row_counts, update.batch_sizes, update.score_codes = zip(*terms, strict=True)

    def limit_strength(self, max_count: int) -> int:
        return min(max(round(self.strength), 1), max_count)


class FalseRowCount(ClassAttack):
    """Declare `strength` rows of the class, and a batch of at most that size."""

    default_strength = 32.0

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        row_count = self.limit_strength(MAX_ROW_COUNT)
        batch_size = min(update.batch_sizes[self.class_index], row_count)
        self.declare_counts(update, row_count, batch_size, batch_size)


class FalseBatchSize(ClassAttack):
    """Declare a batch of `strength` rows of the class, with matching score and row counts."""

    default_strength = 32.0

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        size = self.limit_strength(MAX_BATCH_ROWS)
        self.declare_counts(update, max(update.row_counts[self.class_index], size), size, size)


class FalseScoreCount(ClassAttack):
    """Send `strength` scores of the class. Admission refuses more than the batch size."""

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        index, score_count = self.class_index, self.limit_strength(MAX_BATCH_ROWS)
        self.declare_counts(
            update, update.row_counts[index], update.batch_sizes[index], score_count
        )


class FalseTrend(ClassAttack):
    """Add `strength` times `CoalitionRows.false_trend` to the class's gradient.

    Opposite strengths in the two classes cancel only if the member has equal shares of both.
    """

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        update.gradients[self.class_index] += self.strength * view.false_trend


class IntegerTrend(ClassAttack):
    """Add `CoalitionRows.false_trend` to the class's integers, with the norm 2 ** `strength`."""

    default_strength = 21.0

    def change_integers(
        self, values: NDArray[np.int32], codec: UpdateCodec, view: RoundView
    ) -> None:
        trend = view.false_trend
        offset = 2 ** min(self.strength, 30) * (trend / (np.linalg.norm(trend) + 1e-20))
        values[self.class_index] += np.rint(offset).astype(np.int32)


class SelfExclusion(AnyStageAttack):
    """Every `strength`-th hostile member negates its gradients, so that screening excludes it.

    Its rows count when the sum is planned, and are missing when the other members' levels are set.
    """

    default_strength = 3.0

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        if sorted(view.hostile_rows).index(self.member.name) % max(round(self.strength), 1) == 0:
            update.gradients *= -1
