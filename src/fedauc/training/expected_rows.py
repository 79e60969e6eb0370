"""The rows for which a round's noise is sized, before it is known which members will report.

A sum with less noise than its real rows require stays closed. So the noise has a reserve, and a
sum that shrank by more than the reserve is remembered. See journal/noise-for-real-rows.md.
"""

import numpy as np

from fedauc.masking.required_noise import NOISELESS_ROW_COUNT, Floats, SumRows

# The noise suffices if the sum has this share of the previous sum's rows, or of the first estimate.
MIN_ROW_SHARE, MIN_ESTIMATED_ROW_SHARE = 0.9, 0.5
# A member that misses rounds closes one sum, and no other until this many rounds have had it.
HISTORY_ROUND_COUNT = 16


class SumHistory:
    def __init__(self, strength: float, state: bytes) -> None:
        """Start a job, or resume from the result of `encode_state`. `strength` is `sum_noise`."""
        self._strength = strength
        self._sums = np.frombuffer(state).reshape(-1, len(SumRows._fields), 2)  # Oldest first.

    def encode_state(self) -> bytes:
        return self._sums.tobytes()

    def record_sum(self, rows: SumRows) -> None:
        self._sums = np.concatenate([self._sums[-HISTORY_ROUND_COUNT:], np.array([rows])])

    def get_newest_sum(self) -> SumRows | None:
        return SumRows(*self._sums[-1]) if len(self._sums) else None

    def compute_expected_rows(self, estimate: SumRows) -> SumRows:
        """`estimate` is used for a class that no recent sum has had."""
        expected = self._add_reserve(np.array(estimate), MIN_ESTIMATED_ROW_SHARE)
        for class_index, class_sums in enumerate(self._sums.T):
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

    def _add_reserve(self, sums: Floats, row_share: float) -> Floats:
        """The first axis of `sums` has the fields of `SumRows`. A large sum stays without noise."""
        return sums * np.where(sums[0] < self._strength * NOISELESS_ROW_COUNT, row_share, 1)
