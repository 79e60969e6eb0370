"""Runs random sequences of evaluations, and solves for the rows that their differences isolate."""

from itertools import product

import numpy as np
import pytest

from fedauc.evaluation.differences import count_differing_rows, find_isolation
from tests.evaluation.sequences import MIN_ROWS, VALUES, create_fraud_rows, evaluate_rows


def find_smallest_support(vectors):
    """Return the fewest rows of a nonzero combination with the coefficients -1, 0 and 1."""
    atoms, sizes = np.unique(np.unique(vectors, axis=0), axis=1, return_counts=True)
    supports = (np.array(list(product((-1, 0, 1), repeat=len(atoms)))) @ atoms != 0) @ sizes
    return supports[supports > 0].min()


def name_counts(counts):
    return {f"m{index}": (int(count), 100 * int(count > 0)) for index, count in enumerate(counts)}


@pytest.mark.parametrize("seed", range(60))
def test_no_combination_of_sums_isolates_a_member_or_few_rows(seed):
    generator = np.random.default_rng(seed)
    days = generator.choice([0, 3, 20, 60], (3, 6), p=[0.1, 0.2, 0.3, 0.4]).cumsum(axis=0) + 1
    owners, ranks = np.nonzero(np.arange(days.max()) < days[-1][:, None])
    accepted, vectors = [], []
    for _ in range(10):  # Members are absent, or are late with a day's file.
        day = generator.integers(3) - (generator.random(6) < 0.15)
        counts = days[day.clip(0), np.arange(6)] * (generator.random(6) < 0.85)
        has_holders = np.count_nonzero(counts) > (not accepted)  # A first sum needs two.
        if has_holders and not find_isolation(accepted, name_counts(counts), MIN_ROWS):
            accepted.append(name_counts(counts))
            vectors.append((ranks < counts[owners]).astype(int))
    matrix = np.array(vectors)
    assert find_smallest_support(matrix) >= MIN_ROWS
    rank = np.linalg.matrix_rank(matrix)
    assert all(np.linalg.matrix_rank(matrix[:, owners != index]) == rank for index in range(6))


@pytest.mark.parametrize(
    ("sequence", "expected"),
    [
        ([(50, 50, 50), (50, 50, 50)], None),
        ([(50, 50, 50), (70, 70, 50)], None),
        ([(50, 50, 50, 50), (50, 50, 0, 0)], None),
        ([(50, 50, 50), (50, 50, 0)], (0, "m2")),
        ([(50, 50, 0), (50, 50, 50)], (0, "m2")),
        ([(50, 50, 50), (60, 60, 60)], (0, None)),
        ([(50, 0, 0), (90, 0, 0)], None),
        ([(50, 50, 50), (50, 0, 0)], (0, "m0")),
        ([(50, 0, 0), (50, 50, 0)], (0, "m1")),
        ([(50, 50, 50, 50, 50), (50, 50, 0, 0, 0), (0, 0, 50, 50, 0)], (0, "m4")),
        ([(40 * day, 50 * day, 9) for day in range(1, 50)] + [(40, 51, 9)], (0, None)),
    ],
)
def test_last_sum_of_a_sequence(sequence, expected):
    *earlier, current = map(name_counts, sequence)
    assert find_isolation(earlier, current, MIN_ROWS) == expected


@pytest.mark.parametrize("has_sliding_window", [False, True])
def test_daily_evaluations_of_one_version_are_opened(has_sliding_window):
    generator = np.random.default_rng(0)
    totals = generator.poisson(generator.lognormal(0, 1.5, (300, 1)) * [1, 500], (60, 300, 2))
    totals, earlier = totals.cumsum(axis=0), []
    totals[30:] -= has_sliding_window * totals[:30]
    for counts in totals * (generator.random((60, 300, 1)) < 0.98):
        current = {str(index): tuple(pair) for index, pair in enumerate(counts.tolist())}
        assert find_isolation(earlier, current, MIN_ROWS) is None
        earlier.append(current)


def test_differing_rows_do_not_cancel_between_members():
    earlier = {"a": (10, 100), "b": (5, 50), "c": (3, 7)}
    assert count_differing_rows(earlier, {"a": (12, 100), "b": (3, 50)}) == [7, 7]


def draw_days(generator, has_steady_segment=True):
    """Return the rows of up to three days, and each day's end.

    With `has_steady_segment`, no segment nearly equals a day, which only a sketch can show.
    """
    sizes = generator.choice([0, 1, 5, 40, 70, 150], (generator.integers(1, 4), len(VALUES)))
    columns = 0 if has_steady_segment else generator.integers(len(VALUES), size=len(sizes))
    sizes[np.arange(len(sizes)), columns] += MIN_ROWS
    indexes = np.tile(np.arange(len(VALUES)), len(sizes)).repeat(sizes.ravel())
    return create_fraud_rows(generator, indexes), 100 + sizes.sum(axis=1).cumsum()


@pytest.mark.parametrize("seed", range(150))
@pytest.mark.parametrize(("has_steady_segment", "min_count"), [(True, MIN_ROWS), (False, 8)])
def test_no_combination_of_segments_isolates_few_rows(seed, has_steady_segment, min_count):
    generator, results, vectors = np.random.default_rng(seed), [], []
    rows, ends = draw_days(generator, has_steady_segment)
    for end in generator.choice(ends, 4):
        values = generator.choice([*VALUES], generator.integers(1, 4), replace=False).tolist()
        values = [value.upper() if generator.integers(2) else value for value in values]
        result = evaluate_rows(results, rows.take_rows(np.arange(end)), values)
        if result is None:  # Its rows nearly equal those of earlier segments.
            assert not has_steady_segment
            continue
        vectors.append(is_counted := rows.labels & (np.arange(len(rows.labels)) < end))
        for value, figures in result.segments.items():
            if figures.fraud_row_count:
                vectors.append(is_counted & (rows.segment_indexes == VALUES.index(value.lower())))
    assert find_smallest_support(np.array(vectors, np.int8)) >= min_count


def test_harmless_segments_are_opened_in_any_order():
    rows, results = create_fraud_rows(np.random.default_rng(0), np.arange(400) % 4), []
    for end, values in product((300, 500), ([], ["a"], ["b"], ["a"], VALUES, ["c"])):
        segments = evaluate_rows(results, rows.take_rows(np.arange(end)), values).segments
        assert all(item.fraud_row_count == (end - 100) // 4 for item in segments.values())


@pytest.mark.parametrize("seed", range(60))
def test_no_combination_of_amounts_isolates_few_rows(seed):
    generator, results, vectors = np.random.default_rng(seed), [], []
    rows, ends = draw_days(generator)
    shares = generator.choice([0.01, 0.3, 1], len(ends))
    has_amount = (
        generator.random(ends[-1]) < shares[ends.searchsorted(np.arange(ends[-1]), "right")]
    )
    rows = rows._replace(amounts=1.0 * has_amount)
    for end in generator.choice(ends, 3):
        result = evaluate_rows(results, rows.take_rows(np.arange(end)), weight_column="amount")
        is_counted = rows.labels & has_amount & (np.arange(ends[-1]) < end)
        scores = [item.score for item in result.thresholds if item.weighted_recall is not None]
        vectors += [is_counted & (rows.scores > x) for x in [*scores, *[-np.inf] * bool(scores)]]
    if vectors:
        matrix = np.unique(np.array(vectors, np.int8), axis=0)
        for _ in range(20):  # All combinations of that many vectors would take too long.
            subset = generator.permutation(matrix)[:7]
            assert not subset.any() or find_smallest_support(subset) >= MIN_ROWS


def test_amounts_need_enough_rows_that_have_one():
    rows = create_fraud_rows(np.random.default_rng(0), np.zeros(900, int))
    for amount_count in 1, MIN_ROWS - 1, 900:
        amounts = 1.0 * (np.arange(1000) >= 1000 - amount_count)
        result = evaluate_rows([], rows._replace(amounts=amounts), weight_column="amount")
        is_opened = any(item.weighted_recall is not None for item in result.thresholds)
        assert is_opened == (amount_count == 900)
