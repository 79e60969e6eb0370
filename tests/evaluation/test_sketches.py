"""Differences of a few rows that the row counts do not show."""

import numpy as np
import pytest

from fedauc.evaluation.layout import MAX_SEGMENT_COUNT
from fedauc.evaluation.sketches import screen_histograms
from fedauc.training.member.evaluation import count_rows
from testing.count_sums import create_rows, get_counts
from tests.evaluation.sequences import (
    MIN_ROWS,
    count_until_refined,
    create_first_layout,
    create_fraud_rows,
    evaluate_rows,
)


@pytest.mark.parametrize("seed", range(20))
def test_evaluation_with_a_few_exchanged_rows_is_refused(seed):
    generator, results = np.random.default_rng(seed), []
    size, count = int(10 ** generator.uniform(2, 4.5)), seed % 4 + 1
    rows = create_fraud_rows(generator, np.zeros(size + count, int))
    evaluate_rows(results, first := rows.take_rows(np.arange(100 + size)))
    others = np.delete(np.arange(len(rows.labels)), np.arange(100, 100 + count))
    assert evaluate_rows(results, rows.take_rows(others)) is None
    assert evaluate_rows(results, first, ["a"]).segments["a"].fraud_row_count == size


def test_segment_with_one_exchanged_row_is_withheld():
    rows, results = create_fraud_rows(np.random.default_rng(0), np.arange(200) % 2), []
    evaluate_rows(results, rows, ["a"])
    rows.segment_indexes[100:102] = 1, 0
    assert evaluate_rows(results, rows, ["a"]).segments["a"].fraud_row_count is None


def test_segment_that_nearly_equals_a_day_is_withheld():
    rows, results = create_fraud_rows(np.random.default_rng(0), np.repeat([1, 0], [99, 51])), []
    evaluate_rows(results, rows.take_rows(np.arange(200)))  # It has one row of the segment.
    assert evaluate_rows(results, rows, ["a"]).segments["a"].fraud_row_count is None


def test_segments_of_three_days_leave_no_single_row():
    indexes = np.repeat([0, 1, 2, 3, 0], [500, 100, 200, 1, 80])
    rows, results = create_fraud_rows(np.random.default_rng(0), indexes), []
    counts = [
        evaluate_rows(results, rows.take_rows(np.arange(end)), value)
        .segments[value]
        .fraud_row_count
        for end, value in ((901, "a"), (941, "b"), (981, "c"))
    ]
    assert None in counts


@pytest.mark.parametrize("seed", range(20))
def test_segment_that_nearly_equals_a_union_of_another_column_is_withheld(seed):
    generator, results = np.random.default_rng(seed), []
    rows = create_fraud_rows(generator, generator.integers(4, size=generator.integers(300, 3000)))
    evaluate_rows(results, rows, "abcd")
    indexes = (rows.segment_indexes > seed % 3).astype(int)
    indexes[100 + generator.choice(200, seed % 7 + 1, replace=False)] ^= 1
    result = evaluate_rows(results, rows._replace(segment_indexes=indexes), "ab", column="t")
    assert [item.fraud_row_count for item in result.segments.values()] == [None, None]


@pytest.mark.parametrize("decimal_count", [-1, 0, 1, 9])
def test_different_small_segments_of_many_days_are_opened(decimal_count):
    generator, earlier = np.random.default_rng(decimal_count + 1), []
    layout, labels = create_first_layout(generator, 8), np.arange(800) < 400
    for _ in range(15):
        rows = create_rows(labels, generator.normal(2 * labels).round(decimal_count))
        rows = rows._replace(segment_indexes=generator.permutation(800) % 8)
        sums = get_counts(layout, count_rows(layout, rows, None))
        is_withheld, sketches = screen_histograms(layout, layout, sums, earlier, MIN_ROWS)
        assert not is_withheld.any()
        earlier.append(sketches)


def test_refinement_has_the_sketches_of_the_first_count():
    generator, labels = np.random.default_rng(0), np.arange(20_000) < 5000
    segments = generator.integers(MAX_SEGMENT_COUNT, size=len(labels))
    rows = create_rows(labels, segments / 32 + 2e-4 * generator.normal(labels))
    rows, first = rows._replace(segment_indexes=segments), create_first_layout(generator, 32)
    layout, sums, _ = count_until_refined(first, rows)
    coarse = get_counts(first, count_rows(first, rows, None))
    expected = screen_histograms(first, first, coarse, [], MIN_ROWS)[1]
    assert layout.segment_edges
    assert screen_histograms(first, layout, sums, [expected], MIN_ROWS)[1] == expected
