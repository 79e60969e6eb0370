"""Which rounds wait for slow members, and which is the last. See journal/waiting-schedule.md."""

from fedauc.training.settings import TrainingSettings

FIRST_WAITING_ROUND = 14
WAITING_ROUND_INTERVAL = 5
UNVALIDATED_ROUND_COUNT = 40  # The length of a job that has no validation rows.


def is_waiting_round(settings: TrainingSettings, round_number: int, has_converged: bool) -> bool:
    """A job's first round has `round_number` 1."""
    if is_final_round(settings, round_number, has_converged):
        return True
    offset = round_number - FIRST_WAITING_ROUND
    return offset >= 0 and offset % WAITING_ROUND_INTERVAL == 0


def is_final_round(settings: TrainingSettings, round_number: int, has_converged: bool) -> bool:
    may_stop = settings.rounds is None and round_number >= settings.min_rounds
    return round_number >= settings.get_round_limit() or (may_stop and has_converged)
