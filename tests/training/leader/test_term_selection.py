"""A wide table trains a small working set, which finds what the reference rows lack."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.quality.new_column import Population, measure_job
from fedauc.algorithms.factory import create_model
from fedauc.algorithms.hyperparameters import (
    LARGE_JOB,
    LARGE_JOB_FRAUD_CEILING,
    select_hyperparameters,
)
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.objectives import has_tail_loss
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.leader import term_selection
from fedauc.training.leader.term_selection import SWEEP_ROUND_COUNT
from fedauc.training.leader.trainer import decode_trainer_state
from testing.in_process import run_rounds
from tests.training.support import INPUT_WIDTH, Job, create_consortium, draw_rows

COLUMN_COUNT = 100
MODEL = ModelSettings(unit_count=8, head_size=3, negative_head_size=2)
NETWORK = create_model(MODEL, COLUMN_COUNT, range(COLUMN_COUNT - 1))


def list_used_inputs(weights):
    return set(NETWORK.term_inputs[NETWORK.find_used_terms(np.frombuffer(weights, np.float32))])


@pytest.mark.parametrize("reference_fraction", [0, 0.5])
def test_job_tests_every_input_and_keeps_the_informative_ones(reference_fraction):
    consortium = Population(COLUMN_COUNT, "shift", 0).create_consortium(holder_count=0)
    settings = TrainingSettings(model=MODEL, rounds=14, reference_fraction=reference_fraction)
    job = Job(consortium, settings)
    snapshots = [job.snapshots[0], *(job.run_round() for _ in range(settings.rounds))]
    swept = [decode_broadcast(item.broadcast).terms for item in snapshots[:SWEEP_ROUND_COUNT]]
    assert set(np.concatenate(swept)) >= set(np.flatnonzero(NETWORK.term_orders <= 1))
    used_inputs = list_used_inputs(snapshots[-1].weights)
    assert used_inputs >= set(range(6))
    assert len(used_inputs) < COLUMN_COUNT / 3
    assert snapshots[-1].gradient_length < NETWORK.parameter_count / 3


@pytest.mark.parametrize("is_warm_start", [False, True])
@pytest.mark.parametrize(("pattern", "offset"), [("shift", 2), ("new_category", 1)])
def test_column_of_a_pattern_that_the_reference_lacks_is_selected(pattern, offset, is_warm_start):
    population, column = Population(COLUMN_COUNT, pattern, 0), COLUMN_COUNT - offset
    settings, weights = TrainingSettings(model=MODEL, rounds=10), None
    if is_warm_start:
        *_, parent = run_rounds(population.create_consortium(holder_count=0), settings)
        # The parent can have selected the column by chance.
        vector = np.frombuffer(parent.snapshot.weights, np.float32).copy()
        vector[NETWORK.list_term_coordinates()[:-1][NETWORK.term_inputs == column]] = 0
        weights = vector.tobytes()
    results = list(run_rounds(population.create_consortium(), settings, initial_weights=weights))
    for result in results[SWEEP_ROUND_COUNT:-1]:
        assert column in list_used_inputs(result.snapshot.weights)


def test_restored_trainer_selects_the_same_terms():
    consortium = Population(COLUMN_COUNT, "shift", 0).create_consortium()
    running, restored = (Job(consortium, TrainingSettings(model=MODEL), 70) for _ in range(2))
    for _ in range(SWEEP_ROUND_COUNT + 2):
        restored.restore_trainer()
        assert restored.run_round() == running.run_round()


def test_warm_start_from_every_term_keeps_only_the_large_weights():
    """The parent of an earlier release has no zeros. No row supports its last input's weights."""
    consortium = Population(COLUMN_COUNT, "new_category", 0).create_consortium(holder_count=0)
    *_, parent = run_rounds(consortium, TrainingSettings(model=MODEL, rounds=10))
    weights = np.frombuffer(parent.snapshot.weights, np.float32) + np.float32(1e-4)
    weights[NETWORK.list_term_coordinates()[COLUMN_COUNT - 1]] = 0.1
    job = Job(consortium, TrainingSettings(model=MODEL), weights=weights.tobytes())
    assert job.snapshots[0].gradient_length == NETWORK.parameter_count
    snapshot = job.run_round()
    assert snapshot.gradient_length < NETWORK.parameter_count / 3
    assert COLUMN_COUNT - 1 in list_used_inputs(snapshot.weights)


def test_z_scores_of_uninformative_terms_are_calibrated_under_row_clipping():
    consortium = Population(COLUMN_COUNT, "shift", 0).create_consortium(holder_count=0)
    *_, before, last = run_rounds(consortium, TrainingSettings(model=MODEL, rounds=12))
    state = decode_trainer_state(last.snapshot.state).selector
    terms = decode_broadcast(before.snapshot.broadcast).terms
    # The additive test alone gives a median of 0.67 * MIN_Z_SCORE / MIN_ADDITIVE_Z_SCORE = 1.2.
    assert 0.8 < np.median(np.frombuffer(state.z_scores, np.float16)[terms]) < 2.4


def test_cold_start_publishes_a_pattern_on_the_last_column_of_the_sweep():
    """The validation rows lack the pattern, so their AUC is highest before its column is tested."""
    pattern_auc, *_ = measure_job(400, "both_tails", is_warm_start=False, seed=23)
    assert pattern_auc > 0.78  # Version 3 has 0.50, and version 4 has 0.72.


# A job with many fraud rows trains more terms at once, and ends its descent earlier.


SETTINGS = TrainingSettings(
    model=ModelSettings(unit_count=8, head_count=1, head_size=4), boosting_rounds=0
)
MEMBER_COUNT = 10


@pytest.fixture
def count_thirty_terms_as_many(monkeypatch):
    monkeypatch.setattr("fedauc.algorithms.hyperparameters.LARGE_JOB_TERM_COUNTS", range(20, 40))


def create_declared_consortium(fraud_row_count):
    """The members declare `fraud_row_count` rows, and have samples of 1,000 in each class."""
    generator, consortium = np.random.default_rng(5), create_consortium([(1000, 1000)] * 10)
    class_rows = draw_rows(generator, 8000, True), draw_rows(generator, 8000, False)
    row_counts = fraud_row_count // MEMBER_COUNT, 10**6
    return replace(
        consortium,
        members=[rows._replace(row_counts=row_counts) for rows in consortium.members],
        holdout_features=np.concatenate(class_rows),
        holdout_labels=np.arange(16_000) < 8000,
    )


@pytest.mark.parametrize(("term_count", "is_large"), [(384, 0), (385, 1), (768, 1), (769, 0)])
def test_only_a_model_with_many_terms_gets_the_large_values(term_count, is_large):
    model, ceilings = create_model(ModelSettings(), term_count), [(LARGE_JOB_FRAUD_CEILING, 0)]
    assert (select_hyperparameters(model, ceilings) is LARGE_JOB) == is_large


@pytest.mark.usefixtures("count_thirty_terms_as_many")
@pytest.mark.parametrize(
    ("fraud_ceiling", "has_working_set"),
    [(LARGE_JOB_FRAUD_CEILING - MEMBER_COUNT, True), (LARGE_JOB_FRAUD_CEILING, False)],
)
def test_large_job_trains_twice_the_terms_at_once(monkeypatch, fraud_ceiling, has_working_set):
    monkeypatch.setattr(term_selection, "MAX_DENSE_TERM_COUNT", 3 * INPUT_WIDTH)
    job = Job(create_declared_consortium(fraud_ceiling), SETTINGS)
    assert (decode_broadcast(job.snapshots[0].broadcast).terms is not None) == has_working_set


@pytest.mark.usefixtures("count_thirty_terms_as_many")
def test_large_job_needs_fewer_rounds_for_the_same_auc(monkeypatch):
    consortium = create_declared_consortium(LARGE_JOB_FRAUD_CEILING)
    results = list(run_rounds(consortium, SETTINGS))
    monkeypatch.setattr("fedauc.algorithms.hyperparameters.LARGE_JOB_FRAUD_CEILING", 10**9)
    control_results = list(run_rounds(consortium, SETTINGS))
    assert len(results) < len(control_results)
    assert results[-1].metrics.auc > control_results[-1].metrics.auc - 0.001
    tables = (decode_broadcast(result.snapshot.broadcast).tables for result in results[:-1])
    assert sum(has_tail_loss(SETTINGS.objective, item) for item in tables) >= 8 + 2
