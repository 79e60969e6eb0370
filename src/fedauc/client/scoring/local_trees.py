"""Scores with the LightGBM trees of an adapted model.

Invariant: the trees read only bins, which are small integers. So no rounding can send a row into
another leaf in ONNX than here.
"""

import zlib
from importlib import import_module
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.client.model_file import LocalTrees, ModelFileError
from fedauc.data.features.spec import FeatureSpec
from fedauc.trees.bin_table import BinTable
from fedauc.trees.columns import Bins
from fedauc.trees.ensemble import Ensemble
from fedauc.trees.used_columns import find_column_features


def import_extra(name: str) -> Any:
    try:
        return import_module(name)
    except (ImportError, OSError) as error:  # LightGBM loads the system's OpenMP library.
        raise ModelFileError(f"local trees need fedauc[adapt]; install it ({error})") from error


class LocalScorer:
    def __init__(self, trees: LocalTrees, spec: FeatureSpec) -> None:
        lightgbm, ensemble = import_extra("lightgbm"), Ensemble(columns=trees.columns)
        try:
            ensemble.check_inputs(spec.input_width)
            self.booster = lightgbm.Booster(model_str=zlib.decompress(trees.booster).decode())
        except (ValueError, zlib.error, lightgbm.basic.LightGBMError) as error:
            raise ModelFileError(f"the model's local trees are invalid: {error}") from error
        self.shared_weight, self._bin_table = trees.shared_weight, BinTable(trees.columns)
        self._features = find_column_features(ensemble, spec)  # By column.

    def compute_scores(self, inputs: FloatArray, shared_scores: FloatArray) -> FloatArray:
        sums = self._sum_trees(self._bin_table.compute_bins(inputs))
        return (self.shared_weight * shared_scores.astype(np.float64) + sums).astype(np.float32)

    def add_effects(self, inputs: FloatArray, typical_inputs: FloatArray, effects: Any) -> None:
        """Add to `effects`, by row and feature, how far the typical value lowers the trees' sum."""
        bins, (typical_bins,) = map(self._bin_table.compute_bins, (inputs, typical_inputs[None]))
        sums = self._sum_trees(bins)
        for feature in np.unique(self._features[self.booster.feature_importance() > 0]):
            is_replaced = self._features == feature
            rows = np.flatnonzero((bins[:, is_replaced] != typical_bins[is_replaced]).any(axis=1))
            changed_bins = np.where(is_replaced, typical_bins, bins[rows])
            effects[rows, feature] += sums[rows] - self._sum_trees(changed_bins)

    def _sum_trees(self, bins: Bins) -> NDArray[np.float64]:
        if not len(bins):
            return np.empty(0)
        # Callers run batches in parallel, and OpenMP's threads do not survive a fork.
        return np.asarray(self.booster.predict(bins.astype(np.float32), num_threads=1))
