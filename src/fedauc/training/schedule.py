"""Which rounds wait for slow members, and which round is the last.

Prompt rounds move the model towards the prompt members' optimum, and so undo a waiting round. A job
therefore runs prompt rounds until the validation AUC reaches a plateau, and then only waiting
rounds, until it is on a plateau again. See journal/waiting-schedule.md.
"""

import msgspec

from fedauc.training.settings import TrainingSettings

# On a plateau, the mean AUC of this many rounds exceeds that of as many before by less than this.
PLATEAU_ROUND_COUNT, MIN_AUC_GAIN = 3, 0.0005
MIN_WAITING_ROUND_COUNT = 4
WAITING_ROUND_FRACTION = 1 / 6  # Of a job whose length is known in advance.
UNVALIDATED_ROUND_COUNT = 36  # The length of a job that has no validation rows.


class ScheduleState(msgspec.Struct):
    warmup_round_count: int = 0  # The remaining rounds whose AUC says nothing about a plateau.
    aucs: list[float] = []  # Of the last rounds.
    waiting_round_count: int = 0


class Schedule:
    def __init__(
        self, settings: TrainingSettings, is_validated: bool, state: ScheduleState
    ) -> None:
        self.state, self._min_rounds = state, settings.min_rounds
        self._has_fixed_length = settings.rounds is not None or not is_validated
        self._round_limit = settings.get_round_limit()
        if not is_validated:
            self._round_limit = settings.rounds or max(UNVALIDATED_ROUND_COUNT, self._min_rounds)

    def is_waiting_round(self, round_index: int) -> bool:
        """`round_index` is the count of rounds that `record_round` has recorded."""
        final_count = MIN_WAITING_ROUND_COUNT
        if self._has_fixed_length:
            final_count = max(final_count, round(WAITING_ROUND_FRACTION * self._round_limit))
        elif self.state.waiting_round_count or (
            round_index >= self._min_rounds - final_count and self._is_on_plateau()
        ):
            return True
        return round_index >= self._round_limit - final_count

    def record_round(self, round_index: int, validation_auc: float | None) -> bool:
        """Return whether the round is the last. A rejected step has no `validation_auc`."""
        state = self.state
        if validation_auc is not None:
            state.waiting_round_count += self.is_waiting_round(round_index)
            if state.warmup_round_count:
                state.warmup_round_count -= 1
            else:
                state.aucs = [*state.aucs, validation_auc][-2 * PLATEAU_ROUND_COUNT :]
        return round_index + 1 >= self._round_limit or (
            not self._has_fixed_length
            and round_index + 1 >= self._min_rounds
            and state.waiting_round_count >= MIN_WAITING_ROUND_COUNT
            and self._is_on_plateau()
        )

    def _is_on_plateau(self) -> bool:
        count, aucs = PLATEAU_ROUND_COUNT, self.state.aucs
        return (
            len(aucs) == 2 * count and sum(aucs[count:]) - sum(aucs[:count]) < count * MIN_AUC_GAIN
        )
