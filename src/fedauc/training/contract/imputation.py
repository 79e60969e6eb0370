"""A member that lost most of its weight misses no optional value more often than the reference.

If a fraud unit lacks a column, its rows teach the model that a missing value means fraud. That
would raise false alerts at every bank, so screening is right to lower its weight. From then on, the
member replaces its excess missing values by random ones from the same class of the reference rows.
Other members keep their missing values, from which the model learns to score a bank without the
column. See journal/decisions/optional-column-imputation.md.
"""

from collections.abc import Sequence
from dataclasses import replace
from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.data.features.spec import Feature, FeatureSpec, NumericFeature
from fedauc.screening.interface import Decision

MIN_ROW_COUNT = 32  # No broadcast statistic describes fewer reference rows.
MAX_FITTED_ROW_COUNT, MAX_PREDICTOR_COUNT = 2048, 8
IMPUTATION_THRESHOLD = 1 / 2  # A member imputes once its multiplier has been below this.


class OptionalInputs(msgspec.Struct, frozen=True):
    """The inputs of one optional column."""

    start: int
    missing_encoding: tuple[float, ...]
    is_numeric: bool  # The first input is then the number.

    def get_block(self, rows: FloatArray) -> FloatArray:
        return rows[:, self.start : self.start + len(self.missing_encoding)]

    def find_missing_rows(self, rows: FloatArray) -> NDArray[np.bool_]:
        return np.asarray((self.get_block(rows) == self.missing_encoding).all(axis=1))


class ColumnModel(msgspec.Struct):
    """A linear regression of an optional column on required inputs, in one reference class.

    Its outputs are the probabilities of `encodings` or, without those, the mean of a number.
    """

    inputs: OptionalInputs
    missing_share: float
    encodings: list[list[float]]
    predictor_inputs: list[int]
    coefficients: list[list[float]]  # The last row is the intercept.
    deviation: float

    def draw_encodings(self, rows: FloatArray, generator: np.random.Generator) -> FloatArray:
        outputs = _create_design(rows, self.predictor_inputs) @ self.coefficients
        if self.encodings:
            totals = outputs.clip(0).cumsum(axis=1)
            indexes = (totals < totals[:, -1:] * generator.random((len(rows), 1))).sum(axis=1)
            return np.asarray(np.take(self.encodings, indexes, axis=0), np.float32)
        block = np.zeros((len(rows), len(self.inputs.missing_encoding)), np.float32)
        block[:, :1] = generator.normal(outputs, self.deviation)
        return block


class Imputation(msgspec.Struct):
    member_indexes: list[int]
    class_models: list[list[ColumnModel]]


class ImputationPlanner:
    """The leader's side. A member that has started to impute does so until the job ends."""

    def __init__(
        self,
        columns: Sequence[OptionalInputs],
        step_rows: tuple[FloatArray, FloatArray] | None,
        member_indexes: list[int],
    ) -> None:
        self._columns, self._step_rows, self.member_indexes = columns, step_rows, member_indexes

    def record_decision(self, member_indexes: NDArray[np.int64], decision: Decision) -> Decision:
        """Return `decision` without findings against members that only now start to impute."""
        if not (self._columns and self._step_rows):
            return decision
        lowered = member_indexes[decision.multipliers < IMPUTATION_THRESHOLD]
        added = set(lowered.tolist()).difference(self.member_indexes)
        self.member_indexes = sorted(added.union(self.member_indexes))
        findings = [item for item in decision.findings if item.member_index not in added]
        return replace(decision, findings=findings)

    def create_imputation(self) -> Imputation | None:
        return Imputation(self.member_indexes, self._class_models) if self.member_indexes else None

    @cached_property
    def _class_models(self) -> list[list[ColumnModel]]:
        samples = (rows[:MAX_FITTED_ROW_COUNT] for rows in self._step_rows or ())
        return [fit_column_models(self._columns, rows) for rows in samples]


def list_optional_inputs(spec: FeatureSpec) -> tuple[OptionalInputs, ...]:
    starts = np.cumsum([0] + [feature.width for feature in spec.features]).tolist()
    return tuple(
        _describe_inputs(feature, start)
        for feature, start in zip(spec.features, starts, strict=False)
        if feature.column in spec.optional_columns
    )


def fit_column_models(columns: Sequence[OptionalInputs], rows: FloatArray) -> list[ColumnModel]:
    """`rows` are one class of the reference. A column that few of them have gets no model."""
    is_required, models = np.ones((1, rows.shape[1]), np.float32), []
    for column in columns:
        column.get_block(is_required)[:] = 0
    for column in columns:
        is_missing = column.find_missing_rows(rows)
        if len(present := rows[~is_missing]) >= MIN_ROW_COUNT:
            fields = _fit_regression(column, column.get_block(present), present * is_required)
            models.append(ColumnModel(column, float(is_missing.mean()), *fields))
    return models


def impute_rows(
    rows: FloatArray, models: Sequence[ColumnModel], generator: np.random.Generator
) -> None:
    """Lower, in place, each column's expected share of missing values to that of its model."""
    for model in models:
        inputs, is_missing = model.inputs, model.inputs.find_missing_rows(rows)
        draws = is_missing.mean() * generator.random(len(rows))
        is_imputed = is_missing & (draws > model.missing_share)
        inputs.get_block(rows)[is_imputed] = model.draw_encodings(rows[is_imputed], generator)


def _describe_inputs(feature: Feature, start: int) -> OptionalInputs:
    encoding = [0.0] * feature.width
    if isinstance(feature, NumericFeature):
        encoding[-1] = float(feature.has_missing_indicator)
    elif 0 <= (index := feature.get_matcher().find_index("")) < len(feature.categories):
        encoding[bool(feature.quantity) + index] = 1.0
    return OptionalInputs(start, tuple(encoding), isinstance(feature, NumericFeature))


def _create_design(rows: FloatArray, predictor_inputs: list[int]) -> NDArray[np.float64]:
    return np.column_stack([rows[:, predictor_inputs], np.ones(len(rows))])


def _fit_regression(
    column: OptionalInputs, block: FloatArray, rows: FloatArray
) -> tuple[list[list[float]], list[int], list[list[float]], float]:
    """Return the last four fields of a `ColumnModel`. Each predictor needs `MIN_ROW_COUNT` rows."""
    encodings, indexes, counts = np.unique(block, axis=0, return_inverse=True, return_counts=True)
    frequent = np.flatnonzero(counts >= MIN_ROW_COUNT)
    if column.is_numeric and 2 * counts[frequent].sum() < len(block):
        frequent = frequent[:0]
    targets = indexes[:, None] == frequent if len(frequent) else block[:, :1]
    centered = rows - rows.mean(axis=0, dtype=np.float64)
    covariances = np.linalg.norm(targets.T @ centered, axis=0)
    order = np.argsort(-covariances / np.linalg.norm(centered, axis=0).clip(1), kind="stable")
    predictors = order[: min(MAX_PREDICTOR_COUNT, len(rows) // MIN_ROW_COUNT - 1)].tolist()
    design = _create_design(rows, predictors)
    coefficients = np.linalg.lstsq(design, targets, rcond=1e-3)[0]
    deviation = float(np.std(targets - design @ coefficients))
    return encodings[frequent].tolist(), predictors, coefficients.tolist(), deviation
