"""When the rounds that count large vocabularies run.

Invariant: each fold's sum is opened with one set of members and weights, in a waiting round. A
second sum would differ from the first by the values of the members whose weights differ, and so
reveal those values. If a crash loses a sum and its repetitions stay closed, the fold is skipped.

While members are absent, rounds without the counted columns run instead. The absent members' share
of the rows limits the count of those rounds, as it limits the loss from counting without them.
See journal/decisions/counted-values.md.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.training.leader.participation import Participation

# Members with a share `s` of a class can postpone the counts by `s` times the stage's length.
MAX_POSTPONED_SHARE, MAX_STAGE_LENGTH = 0.2, 100
# A counting round stays closed if members with this share have left since the last round.
# That costs a waiting round, so it happens at most once in a job.
MIN_CLOSING_SHARE = 0.1
MAX_INCOMPLETE_ROUND_COUNT = 2  # Of one fold. The later one is postponed as any other count is.


class CountingSchedule(msgspec.Struct):
    stage_length: int
    absent_members: list[int] = []  # They missed the newest waiting round, and every later round.
    postponed_round_count: int = 0
    is_postponed: bool = False  # Whether the next round counts no fold.
    has_closed_round: bool = False
    incomplete_round_count: int = 0  # Consecutive repetitions of a lost sum that stayed closed.

    def must_close(self, participation: Participation, member_indexes: NDArray[np.int64]) -> bool:
        """Return whether the sum of `member_indexes` is to stay closed."""
        if self.is_postponed or self.has_closed_round:
            return False
        indexes = np.arange(len(participation.class_weights))
        departed_members = np.setdiff1d(indexes, [*member_indexes, *self.absent_members])
        return participation.compute_accepted_share(departed_members.tolist()) >= MIN_CLOSING_SHARE

    def record_count(self, is_failed_repetition: bool) -> bool:
        """Return whether to skip the counting round's fold."""
        round_count = (self.incomplete_round_count + 1) * is_failed_repetition
        self.incomplete_round_count = round_count % MAX_INCOMPLETE_ROUND_COUNT
        return round_count == MAX_INCOMPLETE_ROUND_COUNT

    def record_round(
        self, participation: Participation, is_waiting_round: bool, is_closed: bool = False
    ) -> None:
        """Slow members miss every prompt round, so only a waiting round shows an absence."""
        self.has_closed_round |= is_closed and not self.is_postponed
        absent_members = set(participation.list_absent_members())
        if not is_waiting_round:
            absent_members.intersection_update(self.absent_members)
        self.absent_members = sorted(absent_members)
        share = min(participation.compute_accepted_share(self.absent_members), MAX_POSTPONED_SHARE)
        self.is_postponed = self.postponed_round_count + 1 <= share * self.stage_length
        self.postponed_round_count += self.is_postponed


def create_counting_schedule(round_limit: int) -> CountingSchedule:
    return CountingSchedule(min(round_limit, MAX_STAGE_LENGTH))
