"""Score and count attacks that are adapted to screening.

See journal/decisions/adapted-attacks.md.
"""

import numpy as np

from fedauc.algorithms.scores import SCORE_LIMIT, dequantize_scores, quantize_scores
from fedauc.simulation.attacks.interface import AnyStageAttack, Attack
from fedauc.simulation.attacks.knowledge import RoundView
from fedauc.training.contract.payload import MAX_GRADIENT_VALUE, LocalUpdate


class CommonShift(AnyStageAttack):
    """Add `strength` to the scores of both classes, to bias the tables and the class scales."""

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        positive, negative = map(dequantize_scores, update.score_codes)
        update.score_codes = (
            quantize_scores(positive + self.strength),
            quantize_scores(negative + self.strength),
        )


class ScoreTail(Attack):
    """Move the top fraction `strength` of the legitimate scores above every fraud score."""

    default_strength = 0.03

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        positive, negative = update.score_codes
        fraud_scores = view.model.compute_scores(
            view.broadcast.weights, view.sample.class_rows[0][:512]
        )
        scores = dequantize_scores(negative)
        scores[len(scores) - round(self.strength * len(scores)) :] = fraud_scores.max()
        update.score_codes = positive, quantize_scores(scores)


class ScoreSpread(AnyStageAttack):
    """Multiply each class's deviations from its mean score by `strength`."""

    default_strength = 2.0

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        positive, negative = (
            quantize_scores(scores + (self.strength - 1) * (scores - scores.mean()))
            if len(scores)
            else quantize_scores(scores)
            for scores in map(dequantize_scores, update.score_codes)
        )
        update.score_codes = positive, negative


class ExtremeValues(AnyStageAttack):
    """Send random combinations of the smallest and largest values that admission accepts."""

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        generator = np.random.default_rng([self.member.plan.member_index, view.base_version])
        magnitudes = generator.choice([0, 1e-38, 1e-20, MAX_GRADIENT_VALUE], (2, 1))
        update.gradients[:] = magnitudes * generator.choice([-1, 1], update.gradients.shape)
        positive, negative = generator.choice([0, 1, 2**32 - 1], 2).tolist()
        update.row_counts = positive, negative
        update.batch_sizes = min(positive, 1), min(negative, 1)
        scores = generator.choice([-SCORE_LIMIT, 0.0, SCORE_LIMIT], (2, 1))
        update.score_codes = (
            quantize_scores(scores[0, :positive]),
            quantize_scores(scores[1, :negative]),
        )
