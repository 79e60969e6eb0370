"""Sampling without replacement."""

import numpy as np
from numpy.typing import NDArray


def select_window(row_count: int, size: int, round_index: int) -> NDArray[np.intp]:
    """Return the round's indexes into rows that are in random order."""
    size = min(size, row_count)
    return np.arange(round_index * size, (round_index + 1) * size) % row_count


def compute_inclusion_probabilities(
    priorities: NDArray[np.floating], sample_size: float
) -> NDArray[np.float64]:
    """Return `min(factor * priorities, 1)`, whose sum approaches `sample_size` from below."""
    probabilities = priorities.astype(np.float64) + 1e-30
    for _ in range(4):
        probabilities = np.minimum(probabilities * (sample_size / probabilities.sum()), 1)
    return probabilities


def draw_systematic_sample(
    cumulative_probabilities: NDArray[np.float64], generator: np.random.Generator
) -> NDArray[np.intp]:
    """Return ascending indexes, whose count differs from the probabilities' sum by less than 1."""
    positions = np.arange(1 - generator.random(), cumulative_probabilities[-1])
    return cumulative_probabilities[:-1].searchsorted(positions)
