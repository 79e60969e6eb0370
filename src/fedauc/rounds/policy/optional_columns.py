"""Rule 1 of promotion.py: the alert thresholds hold with and without each optional column.

An operator who promotes a version despite a column's fault accepts it while the column is optional.
"""

from typing import NamedTuple

import msgspec

from fedauc.algorithms.thresholds import MAX_ALERT_RATE_FACTOR
from fedauc.protocol.operator_messages import Promotion
from fedauc.rounds.policy.model_comparison import (
    OPTIONAL_COLUMN,
    SHIFTING_COLUMN,
    UNMEASURED_COLUMN,
)
from fedauc.rounds.state.member_evidence import FindingKey
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import JobStarted
from fedauc.training.holdout.optional_columns import MIN_MEASURED_ROW_COUNT

_FACTOR = f"a factor of {MAX_ALERT_RATE_FACTOR:g} or more"
_OBJECTIONS = {
    SHIFTING_COLUMN: (
        "only some held-out rows have the optional {names}, and the thresholds do not hold for "
        f"them: it changes their alert rate by {_FACTOR}"
    ),
    UNMEASURED_COLUMN: (
        f"under {MIN_MEASURED_ROW_COUNT} sampled legitimate held-out rows have the new optional "
        "{names}, so the alert rate of such rows cannot be measured"
    ),
    OPTIONAL_COLUMN: (
        "at a bank without the optional {names}, " + f"the alert rate would change by {_FACTOR}"
    ),
}


class ColumnReview(NamedTuple):
    objections: list[str]
    faults: list[FindingKey]  # This and the next are the fields of the final `Promotion`.
    unneeded_columns: list[str] | msgspec.UnsetType


def review_optional_columns(
    promotion: Promotion, job: JobStarted, state: ModelState, reader: RecordReader
) -> ColumnReview:
    if promotion.unneeded_columns is msgspec.UNSET:  # The job has no optional column.
        return ColumnReview([], [], msgspec.UNSET)
    accepted, objections = _list_accepted_columns(state, reader), []
    faults = [key for key in promotion.column_faults if key[0] in _OBJECTIONS]
    for kind, text in _OBJECTIONS.items():
        if columns := [key[1] for key in faults if key[0] == kind and key[1] not in accepted[kind]]:
            objections.append(text.format(names=", ".join(map(repr, columns))[:200]))
    faults += [
        key
        for column in job.feature_spec.optional_columns
        if column in accepted[SHIFTING_COLUMN]
        and (key := (SHIFTING_COLUMN, column, 0)) not in faults
    ]
    unneeded = [
        name for name in promotion.unneeded_columns if name not in accepted[OPTIONAL_COLUMN]
    ]
    return ColumnReview(objections, faults, unneeded)


def _list_accepted_columns(state: ModelState, reader: RecordReader) -> dict[str, set[str]]:
    """Return, by kind of fault, the columns that the promoted model or a predecessor had it in."""
    accepted: dict[str, set[str]] = {kind: set() for kind in _OBJECTIONS}
    if not state.promoted_version:
        return accepted
    earlier = reader.find_job(state.promoted_version)
    columns = set(reader.read_description(earlier).feature_spec.optional_columns)
    accepted[UNMEASURED_COLUMN] = columns
    if (promotion := earlier.promotion) and promotion.unneeded_columns is not msgspec.UNSET:
        accepted[OPTIONAL_COLUMN] = columns.difference(promotion.unneeded_columns)
        faults = promotion.column_faults
        accepted[SHIFTING_COLUMN] = {key[1] for key in faults if key[0] == SHIFTING_COLUMN}
    return accepted
