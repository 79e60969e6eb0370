"""The validation rows' sampling error must not choose a job's final rules or their weight."""

import numpy as np
import pytest
from scipy.special import logit, ndtr

from fedauc.training.leader.selection import Selection, compute_ranks
from fedauc.trees.columns import NumericColumn
from fedauc.trees.ensemble import Ensemble
from fedauc.trees.nodes import Nodes, pack_masks
from fedauc.trees.selection import BLEND_WEIGHT, blend_scores, finish_ensemble

FRAUD_MEAN = 0.25
LOG_ODDS_RATIO = logit(ndtr(FRAUD_MEAN))  # Of a positive value, so the best weight is 1.


def create_rule(weight, network_weight=1.0):
    return Ensemble(
        network_weight,
        (NumericColumn(0, -1, np.float32([0]).tobytes()),),
        Nodes.from_depths(np.array([1]), np.array([0]), pack_masks(np.arange(256) == 1)),
        np.float32([weight * LOG_ODDS_RATIO]),
    )


def draw_validation_rows(seed):
    generator, classes = np.random.default_rng(seed), ((500, 1), (3000, 0))
    rows = [np.float32(generator.normal(FRAUD_MEAN * y, 1, (count, 1))) for count, y in classes]
    return rows, [np.float32(generator.normal(y, 1, count)) for count, y in classes]


def select_weight(seed):
    """Each version has a tenth more of the rule's best value."""
    rows, scores = draw_validation_rows(seed)
    selection = Selection(0, compute_ranks(*scores).tobytes(), len(scores[1]))
    for version in range(1, 11):
        rule = finish_ensemble(create_rule(version / 10))
        selection.record_version(version, compute_ranks(*map(rule.compute_scores, rows, scores)))
    return finish_ensemble(create_rule(selection.version / 10)).values.sum() / LOG_ODDS_RATIO


def test_true_rule_keeps_nearly_its_whole_weight():
    """A search over blend weights gave it 0.6 in four of these samples."""
    weights = np.array(list(map(select_weight, range(300))))
    assert weights.min() > BLEND_WEIGHT - 0.1


def test_validated_scores_are_those_of_the_finished_ensemble():
    (rows, _), (scores, _) = draw_validation_rows(0)
    rule = create_rule(1, network_weight=0.75)
    expected = finish_ensemble(rule).compute_scores(rows, scores)
    actual = blend_scores(rule.compute_scores(rows, scores), scores)
    assert actual == pytest.approx(expected, abs=1e-5)
