"""Selects the ensemble that a job ends with.

Invariant: the validation rows only choose among a few blends of the ensemble and the network.
"""

from collections.abc import Sequence

import numpy as np

from fedauc.algorithms.metrics import compute_metrics
from fedauc.algorithms.model import FloatArray
from fedauc.trees.ensemble import NETWORK_ALONE, Ensemble

BLEND_WEIGHTS = 1.0, 0.75, 0.5, 0.0  # Of the boosted score; the network's has the remainder.
UNVALIDATED_WEIGHT = 0.75


def finish_ensemble(
    ensemble: Ensemble,
    class_rows: Sequence[FloatArray] | None,
    class_scores: Sequence[FloatArray] | None,
) -> Ensemble:
    """`class_rows` are the validation rows, and `class_scores` the network's scores of them."""
    ensemble, weight = merge_equal_rules(ensemble), UNVALIDATED_WEIGHT
    if class_rows is not None and class_scores is not None:
        boosted = list(map(ensemble.compute_scores, class_rows, class_scores))

        def compute_auc(weight: float) -> float:
            pairs = zip(boosted, class_scores, strict=True)
            fraud, legitimate = (weight * new + (1 - weight) * old for new, old in pairs)
            return compute_metrics(fraud, legitimate).auc

        weight = max(BLEND_WEIGHTS, key=compute_auc)
    if not weight or not len(ensemble.values):
        return NETWORK_ALONE
    network_weight = weight * ensemble.network_weight + 1 - weight
    return Ensemble(network_weight, ensemble.columns, ensemble.nodes, weight * ensemble.values)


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
