"""Rule 1 of promotion.py: the alert thresholds hold with and without each optional column.

An operator who promotes a version despite a column's fault accepts it for later versions too. The
acceptance of recent values ends with their fault, because the column's next values are others.
"""

from typing import NamedTuple

import msgspec

from fedauc.algorithms.thresholds import MAX_ALERT_RATE_FACTOR
from fedauc.protocol.operator_messages import Promotion
from fedauc.rounds.policy.model_comparison import (
    OPTIONAL_COLUMN,
    SHIFTING_COLUMN,
    SHIFTING_VALUE,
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
        "only some held-out rows have the column {names}, and the thresholds do not hold for "
        f"them: it changes their alert rate by {_FACTOR}"
    ),
    SHIFTING_VALUE: (
        "only recent held-out rows have some values of the column {names}, and the thresholds do "
        f"not hold for them: those values change their alert rate by {_FACTOR}"
    ),
    UNMEASURED_COLUMN: (
        f"under {MIN_MEASURED_ROW_COUNT} sampled legitimate held-out rows have the new column "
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
    accepted, objections = _list_accepted_columns(promotion, state, reader), []
    faults = [key for key in promotion.column_faults if key[0] in _OBJECTIONS]
    for kind, text in _OBJECTIONS.items():
        if columns := [key[1] for key in faults if key[0] == kind and key[1] not in accepted[kind]]:
            objections.append(text.format(names=", ".join(map(repr, columns))[:200]))
    faults += [
        key
        for column in job.feature_spec.column_names
        if column in accepted[SHIFTING_COLUMN]
        and (key := (SHIFTING_COLUMN, column, 0)) not in faults
    ]
    unneeded = promotion.unneeded_columns and [
        name for name in promotion.unneeded_columns if name not in accepted[OPTIONAL_COLUMN]
    ]
    return ColumnReview(objections, faults, unneeded)


def needs_promoted_spec(promotion: Promotion) -> bool:
    """Return whether the review of `promotion` reads the record that started the promoted job."""
    return bool(promotion.column_faults or promotion.unneeded_columns)


def _list_accepted_columns(
    promotion: Promotion, state: ModelState, reader: RecordReader
) -> dict[str, set[str]]:
    """Return, by kind of fault, the columns in which it is no objection."""
    accepted: dict[str, set[str]] = {kind: set() for kind in _OBJECTIONS}
    if not state.promoted_version:
        return accepted
    job = reader.find_job(state.promoted_version)
    earlier = job.promotion or Promotion(False, "")
    for kind in SHIFTING_COLUMN, SHIFTING_VALUE, UNMEASURED_COLUMN:
        accepted[kind] = {key[1] for key in earlier.column_faults if key[0] == kind}
    if needs_promoted_spec(promotion):
        spec = reader.read_description(job).feature_spec
        accepted[UNMEASURED_COLUMN].update(spec.optional_columns)
        if earlier.unneeded_columns is not msgspec.UNSET:
            accepted[OPTIONAL_COLUMN] = set(spec.optional_columns) - set(earlier.unneeded_columns)
    return accepted
