import numpy as np
import pytest

from fedauc.masking.codec import UpdateCodec
from fedauc.masking.plan import (
    FULL_LEVEL,
    MIN_GROUP_ROWS,
    MIN_GROUP_ROWS_WITHOUT_SCREENER,
    SumPlan,
    create_plan,
    decode_plan,
    encode_plan,
)
from fedauc.masking.summaries import assign_group_scores, compute_histogram

MIN_SUM_ROWS = 32


def create_test_plan(batch_sizes, class_weights=None, has_screener=True, distrusted=(), seed=0):
    batch_sizes = np.array(batch_sizes)
    indexes = np.arange(len(batch_sizes))
    class_weights = np.array(batch_sizes if class_weights is None else class_weights, float)
    is_distrusted, generator = np.isin(indexes, distrusted), np.random.default_rng(seed)
    return create_plan(
        indexes, indexes, batch_sizes, class_weights, is_distrusted, has_screener, generator
    )


def draw_batch_sizes(seed):
    generator = np.random.default_rng(seed)
    shape = generator.integers(1, 200), 2
    return generator.lognormal(2, 2, shape).astype(int).clip(0, 4096)


def compute_full_levels(plan):
    return plan.compute_levels(np.ones(len(plan.member_indexes)), MIN_SUM_ROWS)


@pytest.mark.parametrize("has_screener", [True, False])
def test_every_term_is_in_a_group_of_enough_rows_of_its_class(has_screener):
    min_rows = MIN_GROUP_ROWS if has_screener else MIN_GROUP_ROWS_WITHOUT_SCREENER
    for seed in range(50):
        sizes = draw_batch_sizes(seed)
        plan = create_test_plan(sizes, has_screener=has_screener)
        expected = np.minimum(min_rows, sizes.sum(axis=0)) * (sizes > 0)
        assert (plan.compute_group_totals(sizes) >= expected).all()
        assert set(plan.group_indexes[:, 0]) & set(plan.group_indexes[:, 1]) <= {-1}


def test_only_the_group_of_a_suspect_is_small_without_a_screener():
    sizes = np.full((300, 2), 8)
    plan = create_test_plan(sizes, has_screener=np.arange(300) == 7)
    for totals in plan.compute_group_totals(sizes).T:
        assert totals[7] == MIN_GROUP_ROWS
        assert (totals < MIN_GROUP_ROWS_WITHOUT_SCREENER).sum() == MIN_GROUP_ROWS // 8


def test_suspects_leave_no_group_below_the_smallest_size():
    for seed in range(50):
        sizes = draw_batch_sizes(seed)
        is_suspect = np.random.default_rng(seed).random(len(sizes)) < seed / 50
        totals = create_test_plan(sizes, has_screener=is_suspect).compute_group_totals(sizes)
        assert (totals >= np.minimum(MIN_GROUP_ROWS, sizes.sum(axis=0)) * (sizes > 0)).all()


def test_honest_terms_have_the_full_level_and_their_share_of_the_rows():
    for seed in range(50):
        sizes = draw_batch_sizes(seed)
        sizes[0] = MIN_SUM_ROWS
        plan = create_test_plan(sizes)
        levels = compute_full_levels(plan)
        assert (levels == FULL_LEVEL).all()
        aggregate = UpdateCodec(1, (1, 1)).decode_sum(
            np.zeros((2, 1)), plan, plan.compute_weights(levels)
        )
        np.testing.assert_allclose(aggregate.coefficients, sizes / sizes.sum(axis=0), rtol=0.02)


def test_helper_accepts_the_levels_of_any_multipliers_and_class_weights():
    for seed in range(100):
        generator, sizes = np.random.default_rng(seed), draw_batch_sizes(seed)
        plan = create_test_plan(sizes, sizes * generator.lognormal(0, 2, sizes.shape), seed % 2)
        multipliers = generator.choice([0, 0.1, 1, 1, 1], len(sizes))
        levels = plan.compute_levels(multipliers, MIN_SUM_ROWS)
        assert plan.find_disclosure(levels, MIN_SUM_ROWS) is None
        assert (plan.get_term_levels(levels) <= np.rint(FULL_LEVEL * multipliers)[:, None]).all()


@pytest.mark.parametrize("other_level", [0, 1, 7])
def test_sum_that_isolates_one_member_is_a_disclosure(other_level):
    plan = create_test_plan([(40, 0)] * 100)
    levels = np.array([FULL_LEVEL] + [other_level] * 99, np.uint8)
    assert "isolate" in plan.find_disclosure(levels, MIN_SUM_ROWS)


def test_class_below_min_sum_rows_is_not_opened():
    plan = create_test_plan([(10, 100)] * 3)
    assert plan.get_term_levels(compute_full_levels(plan)).tolist() == [[0, FULL_LEVEL]] * 3


def test_histogram_of_one_member_and_a_repeated_member_are_disclosures():
    plan = create_test_plan([(4, 0)] * 16)
    levels = compute_full_levels(plan)
    terms = decode_plan(plan.data)
    terms["score_group_index"][0, 0] = plan.score_group_count
    assert "histogram" in SumPlan(encode_plan(terms)).find_disclosure(levels, MIN_SUM_ROWS)
    assert "ascend" in SumPlan(encode_plan(terms[[0] * 16])).find_disclosure(levels, MIN_SUM_ROWS)


def test_false_batch_sizes_do_not_lower_honest_levels():
    sizes = [(25, 0)] * 10 + [(4096, 0), (1, 0)]
    plan = create_test_plan(sizes, [(25, 0)] * 10 + [(40, 0), (0, 0)])
    assert (plan.get_term_levels(compute_full_levels(plan))[:10, 0] == FULL_LEVEL).all()


@pytest.mark.parametrize("has_screener", [True, False])
def test_small_batch_with_many_declared_rows_does_not_lower_its_group(has_screener):
    sizes = [(4, 64)] * 300
    plan = create_test_plan(sizes, [(400, 6400)] * 15 + sizes[15:], has_screener)
    assert (compute_full_levels(plan) == FULL_LEVEL).all()
    assert (plan.base_weights[0] <= 1.5 * plan.base_weights[-1]).all()


def test_lowered_group_also_lowers_its_members_other_class():
    plan = create_test_plan([(8, 40)] * 40)
    levels = plan.get_term_levels(plan.compute_levels(np.arange(40) > 0, MIN_SUM_ROWS))
    assert (levels[:, 0] == levels[:, 1]).all()
    assert np.count_nonzero(levels[:, 0] == 0) == 4


def test_distrusted_members_share_groups():
    plan = create_test_plan([(8, 0)] * 40, distrusted=range(0, 40, 5))
    groups = plan.group_indexes[:, 0]
    assert not set(groups[::5]) & set(np.delete(groups, np.s_[::5]))


def test_group_scores_are_kept_as_a_multiset_unless_their_count_is_false():
    sizes, generator = np.array([(8, 40)] * 8), np.random.default_rng(0)
    plan = create_test_plan(sizes)
    groups = plan.score_group_indexes[:, 0]
    codes = 16 * generator.integers(-100, 100, (8, 8)).astype(np.int16)
    histograms = np.array([compute_histogram(codes[groups == index].ravel()) for index in (0, 1)])
    histograms[1, 0] += 1
    unmasked = np.arange(8 * 40, dtype=np.int16)
    counts, assigned = assign_group_scores(plan, histograms, sizes, unmasked, generator)
    terms = np.split(assigned, counts.cumsum()[:-1])
    assert counts[:, 0].tolist() == (8 * (groups == 0)).tolist()
    assert sorted(np.concatenate(terms[::2])) == sorted(codes[groups == 0].ravel())
    assert np.concatenate(terms[1::2]).tolist() == unmasked.tolist()
    assert all((np.diff(term) >= 0).all() for term in terms)


@pytest.mark.parametrize(("holder_rows", "partner_rows"), [(100, 20), (10, 100), (10, 31)])
def test_group_of_a_minor_term_does_not_lower_the_other_term(holder_rows, partner_rows):
    plan = create_test_plan([(1000, holder_rows), (0, partner_rows), (100, 4000)])
    levels = plan.get_term_levels(plan.compute_levels(np.array([1, 1 / 8, 1]), MIN_SUM_ROWS))
    assert levels[0].tolist() == [FULL_LEVEL, FULL_LEVEL / 8]
