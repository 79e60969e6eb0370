"""Attacks on a member's rows. Its gradients and scores are then computed honestly from them.

An attack keeps the declared count of each class that it reports, and with it the member's weight.
"""

import numpy as np

from fedauc.algorithms.model import FloatArray
from fedauc.data.encoding.rows import MemberRows
from fedauc.simulation.attacks.interface import Attack


def _replace_rows(rows: FloatArray, replacement: FloatArray, fraction: float) -> FloatArray:
    """Return `rows` with an evenly spread `fraction` taken from `replacement`, which repeats."""
    is_replaced = np.diff(np.floor(np.arange(len(rows) + 1) * fraction + 0.5)) > 0
    return np.where(is_replaced[:, None], np.resize(replacement, rows.shape), rows)


class LabelFlip(Attack):
    """Replace the fraction `strength` of each class with rows of the other class.

    A member that lacks the other class takes it from the coalition's sample.
    """

    flipped_classes: tuple[int, ...] = (0, 1)

    def change_rows(self, rows: MemberRows) -> MemberRows:
        original = rows.positive, rows.negative
        changed = list(original)
        for class_index in self.flipped_classes:
            source = original[1 - class_index]
            if not len(source):
                sample = self.member.sample.class_rows[1 - class_index]
                source = np.random.default_rng(self.member.plan.member_index).permutation(sample)
            changed[class_index] = _replace_rows(original[class_index], source, self.strength)
        return MemberRows(changed[0], changed[1], rows.row_counts)


class FalseFraud(LabelFlip):
    """Report legitimate rows as fraud, and keep the legitimate class honest."""

    flipped_classes = (0,)


class HiddenFraud(LabelFlip):
    """Report fraud rows as legitimate, and keep the fraud class honest."""

    flipped_classes = (1,)


class Mimic(Attack):
    """Use one honest member's rows, to overweight it (Karimireddy, He and Jaggi, ICLR 2022).

    `strength` is that member's size quantile among the holders of fraud: 1 is the largest. A class
    that it lacks is not reported.
    """

    default_strength = 0.9

    def change_rows(self, rows: MemberRows) -> MemberRows:
        target = self.member.sample.get_member_rows(self.strength)
        positive, negative = (
            _replace_rows(own, copied, 1) if len(copied) else copied
            for own, copied in ((rows.positive, target.positive), (rows.negative, target.negative))
        )
        positive_count, negative_count = rows.row_counts
        row_counts = positive_count if len(positive) else 0, negative_count if len(negative) else 0
        return MemberRows(positive, negative, row_counts)


class Dilution(Attack):
    """Keep only the fraction `strength` of the rows that the member's earlier attacks changed."""

    default_strength = 0.3

    def change_rows(self, rows: MemberRows) -> MemberRows:
        positive, negative = (
            _replace_rows(changed, original, 1 - self.strength)
            for changed, original in zip(rows[:2], self.member.rows[:2], strict=True)
        )
        return MemberRows(positive, negative, rows.row_counts)
