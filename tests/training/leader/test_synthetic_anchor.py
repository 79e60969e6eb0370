"""A warm start keeps the pattern of a holder that is absent, but not revoked."""

from dataclasses import replace

import msgspec
import pytest

from fedauc.training.contract.interface import TrainingPlan
from fedauc.training.leader.synthetic_anchor import has_absent_holders
from fedauc.training.leader.trainer import decode_trainer_state
from tests.training.holder_jobs import HOLDER_INDEX, SETTINGS, train_weights
from tests.training.rare_pattern import compute_pattern_recall, create_consortia
from tests.training.support import Job


@pytest.fixture(scope="module")
def parent():
    consortium, _ = create_consortia(150)
    return consortium, train_weights(consortium)


def run_round_without_holder(job):
    updates = job.compute_updates()
    del updates[HOLDER_INDEX]
    return job.apply_updates(updates)


def test_warm_start_keeps_most_of_an_absent_holders_recall(parent):
    consortium, parent_weights = parent
    outages = {HOLDER_INDEX: range(SETTINGS.get_round_limit())}
    weights = train_weights(consortium, parent_weights, outages=outages)
    assert compute_pattern_recall(weights) > 0.9 * compute_pattern_recall(parent_weights)


def test_new_leader_has_the_same_synthetic_rows(parent):
    running, restored = (Job(parent[0], SETTINGS, weights=parent[1]) for _ in range(2))
    for _ in range(3):
        restored.restore_trainer()
        assert run_round_without_holder(restored) == run_round_without_holder(running)
    assert decode_trainer_state(running.snapshots[3].state).learner.synthetic_anchor


def test_penalty_ends_when_the_holder_returns(parent):
    job = Job(parent[0], SETTINGS, weights=parent[1])
    snapshots = run_round_without_holder(job), job.run_round()
    states = [decode_trainer_state(snapshot.state).learner for snapshot in snapshots]
    assert [state.has_absent_holders for state in states] == [True, False]


def test_table_without_continuous_inputs_has_no_synthetic_rows(parent):
    consortium = replace(parent[0], continuous_inputs=())
    weights = Job(consortium, SETTINGS).run_round().weights
    job = Job(consortium, SETTINGS, weights=weights)
    *_, snapshot = (run_round_without_holder(job) for _ in range(2))
    assert decode_trainer_state(snapshot.state).learner.synthetic_anchor == b""


@pytest.mark.parametrize(
    ("ceilings", "previous_row_counts", "expected"),
    [
        ((20, 0), {}, True),
        ((5, 9000), {}, False),
        ((20, 0), {1: (5, 0)}, False),
        (None, {1: (20, 0)}, True),
        (None, {}, False),
        ((0, 0), {1: (20, 0)}, False),
    ],
)
def test_only_an_enrolled_holder_of_over_one_percent_counts(
    ceilings, previous_row_counts, expected
):
    plan = TrainingPlan(SETTINGS, 1, 0, [(1000, 1000), ceilings], b"")
    plan = msgspec.structs.replace(plan, previous_row_counts=previous_row_counts)
    assert has_absent_holders(plan, {1}) == expected
