"""What an evaluation commits. The figures of docs/operators/evaluation.md, no histogram."""

from typing import Literal

import msgspec

from fedauc.evaluation.layout import EvaluationSettings

MemberStatus = Literal["counted", "empty", "declined", "missing", "excluded"]


class AlertFigures(msgspec.Struct, frozen=True, kw_only=True):
    """What one exported threshold gives. A figure is None if its rows were not opened."""

    stated_false_positive_rate: float
    score: float
    recall: float | None
    false_positive_rate: float | None
    alert_rate: float | None  # Of all rows.
    weighted_recall: float | None = None  # The alerts' share of the fraud rows' `weight_column`.


class Figures(msgspec.Struct, frozen=True, kw_only=True):
    """A figure is None if it needs a class that was not opened."""

    fraud_row_count: int | None
    legitimate_row_count: int | None
    auc: float | None
    recall_at_0_1_percent: float | None
    recall_at_1_percent: float | None
    thresholds: list[AlertFigures]
    max_auc_error: float | None = None  # If all pairs within a bin were ordered the same way.


class Drift(msgspec.Struct, frozen=True):
    """The change of the scores since the model's previous evaluation."""

    job_id: int  # This and the next are that evaluation's.
    version: int
    population_stability_index: float


class MemberCounts(msgspec.Struct, frozen=True):
    name: str
    status: MemberStatus
    row_counts: tuple[int, int] = (0, 0)  # Its fraud rows and legitimate rows in the result.
    detail: str = ""


class OpenedParts(msgspec.Struct, frozen=True):
    """The row counts of the segments and amounts that one sum opens. See `disclosure.py`."""

    settings: EvaluationSettings
    segment_sizes: list[tuple[int, int]]  # By segment and class. It is 0 where one stays closed.
    # Each opened amount's threshold, its fraud alerts that have an amount, and all of them.
    amounts: list[tuple[float, int, int]]
    sketches: bytes  # See `sketches.py`.


class EvaluationSummary(msgspec.Struct, frozen=True, kw_only=True):
    """The figures that the dashboard plots. Those of the threshold for 0.1% need that threshold."""

    created_at: float
    auc: float
    recall_at_0_1_percent: float
    threshold_recall: float | None
    threshold_alert_rate: float | None
    population_stability_index: float | None
    weights_digest: str = ""
    member_count: int = 0
    warning: str = ""  # That of the result's `margin`. The figures must then not be trusted.


class EvaluationResult(Figures, frozen=True, kw_only=True):
    job_id: int
    model_name: str
    version: int
    created_at: float
    settings: EvaluationSettings
    fraud_row_count: int
    legitimate_row_count: int
    auc: float
    recall_at_0_1_percent: float
    recall_at_1_percent: float
    member_count: int  # Of those whose rows are in the result.
    segments: dict[str, Figures]  # By value of `settings.segment_column`.
    drift: Drift | None
    members: list[MemberCounts]
    margin: str  # A sentence on what hostile members can change.
    weights_digest: str = ""  # Equal for the versions that give the same scores.
