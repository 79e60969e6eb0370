import numpy as np
import pytest

from fedauc.algorithms.comparison import compare_auc
from fedauc.trees.columns import NumericColumn
from fedauc.trees.ensemble import Ensemble
from fedauc.trees.nodes import Nodes, pack_masks
from fedauc.trees.selection import finish_ensemble

RULE = Ensemble(
    1.0,
    (NumericColumn(0, -1, np.float32([0]).tobytes()),),
    Nodes.from_depths(np.array([1]), np.array([0]), pack_masks(np.arange(256) == 1)),
    np.float32([0.3]),
)


def select_weight(seed):
    """Return the validation gain of a true rule in standard errors, and its selected weight."""
    generator, classes = np.random.default_rng(seed), ((75, 1), (3000, 0))
    rows = [np.float32(generator.normal(0.25 * mean, 1, (count, 1))) for count, mean in classes]
    scores = [np.float32(generator.normal(mean, 1, count)) for count, mean in classes]
    boosted = map(RULE.compute_scores, rows, scores)
    gain = compare_auc(
        scores, [0.7 * old + 0.3 * new for old, new in zip(scores, boosted, strict=True)]
    )
    values = finish_ensemble(RULE, rows, scores, has_proven_gain=False).values
    return gain.value / gain.standard_error, values.sum() / RULE.values[0]


@pytest.mark.parametrize(
    ("low", "high", "weight"), [(-np.inf, 1, 0), (1, 1.5, 0.3), (1.5, 2, 0.6), (2, np.inf, 0.9)]
)
def test_weight_of_unproven_rules_follows_the_significance_of_their_gain(low, high, weight):
    weights = [actual for gain, actual in map(select_weight, range(60)) if low < gain <= high]
    assert len(weights) > 3 and weights == pytest.approx([weight] * len(weights))
