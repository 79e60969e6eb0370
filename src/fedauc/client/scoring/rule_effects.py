"""How far the rules' sum falls when one feature alone takes its typical value.

Invariant: an effect equals the difference of two calls of `Ensemble.compute_scores`. Only a rule
whose conditions fail for at most one feature can change, so all features cost a few such calls.
Importing Numba is slow, so callers import this module on first use.
"""

from typing import Any

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.data.features.spec import FeatureSpec
from fedauc.trees.bin_table import BinTable
from fedauc.trees.ensemble import Ensemble
from fedauc.trees.kernels import ALL_BITS, BLOCK_NODE_COUNT, ONE, compile_loop
from fedauc.trees.used_columns import find_column_features


class RuleEffects:
    def __init__(self, ensemble: Ensemble, spec: FeatureSpec, typical_inputs: FloatArray) -> None:
        table = ensemble.nodes.match_table
        self._bin_table = BinTable([ensemble.columns[index] for index in table.columns])
        self._features = find_column_features(ensemble, spec)[table.columns]
        self._words, self._values = table.words, ensemble.values
        bins = self._bin_table.compute_bins(typical_inputs[None])[0]
        self._typical_words = np.full((len(spec.features), len(table.words), 4), ALL_BITS)
        column_words = table.words[:, np.arange(len(bins)), bins].swapaxes(0, 1)
        np.bitwise_and.at(self._typical_words, self._features, column_words)

    def compute_effects(self, inputs: FloatArray) -> NDArray[np.float64]:
        """Return [len(inputs), feature_count]."""
        effects = np.zeros((len(inputs), len(self._typical_words)))
        bins = self._bin_table.compute_bins(inputs)
        _add_effects(effects, bins, self._features, self._words, self._typical_words, self._values)
        return effects


@compile_loop
def _add_effects(
    effects: Any, bins: Any, features: Any, words: Any, typical_words: Any, values: Any
) -> None:
    feature_count = effects.shape[1]
    admitted = np.empty(feature_count, np.uint64)  # Each word has one bit per rule.
    for block in range(len(words)):
        for row in range(len(bins)):
            for word in range(4):
                admitted[:] = ALL_BITS
                for column in range(len(features)):
                    admitted[features[column]] &= words[block, column, bins[row, column], word]
                matches = near_matches = ALL_BITS  # At most one feature fails a near match.
                for feature in range(feature_count):
                    near_matches = (near_matches & admitted[feature]) | matches
                    matches &= admitted[feature]
                for feature in range(feature_count):
                    new_matches = matches | (near_matches & ~admitted[feature])
                    changed = matches ^ (new_matches & typical_words[feature, block, word])
                    while changed:
                        bit: Any = trailing_zeros(changed)  # type: ignore[call-arg]
                        value = values[BLOCK_NODE_COUNT * block + 64 * word + np.int64(bit)]
                        is_lost = matches >> np.uint64(bit) & ONE
                        effects[row, feature] += value if is_lost else -value
                        changed &= changed - ONE
