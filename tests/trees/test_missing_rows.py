"""Whole jobs whose members lack one class of a bank's rows, or an attack that the table has."""

from itertools import islice

import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.algorithms.scores import GRID
from fedauc.training.boosting.protection import BoostingPlanner, BoostingProblem, ClassMeans
from fedauc.training.contract.boosting_broadcast import BoostingBroadcast
from fedauc.training.contract.interface import TrainingPlan
from fedauc.training.leader.sum_planner import PlannerState
from fedauc.trees.grower import plan_round, start_growth
from fedauc.trees.missing_rows import StepMeans, record_biased_columns
from fedauc.trees.rows import ScoredRows
from fedauc.trees.splitting import OpenedSums
from fedauc.trees.state import decode_state
from testing.boosting import RULE_FEATURES
from testing.in_process import run_rounds
from tests.trees.emptied_cell import list_blocked_rounds
from tests.trees.one_sided_bank import (
    ABSENCE,
    NETWORK_ROUND_COUNT,
    SELECTORS,
    SETTINGS,
    create_consortium,
    find_blocked_columns,
)
from tests.trees.support import draw_shifted_classes

DEPARTURE_VERSION, LAST_VERSION = 11, 20


def start_single_column():
    rows = draw_shifted_classes(0, (0, 4000))[1:] * 2  # Each cell has a tenth of each class.
    growth = start_growth(RULE_FEATURES[:1], rows, seed=0)
    step_rows = [
        ScoredRows(item, np.zeros(len(item), np.float32), is_training=True) for item in rows
    ]
    for item in step_rows:
        item.apply_increment(growth.increment)
    request = plan_round(growth.state, np.full((2, len(GRID)), 1 / len(GRID)), (4000, 4000))
    return decode_state(growth.state), request, step_rows


def measure_auc_loss(consortium, seed=0, **options):
    rounds = run_rounds(consortium, replace(SETTINGS, seed=seed), **options)
    results = list(islice(rounds, LAST_VERSION))
    return results[DEPARTURE_VERSION - 1].metrics.auc - results[-1].metrics.auc


@pytest.mark.parametrize(
    ("selector_name", "seed"),
    [(name, 0) for name in SELECTORS] + [("missing value", seed) for seed in range(1, 11)],
)
@pytest.mark.parametrize("class_index", [0, 1])
def test_rules_do_not_learn_the_absence_of_a_member(class_index, selector_name, seed):
    consortium = create_consortium(class_index, SELECTORS[selector_name])
    outages = {len(consortium.members) - 1: range(DEPARTURE_VERSION, LAST_VERSION)}
    assert measure_auc_loss(consortium, seed, outages=outages) < 0.002


@pytest.mark.parametrize(
    ("class_index", "selector_name", "seed"),
    [(index, name, 0) for index in (0, 1) for name in ("missing value", "interval")]
    # With these seeds, the rules remove the deficit of a second column that has the bank's rows.
    + [(0, "missing value", seed) for seed in (503, 506, 540)],
)
def test_rules_do_not_learn_that_a_bank_is_no_member(class_index, selector_name, seed):
    consortium = create_consortium(class_index, SELECTORS[selector_name])
    consortium.members.pop()
    results = islice(run_rounds(consortium, replace(SETTINGS, seed=seed)), LAST_VERSION)
    aucs = [result.metrics.auc for result in results]
    assert min(aucs[NETWORK_ROUND_COUNT:]) > aucs[NETWORK_ROUND_COUNT - 1] - 0.002


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("outages", [{}, ABSENCE], ids=["all", "absent"])
def test_attack_that_only_the_table_has_blocks_no_feature(outages, seed):
    assert not find_blocked_columns(900, outages, seed)


def test_attack_of_an_absent_members_size_blocks_no_feature():
    assert not find_blocked_columns(450, ABSENCE, seed=0)


@pytest.mark.parametrize("has_ceilings", [False, True])
@pytest.mark.parametrize("kept_share", [None, 0, 0.1])
def test_sums_lack_the_rows_of_a_member_that_is_down_or_depleted(has_ceilings, kept_share):
    """With a `kept_share` of None, the bank never reports."""
    row_counts = np.array([(1000, 2000)] * 4 + [(0, 2000)])
    ceilings = [tuple(pair) if has_ceilings else None for pair in (2 * row_counts).tolist()]
    earlier_counts = dict(enumerate(map(tuple, row_counts.tolist()))) if kept_share else {}
    plan = TrainingPlan(SETTINGS, 8, 0, ceilings, b"", previous_row_counts=earlier_counts)
    planner = BoostingPlanner(plan, draw_shifted_classes(0, (100, 100)), row_counts, PlannerState())
    declared = np.vstack([row_counts[:4], row_counts[4] * (kept_share or 0)]).astype(int)
    indexes = np.arange(4 if kept_share is None else 5)
    planner.participation.record_updates(indexes, declared[indexes])
    assert planner.lacks_rows()
    planner.participation.record_updates(np.arange(5), row_counts)
    assert not planner.lacks_rows()


@pytest.mark.parametrize("is_missing", [False, True])
@pytest.mark.parametrize("class_index", [0, 1])
def test_cell_that_members_lack_in_one_class_is_biased_without_a_residual(class_index, is_missing):
    """The step rows fill the cell, and the network has already balanced it."""
    state, request, step_rows = start_single_column()
    step_shares = np.full((2, request.length), 1 / request.length)
    step_shares[class_index, 1] *= 2.5 if is_missing else 1
    masses = np.full(request.length, 4000 / request.length)
    sums = OpenedSums(0 * masses, masses, np.zeros(1), total_mass=4000, ridge=5)
    step = StepMeans(step_shares, 0.55, np.full(2, 0.2))
    record_biased_columns(state, request, sums, step_rows, step)
    assert state.is_biased.tolist() == [is_missing]


@pytest.mark.parametrize("missing_share", [0, 0.03])
def test_false_sum_does_not_block_a_feature_in_later_rounds(missing_share):
    assert list_blocked_rounds(missing_share, [1, 0]) == [True, False]


def test_weaker_difference_keeps_a_feature_blocked_while_members_are_missing():
    assert list_blocked_rounds(0.03, [0.15, 1, 0.15]) == [False, True, True]


@pytest.mark.parametrize(("bank_row_count", "is_missing"), [(20, False), (100, True)])
def test_absence_of_a_bank_with_a_hundredth_of_the_rows_counts(bank_row_count, is_missing):
    row_counts = np.array([(1000, 2500)] * 4 + [(0, bank_row_count)])
    plan = TrainingPlan(SETTINGS, 8, 0, list(map(tuple, (2 * row_counts).tolist())), b"")
    planner = BoostingPlanner(plan, draw_shifted_classes(0, (100, 100)), row_counts, PlannerState())
    for member_count in (5, 4):
        planner.participation.record_updates(np.arange(member_count), row_counts[:member_count])
    _, request, step_rows = start_single_column()
    problem = BoostingProblem(
        BoostingBroadcast("rules", 0, (1, 1), (0, 0), (0, 0), None, b""),
        request,
        step_rows,
        np.ones((2, request.length)),
    )
    step = planner.create_step_means(
        problem, ClassMeans(problem.step_means * [[1], [3]], (1, 1), (0, 0))
    )
    assert step.missing_shares.any() == is_missing
    assert step.mass_ratios.tolist() == [1, 3]


@pytest.mark.parametrize(("mass_ratio", "is_biased"), [(1, True), (3, False)])
def test_cell_with_all_the_step_rows_amount_is_not_biased_by_their_lower_mass(
    mass_ratio, is_biased
):
    """The members have half of the step rows' legitimate share of a cell."""
    state, request, step_rows = start_single_column()
    step_shares = np.full((2, request.length), 1 / request.length)
    fraud, legitimate = 400_000 * step_shares
    legitimate[1] /= 2
    sums = OpenedSums(fraud - legitimate, (fraud + legitimate) / 2, np.zeros(1), 400_000, 5)
    step = StepMeans(step_shares, 0.9, np.full(2, 0.3), np.array([1, mass_ratio]))
    record_biased_columns(state, request, sums, step_rows, step)
    assert state.is_biased.tolist() == [is_biased]
