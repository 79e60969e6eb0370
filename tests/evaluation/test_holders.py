"""No opened segment, and no remainder beside them, has the rows of only one member."""

import numpy as np
import pytest

from fedauc.evaluation.disclosure import select_opened_counts
from fedauc.evaluation.holders import add_absence_bin, find_shared_parts, take_absences
from fedauc.evaluation.refinement import refine_layout
from fedauc.evaluation.sketches import screen_histograms
from fedauc.training.member.evaluation import count_rows
from testing.count_sums import create_rows, get_counts, sum_counts
from tests.evaluation.sequences import MIN_ROWS, create_first_layout

SEGMENT_COUNT = 4


def draw_member(generator, sizes, scale=1.0):
    """`sizes` is [2, 1 + SEGMENT_COUNT], and starts with the rows in no segment."""
    labels = np.arange(sizes.sum()) < sizes[0].sum()
    indexes = np.tile(np.arange(-1, SEGMENT_COUNT), 2).repeat(sizes.ravel())
    rows = create_rows(labels, scale * generator.normal(2 * labels))
    return rows._replace(segment_indexes=indexes)


@pytest.mark.parametrize("seed", range(40))
def test_each_opened_part_has_two_holders(seed):
    generator = np.random.default_rng(seed)
    layout = add_absence_bin(create_first_layout(generator, SEGMENT_COUNT))
    sizes = generator.choice([0, 0, 40, 90], (3, 2, 1 + SEGMENT_COUNT))
    sizes[:2, :, 1] += 40
    updates = [count_rows(layout, draw_member(generator, item), None) for item in sizes]
    sums, counted, _ = sum_counts(layout, updates, [None] * len(sizes), generator)
    assert np.array_equal(counted, sizes.sum(axis=2))
    is_shared = find_shared_parts(take_absences(sums), np.count_nonzero(counted, axis=0))
    assert np.array_equal(is_shared, np.count_nonzero(sizes, axis=0) > 1)
    assert np.array_equal(sums.segments.sum(axis=2), sizes.sum(axis=0)[:, 1:])
    is_opened = select_opened_counts(layout, sums, MIN_ROWS, None, is_shared).segments[..., 0]
    assert not (is_opened & ~is_shared[:, 1:]).any()
    remainders = sizes.sum(axis=2) - (sizes[..., 1:] * is_opened).sum(axis=2)
    assert 1 not in np.count_nonzero(remainders, axis=0)
    assert ((is_shared[:, 1:] & ~is_opened).sum(axis=1) <= 1).all()


def test_absence_bin_outlasts_a_refinement_and_changes_no_sketch():
    generator = np.random.default_rng(0)
    plain = create_first_layout(generator, SEGMENT_COUNT)
    rows = draw_member(generator, np.array([[0, 500, 0, 500, 0]] * 2), 1e-6)
    rows.scores[0] = 1e9
    sums = get_counts(plain, count_rows(plain, rows, None))
    expected = screen_histograms(plain, plain, sums, [], MIN_ROWS)[1]
    layout = first_layout = add_absence_bin(plain)
    for number in 1, 2:
        sums = get_counts(layout, count_rows(layout, rows, None))
        assert take_absences(sums).tolist() == [[1, 0, 1, 0, 1]] * 2
        assert screen_histograms(first_layout, layout, sums, [], MIN_ROWS)[1] == expected
        layout = refine_layout(layout, sums, first_layout, number)
