"""A consortium with only flags and categories, and a fraud pattern that its reference lacks."""

import numpy as np

from fedauc.algorithms.model import FloatArray
from fedauc.data.encoding.rows import MemberRows
from fedauc.training.holdout.parts import ClassRows, LabelledRows
from testing.in_process import Consortium

MEMBER_COUNT, MEMBER_ROW_COUNTS = 6, (3000, 5000)
HOLDOUT_ROW_COUNTS = 2000, 10_000
PATTERN_SHARE = 0.3  # Of the fraud rows of the members and of the held-out table.


def draw_rows(
    generator: np.random.Generator, row_count: int, flag_rate: float, pattern_share: float = 0.0
) -> FloatArray:
    """Return four flags, and indicators of two categories. The pattern is one pair of values."""
    is_pattern = generator.random(row_count) < pattern_share
    flags = generator.random((row_count, 4)) < np.where(is_pattern, 0.25, flag_rate)[:, None]
    channels = np.where(is_pattern, 3, generator.choice(4, row_count, p=[0.4, 0.3, 0.2, 0.1]))
    regions = np.where(is_pattern, 0, generator.choice(3, row_count))
    return np.asarray(np.c_[flags, np.eye(4)[channels], np.eye(3)[regions]], np.float32)


def draw_class_rows(
    generator: np.random.Generator, row_counts: tuple[int, int], pattern_share: float
) -> ClassRows:
    fraud_rows = draw_rows(generator, row_counts[0], 0.6, pattern_share)
    return fraud_rows, draw_rows(generator, row_counts[1], 0.25)


def draw_labelled_rows(generator: np.random.Generator, pattern_share: float) -> LabelledRows:
    features = np.concatenate(draw_class_rows(generator, HOLDOUT_ROW_COUNTS, pattern_share))
    labels = np.arange(len(features)) < HOLDOUT_ROW_COUNTS[0]
    return LabelledRows(features, labels, generator.bit_generator.random_raw(len(labels)))


def create_consortium(generator: np.random.Generator) -> Consortium:
    """The job's `reference` table lacks the pattern."""
    members = [
        MemberRows(*draw_class_rows(generator, MEMBER_ROW_COUNTS, PATTERN_SHARE), MEMBER_ROW_COUNTS)
        for _ in range(MEMBER_COUNT)
    ]
    holdout = draw_labelled_rows(generator, PATTERN_SHARE)
    return Consortium(members, *holdout, reference=draw_labelled_rows(generator, 0))
