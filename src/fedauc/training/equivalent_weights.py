"""Tests whether two weight vectors of one model rank rows alike."""

import math

import numpy as np

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import FloatArray, compute_precise_scores
from fedauc.data.spec import LOOKUP_INPUT_UNIT
from fedauc.training.interface import TrainingPlan

# With normal scores, the loss of the other 0.6% of their variance costs under 0.001 AUC.
MIN_SCORE_CORRELATION = 0.997
PERTURBATION_DEVIATION = 0.5


def has_equivalent_weights(plan: TrainingPlan, old_weights: bytes, new_weights: bytes) -> bool:
    """The perturbed rows also test the inputs that are constant or rare in the held-out table."""
    rows = np.frombuffer(plan.probe_rows, np.float32).reshape(-1, plan.input_width)
    generator = np.random.default_rng(0)
    perturbed_rows = generator.normal(rows, PERTURBATION_DEVIATION).astype(np.float32)
    for index, size in plan.lookup_inputs:
        perturbed_rows[:, index] = LOOKUP_INPUT_UNIT * generator.integers(size, size=len(rows))
    model = create_model(
        plan.settings.model, plan.input_width, plan.continuous_inputs, plan.lookup_inputs
    )
    vectors = [np.frombuffer(weights, np.float32) for weights in (old_weights, new_weights)]

    def has_correlated_scores(sample: FloatArray) -> bool:
        matrix = np.cov([compute_precise_scores(model, vector, sample) for vector in vectors])
        return bool(matrix[0, 1] > MIN_SCORE_CORRELATION * math.sqrt(matrix[0, 0] * matrix[1, 1]))

    return has_correlated_scores(rows) and has_correlated_scores(perturbed_rows)
