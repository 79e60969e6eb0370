"""See journal/bugs/training/oversized-batches.md."""

from itertools import islice

import numpy as np
import pytest

from fedauc.screening.admission import compute_class_weights
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.support import create_consortium

ROUNDING_TOLERANCE = 0.001  # Of a class. Two units of `TOTAL_BASE_WEIGHT`.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each batch may gain 0.01 of a class")
def test_oversized_batch_has_at_most_the_share_of_its_weight(monkeypatch):
    """Only member 0 has ceilings. Each other member has 30 fraud rows, and a weight of 0.2."""
    row_counts = [(20, 200)] + [(30, 200)] * 100
    monkeypatch.setattr("testing.in_process.compute_row_ceilings", {(20, 200): (20, 200)}.get)
    ceilings = np.array([row_counts[0]] + [(np.nan, np.nan)] * 100)
    weights = compute_class_weights(np.array(row_counts), ceilings)[:, 0]
    for result in islice(run_rounds(create_consortium(row_counts), TrainingSettings()), 3):
        shares = result.trace.opened.aggregate.coefficients[:, 0]
        assert (shares - weights / weights.sum())[1:].max() <= ROUNDING_TOLERANCE
