"""The scaling audit: the work audit along the weights themselves.

Scaling a segment of the weights, W, changes each score s by `a s + b`: exactly in a ReLU network,
and approximately in others. An honest gradient G therefore satisfies

    G . W = mean(slope(s) * (a s + b))

whose right side depends only on the shared scores. `a` and `b` are measured on unlabelled probe
rows, so no member can influence them. Regularization pulls the weights towards 0, so a member that
holds them away from the honest solution must keep pushing along them. The work audit sees that
push only while the weights move; this audit also sees it at rest.
"""

import math

import numpy as np

from fedauc.algorithms.model import FloatArray, Model
from fedauc.screening.peers import TINY, Cohort, compute_ramp
from fedauc.screening.statistics import BLOCK_SHARES, SEGMENT_COUNT

DECAY = 0.7
ACCEPTED_DEVIATIONS = 12.0  # In median absolute deviations.
MIN_TOLERANCE = 0.2  # Relative to the mean slope.
LATE_TOLERANCE = 3.0  # Times age ** 0.75, relative to the median work of one step.
MAX_RATIO = 10.0  # Bounds how long one update can exclude its member.
PROBE_SCALE = 1 / 64
PROBE_ROW_COUNT = 64


class ScalingAudit:
    def __init__(self, member_count: int, model: Model, probe_rows: FloatArray) -> None:
        self._model = model
        self._probe_rows = probe_rows[:: max(len(probe_rows) // PROBE_ROW_COUNT, 1)].copy()
        self._scales = 1 + PROBE_SCALE * create_scaling_masks(model)
        self._responses = np.zeros((2, SEGMENT_COUNT, 1), np.float32)  # Each segment's a and b.
        self._ratios = np.zeros((SEGMENT_COUNT, member_count), np.float32)  # To the tolerance.
        self.state = [self._responses, self._ratios]

    def compute_multipliers(self, cohort: Cohort, slopes: FloatArray) -> FloatArray:
        """`slopes` is the loss's derivative at each of the cohort's block means."""
        mean_slopes = (BLOCK_SHARES @ slopes)[:, None]
        mean_products = (BLOCK_SHARES @ (slopes * cohort.block_means))[:, None]
        expected = self._responses[0] * mean_products + self._responses[1] * mean_slopes
        errors = cohort.scaling_work - expected
        errors -= cohort.compute_medians(errors)  # This removes the centre's part of G . W too.
        magnitudes = np.abs(np.concatenate([errors, mean_slopes, cohort.step_work[:, None]], 1))
        medians = cohort.compute_medians(magnitudes)
        deviations, typical_slopes, typical_work = (
            medians[:, :-2],
            medians[:, -2:-1],
            medians[:, -1:],
        )
        floors = MIN_TOLERANCE * np.maximum(typical_slopes, np.abs(mean_slopes))
        tolerances = np.maximum(ACCEPTED_DEVIATIONS * deviations, floors)
        # A late gradient is multiplied by weights that have moved since.
        tolerances += LATE_TOLERANCE * typical_work * cohort.ages.astype(np.float32) ** 0.75

        shares = cohort.shares[:, None]
        errors, tolerances = (shares * errors).sum(axis=0), (shares * tolerances).sum(axis=0)
        ratios = DECAY * self._ratios.take(cohort.member_indexes, -1)
        ratios += (1 - DECAY) * errors / np.maximum(tolerances + TINY, np.abs(errors) / MAX_RATIO)
        self._ratios[:, cohort.member_indexes] = ratios
        return compute_ramp(np.abs(ratios).max(axis=0), 1, 2)

    def record_weights(self, weights: FloatArray) -> None:
        scores = self._model.compute_scores(weights, self._probe_rows).astype(np.float64)
        scaled = [
            self._model.compute_scores(scales * weights, self._probe_rows)
            for scales in self._scales
        ]
        changes = (scaled - scores) / PROBE_SCALE
        centred = scores - scores.mean()
        slopes = changes @ centred / (centred @ centred + TINY)
        self._responses[..., 0] = slopes, changes.mean(axis=1) - slopes * scores.mean()


def create_scaling_masks(model: Model) -> FloatArray:
    """Return [SEGMENT_COUNT, parameter_count] indicators of the parameters that scale together.

    A segment is a run of layers with every later bias. Scaling it scales a ReLU network's score.
    """
    shapes = list(model.parameter_shapes.values())
    is_matrix = np.array([len(shape) > 1 for shape in shapes])
    layer_indexes = np.maximum(is_matrix.cumsum() - 1, 0)
    segment_indexes = layer_indexes * SEGMENT_COUNT // (layer_indexes[-1] + 1)
    offsets = segment_indexes - np.arange(SEGMENT_COUNT)[:, None]
    masks = (offsets == 0) | ((offsets > 0) & ~is_matrix)
    masks &= (offsets == 0).any(axis=1, keepdims=True)
    return np.repeat(masks.astype(np.float32), list(map(math.prod, shapes)), axis=1)
