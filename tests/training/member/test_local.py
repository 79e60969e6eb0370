import subprocess
import sys

import numpy as np
import pytest

from fedauc.algorithms.scores import CODES_PER_UNIT
from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.interface import TrainingError
from fedauc.training.contract.payload import MAX_BATCH_ROWS
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.contract.sum_noise import SumNoise
from fedauc.training.local import create_local_trainer
from fedauc.training.member.shared_scores import SCORE_NOISE_DEVIATION
from tests.training.support import PERCEPTRON, Job, create_consortium

PARAMETER_COUNT = 137


def compute_updates(job):
    return list(job.compute_updates().values())


@pytest.mark.parametrize("min_class_rows", [1, 8, 100])
def test_no_gradient_has_fewer_than_min_class_rows(min_class_rows):
    row_counts = [(0, 0), (1, 500), (7, 500), (8, 500), (500, 3), (0, 500), (100, 20_000)]
    settings = TrainingSettings(model=PERCEPTRON, positive_batch_rows=1, negative_batch_rows=1)
    job = Job(create_consortium(row_counts), settings, min_class_rows=min_class_rows)
    for counts, update in zip(row_counts, compute_updates(job), strict=True):
        is_withheld = any(0 < count < min_class_rows for count in counts)
        assert update.row_counts == ((0, 0) if is_withheld else counts)
        assert all(size == 0 or size >= min_class_rows for size in update.batch_sizes)


def test_gradients_and_reused_rows_scores_have_secret_noise_without_regularization():
    consortium = create_consortium([(1, 1), (1, 500)])
    job = Job(
        consortium,
        TrainingSettings(model=PERCEPTRON, regularization=0, negative_batch_rows=50, sum_noise=0),
    )
    for index, negative_deviation in enumerate([SCORE_NOISE_DEVIATION, 0]):
        plan, rows = job.engine.create_member_plan(job.plan, index), consortium.members[index]
        trainers = [create_local_trainer(plan, rows, noise_seed=seed) for seed in range(200)]
        updates = [trainer.compute_update(job.snapshots[0].broadcast, 0) for trainer in trainers]
        deviations = np.std([[codes[0] for codes in item.score_codes] for item in updates], axis=0)
        expected = SCORE_NOISE_DEVIATION, negative_deviation
        assert deviations / CODES_PER_UNIT == pytest.approx(expected, rel=0.2)
        assert (updates[0].gradients != updates[1].gradients).any(axis=1).all()


def test_update_that_is_computed_again_has_new_noise():
    consortium = create_consortium([(60, 500)])
    job = Job(consortium, TrainingSettings(model=PERCEPTRON, regularization=0))
    trainer = create_local_trainer(
        job.engine.create_member_plan(job.plan, 0), consortium.members[0]
    )
    first, second = (trainer.compute_update(job.snapshots[0].broadcast, 0) for _ in range(2))
    assert (first.gradients != second.gradients).mean(axis=1).min() > 0.5


def test_min_class_rows_above_the_largest_batch_is_refused():
    with pytest.raises(TrainingError, match="min_class_rows is 16385"):
        Job(create_consortium(), TrainingSettings(), min_class_rows=MAX_BATCH_ROWS + 1)


def test_batch_follows_the_share():
    settings = TrainingSettings(model=PERCEPTRON, positive_batch_rows=200)
    job = Job(create_consortium([(3000, 50), (1000, 50)]), settings)
    assert [update.batch_sizes[0] for update in compute_updates(job)] == [150, 50]


def test_noise_cannot_be_derived_from_the_plan_and_the_broadcast():
    consortium = create_consortium()
    job = Job(consortium, TrainingSettings(model=PERCEPTRON))
    plan, broadcast = job.engine.create_member_plan(job.plan, 3), job.snapshots[0].broadcast
    first, second = (create_local_trainer(plan, consortium.members[3]) for _ in range(2))
    assert (
        first.compute_update(broadcast, 0).gradients
        != second.compute_update(broadcast, 0).gradients
    ).any()


def test_shared_scores_are_those_of_the_gradient(monkeypatch):
    monkeypatch.setattr("fedauc.training.member.network.hide_scores", lambda scores, *_: scores)
    for name in "compute_max_norm", "compute_legitimate_shares":
        monkeypatch.setattr(SumNoise, name, lambda *_: None)
    # The unclipped gradient of the output bias is the mean coefficient of the batch's noisy scores.
    settings = TrainingSettings(model=PERCEPTRON, positive_batch_rows=500, negative_batch_rows=2000)
    job = Job(create_consortium(), settings)
    broadcast = decode_broadcast(job.run_round().broadcast)
    tables = np.array([broadcast.compute_class_table(index) for index in (0, 1)])
    update = compute_updates(job)[3]
    grid = np.linspace(-32, 32, tables.shape[1])
    expected = [np.interp(update.score_codes[c] / 256, grid, tables[c]).mean() for c in (0, 1)]
    np.testing.assert_allclose(update.gradients[:, -1] * (-1, 1), expected, rtol=5e-3)


def test_round_code_imports_no_slow_library():
    code = (
        "import sys, fedauc.training.engine, fedauc.training.local;"
        "print([name for name in ('pyarrow', 'scipy.stats', 'torch') if name in sys.modules])"
    )
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "[]"


@pytest.mark.parametrize(("distinct_count", "expected_counts"), [(5, (0, 0)), (8, (8, 100))])
def test_copies_of_a_row_count_once_towards_min_class_rows(distinct_count, expected_counts):
    consortium = create_consortium([(distinct_count, 100)])
    job, rows = Job(consortium, TrainingSettings()), consortium.members[0]
    positive, negative = np.tile(rows.positive, (2, 1)), np.tile(rows.negative, (2, 1))
    doubled_rows = MemberRows(positive, negative, (len(positive), len(negative)))
    trainer = create_local_trainer(job.engine.create_member_plan(job.plan, 0), doubled_rows, 8)
    update = trainer.compute_update(job.snapshots[0].broadcast, 0)
    assert update.row_counts == expected_counts


@pytest.mark.parametrize(("sum_noise", "expected_size"), [(0, 4096), (1, 12_000)])
def test_slow_member_shortens_only_batches_whose_weight_stays(sum_noise, expected_size):
    job = Job(create_consortium([(12_000, 12_000)]), TrainingSettings(sum_noise=sum_noise))
    update = job.members[0].compute_update(job.snapshots[0].broadcast, 0, row_share=0.25)
    assert (update.batch_sizes, update.row_counts) == ((expected_size,) * 2, (12_000, 12_000))
