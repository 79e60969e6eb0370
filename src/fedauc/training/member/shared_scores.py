"""A row that is scored in most rounds of many jobs could be fitted to its scores.

So shared scores are clamped and get noise: those of all fraud rows, and of a member's legitimate
rows if it repeats them within `MAX_REUSE_ROUND_COUNT` rounds. See journal/decisions/masking.md.
"""

import numpy as np

from fedauc.algorithms.model import FloatArray

SCORE_NOISE_DEVIATION = 0.6
MAX_REUSE_ROUND_COUNT = 8


def hide_scores(scores: FloatArray, max_score: float, generator: np.random.Generator) -> FloatArray:
    noise = generator.normal(0, SCORE_NOISE_DEVIATION, len(scores))
    return np.asarray(np.minimum(scores, max_score) + noise, np.float32)
