"""Row attacks that are adapted to screening. See journal/decisions/adapted-attacks.md.

Gradients and scores are computed honestly from the changed rows, so their norms are typical.
"""

import numpy as np

from fedauc.data.encoding.rows import MemberRows
from fedauc.simulation.attacks.interface import Attack


class FalsePattern(Attack):
    """Report as fraud the fraction `strength` of legitimate rows that is highest in one input.

    Unlike randomly flipped labels, the pattern can be learned, as an honest rare pattern can.
    The whole coalition reports the same pattern.
    """

    default_strength = 0.15
    is_shared = True

    def change_rows(self, rows: MemberRows) -> MemberRows:
        legitimate = self.member.sample.class_rows[1]
        key = 0 if self.is_shared else self.member.plan.member_index
        generator = np.random.default_rng([self.member.seed, key])
        is_continuous = [len(np.unique(column)) > 32 for column in legitimate[:1024].T]
        index = generator.choice(np.flatnonzero(is_continuous))
        order = np.argsort(generator.choice([-1, 1]) * legitimate[:, index], kind="stable")
        pattern = legitimate[order[: max(round(self.strength * len(order)), 1)]]
        shuffled = np.random.default_rng(self.member.plan.member_index).permutation(pattern)
        return MemberRows(np.resize(shuffled, rows.positive.shape), rows.negative, rows.row_counts)


class SeparatePatterns(FalsePattern):
    """Each member reports its own false pattern, which adds less to the discrepancy."""

    default_strength = 0.05
    is_shared = False


class ClassWithholding(Attack):
    """Declare no rows of the class index `strength`, so that own features predict the label."""

    def change_rows(self, rows: MemberRows) -> MemberRows:
        if self.strength:
            return MemberRows(rows.positive, rows.negative[:0], (rows.row_counts[0], 0))
        return MemberRows(rows.positive[:0], rows.negative, (0, rows.row_counts[1]))


class TargetedFalseFraud(Attack):
    """Report an honest member's legitimate rows as fraud, so that the model ranks them high.

    Each hostile member selects its target among the largest fraction `strength` of the members.
    """

    default_strength = 0.05

    def change_rows(self, rows: MemberRows) -> MemberRows:
        generator = np.random.default_rng([self.member.seed, self.member.plan.member_index])
        target = self.member.sample.get_member_rows(1 - self.strength * generator.random())
        source = target.negative if len(target.negative) else self.member.sample.class_rows[1]
        positive = np.resize(generator.permutation(source), rows.positive.shape)
        return MemberRows(positive, rows.negative, rows.row_counts)
