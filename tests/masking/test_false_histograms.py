"""A false histogram voids its group's scores, so its sender is separated from the other members."""

import numpy as np
import pytest

from fedauc.algorithms.pool import decode_segment
from fedauc.masking.plan import create_plan
from fedauc.training.leader.false_histograms import VoidedScores
from tests.rounds.false_scores import falsify_histogram
from tests.rounds.harness import System


def test_false_histogram_does_not_void_the_scores_of_honest_members():
    system = System([(4, 200)] * 15)
    system.start_job()
    system.members[0].change_update = falsify_histogram
    for _ in range(6):
        system.send_updates()
    segment = decode_segment(system.list_records()[-1].snapshot.pool_entries)
    assert 0 in segment.groups["class_index"]


def list_opened_rows(member_count, hostile_count, seed):
    """Return each round's rows with valid scores. Every member has four fraud rows."""
    generator, indexes = np.random.default_rng(seed), np.arange(member_count)
    hostile = generator.choice(member_count, hostile_count, replace=False)
    sizes, state, row_counts = np.tile((4, 200), (member_count, 1)), b"", []
    for _ in range(20):
        scores = VoidedScores(member_count, state)
        arguments = sizes, 1.0 * sizes, indexes < 0, True, generator
        plan = create_plan(indexes, indexes, *arguments, void_counts=scores.counts)
        assert plan.find_score_disclosure() is None
        groups = plan.score_group_indexes
        score_counts = sizes * (groups >= 0) * ~np.isin(groups, groups[hostile])
        scores.record_round(plan, score_counts)
        state = scores.encode_state()
        row_counts.append(score_counts.sum())
    return np.array(row_counts)


@pytest.mark.parametrize("member_count", [15, 18, 23])
def test_class_with_one_or_two_groups_has_scores_from_its_fourth_round_on(member_count):
    for seed in range(20):
        assert list_opened_rows(member_count, 1, seed)[3:].min() >= 32, seed


def test_false_histograms_come_to_share_few_groups():
    """Random groups of eight members would leave 65% of the rows."""
    row_counts = np.mean([list_opened_rows(200, 10, seed)[10:] for seed in range(10)])
    assert row_counts > 0.78 * 800
