"""A consortium in which one member holds a fraud pattern that the held-out table lacks."""

from dataclasses import replace

import numpy as np

from fedauc.algorithms.metrics import compute_metrics
from tests.training.holder_jobs import MODEL
from tests.training.support import INPUT_WIDTH, create_consortium, draw_rows


def draw_pattern_rows(seed, row_count):
    rows = np.random.default_rng(seed).standard_normal((row_count, INPUT_WIDTH), np.float32)
    rows[:, 4:] += 2.5
    return rows


def create_consortia(pattern_row_count):
    """Return consortia with and without the only holder of a pattern."""
    consortium = create_consortium([(900, 4000)] * 4 + [(pattern_row_count, 500)])
    consortium.members[-1].positive[:] = draw_pattern_rows(2, pattern_row_count)
    return consortium, replace(consortium, members=consortium.members[:-1])


def compute_pattern_recall(weights):
    class_rows = draw_pattern_rows(3, 1000), draw_rows(np.random.default_rng(4), 8000, False)
    scores = [MODEL.compute_scores(np.frombuffer(weights, np.float32), rows) for rows in class_rows]
    return compute_metrics(*scores).recall_at_1_percent
