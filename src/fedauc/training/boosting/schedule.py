"""The boosting stage ends with waiting rounds, so that slow members' rows count in its last rules.

A split needs a member's rows in one round, and its rule's value needs them in the next. A later
round without those rows would undo the rule. So the waiting rounds are consecutive, and come last.
"""

import msgspec

# The first rounds show whether any members are slow. If some are, the stage has the second count.
MIN_WAITING_ROUND_COUNT, SLOW_MEMBER_ROUND_COUNT = 2, 12
MAX_EMPTY_ROUND_COUNT = 8  # Consecutive rounds without a sum end an automatic stage.
# The stage has a plateau if the mean validation AUC of its last third exceeds that of its middle
# third by less than this. The windows grow with the stage, as its gain per round falls.
MIN_AUC_GAIN, MIN_WINDOW_SIZE = 5e-5, 4


class BoostingSchedule(msgspec.Struct):
    min_round_count: int
    round_limit: int  # It falls when the stage stops gaining.
    first_waiting_index: int
    round_index: int = 0  # Of the next round, counted from the start of the stage.
    empty_round_count: int = 0  # Since the last opened sum.
    extended_limit: int = 0  # Replaces `round_limit` if a waiting round adds members.
    aucs: list[float] = []  # On the validation rows, of each version that has rules.

    def is_waiting_round(self) -> bool:
        """The prompt members alone may have too few rows for a sum."""
        return self.round_index >= self.first_waiting_index or self.empty_round_count > 1

    def record_round(
        self, has_sum: bool, has_same_members: bool, is_gaining: bool, ignores_plateau: bool = False
    ) -> bool:
        """Return whether the round is the job's last."""
        if self.round_index >= self.first_waiting_index and not has_same_members:
            self.round_limit = max(self.round_limit, self.extended_limit)
        self.round_index += 1
        self.empty_round_count = 0 if has_sum else self.empty_round_count + 1
        is_gaining &= self.empty_round_count < MAX_EMPTY_ROUND_COUNT
        is_gaining &= ignores_plateau or not has_plateau(self.aucs)
        limit = self.round_index + MIN_WAITING_ROUND_COUNT
        is_prompt = self.round_index < self.first_waiting_index
        if is_prompt and not is_gaining and limit >= self.min_round_count:
            self.extended_limit = min(self.round_index + SLOW_MEMBER_ROUND_COUNT, self.round_limit)
            self.first_waiting_index, self.round_limit = self.round_index, limit
        return self.round_index >= self.round_limit


def has_plateau(aucs: list[float]) -> bool:
    size = len(aucs) // 3
    gain = sum(aucs[-size:]) - sum(aucs[-2 * size : -size])
    return size >= MIN_WINDOW_SIZE and gain < size * MIN_AUC_GAIN


def create_schedule(min_round_count: int, round_limit: int) -> BoostingSchedule:
    waiting_count = min(max(round_limit // 6, MIN_WAITING_ROUND_COUNT), SLOW_MEMBER_ROUND_COUNT)
    return BoostingSchedule(min_round_count, round_limit, round_limit - waiting_count)
