"""Turns a boosting version's rules into the ensemble that a job ends with."""

import numpy as np
from msgspec.structs import replace

from fedauc.algorithms.model import FloatArray
from fedauc.trees.columns import CategoryColumn
from fedauc.trees.ensemble import NETWORK_ALONE, Ensemble
from fedauc.trees.nodes import Nodes

# Of the boosted score; the network's score has the remainder. The validation rows are too few to
# select a better weight. See journal/decisions/one-stopping-rule.md.
BLEND_WEIGHT = 0.9


def blend_scores(
    boosted_scores: FloatArray, network_scores: FloatArray, weight: float = BLEND_WEIGHT
) -> FloatArray:
    """Return the scores of the finished ensemble."""
    return weight * boosted_scores + (1 - weight) * network_scores


def finish_ensemble(ensemble: Ensemble, weight: float = BLEND_WEIGHT) -> Ensemble:
    ensemble = remove_unused_columns(merge_equal_rules(ensemble))
    if not len(ensemble.values):
        return NETWORK_ALONE
    network_weight = weight * ensemble.network_weight + 1 - weight
    return Ensemble(network_weight, ensemble.columns, ensemble.nodes, weight * ensemble.values)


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
    keys = keys[np.arange(len(keys))[:, None], order]
    first_indexes: dict[bytes, int] = {}
    indexes = [first_indexes.setdefault(key.tobytes(), index) for index, key in enumerate(keys)]
    values = np.bincount(np.array(indexes, np.intp), ensemble.values, len(indexes))
    nodes, values = ensemble.nodes.select_nodes(values != 0), values[values != 0]
    return Ensemble(ensemble.network_weight, ensemble.columns, nodes, values.astype(np.float32))
