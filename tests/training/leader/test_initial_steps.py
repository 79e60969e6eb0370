from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelSettings
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.contract.sum_noise import SumNoise
from fedauc.training.leader import initial_steps
from fedauc.training.leader.reference import decode_coordinator_rows
from testing.in_process import run_rounds
from tests.training.support import INPUT_WIDTH, Job, create_consortium, draw_rows

SETTINGS = TrainingSettings(positive_batch_rows=4000, negative_batch_rows=4000)


def create_consortium_with_holdout(fraud_count):
    generator = np.random.default_rng(5)
    class_rows = draw_rows(generator, fraud_count, True), draw_rows(generator, 12_000, False)
    return replace(
        create_consortium([(2000, 4000)] * 4),
        holdout_features=np.concatenate(class_rows),
        holdout_labels=np.arange(fraud_count + 12_000) < fraud_count,
    )


def test_initial_steps_save_rounds_at_the_same_final_auc(monkeypatch):
    consortium = create_consortium_with_holdout(12_000)

    def run_job():
        """Return the AUCs, and the count of the network's rounds."""
        results = list(run_rounds(consortium, SETTINGS))
        round_count = sum(result.snapshot.rule_count is None for result in results)
        return [result.metrics.auc for result in results], round_count

    aucs, round_count = run_job()
    monkeypatch.setattr(initial_steps, "FRAUD_ROWS_PER_STEP", 10**6)
    control_aucs, control_round_count = run_job()
    assert aucs[0] > control_aucs[2] and round_count < control_round_count
    assert aucs[-1] > control_aucs[-1] - 0.001


@pytest.mark.parametrize(
    ("fraud_count", "model_settings", "is_warm_start"),
    [
        (2500, ModelSettings(), False),
        (12_000, ModelSettings(hidden_sizes=(8,)), False),
        (12_000, ModelSettings(), True),
    ],
)
def test_small_reference_other_model_and_warm_start_take_no_initial_step(
    fraud_count, model_settings, is_warm_start
):
    model = create_model(model_settings, INPUT_WIDTH, range(INPUT_WIDTH))
    weights = model.initialize_weights(0).tobytes()
    job = Job(
        create_consortium_with_holdout(fraud_count),
        TrainingSettings(model=model_settings),
        weights=weights if is_warm_start else None,
    )
    assert job.snapshots[0].weights == weights


@pytest.fixture
def noisy_steps(monkeypatch):
    """Each initial step's clipped gradients and their noise."""
    add_noise, samples = SumNoise.add_noise, []

    def record_noise(sum_noise, gradients, row_counts, generator):
        clipped = gradients.copy()
        add_noise(sum_noise, gradients, row_counts, generator)
        samples.append((clipped, gradients - clipped))

    monkeypatch.setattr(SumNoise, "add_noise", record_noise)
    return samples


def assert_independent_noise(noisy_steps):
    assert len(noisy_steps) == 2
    for first, second in zip(noisy_steps[0][1], noisy_steps[1][1], strict=True):
        assert first.any() and abs(np.corrcoef(first, second)[0, 1]) < 0.3


def test_initial_steps_have_noise_that_members_cannot_reproduce(noisy_steps):
    consortium = create_consortium_with_holdout(4000)
    for _ in range(2):
        Job(consortium, SETTINGS)
        consortium.holdout_features[:20, 2] += 0.001
    assert_independent_noise(noisy_steps)


@pytest.mark.parametrize("changes", [{"sum_noise": 2.0}, {"regularization": 0.9}])
def test_initial_steps_with_other_settings_have_independent_noise(changes, noisy_steps):
    consortium = create_consortium_with_holdout(4000)
    for settings in SETTINGS, msgspec.structs.replace(SETTINGS, **changes):
        Job(consortium, settings)
    assert_independent_noise(noisy_steps)


def test_repeated_step_rows_count_once():
    consortium = create_consortium_with_holdout(3000)
    consortium.holdout_features[:3000] = consortium.holdout_features[:100].repeat(30, axis=0)
    consortium.holdout_hashes = np.random.PCG64(0).random_raw(500).repeat(30)
    job = Job(consortium, SETTINGS)
    fraud_rows = decode_coordinator_rows(job.plan, job.chunks).step[0]
    assert len(fraud_rows) == len(np.unique(fraud_rows, axis=0))
