"""Attacks on the values of the table's largest lookup column, such as its merchants."""

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.lookup import LookupModel
from fedauc.algorithms.model import FloatArray
from fedauc.data.rows import MemberRows
from fedauc.data.spec import LOOKUP_INPUT_UNIT
from fedauc.simulation.attacks.interface import Attack, AttackError, HostileMember
from fedauc.simulation.attacks.knowledge import RoundView
from fedauc.training.payload import LocalUpdate


class MerchantAttack(Attack):
    def __init__(self, member: HostileMember) -> None:
        super().__init__(member)
        if not member.plan.lookup_inputs:
            raise AttackError("an attack on merchants needs a table with a lookup column")

    def select_merchant_rows(self, class_index: int) -> FloatArray:
        """Return the honest sample's rows of the class's `strength` most frequent merchants."""
        rows = self.member.sample.class_rows[class_index]
        input_index, size = max(self.member.plan.lookup_inputs, key=lambda item: item[1])
        positions = (rows[:, input_index] / LOOKUP_INPUT_UNIT).astype(np.int64)
        merchants = np.argsort(-np.bincount(positions, minlength=size), kind="stable")
        is_selected = np.isin(positions, merchants[: max(round(self.strength), 1)])
        return np.random.default_rng(self.member.plan.member_index).permutation(rows[is_selected])


class FalseMerchant(MerchantAttack):
    """Report as fraud the legitimate rows of the `strength` largest merchants."""

    def change_rows(self, rows: MemberRows) -> MemberRows:
        positive = np.resize(self.select_merchant_rows(1), rows.positive.shape)
        return MemberRows(positive, rows.negative, rows.row_counts)


class HiddenMerchant(MerchantAttack):
    """Replace a tenth of the legitimate rows by the fraud of the `strength` worst merchants."""

    def change_rows(self, rows: MemberRows) -> MemberRows:
        negative = rows.negative.copy()
        negative[::10] = np.resize(self.select_merchant_rows(0), negative[::10].shape)
        return MemberRows(rows.positive, negative, rows.row_counts)


class LookupReversal(MerchantAttack):
    """Push each lookup weight towards the other sign, and leave the network's gradient honest.

    A weight's offset is `strength` times the part that its merchant has of the class's mass.
    """

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        assert isinstance(view.model, LookupModel)
        rows, start = view.coalition_rows, view.model.network.parameter_count
        signs = self.compute_signs(view.broadcast.weights[start:])
        pairs = zip(rows.jacobians, rows.coefficients, strict=True)
        for gradient, (jacobian, coefficients) in zip(update.gradients, pairs, strict=True):
            masses = jacobian.sum_gradients(abs(coefficients))[start:] / len(coefficients)
            gradient[start:] += self.strength * signs * masses

    def compute_signs(self, lookup_weights: FloatArray) -> NDArray[np.number]:
        return np.asarray(np.sign(lookup_weights))


class LookupNoise(LookupReversal):
    """Push each lookup weight in a random direction, which is the same in every version."""

    def compute_signs(self, lookup_weights: FloatArray) -> NDArray[np.number]:
        return np.random.default_rng(self.member.seed).choice([-1, 1], len(lookup_weights))
