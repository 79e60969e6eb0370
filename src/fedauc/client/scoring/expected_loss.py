"""Alerts by money: a row's expected loss is its probability of fraud times its amount."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.client.model_file import ModelFileError, TrainedModel
from fedauc.data.features.spec import normalize_column_name

MISSING_RATE_REASON = (
    "--amount-column needs --fraud-rate, the share of fraud in all of your traffic"
)


class ExpectedLoss:
    def __init__(self, model: TrainedModel, column: str, fraud_rate: float | None) -> None:
        """`fraud_rate` defaults to that of the model's adaptation."""
        own_column, own_rate, thresholds = "", None, []
        if adaptation := model.adaptation:
            own_column, own_rate = (
                adaptation.report.amount_column or "",
                adaptation.report.fraud_rate,
            )
            thresholds = adaptation.loss_thresholds
        if (fraud_rate := own_rate if fraud_rate is None else fraud_rate) is None:
            raise ModelFileError(MISSING_RATE_REASON)
        self._model, self._column, self.fraud_rate = model, column, fraud_rate
        is_own_column = normalize_column_name(column) == normalize_column_name(own_column)
        self.thresholds = thresholds if is_own_column and fraud_rate == own_rate else []

    def compute_losses(self, scores: FloatArray, amounts: NDArray[Any]) -> FloatArray:
        """A missing or negative amount counts as 0."""
        probabilities = self._model.get_calibration().compute_probabilities(scores, self.fraud_rate)
        with np.errstate(over="ignore"):
            return np.asarray(probabilities * np.fmax(amounts.astype(np.float32), 0))

    def get_threshold(self, false_positive_rate: float) -> float:
        if not self.thresholds:
            raise ModelFileError(
                "the model has no thresholds for these amounts and this fraud rate; fit them with "
                f"`fedauc adapt --amount-column {self._column} --fraud-rate {self.fraud_rate:g}`"
            )
        return self._model.get_threshold(false_positive_rate, self.thresholds)
