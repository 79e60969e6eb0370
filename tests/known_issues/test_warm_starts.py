"""What one warm start loses, or fails to learn."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fedauc.algorithms.metrics import compute_metrics
from testing.in_process import run_rounds
from tests.training import test_validation
from tests.training.support import INPUT_WIDTH, create_consortium, draw_rows
from tests.training.test_learner import MODEL, train_weights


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="one warm start learns it only in part"
)
def test_warm_start_learns_a_rare_new_pattern_as_well_as_a_cold_start():
    consortium, other_members = create_consortia(30)
    cold, warm = train_weights(consortium), train_weights(consortium, train_weights(other_members))
    assert compute_pattern_recall(warm) > 0.9 * compute_pattern_recall(cold)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the anchor keeps only a part of it")
def test_warm_start_keeps_the_recall_of_an_absent_members_pattern():
    consortium, other_members = create_consortia(150)
    parent = train_weights(consortium)
    warm = train_weights(other_members, parent)
    assert compute_pattern_recall(warm) > 0.9 * compute_pattern_recall(parent)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="few validation rows miss a decline")
def test_warm_start_on_reversed_labels_keeps_its_auc_with_300_held_out_fraud_rows():
    for seed in range(12):
        settings = msgspec.structs.replace(test_validation.SETTINGS, seed=seed)
        *_, parent = run_rounds(test_validation.CONSORTIUM, settings)
        weights = parent.snapshot.weights
        *_, final = run_rounds(test_validation.REVERSED, settings, initial_weights=weights)
        assert final.metrics.auc > parent.metrics.auc - 0.002
