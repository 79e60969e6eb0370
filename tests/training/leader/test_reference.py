"""A sum's bias is judged by what an honest member with the step rows would send."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.objectives import has_tail_loss
from fedauc.data.encoding.rows import MemberRows
from fedauc.screening.interface import MAX_BIAS_Z_SCORE
from fedauc.screening.leader import ScreeningState
from fedauc.training.contract.broadcast import decode_broadcast, encode_broadcast
from fedauc.training.engine import TrainingEngine
from fedauc.training.leader.reference import (
    combine_reference_results,
    create_reference_tasks,
    run_reference_task,
)
from fedauc.training.leader.trainer import decode_trainer_state
from fedauc.training.local import create_local_trainer
from testing.boosted_jobs import (
    LOOKUP_INPUTS,
    SMALL_NETWORK,
    create_rule_consortium,
    create_settings,
)
from testing.boosting import RULE_INPUT_WIDTH, draw_rule_rows
from testing.in_process import run_rounds

ROW_COUNTS = 1000, 8000  # The reference uses every step row in each round.
SETTINGS = create_settings(boosting_rounds=0)


@pytest.fixture(scope="module")
def consortium():
    return create_rule_consortium([(4000, 6000)] * 3)


@pytest.fixture(scope="module")
def broadcast(consortium):
    """Of the first round that has the tail loss."""
    for result in run_rounds(consortium, SETTINGS, evaluation_interval=1000):
        broadcast = decode_broadcast(result.snapshot.broadcast)
        if has_tail_loss(SETTINGS.objective, broadcast.tables):
            assert broadcast.sum_noise.classes[1]
            return broadcast._replace(class_totals=ROW_COUNTS)
    raise AssertionError("the job ended without the tail loss")


@pytest.mark.parametrize("batch_size", [500, 1500, 4000, 8000])
def test_reference_clips_hard_negatives_as_members_do(consortium, broadcast, batch_size):
    settings = replace(SETTINGS, negative_batch_rows=batch_size)
    model = create_model(SMALL_NETWORK, RULE_INPUT_WIDTH, (0, 1, 3), LOOKUP_INPUTS)
    rows = draw_rule_rows(ROW_COUNTS[0], True, 9), draw_rule_rows(ROW_COUNTS[1], False, 9)
    data = encode_broadcast(broadcast)
    tasks = create_reference_tasks(data, model, rows, settings, 1)
    reference = combine_reference_results(run_reference_task(model, task) for task in tasks)
    plan = TrainingEngine().create_member_plan(consortium.create_job(settings)[0], 0)
    plan = replace(plan, row_ceilings=ROW_COUNTS)
    members = [
        create_local_trainer(plan, MemberRows(*rows, ROW_COUNTS), noise_seed=seed)
        for seed in range(16)
    ]
    gradient = np.mean([member.compute_update(data, 0).gradients[1] for member in members], axis=0)
    (mass_index,) = broadcast.sum_noise.mass_indexes
    mass = reference.member_gradients[:, 1, mass_index].mean()
    assert mass == pytest.approx(gradient[mass_index], rel=0.03)


@pytest.mark.parametrize("seed", range(2))
def test_tail_loss_does_not_make_an_honest_sum_look_biased(seed):
    consortium = create_rule_consortium([(10_000, 30_000)] * 3 + [(0, 30_000)])
    rows = draw_rule_rows(4000, True, 0), draw_rule_rows(40_000, False, 0)
    consortium.holdout_features = np.vstack(rows)
    consortium.holdout_labels = np.arange(44_000) < 4000
    settings, z_scores = replace(SETTINGS, negative_batch_rows=12_000, seed=seed), []
    for result in run_rounds(consortium, settings, evaluation_interval=1000):
        data = decode_trainer_state(result.snapshot.state).planner.screening
        if has_tail_loss(settings.objective, decode_broadcast(result.snapshot.broadcast).tables):
            z_scores.append(msgspec.msgpack.decode(data, type=ScreeningState).bias_z_score)
    assert max(z_scores[1:]) < MAX_BIAS_Z_SCORE
    assert min(result.snapshot.multipliers) == 16
