"""The boosting stage's screens, in whole jobs and on simulated products."""

from itertools import count

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.screening.alignment import compute_alignment_factors
from fedauc.screening.findings import EVIDENCE_KEY
from fedauc.screening.histograms import INHERITED_KEY, screen_histograms
from fedauc.screening.interface import CELLS, SUPPORT, VECTOR_COUNT
from fedauc.screening.leader import ScreeningState, create_boosting_state
from fedauc.screening.margin import MARGINS
from fedauc.screening.messages import UPDATE_DTYPE, ScreeningRequest, StepSummary
from fedauc.screening.norm import NormScreen
from fedauc.screening.settings import ScreeningSettings
from fedauc.simulation.attacks.coalition import ATTACKS
from fedauc.training.engine import TrainingEngine
from fedauc.trees import grower
from testing.boosted_jobs import create_rule_consortium, create_settings
from testing.hostile_members import create_hostile_factory
from testing.in_process import run_rounds
from tests.screening.boosting_stages import (
    HOSTILE_MEMBERS,
    NETWORK_ROUND_COUNT,
    ROW_COUNTS,
    SETTINGS,
    get_multipliers,
    run_stage,
)


@pytest.fixture(scope="module")
def consortium():
    return create_rule_consortium(ROW_COUNTS)


@pytest.fixture(scope="module")
def honest_results(consortium):
    return run_stage(consortium, [])


def list_findings(results):
    return {(item.member_index, item.reason) for r in results for item in r.snapshot.findings}


def test_honest_members_keep_their_weight(honest_results):
    assert get_multipliers(honest_results).mean() > 0.94
    assert not list_findings(honest_results)


@pytest.mark.parametrize("attack", ["ipm", "label_flip", "leaf_reversal@30"])
def test_attack_stays_within_the_margin(consortium, honest_results, attack):
    results = run_stage(consortium, [attack, "count_inflation"])
    assert results[-1].metrics.auc > honest_results[-1].metrics.auc - MARGINS[0].small_set
    assert get_multipliers(results)[8:, HOSTILE_MEMBERS].mean() < 0.25
    assert {index for index, _ in list_findings(results)} <= set(HOSTILE_MEMBERS)


def test_large_set_that_adds_noise_only_to_the_boosting_stage_loses_most_of_its_weight():
    consortium = create_rule_consortium([(6000, 9000)] * 2 + [(750, 1100)] * 38)
    create_trainer = create_hostile_factory(consortium, (0, 1), ["shared_noise@0.12"], 6)
    settings = create_settings(rounds=18, boosting_rounds=12)
    results = run_rounds(
        consortium, settings, create_trainer=create_trainer, evaluation_interval=99
    )
    multipliers = [list(result.snapshot.multipliers[:2]) for result in results]
    assert np.mean(multipliers[-6:]) < 16 / 8


@pytest.mark.parametrize(
    ("attacks", "rounds"),
    [
        (["leaf_noise@0.4"], slice(12, None)),
        (["shared_noise@0.3"], slice(12)),
        (["isotropic_noise@0.15", f"stop@{NETWORK_ROUND_COUNT + 3}"], slice(3)),
    ],
    ids=["leaves", "whole-stage", "counting-rounds"],
)
def test_small_set_that_adds_noise_loses_most_of_its_weight(consortium, attacks, rounds):
    results = run_stage(consortium, [*attacks, "count_inflation"])
    multipliers = get_multipliers(results)
    assert multipliers[rounds, HOSTILE_MEMBERS].mean() < 0.15
    assert np.delete(multipliers, HOSTILE_MEMBERS, axis=1).mean() > 0.94


def test_noise_near_the_limit_of_detection_stays_within_the_margin(consortium, honest_results):
    results = run_stage(consortium, ["shared_noise@0.1", "count_inflation"])
    assert results[-1].metrics.auc > honest_results[-1].metrics.auc - MARGINS[0].small_set
    assert np.delete(get_multipliers(results), HOSTILE_MEMBERS, axis=1).mean() > 0.94


def test_noise_near_the_limit_of_detection_loses_its_weight_with_some_seed(consortium):
    attacks = ["shared_noise@0.1", "count_inflation"]
    stages = (run_stage(consortium, attacks, seed=seed) for seed in range(10))
    assert any(get_multipliers(results)[:12, HOSTILE_MEMBERS].mean() < 0.15 for results in stages)


def test_attack_exceeds_the_margin_without_screening(consortium, honest_results):
    results = run_stage(consortium, ["ipm"], screening=ScreeningSettings(enabled=False))
    assert results[-1].metrics.auc < honest_results[-1].metrics.auc - MARGINS[0].small_set


def test_reversed_vectors_are_named_within_five_rounds(consortium):
    results = run_stage(consortium, ["sign_flip"], rounds=11, boosting_rounds=5)
    assert list_findings(results) == {(index, NormScreen.reason) for index in HOSTILE_MEMBERS}


def test_member_that_the_network_stage_named_keeps_its_low_weight(consortium):
    attacks = ["sign_flip", f"stop@{NETWORK_ROUND_COUNT}"]
    results = run_stage(consortium, attacks, start_version=0, rounds=14, boosting_rounds=8)
    assert get_multipliers(results)[:, HOSTILE_MEMBERS].max() <= 1 / 16
    for result in results:
        assert {finding.member_index for finding in result.snapshot.findings} == {*HOSTILE_MEMBERS}


@pytest.mark.parametrize(
    ("penalties", "multiplier", "expected_multiplier"),
    [
        ({"reference": 4}, 4 / 16, 1),
        ({"noise": 34}, 1 / 16, 1),
        ({"noise": 42}, 0, 0),
        ({}, 1 / 16, 1),
        ({"reference": 6}, 2 / 16, 2 / 16),
        ({"reference": 13}, 0, 0),
        ({EVIDENCE_KEY: 3}, 6 / 16, 6 / 16),
    ],
)
def test_only_a_finding_or_high_penalties_outlast_the_network_stage(
    penalties, multiplier, expected_multiplier
):
    state = ScreeningState(penalties={name: bytes([value]) for name, value in penalties.items()})
    data = create_boosting_state(msgspec.msgpack.encode(state), np.array([1 - multiplier]), [])
    inherited = msgspec.msgpack.decode(data, type=ScreeningState).penalties[INHERITED_KEY]
    assert 1 - inherited[0] / 16 == expected_multiplier


@pytest.mark.parametrize(
    "row_counts",
    [
        [(300, 30_000), (0, 3000), (0, 300), (400, 0), (100, 1000), (50, 500)],
        [(9000, 9000), (300, 300)],
        [(3000, 3000)] * 3,
    ],
    ids=["dominant", "two", "three"],
)
def test_few_honest_members_are_never_excluded(row_counts):
    results = run_stage(create_rule_consortium(row_counts), [])
    assert get_multipliers(results).min() >= 0.25
    assert not list_findings(results)


def test_every_attack_runs_in_a_boosting_round():
    consortium = create_rule_consortium([(300, 600)] * 4)
    plan, _ = consortium.create_job(SETTINGS)
    *_, base, _ = run_rounds(consortium, replace(SETTINGS, rounds=6, boosting_rounds=4))
    member_plan = TrainingEngine().create_member_plan(plan, 0)
    for name in ATTACKS:
        trainer = create_hostile_factory(consortium, [0], [name])(
            member_plan, consortium.members[0]
        )
        update = trainer.compute_update(base.get_broadcast(), base.version)
        assert update.gradients.shape == (2, base.snapshot.gradient_length), name


def screen_rounds(offsets, names=("gradients", "noise"), row_counts=(), period=1):
    """Return the multipliers and last reasons of 60 rounds of 100 members.

    `offsets` is [member, class]: the multiples of one vector on the cells, in sampling errors.
    `row_counts` are the first members'. The others have 1,000 rows of each class.
    One round in every `period` has the offsets.
    """
    generator, updates, multipliers = np.random.default_rng(0), np.zeros(100, UPDATE_DTYPE), []
    updates["class_weights"], updates["group_indexes"] = 1000, np.arange(200).reshape(100, 2)
    updates["class_weights"][: len(row_counts)] = np.reshape(row_counts, (-1, 1))
    errors = np.sqrt(1000 / updates["class_weights"])[..., None]
    offsets = np.pad(offsets, ((0, 100 - len(offsets)), (0, 0)))[..., None]
    penalties = dict.fromkeys([*names, EVIDENCE_KEY, INHERITED_KEY], bytes(100))
    for round_index in range(60):
        mean, direction = 20 * generator.normal(size=VECTOR_COUNT), np.zeros(VECTOR_COUNT)
        direction[CELLS] = generator.normal(size=CELLS.stop) * (round_index % period == 0)
        products = (
            mean + errors * generator.normal(size=(100, 2, VECTOR_COUNT)) + offsets * direction
        )
        request = ScreeningRequest(updates.tobytes(), penalties, None, False, "rules")
        reply = screen_histograms(request, products)
        penalties = reply.penalties
        multipliers.append(list(reply.multipliers))
    return np.array(multipliers) / 16, reply.reasons


def test_offsets_within_the_norm_limit_lose_weight_only_to_the_noise_screen():
    offsets = [(1, -1)] * 10
    screened, unscreened = screen_rounds(offsets)[0], screen_rounds(offsets, ["gradients"])[0]
    assert screened[30:, :10].mean() < 0.5
    assert min(screened[:, 10:].mean(), unscreened[:, :10].mean()) > 0.95


def test_small_lasting_offsets_of_a_region_cost_no_weight():
    """The rules would fit a lowered member worse, and the norm screen would then remove it."""
    assert screen_rounds([(0.2, -0.2)] * 10)[0][30:, :10].mean() > 0.97


def test_member_with_unusual_fraud_rows_loses_weight_but_is_not_named():
    multipliers, reasons = screen_rounds([(30, 0), (30, 30)])
    assert multipliers[:, :2].mean() < 0.1
    assert reasons == {1: NormScreen.reason}


def test_unusual_members_with_little_effect_keep_their_whole_weight():
    """The rules would fit a lowered member worse, so its residual would grow."""
    multipliers, reasons = screen_rounds([(100, -100)] * 3, row_counts=[2, 2, 2])
    assert multipliers[:, :3].min() == 1
    assert not reasons


def test_members_that_exhaust_the_budget_do_not_displace_a_smaller_one():
    multipliers, _ = screen_rounds([(100, -100)] * 21, row_counts=[2] + [100] * 20)
    assert multipliers[:, 0].min() == 1
    assert multipliers[30:, 1:21].mean() < 0.2


def test_rare_excess_costs_no_weight_but_a_lasting_one_does():
    rare, lasting = (screen_rounds([(8, -8)], ["gradients"], period=n)[0] for n in (30, 1))
    assert rare.min() == 1
    assert lasting[5:, 0].mean() < 0.5


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("offset", [-300, 300])
def test_lasting_excess_along_the_proposed_values_needs_the_step_rows_confirmation(offset, seed):
    """Five of 100 members differ from the others in their legitimate rows' support."""

    def run_stage_rounds(confirmed_share, cell_offset=0):
        generator, updates = np.random.default_rng(seed), np.zeros(100, UPDATE_DTYPE)
        updates["class_weights"], updates["group_indexes"] = 1000, np.arange(200).reshape(100, 2)
        penalties = dict.fromkeys(["gradients", "noise", EVIDENCE_KEY, INHERITED_KEY], bytes(100))
        for _ in range(20):
            mean = 200 * generator.normal(size=VECTOR_COUNT)
            products = mean + generator.normal(size=(100, 2, VECTOR_COUNT))
            products[:5, 1, SUPPORT] += offset
            products[:5, 1, CELLS] += cell_offset * generator.normal(size=CELLS.stop)
            step_products = mean + generator.normal(size=(2, VECTOR_COUNT))
            step_products[1, SUPPORT] += confirmed_share * 0.05 * offset
            step = StepSummary(step_products.tolist(), 2**0.5)
            request = ScreeningRequest(updates.tobytes(), penalties, None, False, "rules", step)
            reply = screen_histograms(request, products)
            penalties = reply.penalties
            yield np.mean(list(reply.multipliers[:5])) / 16

    assert np.mean(list(run_stage_rounds(1))) > 0.85
    assert 0.35 < np.mean(list(run_stage_rounds(0.5))) < 0.65
    assert np.mean(list(run_stage_rounds(0))) < 0.1
    assert np.mean(list(run_stage_rounds(1, cell_offset=3 * offset))) < 0.1


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("is_confirmed", [True, False])
def test_member_keeps_its_weight_only_if_the_step_rows_have_its_unusual_cells(is_confirmed, seed):
    generator, updates = np.random.default_rng(seed), np.zeros(20, UPDATE_DTYPE)
    updates["class_weights"], updates["group_indexes"] = 1000, np.arange(40).reshape(20, 2)
    penalties = dict.fromkeys(["gradients", "noise", EVIDENCE_KEY, INHERITED_KEY], bytes(20))
    multipliers = []
    for _ in range(20):
        products = 200 * generator.normal(size=VECTOR_COUNT)
        products = products + generator.normal(size=(20, 2, VECTOR_COUNT))
        products[0, 0, CELLS] += 30 * generator.normal(size=CELLS.stop)
        step = StepSummary(products[0 if is_confirmed else 1 :].mean(axis=0).tolist(), 1.0)
        request = ScreeningRequest(updates.tobytes(), penalties, None, False, "rules", step)
        reply = screen_histograms(request, products)
        penalties = reply.penalties
        multipliers.append(reply.multipliers[0] / 16)
    assert np.mean(multipliers) > 0.75 if is_confirmed else np.mean(multipliers) < 0.2


def test_noise_penalty_lowers_a_weight_in_the_first_boosting_rounds():
    state = msgspec.msgpack.encode(ScreeningState(penalties={"noise": bytes([0, 8, 16, 44])}))
    data = create_boosting_state(state, np.array([0, 0.5, 0.75, 1]), [])
    penalties = msgspec.msgpack.decode(data, type=ScreeningState).penalties["noise"]
    factors = compute_alignment_factors(np.frombuffer(penalties, np.uint8))
    assert factors.tolist() == [1, 1 / 2, 1 / 4, 1 / 16]


def test_job_ends_with_its_best_rules_if_later_ones_do_harm(
    consortium, honest_results, monkeypatch
):
    """The harm replaces the leaves' values, so no defence against false sums can weaken it."""
    compute_values, round_indexes = grower.compute_leaf_values, count()

    def reverse_later_values(*arguments):
        values = compute_values(*arguments)
        return values if next(round_indexes) < 16 else -np.sign(values)

    monkeypatch.setattr(grower, "compute_leaf_values", reverse_later_values)
    results = run_stage(consortium, [], screening=ScreeningSettings(enabled=False))
    aucs = [result.snapshot.validation.auc for result in results]
    assert aucs[-2] < max(aucs) - 0.05
    assert results[-1].metrics.auc > honest_results[-1].metrics.auc - MARGINS[0].small_set
