"""A member's update does not depend on the uncommitted increments that it has applied."""

from random import Random

import msgspec
import numpy as np
import pytest

from fedauc.training.contract.boosting_broadcast import decode_boosting_broadcast
from fedauc.training.contract.increments import Increment, join_broadcast
from fedauc.training.local import create_local_trainer
from fedauc.trees.ensemble import decode_ensemble, encode_ensemble
from testing.deterministic.consortium import Consortium
from testing.deterministic.schedule import run_schedule


@pytest.fixture(scope="module")
def boosting_task():
    """Return a member's plan and rows, and the models of one boosting stage."""
    stages, compute_update = {}, Consortium.compute_update

    def record_task(consortium, assignment, model):
        if model.increments and assignment.plan.member_index == 2:
            stage = stages.setdefault(model.job_id, (assignment.plan, consortium._rows[2], {}))
            stage[2][model.increment_count] = model
        return compute_update(consortium, assignment, model)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Consortium, "compute_update", record_task)
        for seed in range(20):
            stages.clear()
            run_schedule(seed, "boosting")
            for plan, rows, models in stages.values():
                if len(models) >= 6 and any(map(count_rules, models[max(models)].increments)):
                    return plan, rows, [models[count] for count in sorted(models)]
    pytest.fail("no schedule has a long boosting stage")


def count_rules(data):
    return len(decode_ensemble(msgspec.msgpack.decode(data, type=Increment).ensemble).values)


def change_increment(data):
    increment = msgspec.msgpack.decode(data, type=Increment)
    ensemble = decode_ensemble(increment.ensemble)
    fields = {name: getattr(ensemble, name) for name in ("columns", "nodes", "values")}
    changed = type(ensemble)(network_weight=ensemble.network_weight + 0.5, **fields)
    weights = (np.frombuffer(increment.weights, np.float32) / 2).tobytes()
    return msgspec.msgpack.encode(Increment(encode_ensemble(changed), weights))


@pytest.mark.parametrize("seed", range(8))
def test_update_equals_that_of_a_new_trainer(boosting_task, seed):
    (plan, rows, models), random = boosting_task, Random(seed)
    trainer = create_local_trainer(plan, rows, noise_seed=0)

    def check_update(model, increments):
        arguments = join_broadcast(model.broadcast, increments), model.version
        expected = create_local_trainer(plan, rows, noise_seed=0).compute_update(*arguments)
        assert np.array_equal(trainer.compute_update(*arguments).gradients, expected.gradients)

    for index, model in enumerate(models):
        if random.random() < 0.6:
            check_update(model, (*model.increments[:-1], change_increment(model.increments[-1])))
            if index and random.random() < 0.5:
                check_update(models[index - 1], models[index - 1].increments)
        if random.random() < 0.7:
            check_update(model, model.increments)


@pytest.mark.parametrize("row_share", [0.05, 0.4, 0.7, 1])
def test_share_of_the_rows_gives_the_update_of_a_shorter_sample(
    boosting_task, monkeypatch, row_share
):
    plan, rows, models = boosting_task
    broadcast = msgspec.structs.replace(
        decode_boosting_broadcast(models[-1].broadcast), sum_noise=None
    )
    arguments = join_broadcast(msgspec.msgpack.encode(broadcast), models[-1].increments), 0
    part_size = len(rows.negative) // 7
    sizes = np.arange(1, 9) * part_size
    size = next(
        n for n in sizes if sum(len(x[:n]) for x in rows[:2]) >= row_share * sum(map(len, rows[:2]))
    )
    short_rows = rows._replace(positive=rows.positive[:size], negative=rows.negative[:size])
    expected = create_local_trainer(plan, short_rows, noise_seed=0).compute_update(*arguments)
    monkeypatch.setattr("fedauc.training.member.boosting.PART_ROW_COUNT", part_size)
    actual = create_local_trainer(plan, rows, noise_seed=0).compute_update(*arguments, row_share)
    assert actual.row_counts == rows.row_counts
    # A row with a low coefficient is sampled, so only the sums agree closely.
    assert actual.gradients.sum(axis=1) == pytest.approx(expected.gradients.sum(axis=1), rel=0.2)
