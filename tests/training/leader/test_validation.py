"""The validation of a step, and the selection of a job's final weights."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fedauc.algorithms.hyperparameters import BASIS_NETWORK, LARGE_JOB
from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.encoding.rows import MemberRows
from fedauc.screening.settings import ScreeningSettings
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.leader.recall_guard import estimate_recalls, has_recall_loss
from fedauc.training.leader.validation import Validator, ValidatorState
from testing.in_process import run_rounds
from tests.training.score_lookup import ROW_COUNT, ScoreLookup
from tests.training.support import Job, create_consortium

SETTINGS = TrainingSettings(rounds=14, screening=ScreeningSettings(enabled=False))
CONSORTIUM = create_consortium([(300, 300)] * 4)
REVERSED = replace(
    CONSORTIUM, members=[MemberRows(rows[1], rows[0], rows[2]) for rows in CONSORTIUM.members]
)


@pytest.mark.parametrize("seed", range(10))
def test_rejected_step_on_reversed_labels_keeps_its_parents_weights(seed):
    settings = msgspec.structs.replace(SETTINGS, seed=seed)
    job = Job(CONSORTIUM, settings)
    for version in range(10):
        if version == 5:
            job.members = Job(REVERSED, settings).members
        job.run_round()
    snapshots = job.snapshots
    rejected = [key for key in range(6, 11) if snapshots[key].validation.is_step_rejected]
    assert rejected
    assert all(snapshots[key].weights == snapshots[key - 1].weights for key in rejected)


@pytest.mark.parametrize("seed", range(12))
def test_warm_start_on_reversed_labels_ends_with_its_best_weights(seed):
    settings = msgspec.structs.replace(SETTINGS, seed=seed)
    *_, parent = run_rounds(CONSORTIUM, settings)
    results = list(run_rounds(REVERSED, settings, initial_weights=parent.snapshot.weights))
    weights = [result.snapshot.weights for result in (parent, *results)]
    selected_version = results[-1].snapshot.validation.selected_version
    assert selected_version < len(results) and weights[-1] == weights[selected_version]
    assert results[-1].metrics.auc > parent.metrics.auc - 0.002


def test_warm_start_keeps_its_validated_rounds_if_labels_are_reversed_later():
    *_, parent = run_rounds(CONSORTIUM, SETTINGS)
    job = Job(CONSORTIUM, SETTINGS, weights=parent.snapshot.weights)
    for _ in range(5):
        job.run_round()
    job.members = Job(REVERSED, SETTINGS).members
    validations = [job.run_round().validation for _ in range(9)]
    assert any(item.is_step_rejected for item in validations)
    assert validations[-1].selected_version >= 5


# The validator's choice of a job's final weights, with a model whose weights are its scores.


@pytest.mark.parametrize(
    ("rank_changes", "expected_version"),
    [
        ([-10], 1),  # Within the fixed tolerance.
        ([-25], 0),
        ([-40, -40], 0),  # No row gains, although the loss is under 1.5 standard errors.
        ([-40] * 6 + [40] * 4, 1),  # The same loss, among changes in both directions.
    ],
)
def test_loss_is_tolerated_only_if_it_is_small_or_may_be_chance(rank_changes, expected_version):
    weights = np.float32([*[ROW_COUNT / 2] * ROW_COUNT, *range(ROW_COUNT)])
    rows = np.split(np.arange(2 * ROW_COUNT), 2)
    validator = Validator(ScoreLookup(), rows, weights.copy(), ValidatorState())
    weights[: len(rank_changes)] += rank_changes
    assert validator.validate_step(1, weights, prefers_newest=False)
    assert validator.state.selected_version == expected_version


@pytest.mark.parametrize(("rank_loss", "expected_version"), [(40, 0), (5, 2)])
def test_rejection_selects_the_fallback_only_after_a_decline(rank_loss, expected_version):
    weights = np.float32([*[ROW_COUNT / 2] * ROW_COUNT, *range(ROW_COUNT)])
    rows = np.split(np.arange(2 * ROW_COUNT), 2)
    state = ValidatorState(fallback_weights=weights.tobytes())
    validator, versions = Validator(ScoreLookup(), rows, weights, state), [weights]
    for version, loss in enumerate([10, rank_loss], 1):
        versions.append(versions[-1].copy())
        versions[-1][version] -= loss
        assert validator.validate_step(version, versions[-1], prefers_newest=False)
    assert not validator.validate_step(3, weights * (weights != 50), prefers_newest=False)
    assert state.selected_version == expected_version
    assert validator.get_selected_weights() == versions[expected_version].tobytes()


def create_scores(alerted_count, other_rank=0.9):
    """Return 1,000 fraud scores, `alerted_count` of them above all 10,000 legitimate scores."""
    fraud_scores = np.where(np.arange(1000) < alerted_count, 10_000, 9850)
    fraud_scores[500:] = other_rank * 10_000
    return np.float32([*fraud_scores, *range(10_000)])


def create_recall_validator(weights, state):
    """The validation rows alone are too few to show a loss of recall."""
    class_rows = np.split(np.arange(11_000), [1000])
    step_rows = [rows[rows % 50 > 0] for rows in class_rows]
    return Validator(ScoreLookup(), [rows[::50] for rows in class_rows], weights, state, step_rows)


@pytest.mark.parametrize(("alerted_count", "is_accepted"), [(0, False), (200, False), (300, True)])
def test_step_that_halves_the_recall_is_rejected(alerted_count, is_accepted):
    validator = create_recall_validator(create_scores(500), ValidatorState())
    assert validator.validate_step(1, create_scores(alerted_count, 0.91), False) == is_accepted


def test_loss_of_recall_that_outlasts_three_rejections_is_accepted_but_not_selected():
    validator = create_recall_validator(weights := create_scores(500), ValidatorState())
    results = [
        validator.validate_step(version, create_scores(0, 0.91), False) for version in (1, 2, 3, 4)
    ]
    assert results == [False, False, False, True]
    assert validator.get_selected_weights() == weights.tobytes()


@pytest.mark.parametrize(("last_rank", "expected_version"), [(0.904, 2), (0.98, 5)])
def test_slow_loss_of_recall_is_selected_only_with_a_clear_gain_of_auc(last_rank, expected_version):
    """Each version has a new leader. All but the last have nearly the same AUC."""
    versions = [create_scores(500 - 40 * index, 0.9 + 0.001 * index) for index in range(5)]
    versions.append(create_scores(300, last_rank))
    state = ValidatorState()
    for version in range(1, 6):
        state = msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=ValidatorState)
        validator = create_recall_validator(versions[version - 1], state)
        assert validator.validate_step(version, versions[version], prefers_newest=False)
    assert state.selected_version == expected_version
    assert validator.get_selected_weights() == versions[expected_version].tobytes()


def draw_scores(generator, fraud_count, legitimate_count):
    return [
        generator.normal(mean, 1, count).astype(np.float32)
        for mean, count in ((2, fraud_count), (0, legitimate_count))
    ]


def test_recalls_equal_the_recorded_metrics():
    scores = draw_scores(np.random.default_rng(0), 3000, 20_000)
    metrics = compute_metrics(*scores)
    expected = metrics.recall_at_0_1_percent, metrics.recall_at_1_percent
    assert [recall.value for recall in estimate_recalls(*scores)] == pytest.approx(expected, 0.005)


def test_tied_rows_with_the_highest_score_count_in_proportion():
    """A cell with half of the fraud and 2% of the legitimate rows belongs at the top."""
    positive, negative = (np.float32(np.arange(10_000) < count) for count in (5000, 200))
    negative[:100] += 1e-6
    assert estimate_recalls(positive, negative)[1].value == pytest.approx(0.25, abs=0.005)


@pytest.mark.parametrize("row_counts", [(16, 16), (100, 1000), (400, 10_000), (5000, 32_000)])
def test_equally_good_models_rarely_show_a_loss(row_counts):
    generator, loss_count = np.random.default_rng(0), 0
    for _ in range(100):
        scores = draw_scores(generator, *row_counts)
        earlier, later = (
            estimate_recalls(*(generator.normal(values, 0.3) for values in scores))
            for _ in range(2)
        )
        loss_count += has_recall_loss(earlier, later, 0.2)
    assert loss_count <= 1


@pytest.mark.parametrize("is_strict", [False, True])
@pytest.mark.parametrize(
    ("rank_changes", "is_clear"), [([-10], False), ([-25], True), ([-40] * 3, True)]
)
def test_strict_validation_rejects_a_loss_that_prevents_the_selection(
    rank_changes, is_clear, is_strict
):
    weights = np.float32([*[ROW_COUNT / 2] * ROW_COUNT, *range(ROW_COUNT)])
    rows = np.split(np.arange(2 * ROW_COUNT), 2)
    validator = Validator(ScoreLookup(), rows, weights.copy(), ValidatorState())
    weights[: len(rank_changes)] += rank_changes
    assert validator.validate_step(1, weights, False, is_strict) == (not (is_clear and is_strict))


@pytest.mark.parametrize("is_large", [False, True])
def test_only_the_descent_of_a_large_job_is_validated_strictly(monkeypatch, is_large):
    flags, validate_step = [], Validator.validate_step

    def record_flag(self, version, weights, prefers_newest, is_strict=False):
        flags.append(is_strict)
        return validate_step(self, version, weights, prefers_newest, is_strict)

    monkeypatch.setattr(Validator, "validate_step", record_flag)
    hyperparameters = LARGE_JOB if is_large else BASIS_NETWORK
    monkeypatch.setattr("fedauc.training.engine.select_hyperparameters", lambda *_: hyperparameters)
    list(run_rounds(CONSORTIUM, SETTINGS))
    assert flags == [is_large] * 10 + [False] * 4


@pytest.mark.parametrize("resumes", [False, True])
def test_strict_validation_ends_with_the_first_rejection(monkeypatch, resumes):
    """As with a pattern that only members hold, each step from the third has a small loss."""
    validate_step = Validator.validate_step

    def reject_strict_steps(self, version, weights, prefers_newest, is_strict=False):
        is_rejected = is_strict and version >= 3
        return not is_rejected and validate_step(self, version, weights, prefers_newest)

    monkeypatch.setattr(Validator, "validate_step", reject_strict_steps)
    monkeypatch.setattr("fedauc.training.engine.select_hyperparameters", lambda *_: LARGE_JOB)
    results = run_rounds(CONSORTIUM, SETTINGS, resumes=resumes)
    assert [item.version for item in results if item.snapshot.validation.is_step_rejected] == [3]
