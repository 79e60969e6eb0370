"""The size of a partition's sample: its share of a job's rows, with headroom.

No result depends on these sizes. A sample that proves short is read again, with a larger plan.
"""

import math
from typing import NamedTuple

import numpy as np

RowCounts = tuple[int, int]  # Positive, negative.
MIN_SAMPLE_SIZE = 256  # Per class, unless the partition has fewer rows.
# With a limit of at least MIN_SAMPLE_SIZE, this is six standard deviations above a job's rows.
HEADROOM_FACTOR = 1.5
# Beyond this size of one class in all samples, the headroom falls, and a guess gets no more rows.
MAX_CLASS_BYTES, MIN_HEADROOM_FACTOR = 1 << 28, 1.05
# Until a job has stated its row limits, they are taken to be this share of the rows, within bounds.
DEFAULT_ROW_SHARE, DEFAULT_ROW_LIMIT_RANGE = 1 / 6, (1 << 10, 1 << 18)


class SamplePlan(NamedTuple):
    row_limits: RowCounts | None
    totals: RowCounts  # The distinct rows of the source, as far as they are known.
    min_sizes: RowCounts = (MIN_SAMPLE_SIZE, MIN_SAMPLE_SIZE)
    is_counted: bool = True  # Whether `totals` includes the partition.
    # The file's share of the bytes that are being read. It bounds the sample while `totals` is low.
    byte_share: float = 1
    extension_count: int = 0  # Each one doubles the sizes.

    def compute_sizes(
        self, row_counts: RowCounts, row_bytes: float, slack_factor: float = 1
    ) -> RowCounts:
        """Add six standard deviations to the expected sizes."""
        sizes = self.compute_expected_sizes(row_counts, row_bytes, slack_factor)
        positive, negative = (
            max(math.ceil(size + 6 * math.sqrt(size)), min_size)
            for size, min_size in zip(sizes, self.min_sizes, strict=True)
        )
        return positive, negative

    def is_limited_by_bytes(self, row_bytes: float) -> bool:
        return HEADROOM_FACTOR * max(self.row_limits or [0]) * row_bytes > MAX_CLASS_BYTES

    def compute_expected_sizes(
        self, row_counts: RowCounts, row_bytes: float, slack_factor: float = 1
    ) -> list[float]:
        """`slack_factor` multiplies the sizes as far as `MAX_CLASS_BYTES` allows."""
        totals = self.totals if self.is_counted else add_counts(self.totals, row_counts)
        default_limit = np.clip(DEFAULT_ROW_SHARE * sum(totals), *DEFAULT_ROW_LIMIT_RANGE)
        sizes = []
        for index, row_count in enumerate(row_counts):
            limit = max(self.row_limits[index], MIN_SAMPLE_SIZE) if self.row_limits else 0
            share = row_count / max(totals[index], row_count, 1)
            max_size = max(MAX_CLASS_BYTES / row_bytes, MIN_HEADROOM_FACTOR * limit)
            size = min(
                slack_factor * HEADROOM_FACTOR * (limit or default_limit) * share,
                max_size * min(share, self.byte_share),
            )
            sizes.append(float(size * 2**self.extension_count))
        return sizes


def add_counts(*counts: RowCounts) -> RowCounts:
    return sum(pair[0] for pair in counts), sum(pair[1] for pair in counts)
