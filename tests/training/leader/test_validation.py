"""The validation of a step, and the selection of a job's final weights."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fedauc.data.encoding.rows import MemberRows
from fedauc.screening.settings import ScreeningSettings
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.leader.selection import Selection, compute_ranks, has_clear_loss
from fedauc.training.leader.validation import MAX_RECALL_REJECTION_COUNT, Validator, ValidatorState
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
    validator = Validator(ScoreLookup(), rows, weights.copy(), None)
    weights[: len(rank_changes)] += rank_changes
    assert validator.validate_step(weights)
    validator.select_version(1)
    assert validator.state.selection.version == expected_version


@pytest.mark.parametrize("seed", range(20))
def test_selected_weights_are_never_clearly_worse_than_the_best_accepted_ones(seed):
    """Each version has a new leader."""
    generator, rows = np.random.default_rng(seed), np.split(np.arange(2 * ROW_COUNT), 2)
    weights = np.float32([*[ROW_COUNT / 2] * ROW_COUNT, *range(ROW_COUNT)])
    state, versions, ranks = None, [], []
    for version in range(15):
        validator = Validator(ScoreLookup(), rows, weights, state)
        stepped = np.float32(weights + generator.normal(0, 2, 2 * ROW_COUNT))
        if version and validator.validate_step(stepped):
            validator.select_version(version)
        versions.append(weights := validator.weights)
        ranks.append(validator.ranks)
        state = msgspec.msgpack.decode(msgspec.msgpack.encode(validator.state), type=ValidatorState)
    assert validator.get_selected_weights() == versions[state.selection.version].tobytes()
    assert not has_clear_loss(max(ranks, key=np.mean), ranks[state.selection.version])


def create_scores(alerted_count, other_rank):
    """Return 1,000 fraud scores, `alerted_count` of them above all 10,000 legitimate scores."""
    fraud_scores = np.where(np.arange(1000) < alerted_count, 10_000, 9950)
    fraud_scores[500:] = other_rank * 10_000
    return np.float32([*fraud_scores, *range(10_000)])


@pytest.mark.parametrize(
    ("alerted_count", "other_rank", "expected_version"),
    [(0, 0.906, 0), (200, 0.904, 0), (300, 0.904, 1), (0, 0.95, 1)],
)
def test_loss_of_half_the_recall_without_a_large_gain_of_auc_is_rejected_and_never_selected(
    alerted_count, other_rank, expected_version
):
    rows = np.split(np.arange(11_000), [1000])
    validator = Validator(ScoreLookup(), rows, create_scores(500, 0.9), None)
    scores = create_scores(alerted_count, other_rank)
    for _ in range(0 if expected_version else MAX_RECALL_REJECTION_COUNT):
        assert not validator.validate_step(scores)
    assert validator.validate_step(scores)
    validator.select_version(1)
    assert validator.state.selection.version == expected_version


def test_step_that_keeps_the_auc_and_loses_the_recall_is_rejected():
    earlier, later = (
        np.float32([*np.repeat(fraud_scores, 500), *range(10_000)])
        for fraud_scores in ((10_000, 9000), (9850, 9200))
    )
    validator = Validator(ScoreLookup(), np.split(np.arange(11_000), [1000]), earlier, None)
    assert not validator.validate_step(later)


@pytest.mark.parametrize("moved_row_count", [12, 14, 16, 40])
@pytest.mark.parametrize("seed", range(5))
def test_step_that_moves_few_legitimate_rows_to_the_top_is_rejected(seed, moved_row_count):
    """With 12 to 16 of these 8,192 rows, the recall is lost at 0.1% and remains at 0.2%."""
    generator = np.random.default_rng(seed)
    scores = np.float32([*generator.normal(2.5, 1, 1000), *generator.normal(0, 1, 8192)])
    rows = np.split(np.arange(len(scores)), [1000])
    validator = Validator(ScoreLookup(), rows, scores.copy(), None)
    scores[-moved_row_count:] = 10
    assert not validator.validate_step(scores)


@pytest.mark.parametrize("row_counts", [(16, 16), (100, 1000), (400, 10_000), (4096, 8192)])
def test_equally_good_versions_rarely_show_a_loss_of_recall(row_counts):
    generator, loss_count = np.random.default_rng(0), 0
    for _ in range(100):
        scores = [generator.normal(y, 1, n) for y, n in zip((2, 0), row_counts, strict=True)]
        earlier, later = (compute_ranks(*(generator.normal(x, 0.3) for x in scores)) for _ in "ab")
        loss_count += Selection(0, earlier.tobytes(), row_counts[1]).has_recall_loss(later)
    assert loss_count <= 1
