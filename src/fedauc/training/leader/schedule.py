"""The phase of each round, and which round is the last.

1. *Descent* takes large steps on the pair loss. A warm start omits it.
2. *Refinement* takes damped steps on the whole objective, which includes the tail loss.
3. *Waiting* rounds are refinement rounds that wait for slow members. They are few because each
   can take seconds, and they come last because a round without those members undoes their effect.

A phase ends on a plateau of its *quality*: the validation AUC, in refinement plus a share of the
recall. See journal/decisions/waiting-schedule.md. If cheaper boosting rounds can replace a round,
the phases are shorter by their *cost ratio*, which `round_cost.py` defines.
"""

import enum
from typing import NamedTuple

import msgspec

from fedauc.training.contract.settings import TrainingSettings


class Phase(enum.IntEnum):
    DESCENT = enum.auto()
    REFINEMENT = enum.auto()
    WAITING = enum.auto()


class Plateau(NamedTuple):
    """Compares the mean qualities of a phase's last two windows of rounds."""

    window_size: int
    max_gain_per_round: float


PLATEAUS = {
    Phase.DESCENT: Plateau(4, 0.0004),
    Phase.REFINEMENT: Plateau(2, 0.0004),
    Phase.WAITING: Plateau(1, 0.0004),
}
# A job whose length is known in advance has this fraction of its rounds in each later phase.
PHASE_FRACTION, MIN_PHASE_ROUND_COUNT = 1 / 6, 4
# A deferred round takes no step. If the job would have fewer other rounds than this, it is repeated
# on the same base version. Hostile members can defer rounds, so the repetitions have a limit.
SHORT_JOB_ROUND_COUNT, MAX_REPEATED_ROUND_COUNT = 8, 16
# Without a limit, a member that misses every second round would keep refinement from ending.
MAX_RESTORED_WARMUP_COUNT = 2


class ScheduleState(msgspec.Struct):
    phase: Phase  # Of the next round, unless the round limit is near.
    warmup_round_count: int = 0  # The remaining rounds whose AUC says nothing about a plateau.
    aucs: list[float] = []  # Of the phase's last rounds.
    extension_round_count: int = 0
    needs_slow_members: bool = False  # The other members have too few rows for a sum.
    has_missing_members: bool = False  # In the last round.
    repeated_round_count: int = 0
    length_ratio: float = 1.0  # See `compute_length_ratio`. It is 1 unless rules can follow.
    cost_ratio: float = 1.0  # In the last prompt round.
    has_short_descent: bool = False  # It ended under a cost ratio above 1.
    restored_warmup_count: int = 0


class Schedule:
    def __init__(
        self, settings: TrainingSettings, state: ScheduleState, deferred_round_count: int = 0
    ) -> None:
        self.state, self._min_rounds = state, settings.min_rounds
        self._has_fixed_length = settings.rounds is not None
        self._round_limit = settings.get_round_limit()
        self.deferred_round_count = deferred_round_count

    def defer_round(self) -> bool:
        """Call before `record_round`. Return False if the job would have too few other rounds."""
        is_allowed = self._has_spare_round()
        self.deferred_round_count += is_allowed
        return is_allowed

    def repeat_round(self) -> bool:
        """Return whether a round with a closed sum is run again, instead of being recorded."""
        is_short = not self._has_spare_round()
        is_repeated = is_short and self.state.repeated_round_count < MAX_REPEATED_ROUND_COUNT
        self.state.repeated_round_count += is_repeated
        return is_repeated

    def get_phase(self, round_index: int) -> Phase:
        """`round_index` is the count of rounds that `record_round` has recorded."""
        length = MIN_PHASE_ROUND_COUNT
        if self._has_fixed_length:
            length = round(PHASE_FRACTION * self._round_limit)
        if round_index >= self._round_limit - length:
            return Phase.WAITING
        if round_index >= self._round_limit - 2 * length:
            return max(self.state.phase, Phase.REFINEMENT)
        return self.state.phase

    def is_waiting_round(self, round_index: int) -> bool:
        return (
            self.state.needs_slow_members
            or self.get_phase(round_index) is Phase.WAITING
            or round_index >= self._round_limit - MIN_PHASE_ROUND_COUNT
        )

    def resume_descent(self) -> None:
        if self.state.phase is Phase.REFINEMENT:
            self.state.phase = Phase.DESCENT

    def record_cost_ratio(self, cost_ratio: float) -> None:
        """Call before `record_round`. Only a prompt round shows which members are slow.

        Screening can lower hostile members only after a short descent, which they have distorted.
        So two rounds with a ratio of 1 restore the whole stage. An honest member can cause one.
        """
        state = self.state
        if state.phase is Phase.WAITING:
            return
        if state.has_short_descent and cost_ratio == state.cost_ratio == 1:
            state.phase, state.aucs = Phase.DESCENT, []
            state.warmup_round_count = MIN_PHASE_ROUND_COUNT
            state.length_ratio, state.has_short_descent = 1.0, False
        elif (
            state.phase is Phase.REFINEMENT
            and cost_ratio == 1 < state.cost_ratio
            and state.restored_warmup_count < MAX_RESTORED_WARMUP_COUNT
        ):
            # Screening gets as many rounds before the counts as without a cost ratio.
            state.warmup_round_count = MIN_PHASE_ROUND_COUNT
            state.restored_warmup_count += 1
        state.cost_ratio = cost_ratio

    def record_round(
        self, round_index: int, quality: float | None, needs_extension: bool = False
    ) -> bool:
        """Return whether the round is the last. A rejected step has no `quality`.

        `needs_extension` means that the job's final weights would lack what its slow members hold.
        """
        state = self.state
        if quality is None or self._has_fixed_length:
            pass
        elif needs_extension and state.extension_round_count < MIN_PHASE_ROUND_COUNT:
            state.extension_round_count += 1
        elif state.warmup_round_count:
            state.warmup_round_count = max(state.warmup_round_count - round(state.cost_ratio), 0)
        else:
            state.aucs = [*state.aucs, quality][-2 * PLATEAUS[state.phase].window_size :]
            if self._is_phase_complete(round_index + 1):
                if state.phase is Phase.WAITING:
                    return True
                state.has_short_descent |= state.phase is Phase.DESCENT and state.cost_ratio > 1
                state.phase, state.aucs = Phase(state.phase + 1), []
        return round_index + 1 >= self._round_limit

    def _has_spare_round(self) -> bool:
        return self._round_limit - self.deferred_round_count > SHORT_JOB_ROUND_COUNT

    def _is_phase_complete(self, round_count: int) -> bool:
        phase, cost_ratio = self.state.phase, self.state.cost_ratio
        window, max_gain = PLATEAUS[phase]
        if phase is Phase.DESCENT:
            # It ends before its momentum overshoots: a short refinement cannot make up for that.
            window, max_gain = round(window / cost_ratio), max_gain * cost_ratio**2
        elif phase is Phase.WAITING:  # Refinement keeps its limit: the final recall follows it.
            max_gain *= cost_ratio
        aucs = self.state.aucs[-2 * window :]
        if phase is Phase.DESCENT and self.state.has_missing_members:
            max_gain /= 2  # The same progress would take far longer in waiting rounds.
        later_round_count = 2 * sum(PLATEAUS[later].window_size for later in Phase if later > phase)
        return (
            round_count + later_round_count >= self._min_rounds
            and len(aucs) == 2 * window
            and sum(aucs[window:]) - sum(aucs[:window]) < window**2 * max_gain
        )
