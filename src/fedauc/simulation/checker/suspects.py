"""Which members the log allows to be suspects, and which terms may be left out for them.

The rules are those of docs/masking.md. The log records neither the groups nor the norm that the
leader expected, so each member that either could have made a suspect counts as one.
"""

from collections import Counter

import numpy as np
from numpy.typing import NDArray

from fedauc.simulation.checker.masked_sum import FULL_LEVEL, MIN_GROUP_ROWS
from fedauc.simulation.checker.records import VersionCommitted

SUSPECT_ROUND_COUNT = 8


class SuspectTracker:
    def __init__(self) -> None:
        self._round_counts = Counter[int]()  # By member index: its remaining rounds as a suspect.

    def find_omitted_terms(
        self,
        record: VersionCommitted,
        levels: NDArray[np.uint8],
        class_weights: NDArray[np.float64],
        row_counts: NDArray[np.float64],
        min_sum_rows: int,
    ) -> NDArray[np.bool_]:
        """Mark the terms of level 0 that a suspect explains. Arrays are [update_count, 2]."""
        is_suspect = np.array(
            [self._round_counts[item.member_index] > 0 for item in record.updates]
        )
        is_small = (row_counts > 0) & (row_counts < MIN_GROUP_ROWS)
        shares = class_weights / np.maximum(class_weights.sum(axis=0), 1e-30)
        is_minor = is_small & is_suspect[:, None] & (levels == 0) & (16 * shares < shares[:, ::-1])
        is_remaining = is_small & ~is_minor
        is_remainder = (
            is_remaining
            & is_small[is_suspect].any(axis=0)
            & ~levels.any(axis=0, where=is_remaining)
            & (row_counts.sum(axis=0, where=is_remaining) < MIN_GROUP_ROWS)
            & (row_counts.sum(axis=0, where=~is_small) >= max(min_sum_rows, 1))
        )
        return np.asarray(is_minor | is_remainder)

    def record_version(
        self,
        record: VersionCommitted,
        multipliers: NDArray[np.uint8],
        levels: NDArray[np.uint8],
        is_planned: NDArray[np.bool_],
    ) -> None:
        """`is_planned` marks the terms that may have had a base weight."""
        is_suspect = (multipliers <= 1) | (is_planned & (levels <= FULL_LEVEL / 2)).any(axis=1)
        # Only a job without reference rows tests its sum's norm.
        is_suspect |= record.masking.has_wrapped or record.snapshot.validation is None
        for update, has_cause in zip(record.updates, is_suspect, strict=True):
            count = self._round_counts[update.member_index]
            self._round_counts[update.member_index] = (
                SUSPECT_ROUND_COUNT if has_cause else count - 1
            )
