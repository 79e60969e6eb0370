"""The network stage's stopping rules, and the rounds that do not count towards its length.

Its score is the validation AUC. A large job's rules gain more per second than its later network
rounds, so that job has a *short* stage. See journal/decisions/short-network-stage.md.
"""

from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.leader.stopping import Phase, Schedule, StoppingRule

MIN_AUC_GAIN, DESCENT_WINDOW_SIZE, REFINEMENT_WINDOW_SIZE = 0.0004, 4, 2
WAITING_RULE = StoppingRule(4, 1, MIN_AUC_GAIN)
# The validation rows can lack a new pattern, so their plateau comes before it is learned.
MIN_WARM_ROUND_COUNT = 10
# The descent ends before its momentum overshoots: a short refinement cannot make up for that.
SHORT_RULES = StoppingRule(2, 1, 0.02), StoppingRule(6, 2, 0.0012), WAITING_RULE
# Of the L1 penalty, the input noise and the dropout. Few steps cannot overfit, and these slow them.
SHORT_REGULARIZATION_FACTOR = 0.35
# Fewer members' rounds are cheap. Their own patterns also weigh more, which a short stage fits
# until screening takes them for noise.
MIN_SHORT_MEMBER_COUNT = 64
# Screening lowers honest members by less, or for one round.
MIN_ACCEPTED_SHARE, SCREENED_ROUND_COUNT = 0.9, 2
# A job whose length is known in advance has this fraction of its rounds in each later phase.
PHASE_FRACTION, MIN_PHASE_ROUND_COUNT = 1 / 6, 4
# A deferred round takes no step. If the job would have fewer other rounds than this, it is repeated
# on the same base version. Hostile members can defer rounds, so the repetitions have a limit.
SHORT_JOB_ROUND_COUNT, MAX_REPEATED_ROUND_COUNT = 8, 16


class NetworkSchedule(Schedule, kw_only=True):
    max_descent_end_index: int
    full_rules: tuple[StoppingRule, ...] = ()  # Empty unless the stage is short.
    screened_round_count: int = 0  # Consecutive rounds below `MIN_ACCEPTED_SHARE`.
    deferred_round_count: int = 0  # The rounds that took no step because a sum lacked noise.
    repeated_round_count: int = 0

    def shorten_stage(self, member_count: int) -> None:
        if member_count >= MIN_SHORT_MEMBER_COUNT and not self.min_round_count:
            self.full_rules, self.rules = self.rules, SHORT_RULES

    def get_regularization_factor(self) -> float:
        return SHORT_REGULARIZATION_FACTOR if self.full_rules else 1.0

    def has_descent(self) -> bool:
        return self.end_indexes[Phase.DESCENT] > 0

    def resume_descent(self) -> None:
        if self.get_phase() is Phase.REFINEMENT:
            self.end_indexes[Phase.DESCENT], self.scores = self.max_descent_end_index, []

    def record_accepted_share(self, share: float) -> None:
        """Call before `record_round`, with the smaller share of a class that screening accepts.

        Screening can lower hostile members only after they have distorted a short descent, and it
        needs more rounds before the values are counted. So such a job gets the full stage.
        """
        self.screened_round_count = (self.screened_round_count + 1) * (share < MIN_ACCEPTED_SHARE)
        if self.full_rules and self.screened_round_count >= SCREENED_ROUND_COUNT:
            self.rules, self.full_rules = self.full_rules, ()
            self.resume_descent()

    def defer_round(self) -> bool:
        """Call before `record_round`. Return False if the job would have too few other rounds."""
        is_allowed = self._has_spare_round()
        self.deferred_round_count += is_allowed
        return is_allowed

    def repeat_round(self) -> bool:
        """Return whether a round with a closed sum is run again, instead of being recorded."""
        is_short = not self._has_spare_round()
        is_repeated = is_short and self.repeated_round_count < MAX_REPEATED_ROUND_COUNT
        self.repeated_round_count += is_repeated
        return is_repeated

    def _has_spare_round(self) -> bool:
        return self.end_indexes[Phase.WAITING] - self.deferred_round_count > SHORT_JOB_ROUND_COUNT


def create_network_schedule(
    settings: TrainingSettings, descent_count: int, refinement_count: int, is_warm_start: bool
) -> NetworkSchedule:
    """The counts are a cold start's least rounds. A warm start descends after `resume_descent`."""
    round_limit, length = settings.get_round_limit(), MIN_PHASE_ROUND_COUNT
    if is_warm_start:
        descent_count, refinement_count = 0, MIN_WARM_ROUND_COUNT
    rules: tuple[StoppingRule, ...] = (
        StoppingRule(descent_count, DESCENT_WINDOW_SIZE, MIN_AUC_GAIN),
        StoppingRule(refinement_count, REFINEMENT_WINDOW_SIZE, MIN_AUC_GAIN),
        WAITING_RULE,
    )
    if settings.rounds is not None:
        rules, length = (), round(PHASE_FRACTION * round_limit)
    descent_end_index = round_limit - 2 * length
    waiting_index = round_limit - max(length, MIN_PHASE_ROUND_COUNT)
    return NetworkSchedule(
        rules,
        [0 if is_warm_start else descent_end_index, waiting_index, round_limit],
        settings.min_rounds,
        max_descent_end_index=descent_end_index,
    )
