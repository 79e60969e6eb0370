"""The report rows of a job, as the inputs of an earlier model.

The inputs of the features that the job has too come from its chunks, which threads can decompress
at the same time. Only the other features are encoded again.
"""

from collections.abc import Sequence
from dataclasses import replace
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.client.model_file import TrainedModel
from fedauc.data.encoding.rows import Holdout
from fedauc.data.features.spec import Feature, FeatureSpec
from fedauc.training.holdout.chunks import Indexes, compute_chunk_row_count, decode_columns
from fedauc.trees.used_columns import list_used_columns


class ReportInputs:
    """A block is a slice of the report rows. Inputs of columns that the model omits stay 0."""

    def __init__(
        self,
        model: TrainedModel,
        holdout: Holdout,
        is_report: NDArray[np.bool_],
        chunks: Sequence[bytes],
    ) -> None:
        """`chunks` is empty, or all that `encode_table` gives for the report rows."""
        spec = model.feature_spec
        names = list_used_columns(model.model_settings, spec, model.weights, model.decode_rules())
        used = [item for item in spec.features if not names or item.column in names]
        stored = set(holdout.spec.features if chunks else ())
        copied, encoded = [f for f in used if f in stored], [f for f in used if f not in stored]
        self._input_width, self._chunks = spec.input_width, chunks if copied else ()
        self._chunk_row_count = compute_chunk_row_count(holdout.spec.input_width)
        self._rows, self._labels = np.flatnonzero(is_report), holdout.labels[is_report]
        self._source_inputs = _list_inputs(holdout.spec, copied)
        self._copied_inputs = _list_inputs(spec, copied)
        self._encoded_inputs, self._table = _list_inputs(spec, encoded), None
        if encoded:
            encoded_spec = FeatureSpec(tuple(encoded))
            batches = [item.select_columns(encoded_spec.column_names) for item in holdout.batches]
            self._table = replace(holdout, spec=encoded_spec, batches=batches)

    def encode_block(self, block: slice) -> FloatArray:
        """Return the inputs that no chunk has. Call this from one thread: its calls are short."""
        rows = self._rows[block]
        return self._table.encode_rows(rows) if self._table else np.empty((len(rows), 0), "float32")

    def complete_block(self, block: slice, encoded: FloatArray) -> FloatArray:
        """Return all inputs in column-major order. `encoded` is from `encode_block`."""
        inputs, size = (
            np.zeros((self._input_width, len(encoded)), np.float32),
            self._chunk_row_count,
        )
        inputs[self._encoded_inputs] = encoded.T
        for index in range(block.start // size, min(-(-block.stop // size), len(self._chunks))):
            start = index * size - block.start  # Of the chunk, in the block.
            # A chunk stores its positive rows first.
            order = np.argsort(~self._labels[index * size :][:size], kind="stable").argsort()
            order, start = order[max(-start, 0) : len(encoded) - start], max(start, 0)
            columns = decode_columns(self._chunks[index]).take(self._source_inputs, axis=0)
            inputs[self._copied_inputs, start : start + len(order)] = columns.take(order, axis=1)
        return inputs.T


def _list_inputs(spec: FeatureSpec, features: Sequence[Feature]) -> Indexes:
    offsets = accumulate((feature.width for feature in spec.features), initial=0)
    starts = dict(zip(spec.column_names, offsets, strict=False))
    indexes = [starts[item.column] + index for item in features for index in range(item.width)]
    return np.array(indexes, np.intp)
