from dataclasses import replace

import numpy as np
import pytest

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelSettings
from fedauc.training.settings import TrainingSettings
from testing.in_process import compute_paced_lateness, run_rounds
from tests.training.support import INPUT_WIDTH, create_consortium

MODEL = ModelSettings(hidden_sizes=(16, 16))


@pytest.mark.parametrize("objective", ["pairwise", "partial-auc", "min-max", "cross-entropy"])
def test_objective_learns_a_non_linear_pattern(objective):
    settings = TrainingSettings(objective=objective, rounds=40, model=MODEL)
    *_, final = run_rounds(create_consortium(), settings, evaluation_interval=100)
    assert final.metrics.auc > 0.95


def test_permuting_held_out_labels_changes_no_weight():
    consortium, settings = create_consortium(), TrainingSettings(rounds=12, model=MODEL)
    labels = np.random.default_rng(0).permutation(consortium.holdout_labels)
    original = list(run_rounds(consortium, settings))
    permuted = list(run_rounds(replace(consortium, holdout_labels=labels), settings))
    assert [result.snapshot for result in permuted] == [result.snapshot for result in original]
    assert permuted[-1].metrics.auc < 0.6 < original[-1].metrics.auc


def test_late_member_has_one_update_in_flight():
    settings = TrainingSettings(rounds=9, model=MODEL, max_update_age=3)
    results = list(run_rounds(create_consortium(), settings, lateness={3: 2, 4: 4}))
    assert [result.version for result in results if 3 in result.member_indexes] == [3, 6, 9]
    assert not any(4 in result.member_indexes for result in results)


def test_member_does_not_report_during_its_outage():
    settings = TrainingSettings(rounds=7, model=MODEL)
    results = run_rounds(create_consortium(), settings, outages={3: range(2, 5)})
    assert [result.version for result in results if 3 in result.member_indexes] == [1, 2, 6, 7]


def test_slow_member_reports_more_often_in_the_final_rounds():
    settings = TrainingSettings(rounds=40, model=MODEL, max_update_age=16, final_update_age=1)
    results = run_rounds(create_consortium(), settings, delays={3: 5.0})
    assert [r.version for r in results if 3 in r.member_indexes] == [17, 34, 36, 38, 40]


def test_scores_stay_on_the_grid_after_a_start_near_its_edge():
    settings = TrainingSettings(rounds=120, model=MODEL, learning_rate=0.75)  # A warm start.
    weights = create_model(MODEL, INPUT_WIDTH).initialize_weights(0)
    weights[-1] = 20  # The output bias.
    *_, final = run_rounds(create_consortium(), settings, initial_weights=weights.tobytes())
    assert final.metrics.score_range[0] < 8


def test_pacing_gives_the_slowest_member_the_largest_age():
    assert compute_paced_lateness({7: 5.0, 8: 1.0, 9: 0.1}, 9) == {7: 9, 8: 1, 9: 0}
