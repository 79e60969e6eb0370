"""Finds the columns on which a model's score can depend."""

import numpy as np

from fedauc.algorithms import factory
from fedauc.algorithms.model import ModelSettings
from fedauc.data.features.spec import FeatureSpec
from fedauc.trees.ensemble import Ensemble


def list_used_columns(
    settings: ModelSettings, spec: FeatureSpec, weights: bytes, ensemble: Ensemble | None
) -> list[str]:
    """Rules can test a column that the network omits."""
    names = set(factory.list_used_columns(settings, spec, weights))
    if ensemble:
        indexes = find_column_features(ensemble, spec)[ensemble.nodes.columns]
        names.update(spec.features[index].column for index in np.unique(indexes))
    return [name for name in spec.column_names if name in names]


def find_column_features(ensemble: Ensemble, spec: FeatureSpec) -> np.ndarray:
    """Return the index of the feature that each column reads."""
    starts = np.cumsum([0, *(feature.width for feature in spec.features)])
    return starts[1:].searchsorted([column.min_input_width for column in ensemble.columns])
