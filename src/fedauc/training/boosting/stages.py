"""A job's rounds are the network's and then the boosting stage's, and its settings divide them.

rounds   boosting_rounds   network                      boosting
unset    unset             until its plateau            until it stops gaining
unset    B                 until its plateau            B
N        B                 N - B                        B
N        unset             N, up to about 60            the rest
"""

from typing import NamedTuple

from msgspec.structs import replace

from fedauc.training.contract.interface import TrainingError
from fedauc.training.contract.settings import (
    AUTOMATIC_BOOSTING_ROUND_LIMIT,
    MAX_BOOSTING_ROUNDS,
    TrainingSettings,
)

# Further network rounds gain far less than the first boosting rounds. A stage of a few rounds gains
# nothing, because a rule needs one round for each condition and one for its value.
USEFUL_NETWORK_ROUND_COUNT, MIN_USEFUL_BOOSTING_ROUND_COUNT = 60, 10


class Stages(NamedTuple):
    network_settings: TrainingSettings  # Those of a job that ends with the network stage.
    max_boosting_rounds: int
    is_boosting_length_fixed: bool


def find_skip_reason(settings: TrainingSettings, has_reference_rows: bool) -> str | None:
    """Return why a job without `boosting_rounds` has no boosting stage, if it has none."""
    if not has_reference_rows:
        return "the job has too few reference rows to define bins and to validate rules"
    if settings.model.module:
        return "the module's weights must give the model's scores wherever they are loaded"
    if settings.objective != "pairwise-tail":
        return f"the stage would replace the objective {settings.objective!r} by its own"
    return None


def count_boosting_rounds(settings: TrainingSettings, has_reference_rows: bool = True) -> int:
    """Return the most rounds that the job's boosting stage can have."""
    if settings.boosting_rounds is not None:
        return settings.boosting_rounds
    if find_skip_reason(settings, has_reference_rows):
        return 0
    if settings.rounds is None:
        return AUTOMATIC_BOOSTING_ROUND_LIMIT
    spare_count = min(settings.rounds - USEFUL_NETWORK_ROUND_COUNT, MAX_BOOSTING_ROUNDS)
    return spare_count if spare_count >= MIN_USEFUL_BOOSTING_ROUND_COUNT else 0


def divide_rounds(settings: TrainingSettings, has_reference_rows: bool) -> Stages:
    round_count = settings.rounds
    boosting_count = count_boosting_rounds(settings, has_reference_rows)
    if boosting_count and not has_reference_rows:
        reason = find_skip_reason(settings, has_reference_rows)
        raise TrainingError(f"boosting_rounds is {boosting_count}, but {reason}")
    if boosting_count and round_count and round_count <= boosting_count:
        raise TrainingError(
            f"boosting_rounds={boosting_count} leaves the network none of rounds={round_count}"
        )
    is_fixed = round_count is not None or settings.boosting_rounds is not None
    network_settings = replace(
        settings,
        rounds=round_count and round_count - boosting_count,
        min_rounds=max(settings.min_rounds - boosting_count, 0),
        boosting_rounds=0,
    )
    return Stages(network_settings, boosting_count, is_fixed)
