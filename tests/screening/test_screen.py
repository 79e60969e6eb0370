"""Invariants of a screening round for any admitted input and any model size."""

from typing import NamedTuple

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.scores import GRID, quantize_scores
from fedauc.screening.context import Context
from fedauc.screening.inspector import UpdateInspector
from fedauc.screening.interface import Step
from fedauc.screening.screen import Screen
from fedauc.screening.settings import ScreeningSettings
from fedauc.screening.whitening import Whitening
from fedauc.training.payload import MAX_GRADIENT_VALUE

pytestmark = pytest.mark.filterwarnings("error")
INPUT_WIDTH = 5
TABLES = np.stack([1 / (1 + np.exp(GRID)), 1 / (1 + np.exp(-GRID))]).astype(np.float32)


class RandomUpdate(NamedTuple):
    member_index: int
    gradients: np.ndarray
    score_codes: list

    def get_gradient(self, class_index):
        return self.gradients[class_index]


class RandomJob:
    """Rounds of unrelated random updates, whose magnitudes are drawn from `scales`."""

    def __init__(self, member_count, hidden_sizes, seed, scales=(1,)):
        self.member_count, self.scales = member_count, scales
        self.generator = np.random.default_rng(seed)
        self.model = create_model(ModelSettings(hidden_sizes=hidden_sizes), INPUT_WIDTH)
        self.weights = self.model.initialize_weights(0)
        self.probe_rows = np.random.default_rng(0).standard_normal((40, INPUT_WIDTH), np.float32)
        self.inspector = UpdateInspector(ScreeningSettings(), self.model)
        self.restore_screen(b"", b"")

    def restore_screen(self, state, context):
        self.screen = Screen(
            ScreeningSettings(), self.model, self.probe_rows, self.member_count, state, context
        )

    def draw_update(self, member_index):
        counts = self.generator.choice([0, 1, 9, 50], 2)
        scales = self.generator.choice(self.scales, (2, 1)) * (counts > 0)[:, None]
        gradients = scales * self.generator.uniform(-1, 1, (2, self.model.parameter_count))
        scores = [
            self.generator.normal(mean, self.generator.choice(self.scales), count)
            for mean, count in zip((3, 0), counts, strict=True)
        ]
        codes = list(map(quantize_scores, scores))
        return RandomUpdate(member_index, gradients.astype(np.float32), codes)

    def run_round(self):
        indexes = np.flatnonzero(self.generator.random(self.member_count) < 0.8)
        self.updates = list(map(self.draw_update, indexes.tolist()))
        counts = np.array([list(map(len, update.score_codes)) for update in self.updates])
        class_weights = counts.reshape(-1, 2) * self.generator.choice([1.0, 1e7], (len(indexes), 2))
        self.inspector.load_context(self.screen.encode_context())
        statistics = self.inspector.compute_statistics(self.updates)
        ages = self.generator.choice([0, 0, 0, 1, 64], len(indexes))
        decision = self.screen.screen_updates(indexes, ages, class_weights, statistics)
        screened = class_weights * decision.multipliers[:, None]
        coefficients = (screened / np.maximum(screened.sum(axis=0), 1e-300)).astype(np.float32)
        aggregate = np.zeros((2, self.model.parameter_count), np.float32)
        for update, row in zip(self.updates, coefficients, strict=True):
            aggregate += row[:, None] * update.gradients
        previous, self.weights = self.weights, self.weights - 0.01 * np.sign(aggregate[0])
        moments = [self.inspector.sum_moments(self.updates, coefficients)]
        self.screen.record_step(Step(previous, self.weights, aggregate, moments, TABLES))
        return class_weights, decision


@settings(derandomize=True, deadline=None, max_examples=40)
@given(
    member_count=st.sampled_from([1, 2, 3, 7, 40]),
    hidden_sizes=st.sampled_from([(), (1,), (8, 4), (3, 3, 3, 3), (140,)]),
    scales=st.lists(st.sampled_from([0, 1e-38, 1e-20, 1, MAX_GRADIENT_VALUE]), min_size=1),
    seed=st.integers(0, 1000),
)
def test_no_admitted_input_empties_a_class_or_breaks_a_round(
    member_count, hidden_sizes, scales, seed
):
    job = RandomJob(member_count, hidden_sizes, seed, scales)
    for _ in range(8):
        class_weights, decision = job.run_round()
        assert ((decision.multipliers >= 0) & (decision.multipliers <= 1)).all()
        assert ((decision.multipliers @ class_weights > 0) == class_weights.any(axis=0)).all()
        assert len(decision.findings) == np.count_nonzero(decision.multipliers < 1)
        assert decision.score_range[0] < decision.score_range[1]


def test_restored_screen_continues_bit_identically():
    original, restored = (RandomJob(40, (8, 4), seed=3, scales=(1, 1, 1, 4)) for _ in range(2))
    finding_count = 0
    for _ in range(12):
        restored.restore_screen(restored.screen.encode_state(), restored.screen.encode_context())
        (_, expected), (_, actual) = original.run_round(), restored.run_round()
        np.testing.assert_array_equal(actual.multipliers, expected.multipliers)
        assert restored.screen.encode_state() == original.screen.encode_state()
        assert restored.screen.encode_context() == original.screen.encode_context()
        finding_count += len(actual.findings)
    assert finding_count


@pytest.mark.parametrize("hidden_sizes", [(64, 64), (300, 300)])
def test_statistics_do_not_depend_on_batching(hidden_sizes):
    job = RandomJob(20, hidden_sizes, seed=0)
    for _ in range(3):
        job.run_round()
    separate = [job.inspector.compute_statistics([update]) for update in job.updates]
    together = job.inspector.compute_statistics(job.updates)
    np.testing.assert_array_equal(np.concatenate(separate), together)


def test_only_the_fixed_sketch_is_equal_across_rounds():
    job = RandomJob(10, (64, 64), seed=0)
    vector = job.generator.standard_normal((1, job.model.parameter_count), np.float32)
    whitening, sketches = Whitening(job.model.matrix_shapes), []
    for _ in range(3):
        job.run_round()
        context = Context(whitening, job.model.parameter_count, job.screen.encode_context())
        sketches.append(context.compute_sketch_pairs(vector)[0])
    round_sketches, fixed_sketches = np.swapaxes(sketches, 0, 1)
    assert (fixed_sketches == fixed_sketches[0]).all()
    assert np.abs(np.corrcoef(round_sketches) - np.eye(3)).max() < 0.5
    np.testing.assert_allclose(np.linalg.norm(sketches, axis=2), np.linalg.norm(vector), rtol=0.3)
