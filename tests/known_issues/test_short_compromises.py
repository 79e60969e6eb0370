"""See journal/bugs/trees/short-window-loses-fraud-rates.md."""

from itertools import islice

import numpy as np
import pytest

from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from fedauc.trees.columns import list_plain_inputs
from fedauc.trees.selection import finish_ensemble
from testing.boosting import run_boosting

MERCHANT_COUNT, ROW_COUNT, STEP_ROW_COUNT = 4000, 10_000, 1000


def draw_rows(generator, first_merchant=None):
    """Half of the fraud rows are at 200 merchants from `first_merchant`, with larger amounts."""
    amounts = generator.normal(size=ROW_COUNT)
    merchants = generator.integers(MERCHANT_COUNT, size=ROW_COUNT)
    if first_merchant is not None:
        amounts[::2] += 1.5
        merchants[::2] = first_merchant + merchants[::2] % 200
    return np.float32(np.c_[amounts, merchants * LOOKUP_INPUT_UNIT])


def measure_auc(seed, has_lookup_weights):
    """The step rows have 30% of the members' compromised merchants, and the test rows none."""
    generator, features = np.random.default_rng(seed), list_plain_inputs(2, [(1, MERCHANT_COUNT)])
    class_rows, test_rows = ([draw_rows(generator, i), draw_rows(generator)] for i in (0, 400))
    class_rows[0][:STEP_ROW_COUNT] = draw_rows(generator, 140)[:STEP_ROW_COUNT]
    scores = np.zeros((2, ROW_COUNT), np.float32)
    options = {"step_row_count": STEP_ROW_COUNT, "has_lookup_weights": has_lookup_weights}
    *_, last = islice(run_boosting(features, class_rows, scores, **options), 15)
    ensemble = finish_ensemble(last.ensemble)
    return compute_metrics(*map(ensemble.compute_scores, test_rows, scores)).auc


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like a short window")
def test_fraud_rates_of_ended_compromises_cost_no_auc():
    """Beside lookup weights, the rules drop such rates."""
    losses = [measure_auc(seed, True) - measure_auc(seed, False) for seed in range(4)]
    assert np.mean(losses) < 0.002
