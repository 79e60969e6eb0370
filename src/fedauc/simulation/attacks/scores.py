"""Attacks on the score pool. The gradients stay honest, so gradient screening sees nothing."""

import numpy as np

from fedauc.algorithms.scores import SCORE_LIMIT, dequantize_scores, quantize_scores
from fedauc.simulation.attacks.interface import AnyStageAttack
from fedauc.simulation.attacks.knowledge import RoundView
from fedauc.training.contract.payload import MAX_BATCH_ROWS, LocalUpdate


class ScoreExtreme(AnyStageAttack):
    """Report `-strength` for every fraud row and `strength` for every legitimate row."""

    default_strength = float(SCORE_LIMIT)

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        positive, negative = update.score_codes
        update.score_codes = (
            quantize_scores(np.full(len(positive), -self.strength)),
            quantize_scores(np.full(len(negative), self.strength)),
        )


class ScoreShift(AnyStageAttack):
    """Lower the fraud scores and raise the legitimate scores by `strength`."""

    default_strength = 3.0

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        positive, negative = map(dequantize_scores, update.score_codes)
        update.score_codes = (
            quantize_scores(positive - self.strength),
            quantize_scores(negative + self.strength),
        )


class ScoreFlood(ScoreShift):
    """Send as many shifted scores as the format allows, to displace the honest pool entries."""

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        super().change_update(update, view)
        positive, negative = (
            np.sort(np.resize(codes, MAX_BATCH_ROWS)) if len(codes) else codes
            for codes in update.score_codes
        )
        update.score_codes = positive, negative
        update.batch_sizes = len(positive), len(negative)
        update.row_counts = (
            max(update.row_counts[0], len(positive)),
            max(update.row_counts[1], len(negative)),
        )
