"""A job pauses for a large member that restarts or is late, for a limited total time.

A round without that member would move the model away from its rows. The credit is in proportion to
the member's share, so hostile members cost no more time than their share of the rows allows.
See journal/decisions/slow-banks.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fedauc.protocol.job import JobSpec
from fedauc.rounds.policy.quorum import Quorum

TIMEOUT_COUNT = 50  # The credit of a share of 1, in units of `slow_member_timeout_seconds`.
NEGLIGIBLE_SHARE = 0.01
# A hundred times what it takes to load a row. The step rows can stand in for a smaller member.
MAX_SECONDS_PER_ROW, NEGLIGIBLE_ROW_COUNT = 1e-3, 5000
SUSTAINED_ROUND_COUNT = 25  # A member that is always later keeps its credit for the waiting rounds.

Seconds = NDArray[np.float64]


class WaitCredits:
    """Arrays are indexed by member index."""

    def __init__(self, spec: JobSpec, quorum: Quorum) -> None:
        self._spec, self._quorum = spec, quorum
        self.spent_seconds = np.zeros(len(quorum.is_member))
        self.open_round()

    def open_round(self) -> None:
        # The members whose credit keeps the round open, and from when to when it does.
        self._debtors, self._start_time = np.empty(0, np.intp), math.inf
        self._end_times = np.empty(0)

    def compute_sustained_seconds(self) -> Seconds:
        """Return by how much each member can be late in each of the next rounds."""
        return self._compute_credits() / SUSTAINED_ROUND_COUNT

    def extend_deadline(
        self, deadline: float, is_expected: NDArray[np.bool_], absence_times: Seconds, now: float
    ) -> float:
        """Charge the time since the last call, and return when the round may close.

        A disconnected member has `load_timeout_seconds` from `absence_times`, which is infinite for
        a connected one.
        """
        waited_seconds = np.minimum(now, self._end_times) - self._start_time
        self.spent_seconds[self._debtors] += waited_seconds.clip(0)
        credits, self._start_time = self._compute_credits(), max(deadline, now)
        self._debtors = np.flatnonzero(is_expected & (credits > 0))
        self._end_times = np.minimum(
            self._start_time + credits[self._debtors],
            absence_times[self._debtors] + self._spec.load_timeout_seconds,
        )
        return float(self._end_times.max(initial=deadline))

    def _compute_credits(self) -> Seconds:
        shares, row_counts = self._quorum.describe_sizes()
        seconds = TIMEOUT_COUNT * self._spec.slow_member_timeout_seconds
        limits = MAX_SECONDS_PER_ROW * (row_counts - NEGLIGIBLE_ROW_COUNT)
        totals = np.minimum(seconds * (shares - NEGLIGIBLE_SHARE), limits)
        # Rounding errors must leave no credit that is too small to be spent.
        return np.asarray((totals - self.spent_seconds).round(3).clip(0))
