"""The scores of the coordinator's rows from which a round's curvature rows are sampled.

No update can be checked before the curvature exists, and these scores are most of its cost. The
workers hold the rows' chunks, and are idle during the commit, so they compute the scores.
"""

from collections.abc import Sequence
from functools import cached_property, lru_cache
from typing import NamedTuple

import msgspec
import numpy as np

from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.sampling import select_window
from fedauc.training.contract.broadcast import Broadcast
from fedauc.training.contract.interface import TrainingError
from fedauc.training.holdout.chunks import (
    Indexes,
    Part,
    count_class_rows,
    decode_part,
    get_chunk_index,
    get_chunk_part,
)

# The count per unit of the highest coefficient: a loss with large coefficients has its curvature
# on few rows.
CANDIDATE_ROW_COUNT = 20_480
MIN_WORKER_COUNT = 4  # Fewer would take longer than the commit, and delay the members' models.

SegmentKey = tuple[int, int, int]  # A part, a class index and a chunk index.
# The row count of each segment, in the order in which the coordinator concatenates them.
SegmentSizes = Sequence[tuple[SegmentKey, int]]


class _Request(NamedTuple):
    weights: bytes
    selection_bits: bytes  # By index into the concatenated rows.
    segment_sizes: SegmentSizes


def list_segment_sizes(chunks: Sequence[bytes]) -> SegmentSizes:
    sizes = [
        ((get_chunk_part(chunk), class_index, get_chunk_index(chunk)), row_count)
        for chunk in chunks
        for class_index, row_count in enumerate(count_class_rows(chunk))
    ]
    if len(dict(sizes)) < len(sizes):
        raise TrainingError("two held-out chunks have the same part and index")
    return sorted(sizes, key=lambda item: item[0][:2])


@lru_cache(maxsize=8)  # Jobs of several models alternate.
def create_row_order(row_count: int) -> Indexes:
    """Return the index into the concatenated rows of each of `CoordinatorRows.unlabelled`."""
    return np.random.default_rng(0).permutation(row_count)


def select_candidates(row_count: int, broadcast: Broadcast) -> Indexes:
    """Return the round's window of `CoordinatorRows.unlabelled`."""
    size = CANDIDATE_ROW_COUNT * max(round(float(broadcast.tables[1, -1])), 1)
    return select_window(row_count, size, broadcast.round_index)


def create_candidate_request(
    segment_sizes: SegmentSizes, broadcast: Broadcast, weights: FloatArray, worker_count: int
) -> bytes:
    """Return the request for every worker, or no bytes if the leader scores the rows itself."""
    if worker_count < MIN_WORKER_COUNT or not segment_sizes:
        return b""
    row_count = sum(size for _, size in segment_sizes)
    is_selected = np.zeros(row_count, bool)
    is_selected[create_row_order(row_count)[select_candidates(row_count, broadcast)]] = True
    bits = np.packbits(is_selected).tobytes()
    return msgspec.msgpack.encode(_Request(weights.tobytes(), bits, segment_sizes))


class CandidateScorer:
    def __init__(self, model: Model, input_width: int, chunks: Sequence[bytes]) -> None:
        """`chunks` is one worker's shard."""
        self._model, self._input_width, self._chunks = model, input_width, chunks

    def score_candidates(self, data: bytes) -> bytes:
        request, results, start = msgspec.msgpack.decode(data, type=_Request), [], 0
        weights = np.frombuffer(request.weights, np.float32)
        is_selected = np.unpackbits(np.frombuffer(request.selection_bits, np.uint8))
        for key, size in request.segment_sizes:
            if key in self._columns:
                indexes = np.flatnonzero(is_selected[start : start + size])
                results.append((start + indexes, self._columns[key].take(indexes, axis=1)))
            start += size
        if not any(len(indexes) for indexes, _ in results):
            return b""
        indexes, columns = (np.concatenate(parts, axis=-1) for parts in zip(*results, strict=True))
        scores = self._model.compute_scores(weights, columns.T)
        return msgspec.msgpack.encode((indexes.tobytes(), scores.tobytes()))

    @cached_property  # A follower's worker never needs them.
    def _columns(self) -> dict[SegmentKey, FloatArray]:
        return {
            (part, class_index, get_chunk_index(chunk)): np.ascontiguousarray(rows.T)
            for chunk in self._chunks
            if (part := get_chunk_part(chunk)) != Part.REPORT
            for class_index, rows in enumerate(decode_part([chunk], Part(part), self._input_width))
        }


def collect_candidate_scores(
    results: Sequence[bytes], row_count: int, window: Indexes
) -> FloatArray:
    """Return the scores of `window`, from the results of all workers."""
    scores, score_count = np.empty(row_count, np.float32), 0
    for index_data, score_data in map(msgspec.msgpack.decode, filter(None, results)):
        indexes = np.frombuffer(index_data, np.intp)
        scores[indexes] = np.frombuffer(score_data, np.float32)
        score_count += len(indexes)
    if score_count != len(window):
        raise TrainingError(f"the workers scored {score_count} candidates, not {len(window)}")
    return scores[create_row_order(row_count)[window]]
