from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelSettings
from fedauc.training import initial_steps
from fedauc.training.learner import create_learner_state
from fedauc.training.reference import decode_coordinator_rows
from fedauc.training.settings import TrainingSettings
from fedauc.training.sum_noise import SumNoise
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
    aucs = [result.metrics.auc for result in run_rounds(consortium, SETTINGS)]
    monkeypatch.setattr(initial_steps, "FRAUD_ROWS_PER_STEP", 10**6)
    control_aucs = [result.metrics.auc for result in run_rounds(consortium, SETTINGS)]
    assert aucs[0] > control_aucs[2] and len(aucs) < len(control_aucs)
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


@pytest.mark.parametrize(("class_index", "value"), [(0, -30), (1, 30)])
def test_copies_of_a_step_row_share_one_norm_limit(class_index, value, noisy_steps):
    """The copied row is misranked, and is the only one whose last input is not 0."""
    consortium = replace(create_consortium_with_holdout(4000), continuous_inputs=(0, 1, 2, 3, 4))
    job = Job(consortium, msgspec.structs.replace(SETTINGS, regularization=0.0))
    model = create_model(SETTINGS.model, INPUT_WIDTH, consortium.continuous_inputs)
    state = create_learner_state(SETTINGS, model, model.initialize_weights(0), False)
    rows, ratios = decode_coordinator_rows(job.plan, job.chunks), []
    for copy_count in (3, 15):
        step_rows = tuple(item * np.float32([1, 1, 1, 1, 1, 0]) for item in rows.step)
        step_rows[class_index][:copy_count] = [0, 0, 0, 0, 0, value]
        initial_steps.take_initial_steps(job.plan, model, rows._replace(step=step_rows), state)
        signal, noise = (item[class_index, model.input_indexes == 5] for item in noisy_steps[-1])
        ratios.append(np.linalg.norm(signal) / np.linalg.norm(noise))
    assert ratios[1] < 2 * ratios[0]


def test_copies_of_few_fraud_rows_give_no_initial_step():
    rows = draw_rows(np.random.default_rng(0), 100, True).repeat(30, axis=0)
    model = create_model(SETTINGS.model, INPUT_WIDTH)
    assert initial_steps.count_initial_steps(model, (rows, rows)) == 0
