"""Row clipping, the noise of small sums, and the limit on shared scores."""

from itertools import islice
from unittest.mock import Mock

import numpy as np
import pytest

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.noise import Noise, compute_correlations
from fedauc.algorithms.objectives import compute_coefficients
from fedauc.algorithms.row_metric import RowMetric, fit_metric_factors
from fedauc.algorithms.scores import GRID, dequantize_scores
from fedauc.masking.required_noise import NOISE_MULTIPLIER, SumRows
from fedauc.training.contract.broadcast import decode_broadcast, encode_broadcast
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.contract.sum_noise import RoundLoss, create_sum_noise
from fedauc.training.local import create_local_trainer
from fedauc.training.member.network import compute_class_gradient, compute_class_gradients
from fedauc.training.member.shared_scores import SCORE_NOISE_DEVIATION
from testing.in_process import run_rounds
from tests.training.clipped_sums import (
    INPUT_WIDTH,
    MODELS,
    NETWORK,
    create_broadcast,
    draw_rows,
    find_mass_index,
)
from tests.training.support import Job, create_consortium


@pytest.mark.parametrize("model", MODELS.values(), ids=MODELS)
def test_clipping_limits_one_row_against_the_noise_in_every_direction(model):
    generator = np.random.default_rng(0)
    rows = draw_rows(generator)
    broadcast = create_broadcast(model, rows)
    samples = np.zeros((20 * model.parameter_count, 2, model.parameter_count), np.float32)
    for sample in samples:
        broadcast.sum_noise.add_noise(sample, (1000, 10**6), generator)
    assert not samples[:, 1].any()
    assert not samples[:, 0, find_mass_index(model, rows)].any()
    precision = np.linalg.pinv(np.cov(1000 * samples[:, 0].T))

    rows[:, :-1] *= 3  # Outliers have larger score gradients.

    def measure_distance(used_broadcast):
        """Return the median distance of a hard row's gradient, in deviations of the sum's noise."""
        gradients = [
            compute_class_gradient(model, used_broadcast, 0, row[None], 8, generator)[1]
            for row in rows[model.compute_scores(broadcast.weights, rows).argsort()[:20]]
        ]
        return np.median([np.sqrt(item @ precision @ item) for item in gradients])

    assert measure_distance(broadcast) < 1.25 / NOISE_MULTIPLIER
    assert measure_distance(broadcast._replace(sum_noise=None)) > 2 / NOISE_MULTIPLIER


@pytest.mark.parametrize("model", MODELS.values(), ids=MODELS)
def test_clipping_keeps_the_mean_loss_coefficient(model):
    generator = np.random.default_rng(0)
    rows = draw_rows(generator)
    broadcast, bias_index = (
        create_broadcast(model, rows),
        find_mass_index(model, rows),
    )
    clipped, exact = (
        compute_class_gradient(model, item, 0, rows, 1, generator)[1][bias_index]
        for item in (broadcast, broadcast._replace(sum_noise=None))
    )
    assert clipped == pytest.approx(exact, rel=0.1)  # Without `loss_scale`, it is 0.6.


@pytest.mark.parametrize("model", MODELS.values(), ids=MODELS)
def test_clipping_keeps_the_ratio_of_the_class_coefficients_at_each_score(model):
    generator = np.random.default_rng(0)
    rows = draw_rows(generator)
    broadcast, bias_index = create_broadcast(model, rows), find_mass_index(model, rows)
    hard_rows = rows[model.compute_scores(broadcast.weights, rows).argsort()[:50]]
    positive, negative = (
        compute_class_gradient(model, broadcast, index, hard_rows, 1, generator)[1][bias_index]
        for index in range(2)
    )
    # The tables are equal. Clipping alone gives 0.1.
    assert -positive / negative == pytest.approx(1, rel=0.4)


def create_noise_for_separated_classes(objective, row_counts):
    """The classes' scores are normal, with an AUC of 0.92."""
    model, rows = MODELS["network"], draw_rows(np.random.default_rng(0))
    histograms = np.exp(-np.square(GRID - np.array([[2], [-2]])) / 8)
    histograms /= histograms.sum(axis=1, keepdims=True)
    noise = Noise(compute_correlations(rows), np.zeros(INPUT_WIDTH, np.float32), 0.2)
    tables, counts = compute_coefficients(objective, histograms).tables, np.float64(row_counts)
    loss = RoundLoss(model, model.initialize_weights(0), noise, tables, histograms)
    return create_sum_noise(1, SumRows(counts, counts, counts), loss, (rows, rows), 0)


@pytest.mark.parametrize(("row_counts", "expected_ratio"), [((500, 5000), 10), ((1000, 500), 1)])
def test_limit_and_noise_of_legitimate_rows_follow_the_class_ratio(row_counts, expected_ratio):
    noise = create_noise_for_separated_classes("pairwise-tail", row_counts)
    fraud, legitimate = noise.classes
    ratio = legitimate.max_coefficient / fraud.max_coefficient
    assert ratio == pytest.approx(expected_ratio, rel=0.01)
    max_norm = noise.loss_scale * legitimate.max_coefficient * noise.typical_norm
    deviation = legitimate.row_deviation * row_counts[1] ** 0.5
    assert deviation / max_norm == pytest.approx(NOISE_MULTIPLIER, rel=0.03)


@pytest.mark.parametrize("name", ["network", "perceptron"])
def test_dense_model_has_exact_row_norms(name):
    model, generator = MODELS[name], np.random.default_rng(0)
    weights, rows = model.initialize_weights(0), draw_rows(generator, 50)
    jacobian = model.compute_jacobian(weights, rows)
    metric = RowMetric(fit_metric_factors(model, jacobian, np.ones(len(rows), np.float32), 1), 0)
    samples = [metric.draw_noise(generator) for _ in range(40 * model.parameter_count)]
    gradients = np.array(list(map(jacobian.sum_gradients, np.eye(len(rows), dtype=np.float32))))
    squares = (gradients.T * np.linalg.solve(np.cov(samples, rowvar=False), gradients.T)).sum(0)
    assert metric.compute_row_norms(model, weights, rows) == pytest.approx(squares**0.5, rel=0.04)


@pytest.mark.parametrize("name", MODELS)
def test_noise_deviation_is_that_of_the_products_with_drawn_noise(name):
    model, generator = MODELS[name], np.random.default_rng(0)
    jacobian = model.compute_jacobian(model.initialize_weights(0), draw_rows(generator, 50))
    metric = RowMetric(fit_metric_factors(model, jacobian, np.ones(50, np.float32), 0.1), 0)
    samples = np.array([metric.draw_noise(generator) for _ in range(2000)])
    for vector in generator.standard_normal((5, model.parameter_count), np.float32):
        expected = (samples @ vector).std()
        assert metric.compute_noise_deviation(vector) == pytest.approx(expected, rel=0.06)


@pytest.mark.parametrize("name", MODELS)
@pytest.mark.parametrize("damping", [0, 1e-9, 1e-6])
def test_metric_of_dependent_inputs_is_invertible_with_any_damping(name, damping):
    """The damping is a sampling rate, which `negative_batch_rows = 1` makes tiny."""
    model, generator = MODELS[name], np.random.default_rng(0)
    weights, rows = model.initialize_weights(0), draw_rows(generator, 2).repeat(500, axis=0)
    jacobian = model.compute_jacobian(weights, rows)
    factors = fit_metric_factors(model, jacobian, generator.random(1000, np.float32), damping)
    assert np.isfinite(RowMetric(factors, 0).compute_row_norms(model, weights, rows)).all()


def test_metric_of_a_narrow_matrix_is_about_as_large_as_one_gradient():
    model = create_model(ModelSettings(hidden_sizes=(8,)), 2000)
    rows = np.random.default_rng(0).standard_normal((64, 2000), np.float32)
    jacobian = model.compute_jacobian(model.initialize_weights(0), rows)
    factors = fit_metric_factors(model, jacobian, np.ones(len(rows), np.float32), 1)
    assert sum(len(codes) for blocks in factors for _, codes in blocks) < 5 * model.parameter_count
    assert len(RowMetric(factors, 0).draw_noise(np.random.default_rng(0))) == model.parameter_count


@pytest.mark.parametrize(
    ("row_counts", "settings", "expected"),
    [
        ((10_000, 10_000), {}, None),
        ((10_000, 10_000), {"positive_batch_rows": 384}, [True, False]),
        ((10_000, 10_000), {"sum_noise": 3}, [True, True]),
        ((100, 10_000), {"reference_fraction": 0}, [True, False]),
        ((100, 100), {"regularization": 0}, [True, True]),
        ((100, 100), {"sum_noise": 0}, None),
    ],
)
def test_noise_follows_the_rows_in_each_sum(row_counts, settings, expected):
    job = Job(create_consortium([row_counts] * 8), TrainingSettings(model=NETWORK, **settings))
    job.run_round()
    for snapshot in job.snapshots.values():
        sum_noise = decode_broadcast(snapshot.broadcast).sum_noise
        assert (sum_noise and list(map(bool, sum_noise.classes))) == expected


@pytest.mark.parametrize(
    ("member_count", "row_count", "has_noise"),
    [(1, 40_000, True), (2, 40_000, True), (7, 10_000, True), (8, 3999, True), (8, 4000, False)],
)
def test_noise_ends_at_32000_batch_rows(member_count, row_count, has_noise):
    """At most 4,096 rows of a member count, however large its batch is."""
    job = Job(create_consortium([(row_count,) * 2] * member_count), TrainingSettings(model=NETWORK))
    sum_noise = decode_broadcast(job.run_round().broadcast).sum_noise
    assert (sum_noise and list(map(bool, sum_noise.classes))) == ([True] * 2 if has_noise else None)


@pytest.mark.parametrize("batch_rows", [4000, 1000, 100])
def test_sum_that_samples_its_rows_has_the_full_noise(batch_rows):
    settings = TrainingSettings(model=NETWORK, positive_batch_rows=batch_rows)
    job = Job(create_consortium([(4000, 100)]), settings)
    job.run_round()
    for snapshot, min_row_share in zip(job.snapshots.values(), (0.5, 0.9), strict=True):
        noise = decode_broadcast(snapshot.broadcast).sum_noise
        max_coefficient, row_deviation = noise.classes[0]
        max_norm = noise.loss_scale * max_coefficient * noise.typical_norm
        deviation = batch_rows * row_deviation * (min_row_share / 4000) ** 0.5
        assert deviation / max_norm == pytest.approx(NOISE_MULTIPLIER, rel=0.02)


@pytest.mark.parametrize(("sum_noise", "is_secret"), [(1, True), (0, False)])
def test_batch_of_a_noisy_sum_is_secret(monkeypatch, sum_noise, is_secret):
    settings = TrainingSettings(model=NETWORK, positive_batch_rows=100, sum_noise=sum_noise)
    consortium = create_consortium([(1000, 100)])
    job, spy = Job(consortium, settings), Mock(wraps=compute_class_gradients)
    monkeypatch.setattr("fedauc.training.member.network.compute_class_gradients", spy)
    member = create_local_trainer(job.engine.create_member_plan(job.plan, 0), consortium.members[0])
    for _ in range(2):
        member.compute_update(job.snapshots[0].broadcast, 0)
    first, second = (call.args[2][0].rows[:, 0] for call in spy.call_args_list)
    assert (np.isin(first, second).mean() < 0.5) == is_secret


def test_noise_starts_when_absent_members_leave_few_rows():
    job = Job(create_consortium([(5000, 20_000)] * 8), TrainingSettings(model=NETWORK))
    job.apply_updates({index: item for index, item in job.compute_updates().items() if index < 4})
    assert [
        bool(decode_broadcast(item.broadcast).sum_noise) for item in job.snapshots.values()
    ] == [0, 1]


@pytest.mark.parametrize(("ceiling", "is_opened"), [(450, True), (1000, False), (10_000, False)])
def test_sum_with_under_half_of_the_expected_rows_is_not_opened(monkeypatch, ceiling, is_opened):
    monkeypatch.setattr("testing.in_process.compute_row_ceilings", lambda _: (ceiling, 1000))
    results = run_rounds(create_consortium([(250, 1000)] * 4), TrainingSettings(model=NETWORK))
    first, second = (item.trace for item in islice(results, 2))
    assert first.plan.compute_weights(first.levels)[:, 0].any() == is_opened
    assert first.opened.aggregate.gradients.any(axis=1).tolist() == [is_opened, True]
    assert second.opened.aggregate.gradients.any(axis=1).all()


def test_member_adds_the_noise_and_clamps_its_fraud_scores():
    consortium = create_consortium([(250, 1000)])
    job = Job(consortium, TrainingSettings(sum_noise=1))
    plan, broadcast = job.engine.create_member_plan(job.plan, 0), job.snapshots[0].broadcast
    assert np.isfinite(decode_broadcast(broadcast).max_fraud_score)
    changed = decode_broadcast(broadcast)._replace(sum_noise=None, max_fraud_score=-20.0)
    trainers = [create_local_trainer(plan, consortium.members[0], noise_seed=i) for i in range(6)]
    noisy, clamped = (
        [trainer.compute_update(data, 0) for trainer in trainers]
        for data in (broadcast, encode_broadcast(changed))
    )
    variances = [
        np.var([item.gradients[0] for item in updates], 0).sum() for updates in (noisy, clamped)
    ]
    assert variances[0] > 2 * variances[1]
    scores = dequantize_scores(clamped[0].score_codes[0])
    assert (scores.mean(), scores.std()) == pytest.approx((-20, SCORE_NOISE_DEVIATION), abs=0.15)


@pytest.mark.parametrize(("batch_rows", "is_clamped"), [(64_000, True), (500, True), (400, False)])
def test_member_clamps_the_scores_of_legitimate_rows_that_it_reuses(batch_rows, is_clamped):
    settings = TrainingSettings(model=NETWORK, negative_batch_rows=batch_rows)
    job = Job(create_consortium([(250, 4000)]), settings)
    broadcast = decode_broadcast(job.snapshots[0].broadcast)
    assert np.isfinite(broadcast.max_legitimate_score)
    data = encode_broadcast(broadcast._replace(max_legitimate_score=-20.0))
    scores = dequantize_scores(job.members[0].compute_update(data, 0).score_codes[1])
    assert (scores.max() < -15) == is_clamped
