"""Selects the ensemble that a job ends with.

Invariant: a job keeps its rules only if they raise the validation AUC. The validation rows are few,
so they replace the default blend with the network only by one that is a standard error better.
Unless the members' rows have proven a gain, that blend needs a significant gain, and a less
certain one gives the rules a smaller weight.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from fedauc.algorithms.comparison import ClassScores, compare_auc
from fedauc.algorithms.model import FloatArray
from fedauc.trees.columns import CategoryColumn
from fedauc.trees.ensemble import NETWORK_ALONE, Ensemble
from fedauc.trees.nodes import Nodes

# Weights of the boosted score; the network's score has the remainder.
DEFAULT_WEIGHT, OTHER_WEIGHTS = 0.9, (0.6, 0.3)
MIN_GAIN_IN_STANDARD_ERRORS = 1.0
# The gain at the smallest weight, where chance rules hide it least, that each weight needs. They
# cost the square of the weight, and true rules gain in proportion to it.
SIGNIFICANT_STANDARD_ERRORS, OTHER_STANDARD_ERRORS = 2.0, (1.5, 1.0)


def finish_ensemble(
    ensemble: Ensemble,
    class_rows: Sequence[FloatArray] | None,
    class_scores: Sequence[FloatArray] | None,
    has_proven_gain: bool = True,
    cost_ratio: float = 1.0,
) -> Ensemble:
    """`class_rows` are the validation rows, and `class_scores` the network's scores of them.

    `cost_ratio` has shortened the network stage, so it also divides the network's default share.
    """
    ensemble = remove_unused_columns(merge_equal_rules(ensemble))
    weight = DEFAULT_WEIGHT + (1 - DEFAULT_WEIGHT) * (1 - 1 / cost_ratio)
    if class_rows is not None and class_scores is not None:
        boosted = list(map(ensemble.compute_scores, class_rows, class_scores))
        weight = _select_weight(boosted, class_scores, has_proven_gain, weight)
    if not weight or not len(ensemble.values):
        return NETWORK_ALONE
    network_weight = weight * ensemble.network_weight + 1 - weight
    return Ensemble(network_weight, ensemble.columns, ensemble.nodes, weight * ensemble.values)


def _select_weight(
    boosted: Sequence[FloatArray],
    network: Sequence[FloatArray],
    has_proven_gain: bool,
    default_weight: float,
) -> float:
    def blend_scores(weight: float) -> ClassScores:
        pairs = zip(boosted, network, strict=True)
        fraud, legitimate = (weight * new + (1 - weight) * old for new, old in pairs)
        return fraud, legitimate

    if not has_proven_gain:
        gain = compare_auc(blend_scores(0), blend_scores(min(OTHER_WEIGHTS)))
        if gain.value <= SIGNIFICANT_STANDARD_ERRORS * gain.standard_error:
            limits = zip(OTHER_WEIGHTS, OTHER_STANDARD_ERRORS, strict=True)
            weight = next((w for w, count in limits if gain.value > count * gain.standard_error), 0)
            return weight if compare_auc(blend_scores(0), blend_scores(weight)).value > 0 else 0
    gains = {default_weight: 0.0}
    for weight in OTHER_WEIGHTS:
        gain = compare_auc(blend_scores(default_weight), blend_scores(weight))
        gains[weight] = gain.value - MIN_GAIN_IN_STANDARD_ERRORS * gain.standard_error
    weight = max(gains, key=gains.__getitem__)
    return weight if compare_auc(blend_scores(0), blend_scores(weight)).value > 0 else 0


def remove_unused_columns(ensemble: Ensemble) -> Ensemble:
    """Also remove the folds' bins, which only training reads."""
    used, indexes = np.unique(ensemble.nodes.columns, return_inverse=True)
    columns = tuple(
        replace(column, fold_bins=b"") if isinstance(column, CategoryColumn) else column
        for column in map(ensemble.columns.__getitem__, used.tolist())
    )
    nodes = Nodes(ensemble.nodes.starts, indexes.astype(np.int16), ensemble.nodes.masks)
    return Ensemble(ensemble.network_weight, columns, nodes, ensemble.values)


def merge_equal_rules(ensemble: Ensemble) -> Ensemble:
    columns, masks = ensemble.nodes.pad_conditions()
    order = columns.argsort(axis=1)
    keys = np.concatenate([columns[..., None].view(np.uint8), masks], axis=2)
    keys = np.take_along_axis(keys, order[..., None], axis=1)
    first_indexes: dict[bytes, int] = {}
    indexes = [first_indexes.setdefault(key.tobytes(), index) for index, key in enumerate(keys)]
    values = np.bincount(np.array(indexes, np.intp), ensemble.values, len(indexes))
    nodes, values = ensemble.nodes.select_nodes(values != 0), values[values != 0]
    return Ensemble(ensemble.network_weight, ensemble.columns, nodes, values.astype(np.float32))
