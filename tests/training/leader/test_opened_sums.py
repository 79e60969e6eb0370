"""Each opened sum has the noise that its real rows require, whoever reports."""

from contextlib import suppress
from dataclasses import replace
from itertools import islice
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.scores import MAX_SCORE_CODE, dequantize_scores
from fedauc.data.encoding.rows import MemberRows
from fedauc.masking.plan import SumPlan
from fedauc.screening.noise import PENALTY_FACTOR
from fedauc.screening.settings import ScreeningSettings
from fedauc.training.contract.broadcast import decode_broadcast, encode_broadcast
from fedauc.training.contract.interface import TrainingError
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.local import create_local_trainer
from fedauc.training.member.network import compute_class_gradients
from testing.in_process import run_rounds
from tests.training.support import Job, create_consortium

MODEL = ModelSettings(unit_count=4, head_count=1, head_size=2)
UNSCREENED = TrainingSettings(model=MODEL, screening=ScreeningSettings(enabled=False))


def repeat_rows(rows, copy_count):
    generator = np.random.default_rng(0)
    samples = [generator.permutation(np.tile(sample, (copy_count, 1))) for sample in rows[:2]]
    return MemberRows(*samples, tuple(map(len, samples)))


def run_checked_round(job, member_indexes, monkeypatch):
    """Compare the noise with the batches that members really used. Return the opened classes."""
    spy = Mock(wraps=compute_class_gradients)
    broadcast = job.snapshots[job.version].broadcast
    with monkeypatch.context() as patch:
        patch.setattr("fedauc.training.member.network.compute_class_gradients", spy)
        updates = {i: job.members[i].compute_update(broadcast, job.version) for i in member_indexes}
    distinct_counts = np.array(
        [[len(set(map(bytes, batch.rows))) for batch in call.args[2]] for call in spy.mock_calls]
    )
    declared_counts = np.array([update.row_counts for update in updates.values()])
    coefficients = np.frombuffer(job.apply_updates(updates).coefficients, np.float32).reshape(-1, 2)
    noise = decode_broadcast(broadcast).sum_noise
    for index, weights in enumerate(coefficients.T):
        if 0 < (row_count := distinct_counts[weights > 0, index].sum()) < 32_000:
            assert noise and noise.classes[index], f"a sum of {row_count} rows has no noise"
            max_coefficient, row_deviation = noise.classes[index]
            max_norm = noise.loss_scale * noise.typical_norm * max_coefficient
            max_norm *= (weights / distinct_counts[:, index]).max()
            deviation = row_deviation * np.linalg.norm(weights / declared_counts[:, index] ** 0.5)
            assert deviation / max_norm > 0.3599 * max(1 - (row_count / 24_000) ** 2, 9 / 16) ** 0.5
    return coefficients.any(axis=0)


def test_sum_that_is_one_members_gradient_is_opened_only_with_noise(monkeypatch):
    job = Job(create_consortium([(3000, 100), (1, 4000)]), UNSCREENED, min_class_rows=1)
    assert np.any([run_checked_round(job, range(2), monkeypatch)[0] for _ in range(3)])


@pytest.mark.parametrize("seed", range(8))
def test_opened_sums_have_enough_noise_with_any_sizes_copies_and_absences(seed, monkeypatch):
    generator = np.random.default_rng(seed)
    consortium = create_consortium(generator.choice([5, 100, 1000, 5000, 25_000], (8, 2)).tolist())
    for index, rows in enumerate(consortium.members):
        if max(rows.row_counts) <= 5000 and generator.random() < 0.3:
            consortium.members[index] = repeat_rows(rows, 6)
    batch_rows = int(generator.choice([2000, 40_000]))
    job = Job(consortium, TrainingSettings(model=MODEL, positive_batch_rows=batch_rows), 0, 1)
    opened = [
        run_checked_round(job, np.flatnonzero(generator.random(8) < 0.85).tolist(), monkeypatch)
        for _ in range(6)
    ]
    assert np.sum(opened, axis=0).min() >= 3


def test_sum_stays_closed_if_screening_removes_its_noise(monkeypatch):
    consortium = create_consortium([(300, 300)] * 7 + [(900, 900)])
    job = Job(consortium, TrainingSettings())
    assert all(run_checked_round(job, range(8), monkeypatch).all() for _ in range(6))
    compute_update = job.members[7].compute_update

    def compute_reversed_update(*arguments):
        update = compute_update(*arguments)
        return replace(update, gradients=-update.gradients)

    job.members[7].compute_update = compute_reversed_update
    opened = [run_checked_round(job, range(8), monkeypatch).all() for _ in range(4)]
    assert opened == [False, True, True, True] and job.snapshots[job.version].multipliers[7] == 0


@pytest.mark.parametrize("row_count", [300, 4000])
def test_member_that_misses_every_second_round_closes_one_sum(row_count, monkeypatch):
    job, opened = Job(create_consortium([(row_count, 100)] * 6), UNSCREENED), []
    for round_index in range(8):
        opened.append(run_checked_round(job, range(6 - round_index % 2), monkeypatch).all())
        job.restore_trainer()
    assert opened == [True, False, *[True] * 6]


@pytest.mark.parametrize("holder_row_count", [250, 550])
def test_noise_follows_a_mostly_excluded_sum_only_while_it_repeats(holder_row_count, monkeypatch):
    job = Job(create_consortium([(100, 100)] * 2 + [(holder_row_count, 100)]), UNSCREENED)
    opened, deviations = [], []
    compute_levels, multipliers = SumPlan.compute_levels, np.ones(3)
    monkeypatch.setattr(
        SumPlan, "compute_levels", lambda plan, *_: compute_levels(plan, multipliers, 32)
    )
    for holder_multiplier in [1, 0, 1, 0, 0, 0, 1]:
        multipliers[2] = holder_multiplier
        opened.append(run_checked_round(job, range(3), monkeypatch)[0])
        noise = decode_broadcast(job.snapshots[job.version].broadcast).sum_noise
        deviations.append(noise.compute_unit_deviations()[0])
        job.restore_trainer()
    assert (np.array(deviations) > 1.01 * deviations[0]).tolist() == [0, 0, 0, 0, 1, 1, 0]
    assert opened == [1, 0, 1, 0, 0, 1, 1]


def test_closed_sum_ages_the_evidence_of_the_noise_screen(monkeypatch):
    job = Job(create_consortium([(100, 100)] * 4), TrainingSettings(model=MODEL))
    job.run_round()
    state = job.trainer._planner.screening._state
    state.missed_ratio = 1.2
    assert not run_checked_round(job, range(3), monkeypatch).any()
    assert state.missed_ratio < 1


def test_slight_excess_of_noise_leaves_honest_members_most_of_their_weight():
    job = Job(create_consortium([(400, 1000)] * 2 + [(50, 1000)] * 4), TrainingSettings())
    screening = job.trainer._planner.screening
    for _ in range(6):
        screening._state.missed_ratio, screening._state.noise_limit = 1.6, 1e-6
        screening._penalties["noise"][:] = 0
        job.run_round()
        assert PENALTY_FACTOR ** screening._penalties["noise"][:2].max() > 0.8


@pytest.mark.parametrize(("row_count", "min_sum_rows"), [(3, 32), (30, 300)])
def test_large_batch_gains_no_weight_if_the_other_members_lack_min_sum_rows(
    row_count, min_sum_rows, monkeypatch
):
    ceilings = 2 * row_count, 200
    monkeypatch.setattr("testing.in_process.compute_row_ceilings", lambda _: ceilings)
    consortium = create_consortium([(2000, 200)] + [(row_count, 200)] * 9)
    settings = msgspec.structs.replace(UNSCREENED, min_sum_rows=min_sum_rows)
    for result in islice(run_rounds(consortium, settings), 2):
        assert result.trace.opened.aggregate.coefficients[0, 0] <= 0.201


def test_member_cannot_close_a_sum_or_raise_the_noise_by_declaring_a_short_batch():
    job = Job(create_consortium([(100, 100)] * 20), UNSCREENED)
    honest, updates = job.run_round(), job.compute_updates()
    score_codes = tuple(codes[:40] for codes in updates[0].score_codes)
    updates[0] = replace(updates[0], batch_sizes=(40, 40), score_codes=score_codes)
    attacked = job.apply_updates(updates)
    assert job.trace.opened.aggregate.coefficients[0] == pytest.approx([40 / 1940] * 2, rel=0.01)
    before, after = (
        decode_broadcast(item.broadcast).sum_noise.compute_unit_deviations()
        for item in (honest, attacked)
    )
    assert (after < before * (20 / 19) ** 0.5).all()  # As if the member were absent.


@pytest.mark.parametrize("is_hostile", [True, False])
@pytest.mark.parametrize(("unit_rows", "sign"), [((200, 0), -1), ((0, 200), 1)])
def test_extreme_scores_of_a_single_clipped_class_are_named(unit_rows, sign, is_hostile):
    job, named = Job(create_consortium([unit_rows] + [(200, 200)] * 9), TrainingSettings()), set()
    for _ in range(10):
        updates = job.compute_updates()
        for codes in updates[0].score_codes * is_hostile:
            codes[:] = sign * MAX_SCORE_CODE
        named.update(finding.member_index for finding in job.apply_updates(updates).findings)
    assert named == ({0} if is_hostile else set())


def test_member_clamps_the_scores_of_legitimate_rows_whose_copies_it_reuses():
    consortium = create_consortium([(350, 300)])
    consortium.members[0] = repeat_rows(consortium.members[0], 10)
    job = Job(consortium, TrainingSettings(model=MODEL, negative_batch_rows=300))
    broadcast = decode_broadcast(job.run_round().broadcast)._replace(max_legitimate_score=-20.0)
    update = job.members[0].compute_update(encode_broadcast(broadcast), job.version)
    assert dequantize_scores(update.score_codes[1]).max() < -15


@pytest.mark.parametrize(("row_count", "batch_rows"), [(1200, 100), (80_000, 64_000)])
@pytest.mark.parametrize("objective", ["pairwise", "pairwise-tail"])
def test_legitimate_batch_of_a_noisy_sum_is_secret(row_count, batch_rows, objective, monkeypatch):
    consortium = create_consortium([(100, row_count)])
    settings = TrainingSettings(model=MODEL, negative_batch_rows=batch_rows, objective=objective)
    weights = Job(consortium, settings).snapshots[0].weights  # A warm start has hard negatives.
    job, spy = Job(consortium, settings, weights=weights), Mock(wraps=compute_class_gradients)
    monkeypatch.setattr("fedauc.training.member.network.compute_class_gradients", spy)
    plan = job.engine.create_member_plan(job.plan, 0)
    for seed in range(2):
        member = create_local_trainer(plan, consortium.members[0], noise_seed=seed)
        size = member.compute_update(job.snapshots[0].broadcast, 0).batch_sizes[1]
    first, second = (call.args[2][1].rows[:size, 0] for call in spy.mock_calls)
    assert np.isin(first, second).mean() < 0.5


@pytest.mark.parametrize("ceiling", [300, 9000])
def test_job_of_one_round_takes_its_step_under_any_ceilings(ceiling, monkeypatch):
    monkeypatch.setattr("testing.in_process.compute_row_ceilings", lambda _: (ceiling, 300))
    settings, steps = TrainingSettings(model=MODEL, rounds=1), []
    with suppress(TrainingError):
        for result in run_rounds(create_consortium([(250, 250)] * 4), settings):
            steps.append(result.trace.step.state is not None)
    assert steps == [True]


def test_small_members_do_not_void_the_sum_of_a_limited_holder(monkeypatch):
    monkeypatch.setattr("testing.in_process.compute_row_ceilings", lambda _: None)
    settings = msgspec.structs.replace(UNSCREENED, rounds=1)
    *_, last = run_rounds(create_consortium([(500, 200)] + [(3, 200)] * 9), settings)
    assert last.trace.opened.aggregate.coefficients.all()


@pytest.mark.parametrize("sum_noise", [0, 1])
def test_rows_of_an_absent_member_do_not_weaken_the_regularization(sum_noise):
    settings = msgspec.structs.replace(UNSCREENED, sum_noise=sum_noise, reference_fraction=0)
    row_counts = []
    for absent_row_count in (0, 20_000):
        job = Job(create_consortium([(60, 3000)] * 5 + [(absent_row_count, 0)]), settings)
        for _ in range(2):
            job.apply_updates(dict(islice(job.compute_updates().items(), 5)))
        job.trainer.start_round()
        row_counts.append(job.trainer._problem.local.rare_row_count)
    assert row_counts == pytest.approx([300, 300], rel=0.01)


@pytest.mark.parametrize("row_count", [23_920, 24_480, 31_992])
def test_sum_of_under_32000_rows_has_three_quarters_of_the_noise(row_count, monkeypatch):
    job = Job(create_consortium([(row_count // 8,) * 2] * 8), UNSCREENED)
    for _ in range(2):
        assert run_checked_round(job, range(8), monkeypatch).all()
