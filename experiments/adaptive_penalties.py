"""Rejected alternatives to the L1 gain. journal/decisions/unseen-data.md has their figures.

Each matrix is a layer's weights without its bias, with one row per input. The `_factors`
functions scale the input layer's L1 thresholds, and were phased in over 20 rounds. The `shrink_`
functions are proximal steps that precede the L1 step, with `threshold = 8 * rate * penalty`.
"""

import numpy as np


def compute_deadband_gain(nonzero_count, target_nonzero_count):
    """Return a steady gain that is 1 within a deadband. It multiplied both L1 penalties."""
    ratio = nonzero_count / target_nonzero_count
    return np.clip(ratio / np.clip(ratio, 0.55, 4.2), 0.3, 1.5)


def compute_input_factors(average, min_factor, max_factor, midpoint=0.4):
    """Reweight by input: a row whose norm is small among the rows is penalized more."""
    norms = np.linalg.norm(average, axis=1, keepdims=True)
    relative_norms = norms / np.sqrt((norms**4).sum() / (norms**2).sum())
    return min_factor + (max_factor - min_factor) / (1 + (relative_norms / midpoint) ** 2)


def compute_element_factors(average, max_factor=1.3, slope=3):
    """Reweight by element, which approximates a logarithmic penalty."""
    scale = np.sqrt((average**4).sum() / (average**2).sum())
    return max_factor / (1 + slope * np.abs(average) / scale)


def shrink_rows(weights, threshold):
    """Apply the group lasso, with one group per input."""
    norms = np.linalg.norm(weights, axis=1, keepdims=True) + 1e-12
    return weights * np.maximum(0, 1 - threshold / norms)


def shrink_singular_values(weights, threshold):
    """Apply the nuclear norm, which is invariant to a rotation of the inputs."""
    left, singular_values, right = np.linalg.svd(weights, full_matrices=False)
    return (left * np.maximum(singular_values - threshold, 0)) @ right
