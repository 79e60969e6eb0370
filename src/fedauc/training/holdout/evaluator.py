"""Scores the report rows. No other module decodes them, and the trainer never sees the result."""

from collections.abc import Sequence
from itertools import chain

import msgspec
import numpy as np

from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.algorithms.model import FloatArray, Model, compute_precise_scores
from fedauc.algorithms.parallel import map_in_parallel
from fedauc.training.contract.incremental_scores import IncrementalScores, get_network_weights
from fedauc.training.contract.increments import Increments
from fedauc.training.contract.interface import TrainingError
from fedauc.training.holdout.chunks import Part, decode_part, get_chunk_index, get_chunk_part


class HoldoutEvaluator:
    def __init__(self, model: Model, input_width: int, chunks: Sequence[bytes]) -> None:
        self._model = model
        self._chunks = {  # Column-major, as the default model reads them.
            get_chunk_index(chunk): [
                np.asfortranarray(rows) for rows in decode_part([chunk], Part.REPORT, input_width)
            ]
            for chunk in chunks
            if get_chunk_part(chunk) == Part.REPORT
        }
        self._boosted: IncrementalScores | None = None

    def score_holdout(self, weights: bytes) -> bytes:
        vector = np.frombuffer(weights, np.float32)

        def score_chunk(index: int) -> list[object]:
            scores = (
                compute_precise_scores(self._model, vector, rows) for rows in self._chunks[index]
            )
            return [index, *(values.tobytes() for values in scores)]

        return msgspec.msgpack.encode(map_in_parallel(score_chunk, list(self._chunks)))

    def score_increments(self, increments: Increments, increment_count: int) -> bytes:
        if len(increments) < increment_count:
            assert self._boosted
            assert self._boosted.increment_count + len(increments) == increment_count
            self._boosted.add_increments(increments)
        elif self._boosted and self._boosted.weights == get_network_weights(increments):
            self._boosted.replace_increments(increments)
        else:
            blocks = chain.from_iterable(self._chunks.values())
            self._boosted = IncrementalScores(self._model, blocks, increments)
        parts = [scores.tobytes() for scores in self._boosted.get_scores()]
        return msgspec.msgpack.encode(list(zip(self._chunks, parts[::2], parts[1::2], strict=True)))


def collect_report_scores(shard_scores: Sequence[bytes]) -> tuple[FloatArray, FloatArray]:
    """Return the scores of the positive and of the negative report rows, in table order."""
    chunks = sorted(chunk for shard in shard_scores for chunk in msgspec.msgpack.decode(shard))
    positive, negative = (
        np.frombuffer(b"".join([chunk[field] for chunk in chunks]), np.float32) for field in (1, 2)
    )
    return positive, negative


def compute_holdout_metrics(
    shard_scores: Sequence[bytes], keeps_alert_threshold: bool = False
) -> Metrics:
    positive, negative = collect_report_scores(shard_scores)
    if not (np.isfinite(positive).all() and np.isfinite(negative).all()):
        raise TrainingError("the model gives a held-out row a score that is not finite")
    if not len(positive) or not len(negative):
        raise TrainingError(
            f"the held-out table has {len(positive)} rows with label 1 and {len(negative)} with "
            "label 0; AUC requires both"
        )
    return compute_metrics(positive, negative, keeps_alert_threshold)
