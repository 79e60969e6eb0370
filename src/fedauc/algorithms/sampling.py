"""Sampling without replacement."""

import numpy as np
from numpy.typing import NDArray


def select_window(row_count: int, size: int, round_index: int) -> NDArray[np.intp]:
    """Return the round's indexes into rows that are in random order."""
    size = min(size, row_count)
    return (np.arange(size) + round_index * size) % row_count


def compute_inclusion_probabilities(
    priorities: NDArray[np.floating], sample_size: float
) -> NDArray[np.float64]:
    """Return `min(factor * priorities, 1)`, whose sum approaches `sample_size` from below."""
    probabilities = priorities.astype(np.float64) + 1e-30
    for _ in range(4):
        probabilities = np.minimum(probabilities * (sample_size / probabilities.sum()), 1)
    return probabilities


def draw_systematic_sample(
    probabilities: NDArray[np.float64], generator: np.random.Generator
) -> NDArray[np.bool_]:
    """Return a mask whose count differs from the sum of `probabilities` by less than 1."""
    positions = np.floor(probabilities.cumsum() + generator.random())
    return np.asarray(np.diff(positions, prepend=0) > 0)
