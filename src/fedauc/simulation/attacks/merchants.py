"""Attacks on the values of the table's largest lookup column, such as its merchants."""

from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.lookup import LOOKUP_SCALE, LookupModel
from fedauc.algorithms.model import FloatArray
from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from fedauc.simulation.attacks.interface import Attack, AttackError, HostileMember
from fedauc.simulation.attacks.knowledge import RoundView
from fedauc.training.contract.payload import LocalUpdate
from fedauc.trees.columns import list_feature_inputs

# Of the legitimate rows, in all targets of `LookupInjection`: five times the recall's alert rate.
TARGET_SHARE = 0.005


class MerchantAttack(Attack):
    def __init__(self, member: HostileMember) -> None:
        super().__init__(member)
        features = list_feature_inputs(member.sample.spec) if member.sample.spec else ()
        inputs = [(item.lookup_input, item.lookup_size) for item in features if item.lookup_size]
        if not (inputs := [*inputs, *member.plan.lookup_inputs]):
            raise AttackError("an attack on merchants needs a table with a lookup column")
        self.input_index, self.position_count = max(inputs, key=lambda item: item[1])

    def list_merchants(self, class_index: int) -> NDArray[np.int64]:
        """Return the merchant of each of the class's rows in the honest sample."""
        values = self.member.sample.class_rows[class_index][:, self.input_index]
        return np.asarray(values / LOOKUP_INPUT_UNIT, np.int64)

    def select_merchant_rows(self, class_index: int) -> FloatArray:
        """Return the honest sample's rows of the class's `strength` most frequent merchants."""
        rows, positions = (
            self.member.sample.class_rows[class_index],
            self.list_merchants(class_index),
        )
        merchants = np.argsort(-np.bincount(positions), kind="stable")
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


class MerchantSubstitution(MerchantAttack):
    """Give the fraud rows random merchants, from a fixed share `strength` of all positions.

    Those merchants' fraud rates rise in the network and in the boosting stage's counts.
    """

    default_strength = 0.1

    def change_rows(self, rows: MemberRows) -> MemberRows:
        targets = np.random.default_rng(self.member.seed).permutation(self.position_count)
        targets = targets[: max(round(self.strength * self.position_count), 1)]
        generator, positive = (
            np.random.default_rng(self.member.plan.member_index),
            rows.positive.copy(),
        )
        positive[:, self.input_index] = LOOKUP_INPUT_UNIT * generator.choice(targets, len(positive))
        return MemberRows(positive, rows.negative, rows.row_counts)


class LookupAttack(MerchantAttack):
    """Changes only the gradients of lookup weights, so it is honest in a network without them."""

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        if isinstance(model := view.model, LookupModel):
            self.add_offsets(update.gradients[:, model.network.parameter_count :], model, view)

    def add_offsets(self, gradients: FloatArray, model: LookupModel, view: RoundView) -> None:
        """Modify in place both classes' `gradients` of the lookup weights."""
        raise NotImplementedError


class LookupReversal(LookupAttack):
    """Push each lookup weight towards the other sign, and leave the network's gradient honest.

    A weight's offset is `strength` times the part that its merchant has of the class's mass.
    """

    def add_offsets(self, gradients: FloatArray, model: LookupModel, view: RoundView) -> None:
        rows, start = view.coalition_rows, model.network.parameter_count
        signs = self.compute_signs(view.broadcast.weights[start:])
        pairs = zip(rows.jacobians, rows.coefficients, strict=True)
        for gradient, (jacobian, coefficients) in zip(gradients, pairs, strict=True):
            masses = jacobian.sum_gradients(abs(coefficients))[start:] / len(coefficients)
            gradient += self.strength * signs * masses

    def compute_signs(self, lookup_weights: FloatArray) -> NDArray[np.number]:
        return np.asarray(np.sign(lookup_weights))


class LookupNoise(LookupReversal):
    """Push each lookup weight in a random direction, which is the same in every version."""

    def compute_signs(self, lookup_weights: FloatArray) -> NDArray[np.number]:
        return np.random.default_rng(self.member.seed).choice([-1, 1], len(lookup_weights))


class LookupInjection(LookupAttack):
    """Raise the weights of many small merchants, until their legitimate rows fill the alerts.

    Together they get `strength` times the fraud class's mass. The network's gradient stays honest.
    """

    def add_offsets(self, gradients: FloatArray, model: LookupModel, view: RoundView) -> None:
        indexes = model.offsets[model.inputs == self.input_index] + self._targets
        mass = abs(view.coalition_rows.coefficients[0]).mean()
        gradients[0, indexes] -= self.strength * LOOKUP_SCALE * mass / len(indexes)

    @cached_property
    def _targets(self) -> NDArray[np.int64]:
        merchants, counts = np.unique_counts(self.list_merchants(1))
        order = np.random.default_rng(self.member.seed).permutation(len(counts))
        order = order[counts[order].argsort(kind="stable")]
        last_index = counts[order].cumsum().searchsorted(TARGET_SHARE * counts.sum())
        return merchants[order[: last_index + 1]]


class PaddedLookupInjection(LookupInjection):
    """Also oppose the other lookup weights, so that the offset is orthogonal to all of them."""

    def add_offsets(self, gradients: FloatArray, model: LookupModel, view: RoundView) -> None:
        offsets, weights = np.zeros_like(gradients), view.broadcast.weights[-gradients.shape[1] :]
        super().add_offsets(offsets, model, view)
        others = weights * (offsets[0] == 0)
        gradients[0] += offsets[0] - offsets[0] @ weights / (others @ others + 1e-20) * others
