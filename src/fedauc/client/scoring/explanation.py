"""Names the columns that raise each row's score the most.

A column's effect is the fall of the score when that column alone takes its typical held-out value:
the median, or the most frequent category. Effects do not add up, because columns interact.
"""

import numpy as np
import pyarrow as pa

from fedauc.algorithms.model import FloatArray
from fedauc.client.scoring.prediction_input import PredictionInput
from fedauc.client.scoring.scorer import Scorer
from fedauc.data.encoding.inputs import Encoder, encode_value_indexes
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec, normalize_column_name


class Explainer:
    def __init__(self, scorer: Scorer, reason_count: int) -> None:
        features = scorer.spec.features
        self._reason_count = min(reason_count, len(features))
        self._column_names = pa.array(scorer.spec.column_names)
        self._compute_effects = scorer.create_effects(
            _encode_typical_row(scorer.spec, scorer.encoder)
        )

    def compute_reasons(self, inputs: FloatArray) -> dict[str, pa.Array]:
        """Return `reason_<n>` and `reason_<n>_effect`, which are null unless the effect is > 0."""
        effects = self._compute_effects(inputs)
        columns = {}
        ranking = np.argsort(-effects, axis=1, kind="stable")[:, : self._reason_count]
        for rank, indexes in enumerate(ranking.T, start=1):
            effect = effects[np.arange(len(effects)), indexes]
            columns[f"reason_{rank}"] = self._column_names.take(pa.array(indexes, mask=effect <= 0))
            columns[f"reason_{rank}_effect"] = pa.array(effect, mask=effect <= 0)
        return columns


def _encode_typical_row(spec: FeatureSpec, encoder: Encoder) -> FloatArray:
    if spec.statistics is None:  # Model format 1. Zeros encode a central number, or no category.
        return np.zeros(spec.input_width, np.float32)
    columns = spec.statistics.columns
    row = {name: [columns[normalize_column_name(name)].typical_value] for name in spec.column_names}
    source = PredictionInput(pa.table(row), spec)
    (inputs,) = map(encoder.encode_batch, source.read_batches())
    offsets = np.cumsum([feature.width for feature in spec.features])[:-1]
    for feature, block in zip(spec.features, np.split(inputs.T, offsets), strict=True):
        if isinstance(feature, CategoricalFeature) and isinstance(row[feature.column][0], float):
            block[:] = 0  # A hidden code's number is unknown, so its quantity is the median.
            indexes = np.array(row[feature.column], np.intp)
            value_count = len(feature.get_matcher().values)
            # Release 0.5.0 may have stored the index for a multiple of `bucket_count`.
            buckets = (indexes - value_count) % max(feature.bucket_count, 1)
            encode_value_indexes(np.minimum(indexes, value_count + buckets), feature, block)
    return inputs.ravel()
