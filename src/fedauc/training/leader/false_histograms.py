"""Counts the voided score histograms that each member's terms were in since their last valid one.

Only a group's total is opened, so the leader cannot see which member sent a false histogram. But a
valid group resets its terms' counts, so only that member's count keeps rising. See `create_plan`.
"""

import numpy as np

from fedauc.masking.plan import Integers, SumPlan

MAX_VOID_COUNT = 16


class VoidedScores:
    def __init__(self, member_count: int, state: bytes) -> None:
        """Start a job, or resume from the result of `encode_state`."""
        self.counts = np.frombuffer(bytearray(state or 2 * member_count), np.uint8).reshape(-1, 2)

    def record_round(self, plan: SumPlan, score_counts: Integers) -> None:
        """`score_counts` are those of the opened sum, which are 0 in a voided group."""
        counts = self.counts[plan.member_indexes]
        new_counts = (counts + 1).clip(max=MAX_VOID_COUNT) * (score_counts == 0)
        self.counts[plan.member_indexes] = np.where(
            plan.score_group_indexes < 0, counts, new_counts
        )

    def encode_state(self) -> bytes:
        return self.counts.tobytes() if self.counts.any() else b""
