"""A repeated class has the earlier sum's weights or none, whatever its groups and its suspects."""

import numpy as np
import pytest

from fedauc.masking.plan import create_plan

MIN_SUM_ROWS = 32


def plan_sum(generator, row_counts, earlier_terms=b""):
    indexes, sizes = np.arange(len(row_counts)), row_counts.clip(max=400)
    is_suspect = generator.random(len(indexes)) < 0.05
    return create_plan(
        *(indexes, indexes, sizes, 1.0 * row_counts, is_suspect),
        is_suspect | (generator.random() < 0.5),
        generator,
        MIN_SUM_ROWS,
        suspect_ranks=1.0 * is_suspect,
        earlier_terms=earlier_terms,
    )


@pytest.mark.parametrize("seed", range(40))
def test_repetition_has_the_earlier_weights_unless_a_multiplier_has_halved(seed):
    generator = np.random.default_rng(seed)
    row_counts = generator.lognormal((2, 6), 2, (generator.integers(20, 300), 2)).astype(int)
    multipliers = generator.choice([1, 0.8, 0.3, 0], len(row_counts), p=[0.85, 0.05, 0.05, 0.05])
    first = plan_sum(generator, row_counts)
    first_levels = first.compute_opened_levels(multipliers, MIN_SUM_ROWS)
    weights, terms = first.compute_weights(first_levels), first.describe_opening(first_levels, b"")
    is_opened = weights.any(axis=0)

    plan = plan_sum(generator, row_counts, terms)
    multipliers *= generator.uniform(0.6, 1, len(multipliers))
    levels = plan.compute_opened_levels(multipliers, MIN_SUM_ROWS)
    np.testing.assert_array_equal(plan.compute_weights(levels)[:, is_opened], weights[:, is_opened])
    assert is_opened.any() and plan.find_disclosure(levels, MIN_SUM_ROWS) is None

    multipliers[index := weights.sum(axis=1).argmax()] = 0
    levels = plan.compute_opened_levels(multipliers, MIN_SUM_ROWS)
    assert not plan.compute_weights(levels)[:, weights[index] > 0].any()
