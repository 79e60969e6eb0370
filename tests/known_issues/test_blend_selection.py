"""The validation rows' sampling error can lower the weight of proven rules."""

import numpy as np
import pytest
from scipy.special import logit, ndtr

from fedauc.trees.columns import NumericColumn
from fedauc.trees.ensemble import Ensemble
from fedauc.trees.nodes import Nodes, pack_masks
from fedauc.trees.selection import DEFAULT_WEIGHT, finish_ensemble

FRAUD_MEAN = 0.25
LOG_ODDS_RATIO = logit(ndtr(FRAUD_MEAN))  # Of a positive value, so the best weight is 1.
RULE = Ensemble(
    1.0,
    (NumericColumn(0, -1, np.float32([0]).tobytes()),),
    Nodes.from_depths(np.array([1]), np.array([0]), pack_masks(np.arange(256) == 1)),
    np.float32([LOG_ODDS_RATIO]),
)


def select_weight(seed):
    generator, classes = np.random.default_rng(seed), ((500, 1), (3000, 0))
    rows = [np.float32(generator.normal(FRAUD_MEAN * y, 1, (count, 1))) for count, y in classes]
    scores = [np.float32(generator.normal(y, 1, count)) for count, y in classes]
    return finish_ensemble(RULE, rows, scores, has_proven_gain=True).values.sum() / LOG_ODDS_RATIO


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one standard error selects a blend")
def test_proven_rule_with_the_best_value_keeps_the_default_weight():
    weights = [weight for weight in map(select_weight, range(300)) if weight]
    assert weights == pytest.approx([DEFAULT_WEIGHT] * len(weights), abs=0.01)
