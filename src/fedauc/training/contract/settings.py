"""The training settings of a job. Each field is a top-level key of the job file."""

import math
from typing import Annotated

import msgspec
from msgspec import Meta

from fedauc.algorithms.gauss_newton import DEFAULT_LEARNING_RATE
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.objectives import ObjectiveName
from fedauc.screening.settings import ScreeningSettings

DEFAULT_ROUND_LIMIT = 200  # Of the network stage.
AUTOMATIC_BOOSTING_ROUND_LIMIT, MAX_BOOSTING_ROUNDS = 300, 1000
RowCount = Annotated[int, Meta(ge=1, le=10_000_000)]
SamplingRate = Annotated[float, Meta(ge=1e-6, le=1)]
DelayDays = Annotated[float, Meta(ge=0, le=1000)]
BatchRowCount = Annotated[int, Meta(ge=0, le=10_000_000)]
# The default batches, by class. Above `BATCH_GROWTH_ROW_COUNT` fraud rows they grow in proportion,
# or their sampling noise would waste the further rows (journal/decisions/many-fraud-rows.md).
MIN_DEFAULT_BATCH_ROWS = 40_000, 64_000
BATCH_GROWTH_ROW_COUNT, MAX_BATCH_GROWTH = 100_000, 3


class TrainingSettings(msgspec.Struct, frozen=True, kw_only=True):
    objective: ObjectiveName = "pairwise-tail"
    # Without `rounds`, the job ends when the validation AUC stops rising after `min_rounds`.
    rounds: Annotated[int, Meta(ge=1, le=1_000_000)] | None = None
    min_rounds: Annotated[int, Meta(ge=0, le=1_000_000)] = 0
    # The job's last rounds, which add rules to the network's score. If unset, the stage ends when
    # it stops gaining. 0 keeps the network alone. See `fedauc.training.boosting.stages`.
    boosting_rounds: Annotated[int, Meta(ge=0, le=MAX_BOOSTING_ROUNDS)] | None = None
    # The share of the held-out table that training may use: 0.5, or 0 beside a `reference` table.
    reference_fraction: Annotated[float, Meta(ge=0, le=0.9)] | None = None
    # The share of their legitimate rows that members export, unless they declare their own. Weights
    # and ceilings count rows at this rate, or else at 1. See volumes.py.
    legitimate_sampling_rate: SamplingRate | None = None
    # Evenly spaced quantiles of the days until a fraud label arrives. See member/label_model.py.
    label_delay_days: Annotated[tuple[DelayDays, ...], Meta(max_length=101)] = ()
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 0
    # A smaller value shortens every step in proportion. A larger one widens the trust region.
    learning_rate: Annotated[float, Meta(gt=0, le=1)] = DEFAULT_LEARNING_RATE
    # Multiplies the strength that the count of fraud rows implies; 0 switches it off.
    regularization: Annotated[float, Meta(ge=0, le=2)] = 1.0
    # The rows of each class that one round uses, divided among the members by their shares.
    # With 0, they follow the consortium's count of fraud rows.
    positive_batch_rows: BatchRowCount = 0
    negative_batch_rows: BatchRowCount = 0
    min_sum_rows: Annotated[int, Meta(ge=1, le=4096)] = 32  # No sum of fewer rows is opened.
    # Multiplies the noise in sums of few rows, and the row count up to which they get it. More
    # hides more but costs AUC; use it for many jobs on the same rows
    # (journal/decisions/row-clipping.md).
    sum_noise: Annotated[float, Meta(ge=0, le=4)] = 1.0
    max_score_age: Annotated[int, Meta(ge=1, le=128)] = 32  # In versions.
    pool_capacity: RowCount = 500_000
    model: ModelSettings = msgspec.field(default_factory=ModelSettings)
    screening: ScreeningSettings = msgspec.field(default_factory=ScreeningSettings)

    def get_round_limit(self) -> int:
        """Return the most versions that the job can commit."""
        boosting_limit = self.boosting_rounds
        if boosting_limit is None:
            boosting_limit = AUTOMATIC_BOOSTING_ROUND_LIMIT
        return self.rounds or max(DEFAULT_ROUND_LIMIT + boosting_limit, self.min_rounds)

    def compute_round_rows(self, fraud_row_count: float, weight_ratio: int = 1) -> tuple[int, int]:
        """Return one round's rows of each class, if the members hold `fraud_row_count` in total."""
        growth = min(max(fraud_row_count / BATCH_GROWTH_ROW_COUNT, 1), MAX_BATCH_GROWTH)
        positive, negative = (round(growth * row_count) for row_count in MIN_DEFAULT_BATCH_ROWS)
        positive = self.positive_batch_rows or positive
        if weight_ratio > 1:  # See fraud_weights.py.
            positive = min(positive, math.ceil(fraud_row_count / weight_ratio))
        return positive, self.negative_batch_rows or negative
