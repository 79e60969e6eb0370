"""Whole jobs in which one member holds a fraud pattern that the held-out table lacks."""

from dataclasses import replace
from itertools import pairwise

import msgspec
import numpy as np
import pytest

from fedauc.algorithms import hyperparameters
from fedauc.algorithms.metrics import compute_metrics
from fedauc.algorithms.model import ModelSettings
from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.leader.stopping import Phase
from fedauc.training.leader.trainer import decode_trainer_state
from fedauc.training.leader.validation import Validator
from testing.in_process import Consortium, run_rounds
from tests.training.holder_jobs import HOLDER_INDEX, MODEL, SETTINGS, train_weights
from tests.training.support import INPUT_WIDTH, Job, create_consortium, draw_rows


def draw_pattern_rows(seed, row_count):
    rows = np.random.default_rng(seed).standard_normal((row_count, INPUT_WIDTH), np.float32)
    rows[:, 4] += 3
    return rows


def compute_pattern_scores(weights):
    """Return the scores of new rows of the pattern, and of new legitimate rows."""
    class_rows = draw_pattern_rows(3, 500), draw_rows(np.random.default_rng(4), 2000, False)
    return [MODEL.compute_scores(np.frombuffer(weights, np.float32), rows) for rows in class_rows]


def compute_pattern_auc(weights):
    return compute_metrics(*compute_pattern_scores(weights)).auc


def compute_learned_share(weights, complete_weights):
    return (compute_pattern_auc(weights) - 0.5) / (compute_pattern_auc(complete_weights) - 0.5)


@pytest.fixture(scope="module")
def consortium():
    consortium = create_consortium([(900, 4000)] * 4 + [(200, 500)])
    consortium.members[HOLDER_INDEX].positive[:] = draw_pattern_rows(2, 200)
    generator = np.random.default_rng(5)
    features = np.concatenate([draw_rows(generator, 2000, True), draw_rows(generator, 8000, False)])
    return replace(consortium, holdout_features=features, holdout_labels=np.arange(10_000) < 2000)


@pytest.fixture(scope="module")
def other_members(consortium):
    return replace(consortium, members=consortium.members[:HOLDER_INDEX])


@pytest.fixture(scope="module")
def parent_weights(consortium):
    return train_weights(consortium)


def test_job_publishes_the_pattern_of_a_slow_member_after_few_waiting_rounds(
    consortium, parent_weights
):
    results = list(run_rounds(consortium, SETTINGS, slow_members=[HOLDER_INDEX]))
    versions = [result.version for result in results if HOLDER_INDEX in result.member_indexes]
    assert len(versions) <= 6 and results[-1].snapshot.validation.selected_version in versions
    assert compute_learned_share(results[-1].snapshot.weights, parent_weights) > 0.9


def test_absent_members_pattern_survives_one_job_and_fades_over_several(
    other_members, parent_weights
):
    chain = [parent_weights]
    for _ in range(6):
        chain.append(train_weights(other_members, chain[-1]))
    assert compute_learned_share(chain[1], parent_weights) > 0.85
    assert compute_learned_share(chain[-1], parent_weights) < 0.5


@pytest.mark.parametrize("is_absent", [False, True])
def test_boosting_keeps_the_pattern_of_a_slow_or_absent_member(
    consortium, other_members, parent_weights, is_absent
):
    settings = msgspec.structs.replace(SETTINGS, boosting_rounds=None)
    if is_absent:
        *_, final = run_rounds(other_members, settings, initial_weights=parent_weights)
    else:
        *_, final = run_rounds(consortium, settings, slow_members=[HOLDER_INDEX])
    class_rows = draw_pattern_rows(3, 500), draw_rows(np.random.default_rng(4), 2000, False)
    auc = compute_metrics(*(final.compute_scores(MODEL, rows) for rows in class_rows)).auc
    assert (auc - 0.5) / (compute_pattern_auc(parent_weights) - 0.5) > 0.85


def test_warm_start_learns_a_new_pattern(consortium, other_members, parent_weights):
    weights = train_weights(consortium, train_weights(other_members))
    assert compute_learned_share(weights, parent_weights) > 0.85


@pytest.mark.parametrize("seed", range(5))
def test_scores_of_the_pattern_do_not_oscillate_in_a_warm_start(consortium, seed):
    settings, margins = msgspec.structs.replace(SETTINGS, seed=seed), []
    *_, parent = run_rounds(consortium, settings)
    for result in run_rounds(consortium, settings, initial_weights=parent.snapshot.weights):
        iterate = decode_broadcast(result.snapshot.broadcast).weights
        positive, negative = compute_pattern_scores(iterate.tobytes())
        margins.append(np.median(positive) - np.quantile(negative, 0.99))
    assert abs(np.diff(margins)).mean() < 0.2
    pairs = pairwise(np.diff(margins))
    assert all(min(abs(first), abs(second)) < 0.3 for first, second in pairs if first * second < 0)


def test_warm_starts_on_unchanged_rows_keep_the_auc_and_the_weight_norm():
    generator, input_width = np.random.default_rng(0), 12

    def draw_class_rows(fraud_count):
        rows = generator.standard_normal((5 * fraud_count, input_width), np.float32)
        rows[np.arange(fraud_count), generator.integers(3, size=fraud_count)] += 3.2
        return np.split(rows, [fraud_count])

    consortium = Consortium(
        [MemberRows(*draw_class_rows(1000), (1000, 4000)) for _ in range(3)],
        np.concatenate(draw_class_rows(2000)),
        np.arange(10_000) < 2000,
        continuous_inputs=tuple(range(input_width)),
    )
    settings = msgspec.structs.replace(SETTINGS, model=ModelSettings(), negative_batch_rows=8000)
    weights, aucs, norms = None, [], []
    for _ in range(6):
        *_, final = run_rounds(consortium, settings, initial_weights=weights)
        weights = final.snapshot.weights
        aucs.append(final.metrics.auc)
        norms.append(abs(np.frombuffer(weights, np.float32)).sum())
    assert aucs[-1] > aucs[0] - 0.0015 and norms[-1] < 1.2 * norms[0]


def test_warm_start_removes_a_shift_of_its_parents_scores(consortium, parent_weights):
    shifted = np.frombuffer(parent_weights, np.float32).copy()
    shifted[-MODEL.parameter_shapes["output.bias"][0]] += 15
    weights = train_weights(consortium, shifted.tobytes())
    assert compute_pattern_scores(shifted.tobytes())[1].mean() > 12
    assert abs(compute_pattern_scores(weights)[1].mean()) < 3
    assert compute_learned_share(weights, parent_weights) > 0.95


def test_job_without_validation_rows_has_the_shortest_phases(consortium, parent_weights):
    settings = msgspec.structs.replace(SETTINGS, reference_fraction=0)
    assert len(list(run_rounds(consortium, settings))) == 20 + 6
    assert len(list(run_rounds(consortium, settings, initial_weights=parent_weights))) == 10


def test_warm_start_from_a_poor_parent_reaches_a_cold_starts_auc(other_members):
    random_weights = MODEL.initialize_weights(0).tobytes()
    *_, cold = run_rounds(other_members, SETTINGS)
    *_, warm = run_rounds(other_members, SETTINGS, initial_weights=random_weights)
    assert warm.metrics.auc > cold.metrics.auc - 0.001 and warm.version <= cold.version


@pytest.mark.parametrize(
    ("round_index", "expected_phase"), [(3, Phase.DESCENT), (4, Phase.REFINEMENT)]
)
def test_only_an_early_gain_makes_a_warm_start_descend(
    consortium, parent_weights, monkeypatch, round_index, expected_phase
):
    gains = iter([False] * round_index + [True])
    monkeypatch.setattr(Validator, "has_large_gain", lambda _: next(gains))
    job = Job(consortium, SETTINGS, weights=parent_weights)
    snapshots = [job.run_round() for _ in range(round_index + 1)]
    state = decode_trainer_state(snapshots[-1].state).learner
    assert (state.schedule.get_phase(), state.anchor) == (expected_phase, None)


def test_job_keeps_its_recorded_hyperparameters_and_anchor_after_a_failover(
    consortium, parent_weights, monkeypatch
):
    running, restored = (Job(consortium, SETTINGS, weights=parent_weights) for _ in range(2))
    changed = msgspec.structs.replace(hyperparameters.BASIS_NETWORK, noise_factor=2.0)
    expected = [running.run_round() for _ in range(3)]
    monkeypatch.setattr(hyperparameters, "BASIS_NETWORK", changed)
    for snapshot in expected:
        restored.restore_trainer()
        assert restored.run_round() == snapshot
