"""The rows for which a round's noise is sized, before it is known which members will report.

A sum with less noise than its real rows require stays closed. So the noise has a reserve, and a
sum that shrank by more than the reserve is remembered. See
journal/bugs/training/noise-for-real-rows.md.
"""

import numpy as np

from fedauc.masking.required_noise import NOISELESS_ROW_COUNT, Floats, SumRows

# The noise suffices if the sum has this share of the previous sum's rows, or of the first estimate.
MIN_ROW_SHARE, MIN_ESTIMATED_ROW_SHARE = 0.9, 0.5
# A member that misses rounds closes one sum, and no other until this many rounds have had it.
HISTORY_ROUND_COUNT = 16
# A sum is an outlier if screening multiplied the variance that it needs per row by more than this.
# That noise would degrade all larger sums, so an outlier counts only while it repeats.
MAX_VARIANCE_RATIO = 2


class SumHistory:
    def __init__(self, strength: float, state: bytes) -> None:
        """Start a job, or resume from the result of `encode_state`. `strength` is `sum_noise`."""
        self._strength = strength
        # Oldest first. Each round has its `SumRows` with and without screening.
        self._sums = np.frombuffer(state).reshape(-1, 2, len(SumRows._fields), 2)

    def encode_state(self) -> bytes:
        return self._sums.tobytes()

    def record_sum(self, rows: SumRows, unscreened_rows: SumRows) -> None:
        newest = np.array([[rows, unscreened_rows]])
        self._sums = np.concatenate([self._sums[-HISTORY_ROUND_COUNT:], newest])

    def get_newest_sum(self) -> SumRows | None:
        return SumRows(*self._replace_outliers()[-1]) if len(self._sums) else None

    def compute_expected_rows(self, estimate: SumRows) -> SumRows:
        """`estimate` is used for a class that no recent sum has had."""
        expected = self._add_reserve(np.array(estimate), MIN_ESTIMATED_ROW_SHARE)
        for class_index, class_sums in enumerate(self._replace_outliers().T):
            if (sums := class_sums[:, class_sums[0] > 0]).size:
                reserved = self._add_reserve(sums, MIN_ROW_SHARE)
                required, provided = (
                    SumRows(*values).compute_required_deviations(self._strength)
                    for values in (sums, reserved)
                )
                shrunk_indexes = 1 + np.flatnonzero(required[1:] > provided[:-1])
                index = max([-1, *shrunk_indexes], key=provided.__getitem__)
                expected[:, class_index] = reserved[:, index]
        return SumRows(*expected)

    def _replace_outliers(self) -> Floats:
        """Return each round's `SumRows`, with the unscreened rows instead of an outlier."""
        screened, unscreened = self._sums.swapaxes(0, 1)
        _, effective_row_counts, held_row_counts = self._sums.transpose(2, 1, 0, 3)
        precisions, max_precisions = np.square(effective_row_counts) / held_row_counts.clip(1)
        if len(precisions) > 1:
            max_precisions[-1] = np.minimum(max_precisions[-1], precisions[-2])
        is_outlier = (precisions > 0) & (MAX_VARIANCE_RATIO * precisions < max_precisions)
        return np.where(is_outlier[:, None], unscreened, screened)

    def _add_reserve(self, sums: Floats, row_share: float) -> Floats:
        """The first axis of `sums` has the fields of `SumRows`. A large sum stays without noise."""
        return sums * np.where(sums[0] < self._strength * NOISELESS_ROW_COUNT, row_share, 1)
