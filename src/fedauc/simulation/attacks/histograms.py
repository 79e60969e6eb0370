"""Attacks on single cells and splits of the boosting stage. They leave the network's rounds honest.

An offset has `strength` times the norm of the member's own sampling error in those coordinates, so
it barely changes the member's norm. The coalition's offsets add up, whereas sampling errors do not.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.simulation.attacks.histogram_view import HistogramView
from fedauc.simulation.attacks.interface import AnyStageAttack
from fedauc.simulation.attacks.knowledge import BATCH_ROWS, RoundView
from fedauc.training.contract.payload import LocalUpdate

MIN_TARGET_SHARE = 0.01  # Of a probe's mass. A smaller cell's sampling error is too small.


class HistogramAttack(AnyStageAttack):
    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        if isinstance(view, HistogramView):
            row_counts = np.maximum(self.member.rows.row_counts, 1)[:, None]
            errors = view.honest_deviation * np.sqrt(BATCH_ROWS / row_counts)
            update.gradients -= self.strength * self.compute_offsets(view) * errors

    def compute_offsets(self, view: HistogramView) -> NDArray[np.float64]:
        """Return each coordinate's offset in sampling errors. A positive one raises its scores."""
        raise NotImplementedError


class LeafReversal(HistogramAttack):
    """Oppose every proposed leaf value. A negative `strength` exaggerates them instead."""

    def compute_offsets(self, view: HistogramView) -> NDArray[np.float64]:
        offsets, values = np.zeros(view.request.length), view.request.proposed_values
        offsets[: len(values)] = -np.sign(values)
        return offsets


class LeafNoise(AnyStageAttack):
    """Add `isotropic_noise` only to the leaves' sums. `strength` has that attack's unit."""

    default_strength = 0.2

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        if isinstance(view, HistogramView):
            end = view.request.leaf_count
            update.gradients[:, :end] += self.strength * view.isotropic_noise[:, :end]


class LeafSpike(HistogramAttack):
    """Aim at one cell: exaggerate the value of one random leaf, with the offsets of all leaves."""

    def compute_offsets(self, view: HistogramView) -> NDArray[np.float64]:
        offsets, values = np.zeros(view.request.length), view.request.proposed_values
        if len(values):
            index = view.create_generator().integers(len(values))
            offsets[index] = np.sign(values[index]) * len(values) ** 0.5
        return offsets


class FalseSplit(HistogramAttack):
    """Aim at one split of each probe: raise one random cell, with the offsets of all its cells.

    The probe's true split is then not taken. Add `leaf_reversal@-1` to confirm the false one.
    """

    def compute_offsets(self, view: HistogramView) -> NDArray[np.float64]:
        request, generator = view.request, view.create_generator()
        offsets, masses = np.zeros(request.length), abs(view.honest_mean).sum(axis=0)
        starts = request.cell_starts[request.segment_starts].tolist()
        for start, end, count in zip(starts, starts[1:], request.segment_counts, strict=False):
            shares = masses[start:end] * count / (masses[start:end].sum() + 1e-20)
            if len(cells := np.flatnonzero((shares > MIN_TARGET_SHARE) & (shares < 1 / 2))):
                offsets[start + generator.choice(cells)] = (end - start) ** 0.5
        return offsets
