"""When each phase of a stage ends. The network stage and the boosting stage share this schedule.

1. *Descent* takes large steps. Only a cold start's network has it.
2. *Refinement* takes the stage's ordinary steps.
3. *Waiting* rounds are refinement rounds that wait for slow members. They run only if members are
   absent, and come last because a round without those members undoes their effect.

Invariant: a phase ends by `should_stop` on its scores, whatever rows these were measured on.
See journal/decisions/one-stopping-rule.md.
"""

import enum
from collections.abc import Sequence

import msgspec

# Waiting rounds can take seconds. They have their rule's least count only if they add this share.
MIN_ADDED_SHARE, MIN_WAITING_ROUND_COUNT = 0.02, 2
# A round's score is ignored if it lacks this share more than one of the rounds before it.
MAX_DEPARTED_SHARE, COMPARED_ROUND_COUNT = 0.05, 8


class Phase(enum.IntEnum):
    DESCENT = 0
    REFINEMENT = 1
    WAITING = 2


class StoppingRule(msgspec.Struct, frozen=True):
    min_round_count: int
    window_size: int
    min_gain: float  # Per round.


def should_stop(scores: Sequence[float], window_size: int, min_gain: float) -> bool:
    """Return whether the scores rise by less than `min_gain` per round.

    The rise is that between the means of the last two windows. A maximum would keep a lucky score.
    """
    gain = sum(scores[-window_size:]) - sum(scores[-2 * window_size : -window_size])
    return len(scores) >= 2 * window_size and gain < window_size**2 * min_gain


class Schedule(msgspec.Struct):
    rules: tuple[StoppingRule, ...]  # By phase. Empty for a stage of fixed length.
    end_indexes: list[int]  # By phase: the index of the first round after it. A plateau lowers it.
    min_round_count: int = 0
    round_index: int = 0  # Of the next round, counted from the start of the stage.
    scores: list[float] = []  # Of the current phase.
    absent_shares: list[float] = []  # Of the newest rounds.
    prompt_absent_share: float = 0.0  # Of the last round before the waiting rounds.
    added_share: float = 0.0  # The most by which a waiting round's absent share was below that.

    def get_phase(self) -> Phase:
        """A short stage of fixed length can descend and wait at once, which counts as descent."""
        if self.round_index < self.end_indexes[Phase.DESCENT]:
            return Phase.DESCENT
        return Phase.WAITING if self.is_waiting_round() else Phase.REFINEMENT

    def is_waiting_round(self) -> bool:
        return self.round_index >= self.end_indexes[Phase.REFINEMENT]

    def record_round(self, score: float | None, absent_share: float) -> bool:
        """Return whether the round is the stage's last.

        `score` is None if the round says nothing about progress. `absent_share` is the larger share
        of a class's rows that belongs to members without an update.
        """
        phase = self.get_phase()
        if self.is_waiting_round():
            self.added_share = max(self.added_share, self.prompt_absent_share - absent_share)
        else:
            self.prompt_absent_share = absent_share
        self.round_index += 1
        departed_share = absent_share - min(self.absent_shares, default=1)
        self.absent_shares = [*self.absent_shares, absent_share][-COMPARED_ROUND_COUNT:]
        if self.rules and score is not None and departed_share <= MAX_DEPARTED_SHARE:
            self.scores.append(score)
            if self._is_phase_complete(phase):
                self.end_indexes[phase] = self.round_index
                if phase is Phase.REFINEMENT and not absent_share:
                    self.end_indexes[Phase.WAITING] = self.round_index
        if self.round_index >= self.end_indexes[phase]:
            self.scores = []
        return self.round_index >= self.end_indexes[Phase.WAITING]

    def _is_phase_complete(self, phase: Phase) -> bool:
        if self.round_index < self.min_round_count:
            return False
        if phase is Phase.WAITING and self.added_share < MIN_ADDED_SHARE:
            return len(self.scores) >= MIN_WAITING_ROUND_COUNT
        rule = self.rules[phase]
        return len(self.scores) >= rule.min_round_count and should_stop(
            self.scores, rule.window_size, rule.min_gain
        )
