"""The held-out table: its stored chunks, its unlabelled probe rows and its evaluation.

This is the only training module that reads held-out labels. `select_probe_rows` does not take them.
"""

import struct
from collections.abc import Sequence

import numpy as np
import zstandard
from numpy.typing import NDArray

from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.algorithms.model import FloatArray, Model
from fedauc.training.interface import TrainingError

FORMAT_VERSION = 1
CHUNK_ROW_COUNT = 4096
MAX_CHUNK_BYTES = 4_000_000
PROBE_ROW_COUNT = 512
_CHUNK_HEADER = struct.Struct("<III")  # Format version, positive row count, input width.
_SHARD_HEADER = struct.Struct("<I")  # Positive score count.


def encode_holdout_chunks(features: FloatArray, labels: NDArray[np.generic]) -> list[bytes]:
    """Return chunks that decode independently. A chunk stores its positive rows first."""
    input_width = features.shape[1]
    chunk_row_count = max(1, min(CHUNK_ROW_COUNT, MAX_CHUNK_BYTES // (4 * input_width)))
    compressor = zstandard.ZstdCompressor(level=1)
    chunks = []
    for start in range(0, len(features), chunk_row_count):
        rows = features[start : start + chunk_row_count]
        is_positive = labels[start : start + chunk_row_count].astype(bool)
        ordered = np.concatenate([rows[is_positive], rows[~is_positive]], dtype=np.float32)
        header = _CHUNK_HEADER.pack(FORMAT_VERSION, is_positive.sum(), input_width)
        chunks.append(header + compressor.compress(ordered.tobytes()))
    return chunks


def select_probe_rows(features: FloatArray) -> bytes:
    """Return a fixed sample of rows, on which the coordinator measures score drift."""
    row_count = min(PROBE_ROW_COUNT, len(features))
    indexes = np.random.default_rng(0).choice(len(features), row_count, replace=False)
    return features[indexes].astype(np.float32).tobytes()


class HoldoutEvaluator:
    def __init__(self, model: Model, input_width: int, chunks: Sequence[bytes]) -> None:
        self._model = model
        positive: list[FloatArray] = []
        negative: list[FloatArray] = []
        for chunk in chunks:
            format_version, positive_count, chunk_width = _CHUNK_HEADER.unpack_from(chunk)
            if (format_version, chunk_width) != (FORMAT_VERSION, input_width):
                raise TrainingError(
                    f"a held-out chunk has format {format_version} and {chunk_width} columns; "
                    f"expected format {FORMAT_VERSION} and {input_width} columns"
                )
            data = zstandard.decompress(chunk[_CHUNK_HEADER.size :])
            rows = np.frombuffer(data, np.float32).reshape(-1, input_width)
            positive.append(rows[:positive_count])
            negative.append(rows[positive_count:])
        self._positive_count = sum(map(len, positive))
        self._rows = np.concatenate([np.empty((0, input_width), np.float32), *positive, *negative])

    def score_holdout(self, weights: bytes) -> bytes:
        scores = self._model.compute_scores(np.frombuffer(weights, np.float32), self._rows)
        return _SHARD_HEADER.pack(self._positive_count) + scores.tobytes()


def compute_holdout_metrics(shard_scores: Sequence[bytes]) -> Metrics:
    positive_parts, negative_parts = [], []
    for shard in shard_scores:
        (positive_count,) = _SHARD_HEADER.unpack_from(shard)
        scores = np.frombuffer(shard, np.float32, offset=_SHARD_HEADER.size)
        if not np.isfinite(scores).all():
            raise TrainingError("the model gives a held-out row a score that is not finite")
        positive_parts.append(scores[:positive_count])
        negative_parts.append(scores[positive_count:])
    positive, negative = np.concatenate(positive_parts), np.concatenate(negative_parts)
    if not len(positive) or not len(negative):
        raise TrainingError(
            f"the held-out table has {len(positive)} rows with label 1 and {len(negative)} with "
            "label 0; AUC requires both"
        )
    return compute_metrics(positive, negative)
