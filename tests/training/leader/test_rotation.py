"""Small terms are sent in a third of the prompt rounds, and keep their weight and protection."""

from functools import cache
from itertools import islice, pairwise

import msgspec
import numpy as np
import pytest

from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.rotation import ROTATION_PERIOD, compute_member_factors
from fedauc.training.engine import TrainingEngine
from fedauc.training.leader.participation import Participation
from fedauc.training.leader.rotation_planner import (
    MAX_TERM_SHARE,
    NETWORK_POLICY,
    RotationPlanner,
    RotationState,
)
from fedauc.training.leader.trainer import decode_trainer_state
from fedauc.training.local import create_local_trainer
from testing.boosted_jobs import create_rule_consortium
from testing.hostile_members import create_hostile_factory
from testing.in_process import run_rounds
from tests.training.rotating_jobs import ROW_COUNTS, SMALL_MEMBERS, create_settings

create_consortium = cache(lambda: create_rule_consortium(ROW_COUNTS))
NETWORK_ROUND_COUNT, RULE_ROUND_COUNT = 9, 9
WEIGHT_TOLERANCE = 0.2  # A small term's base weight is a small integer.
BOTH_STAGES = {
    "rounds": NETWORK_ROUND_COUNT + RULE_ROUND_COUNT,
    "boosting_rounds": RULE_ROUND_COUNT,
}


class ChangedTrainer:
    def __init__(self, trainer, compute_update):
        self.compute_update = lambda *arguments: compute_update(trainer, *arguments)


def change_members(member_indexes, compute_update):
    def create_trainer(plan, rows):
        trainer = create_local_trainer(plan, rows, noise_seed=0)
        is_changed = plan.member_index in member_indexes
        return ChangedTrainer(trainer, compute_update) if is_changed else trainer

    return create_trainer


def run_job(
    round_count=None, create_trainer=None, resumes=False, two_replica_versions=(), **settings
):
    results = run_rounds(
        create_consortium(),
        create_settings(**settings),
        create_trainer=create_trainer,
        evaluation_interval=100,
        resumes=resumes,
        two_replica_versions=two_replica_versions,
    )
    return list(islice(results, round_count))


@pytest.fixture(scope="module")
def results():
    return run_job(**BOTH_STAGES)


def count_small_terms(result):
    return tuple(np.count_nonzero(result.trace.plan.batch_sizes[SMALL_MEMBERS], axis=0).tolist())


def list_relative_weights(results):
    """Return [round, member, class]: each planned weight over that of the declared rows."""
    shares = np.array([result.trace.plan.compute_shares() for result in results]) / ROW_COUNTS
    return shares / shares[:, :1]


def test_prompt_rounds_have_a_third_of_the_rotated_terms_and_all_row_counts(results):
    counts = set()
    for base, result in pairwise(results):
        kind = bool(base.snapshot.increment_count), base.snapshot.is_waiting_round
        counts.add((*kind, *count_small_terms(result)))
        assert result.trace.opened.summaries.row_counts.tolist() == list(map(list, ROW_COUNTS))
    assert counts == {
        (False, False, 12, 12),
        (False, True, 36, 36),
        (True, False, 12, 36),
        (True, True, 36, 36),
    }


def test_rotated_terms_keep_their_mean_weight_in_the_network_stage(results):
    weights = list_relative_weights(results[1 : 1 + ROTATION_PERIOD])
    np.testing.assert_allclose(weights.mean(axis=0), 1, rtol=WEIGHT_TOLERANCE)


def test_no_row_of_a_rotated_term_is_heavier_than_those_of_a_large_member(results):
    for result in results:
        plan, is_boosting = result.trace.plan, result.snapshot.rule_count is not None
        row_counts = ROW_COUNTS if is_boosting else plan.batch_sizes.clip(1)
        row_weights = plan.compute_shares() / row_counts
        assert (row_weights[SMALL_MEMBERS] < (1 + WEIGHT_TOLERANCE) * row_weights[0]).all()


def test_skipped_members_are_neither_slow_nor_missing(results):
    assert len(results[1].snapshot.skipped_members) == len(SMALL_MEMBERS) * 2 // 3
    for result in results[: NETWORK_ROUND_COUNT - 1]:
        state = decode_trainer_state(result.snapshot.state).learner
        assert not any(state.schedule.absent_shares)


def test_failover_in_every_round_changes_nothing(results):
    resumed = run_job(resumes=True, **BOTH_STAGES)
    assert [item.snapshot for item in resumed] == [item.snapshot for item in results]


@pytest.mark.parametrize("batch_rows", [20_000, 80_000])
def test_class_with_a_noisy_sum_or_without_rows_for_larger_batches_is_not_rotated(batch_rows):
    snapshot = run_job(2, positive_batch_rows=batch_rows)[-1].snapshot
    fraud_limit, legitimate_limit = decode_broadcast(snapshot.broadcast).rotation.ceiling_limits
    assert fraud_limit == 0 < legitimate_limit


@pytest.mark.parametrize("seed", range(3))
def test_member_gains_no_weight_by_any_choice_of_terms(seed):
    generator, hostile_members = np.random.default_rng(seed), SMALL_MEMBERS[:6]

    def compute_update(trainer, broadcast, version):
        fields = msgspec.msgpack.decode(broadcast)
        # It computes the batch of a due round, so that no limit on a row's weight applies.
        fields["rotation"] = {"ceiling_limits": (10**6, 10**6), "weight_factor": ROTATION_PERIOD}
        updates = (
            trainer.compute_update(msgspec.msgpack.encode(fields | {"round_index": index}), version)
            for index in range(ROTATION_PERIOD)
        )
        update = max(updates, key=lambda item: item.batch_sizes)
        return update if generator.random() < 0.7 else trainer.compute_update(broadcast, version)

    results = run_job(20, change_members(hostile_members, compute_update), seed=seed)
    excesses = (
        list_relative_weights(results)[:, hostile_members] / (1 + WEIGHT_TOLERANCE) - 1
    ).cumsum(axis=0)
    assert (excesses - np.minimum.accumulate(excesses)).max() < ROTATION_PERIOD - 1


@pytest.mark.parametrize("member_index", [0, 1, SMALL_MEMBERS[0], SMALL_MEMBERS[3]])
def test_update_that_omits_a_due_term_is_refused(member_index):
    def compute_update(trainer, broadcast, version):
        update = trainer.compute_update(broadcast, version)
        if version == 1:
            assert update.batch_sizes[1]
            update.batch_sizes = update.batch_sizes[0], 0
            update.score_codes = update.score_codes[0], update.score_codes[1][:0]
        return update

    results = run_job(3, change_members([member_index], compute_update))
    assert [result.trace.refused_members for result in results] == [[], [member_index], []]


@pytest.mark.parametrize("attack", ["sign_flip", "score_extreme"])
@pytest.mark.parametrize("start_version", [3, 4, 5])
def test_rotating_attacker_is_named_within_five_rounds_and_stays_named(start_version, attack):
    member_index = SMALL_MEMBERS[0]
    factory = create_hostile_factory(create_consortium(), [member_index], [attack], start_version)
    results = run_job(start_version + 8, factory)
    assert any(member_index in result.snapshot.skipped_members for result in results[:3])
    for result in results[start_version + 4 :]:
        assert [finding.member_index for finding in result.snapshot.findings] == [member_index]


@pytest.mark.parametrize("attack", ["ipm@30", "score_extreme"])
@pytest.mark.parametrize("start_version", [3, 4, 5])
def test_small_attacker_is_named_within_five_rounds_of_two_replicas(start_version, attack):
    member_index = SMALL_MEMBERS[0]
    factory = create_hostile_factory(create_consortium(), [member_index], [attack], start_version)
    results = run_job(start_version + 5, factory, two_replica_versions=range(start_version, 30))
    assert results[start_version - 1].snapshot.skipped_members
    assert member_index in [finding.member_index for finding in results[-1].snapshot.findings]


def test_rotation_pauses_after_each_round_without_a_screener_also_across_failovers():
    results = run_job(7, resumes=True, two_replica_versions=(2, 3))
    term_counts = [count_small_terms(result)[1] for result in results]
    assert term_counts == [36, 12, 12, 36, 36, 12, 12]


def test_penalties_do_not_decay_while_a_member_is_skipped():
    factory = create_hostile_factory(create_consortium(), SMALL_MEMBERS[:6], ["label_flip"])
    results, compared_count = run_job(10, factory), 0
    for base, result in pairwise(results):
        states = (decode_trainer_state(item.snapshot.state).planner for item in (base, result))
        before, after = (msgspec.msgpack.decode(item.screening)["penalties"] for item in states)
        for name, values in before.items():
            for index in result.snapshot.skipped_members:
                assert after.get(name, bytes(len(values)))[index] == values[index]
                compared_count += values[index] > 0
    assert compared_count


@pytest.mark.parametrize("seed", range(20))
def test_limits_bound_what_any_members_can_claim_in_one_round(seed):
    generator = np.random.default_rng(seed)
    ceilings = generator.lognormal(6, generator.uniform(0.5, 3), (generator.integers(24, 2000), 2))
    ceilings = ceilings.astype(int)
    rows = (ceilings * generator.uniform(0.2, 1, ceilings.shape)).astype(int)
    row_ceilings = list(map(tuple, ceilings))
    planner = RotationPlanner(NETWORK_POLICY, row_ceilings, 32, RotationState(), b"secret")
    indexes, totals = np.arange(len(rows)), rows.sum(axis=0)
    planner.record_round(None, 0, indexes, indexes >= 0, totals)
    participation = Participation(row_ceilings, b"")
    participation.record_updates(indexes, rows)
    rotation = planner.create_rotation(participation, True, 1)
    factors = np.array([planner.compute_weight_factors(rotation, index) for index in (1, 2, 3)])
    claims = factors * (factors > 1) * ceilings / totals
    assert (factors.sum(axis=0) == ROTATION_PERIOD).all()
    assert claims.max() <= ROTATION_PERIOD * MAX_TERM_SHARE
    assert (claims.sum(axis=1) <= (0.015, 0.075)).all()


def test_member_can_decrypt_only_its_own_exemption():
    plan = create_consortium().create_job(create_settings())[0]
    indexes, rows = np.arange(len(ROW_COUNTS)), np.array(ROW_COUNTS)
    planner = RotationPlanner(NETWORK_POLICY, plan.row_ceilings, 32, RotationState(), plan.secret)
    participation = Participation(plan.row_ceilings, b"")
    participation.record_updates(indexes, rows)
    suspect = SMALL_MEMBERS[0]
    planner.record_round(None, 0, indexes, indexes != suspect, rows.sum(axis=0))
    plans = [TrainingEngine().create_member_plan(plan, index) for index in SMALL_MEMBERS[:2]]
    curious_plan = msgspec.structs.replace(plans[1], member_index=suspect)
    guesses, bits = [], []
    for round_index in range(1, 200):
        rotation = planner.create_rotation(participation, True, round_index)
        factors = [compute_member_factors(rotation, round_index, item) for item in plans]
        assert factors[0] == [1, 1] and factors[1] != [1, 1]
        guesses.append(compute_member_factors(rotation, round_index, curious_plan) == [1, 1])
        bits.append(np.unpackbits(np.frombuffer(rotation.exempt_bits, np.uint8))[indexes])
    assert np.mean(guesses) == pytest.approx(0.5, abs=0.15)
    assert np.mean(bits, axis=0) == pytest.approx(0.5, abs=0.15)
