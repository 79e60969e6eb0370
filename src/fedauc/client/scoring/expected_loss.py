"""Alerts by money: a row's expected loss is its probability of fraud times its amount."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.client.model_file import ModelFileError, TrainedModel

MISSING_RATE_REASON = (
    "--amount-column needs --fraud-rate, the share of fraud in all of your traffic"
)


class ExpectedLoss:
    def __init__(self, model: TrainedModel, fraud_rate: float | None) -> None:
        """`fraud_rate` defaults to that of the model's adaptation."""
        self._model, adaptation = model, model.adaptation
        own_rate = adaptation.report.fraud_rate if adaptation else None
        if (fraud_rate := own_rate if fraud_rate is None else fraud_rate) is None:
            raise ModelFileError(MISSING_RATE_REASON)
        self.fraud_rate = fraud_rate
        self.thresholds = (
            adaptation.loss_thresholds if adaptation and fraud_rate == own_rate else []
        )

    def compute_losses(self, scores: FloatArray, amounts: NDArray[Any]) -> FloatArray:
        """A missing or negative amount counts as 0."""
        probabilities = self._model.get_calibration().compute_probabilities(scores, self.fraud_rate)
        with np.errstate(over="ignore"):
            return np.asarray(probabilities * np.fmax(amounts.astype(np.float32), 0))

    def get_threshold(self, false_positive_rate: float) -> float:
        if not self.thresholds:
            raise ModelFileError(
                f"the model has no thresholds by amount for the fraud rate {self.fraud_rate:g}; "
                "they depend on a bank's amounts, so fit them with `fedauc adapt --amount-column "
                f"COLUMN --fraud-rate {self.fraud_rate:g}`"
            )
        return self._model.get_threshold(false_positive_rate, self.thresholds)
