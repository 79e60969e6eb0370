"""Attacks on what the range check and the screens weigh least.

See journal/decisions/admitted-attacks.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.codec import UpdateCodec
from fedauc.masking.leader import MAX_NOISY_PRODUCT
from fedauc.masking.quantization import VECTOR_RMS
from fedauc.simulation.attacks.interface import AnyStageAttack, Attack
from fedauc.simulation.attacks.knowledge import RoundView
from fedauc.training.contract.payload import LocalUpdate

MAX_ADMITTED_NORM = MAX_NOISY_PRODUCT / VECTOR_RMS / 5  # About 1 in 1,000 such updates fails.


def remove_norm_limit(values: NDArray[np.int32], update: LocalUpdate, codec: UpdateCodec) -> None:
    """Undo an honest member's limit on `values`, up to the norm that the range check admits."""
    for class_index, (row, gradient) in enumerate(zip(values, update.gradients, strict=True)):
        if norm := float(np.linalg.norm(row)):
            scale = codec.get_scale(class_index, update.batch_sizes[class_index])
            intended_norm = min(scale * float(np.linalg.norm(gradient)), MAX_ADMITTED_NORM)
            row[:] = np.rint(row * max(intended_norm / norm, 1))


class ConstantInputs(Attack):
    """Add `strength` times the honest mean's norm on the inputs that no honest row varies.

    The screens discount those weights, because the reference rows are no evidence about them.
    """

    default_strength = 0.5

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        generator = np.random.default_rng([self.member.seed, view.base_version])
        direction = view.is_constant_weight * generator.standard_normal(view.model.parameter_count)
        norms = np.linalg.norm(view.honest_mean, axis=1, keepdims=True)
        update.gradients += self.strength * norms * direction / (np.linalg.norm(direction) + 1e-20)


class IntegerSpike(AnyStageAttack):
    """Add 2 ** `strength` to one integer, to wrap the sum around or to coarsen the next scale.

    It is that of a constant input, or else of the weight with the largest curvature.
    """

    default_strength = 20.0

    def change_integers(
        self, values: NDArray[np.int32], codec: UpdateCodec, view: RoundView
    ) -> None:
        index = np.lexsort((view.honest_deviation.sum(axis=0), view.is_constant_weight))[-1]
        values[:, index] += round(2 ** min(self.strength, 30))
