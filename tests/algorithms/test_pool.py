import struct

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedauc.algorithms.pool import (
    FRAME_DTYPE,
    GROUP_DTYPE,
    SEGMENT_DECAY,
    ScorePool,
    Segment,
    decode_segment,
)
from fedauc.algorithms.scores import GRID, quantize_scores

NO_EXCLUSIONS = np.zeros(3, bool)


def create_segment(*groups):
    """Each group is (scoring_version, member_index, class_index, weight, scores)."""
    records = [(v, member, weight, len(scores), c) for v, member, c, weight, scores in groups]
    codes = np.concatenate([quantize_scores(np.array(group[-1])) for group in groups])
    return Segment(np.array(records, GROUP_DTYPE), codes)


def create_frames(*means_and_deviations):
    return np.array(list(means_and_deviations), FRAME_DTYPE)


def compute_means(histograms):
    return histograms @ GRID / histograms.sum(axis=1)


def test_scores_move_from_the_frame_of_their_version_to_the_newest():
    pool = ScorePool(100, 5, {})
    pool.add_segment(1, create_segment((0, 1, 1, 1, [9.5])))
    pool.add_segment(3, create_segment((2, 0, 0, 1, [2.0])))
    frames = create_frames((-1, 3), (0, 1), (7, 7), (10, 0.5))  # Versions 3, 2, 1 and 0.
    means = compute_means(pool.compute_histograms(3, frames, NO_EXCLUSIONS))
    np.testing.assert_allclose(means, [-1 + 3 * 2, -1 + 3 * -1], atol=0.01)


def test_weight_is_independent_of_the_score_count_and_falls_with_age():
    pool, frames = ScorePool(10_000, 5, {}), create_frames(*[(0, 1)] * 3)
    pool.add_segment(1, create_segment((0, 0, 1, 1, [4.0])))
    pool.add_segment(
        2, create_segment((1, 0, 0, 0.75, [0.0]), (1, 0, 1, 1, [0.0]), (1, 1, 0, 0.25, [8.0] * 999))
    )
    means = compute_means(pool.compute_histograms(2, frames, NO_EXCLUSIONS))
    np.testing.assert_allclose(means, [2, 4 * SEGMENT_DECAY / (1 + SEGMENT_DECAY)], atol=1e-6)


def test_exclusion_applies_to_stored_entries():
    pool, frames = ScorePool(100, 5, {}), create_frames((0, 1), (0, 1))
    pool.add_segment(
        1, create_segment((0, 0, 0, 0.5, [1.0]), (0, 0, 1, 1, [0.0]), (0, 2, 0, 0.5, [5.0]))
    )
    assert compute_means(pool.compute_histograms(1, frames, NO_EXCLUSIONS))[0] == pytest.approx(3)
    is_excluded = np.array([False, False, True])
    assert compute_means(pool.compute_histograms(1, frames, is_excluded))[0] == pytest.approx(1)


@given(st.lists(st.integers(-(2**15), 2**15 - 1), max_size=50))
def test_both_formats_decode_to_the_same_codes(values):
    codes = np.array(values, np.int16)
    groups = np.array([(0, 1, 1.0, len(codes), 0)], GROUP_DTYPE)
    format_1 = struct.pack("<II", 1, 1) + groups.tobytes() + codes.tobytes()
    for segment in map(decode_segment, (format_1, Segment(groups, codes).encode_entries())):
        assert (segment.groups.tobytes(), segment.codes.tolist()) == (groups.tobytes(), values)
