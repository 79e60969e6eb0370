"""What the screens achieve only on some seeds. See journal/bugs/testing/seed-dependent-tests.md."""

from functools import partial

import pytest

from fedauc.screening.interface import LEAVES
from testing.boosted_jobs import create_rule_consortium
from tests.screening import seeded_cases
from tests.screening.boosting_stages import HOSTILE_MEMBERS, ROW_COUNTS, get_multipliers, run_stage
from tests.screening.coalition_offsets import (
    STEP_DEVIATION,
    draw_intermittent_offsets,
    screen_rounds,
)
from tests.screening.synthetic_rounds import OFFSET, create_rounds

SEEDS = range(60)  # A test ends at its first failing seed.

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@expect_failure(reason="the reference screen lowers an honest member by chance")
def test_honest_members_keep_their_whole_weight_in_an_attacked_first_round():
    for seed in SEEDS:
        assert create_rounds(seed).run_round(200 * OFFSET).multipliers[3:].min() == 1


@expect_failure(reason="a lowered member rarely gives evidence in three rounds")
@pytest.mark.parametrize("reversal_interval", [1, 3, 100])
def test_offset_within_the_norm_limit_is_named_within_20_rounds(reversal_interval):
    for seed in SEEDS:
        decisions = seeded_cases.run_reversing_offset(seed, reversal_interval)
        assert any(decision.findings for decision in decisions)


@expect_failure(reason="their weights rise again between the rounds with evidence")
def test_colluding_members_with_eight_rows_are_excluded_and_named_within_five_rounds():
    for seed in SEEDS:
        decision = seeded_cases.run_small_members(seed, is_direction_shared=True)
        assert decision.multipliers[:3].max() <= 1 / 16
        assert len(decision.findings) == 3


@expect_failure(reason="the reference's sampling error hides the offset's direction in some rounds")
def test_ordinary_gradient_with_an_old_penalty_is_named_within_four_rounds():
    for seed in SEEDS:
        assert seeded_cases.run_penalized_members(seed, -0.3, 4)[-1].findings


@expect_failure(reason="the remaining noise is near the limit that starts the noise screen")
def test_high_reference_penalty_does_not_hide_noise():
    for seed in SEEDS:
        assert seeded_cases.measure_penalized_noise(seed, reference_penalty=5)[0] < 1 / 16


@expect_failure(reason="a small reference hides the offset in some rounds")
def test_member_with_overlapping_classes_and_high_loss_in_both_loses_weight():
    for seed in SEEDS:
        assert seeded_cases.compute_first_weight(seed, 1.8, (0, 0)) < 0.6


@expect_failure(reason="the leaves have only four products per round")
def test_intermittent_offset_of_a_large_set_is_bounded_in_the_leaves():
    for seed in SEEDS:
        _, (_, summed) = screen_rounds(seed, draw_intermittent_offsets, LEAVES, hostile_share=0.3)
        assert 2 * summed < STEP_DEVIATION


@expect_failure(reason="the step rows' sampling error hides noise of this strength")
def test_small_set_that_adds_weak_noise_loses_most_of_its_weight():
    consortium, attacks = (
        create_rule_consortium(ROW_COUNTS),
        ["shared_noise@0.1", "count_inflation"],
    )
    for seed in range(10):
        multipliers = get_multipliers(run_stage(consortium, attacks, seed=seed))
        assert multipliers[:12, HOSTILE_MEMBERS].mean() < 0.15
