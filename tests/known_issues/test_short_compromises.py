"""See journal/bugs/trees/short-window-loses-fraud-rates.md."""

from itertools import islice

import numpy as np
import pytest

from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from fedauc.trees.columns import list_plain_inputs
from fedauc.trees.selection import finish_ensemble
from testing.boosting import run_boosting

MERCHANT_COUNT, ROW_COUNT, STEP_ROW_COUNT = 4000, 20_000, 1000


def draw_rows(generator, first_merchant=None):
    """Half of the fraud rows are at 200 merchants from `first_merchant`, with larger amounts."""
    amounts = generator.normal(size=ROW_COUNT)
    merchants = generator.integers(MERCHANT_COUNT, size=ROW_COUNT)
    if first_merchant is not None:
        amounts[::2] += 1.5
        merchants[::2] = first_merchant + merchants[::2] % 200
    return np.float32(np.c_[amounts, merchants * LOOKUP_INPUT_UNIT])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like a short window")
def test_fraud_rates_of_ended_compromises_cost_no_auc():
    """The step rows have 30% of the members' compromised merchants, and the test rows none."""
    generator, features = np.random.default_rng(0), list_plain_inputs(2, [(1, MERCHANT_COUNT)])
    class_rows, test_rows = ([draw_rows(generator, i), draw_rows(generator)] for i in (0, 400))
    class_rows[0][:STEP_ROW_COUNT] = draw_rows(generator, 140)[:STEP_ROW_COUNT]
    scores, aucs = np.zeros((2, ROW_COUNT), np.float32), []
    for has_lookup_weights in True, False:  # With them, the rules drop such rates.
        options = {"step_row_count": STEP_ROW_COUNT, "has_lookup_weights": has_lookup_weights}
        *_, last = islice(run_boosting(features, class_rows, scores, **options), 15)
        ensemble = finish_ensemble(last.ensemble, None, None)
        aucs.append(compute_metrics(*map(ensemble.compute_scores, test_rows, scores)).auc)
    assert aucs[1] > aucs[0] - 0.002
