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
from fedauc.client.used_columns import find_column_features
from fedauc.data.spec import FeatureSpec
from fedauc.trees.columns import NETWORK_SCORE, NumericColumn, compute_bins
from fedauc.trees.ensemble import Ensemble
from fedauc.trees.kernels import ALL_BITS, BLOCK_NODE_COUNT, ONE, compile_loop


class RuleEffects:
    def __init__(self, ensemble: Ensemble, spec: FeatureSpec, typical_inputs: FloatArray) -> None:
        self._ensemble, self._table = ensemble, ensemble.nodes.match_table
        columns = [ensemble.columns[index] for index in self._table.columns]
        self._features = find_column_features(ensemble, spec)[self._table.columns]
        self._score_edges = {
            index: column.get_edges()
            for index, column in enumerate(columns)
            if isinstance(column, NumericColumn) and column.input_index == NETWORK_SCORE
        }
        bins = compute_bins(columns, typical_inputs[None], np.zeros(1, np.float32))[0]
        words = self._table.words
        self._typical_words = np.full((len(spec.features) + 1, len(words), 4), ALL_BITS)
        own_words = words[:, np.arange(len(columns)), bins].swapaxes(0, 1)
        np.bitwise_and.at(self._typical_words, self._features, own_words)

    def compute_effects(
        self, inputs: FloatArray, network_scores: FloatArray, network_effects: FloatArray
    ) -> NDArray[np.float64]:
        """The result and `network_effects` are [len(inputs), feature_count]."""
        bins = compute_bins(self._ensemble.columns, inputs, network_scores)
        changed_scores = network_scores[:, None] - network_effects
        score_bins = np.empty((*changed_scores.shape, len(self._score_edges)), np.uint8)
        for index, edges in enumerate(self._score_edges.values()):
            score_bins[..., index] = edges.searchsorted(changed_scores)
        effects = np.zeros(network_effects.shape)
        _add_effects(
            effects,
            np.ascontiguousarray(bins[:, self._table.columns]),
            score_bins,
            np.array(list(self._score_edges), np.intp),
            self._features,
            self._table.words,
            self._typical_words,
            self._ensemble.values,
        )
        return effects


@compile_loop
def _add_effects(
    effects: Any,
    bins: Any,
    score_bins: Any,
    score_columns: Any,
    features: Any,
    words: Any,
    typical_words: Any,
    values: Any,
) -> None:
    feature_count = effects.shape[1]
    admitted = np.empty(feature_count + 1, np.uint64)  # The last entry is for the network's score.
    for block in range(len(words)):
        for row in range(len(bins)):
            for word in range(4):
                admitted[:] = ALL_BITS
                for column in range(len(features)):
                    admitted[features[column]] &= words[block, column, bins[row, column], word]
                no_failure = at_most_one_failure = ALL_BITS
                for feature in range(feature_count):
                    at_most_one_failure = (at_most_one_failure & admitted[feature]) | no_failure
                    no_failure &= admitted[feature]
                old, start = no_failure & admitted[-1], BLOCK_NODE_COUNT * block + 64 * word
                for feature in range(feature_count):
                    new = no_failure | (at_most_one_failure & ~admitted[feature])
                    new &= typical_words[feature, block, word]
                    for index, column in enumerate(score_columns):
                        new &= words[block, column, score_bins[row, feature, index], word]
                    changed = old ^ new
                    while changed:
                        bit: Any = trailing_zeros(changed)  # type: ignore[call-arg]
                        value = values[start + np.int64(bit)]
                        effects[row, feature] += value if old >> np.uint64(bit) & ONE else -value
                        changed &= changed - ONE
