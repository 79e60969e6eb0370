"""The members that only waiting rounds reach, and whether the model is still learning their rows.

The validation rows can lack a pattern that these members hold, so their shared scores decide.
"""

import numpy as np

from fedauc.algorithms.pool import Segment, bin_segment
from fedauc.algorithms.scores import compute_pair_error

MIN_SLOW_AUC_GAIN = 0.015  # Per round. A step gains about 0.01 on any rows that are new to it.


def add_slow_members(
    member_indexes: list[int], previous: Segment, newest: Segment, skipped_members: list[int]
) -> list[int]:
    """Return `member_indexes` with the members of a waiting round that the round before lacked."""
    added = np.setdiff1d(newest.groups["member_index"], previous.groups["member_index"])
    return sorted({*added.tolist()}.difference(skipped_members).union(member_indexes))


def is_fit_improving(member_indexes: list[int], previous: Segment, newest: Segment) -> bool:
    """Compare the ranks of these members' fraud rows among all legitimate rows."""
    errors = []
    for segment in (previous, newest):
        groups = segment.groups
        is_used = (groups["class_index"] == 1) | np.isin(groups["member_index"], member_indexes)
        histograms = bin_segment(segment, groups["weight"] * is_used)
        if not histograms.any(axis=1).all():
            return False
        errors.append(compute_pair_error(histograms / histograms.sum(axis=1, keepdims=True)))
    return errors[0] - errors[1] > MIN_SLOW_AUC_GAIN
