"""What the leader and the workers share within one round. Members never receive it.

The encoded bytes define a context: the leader decodes what it sends, so it computes with the same
rounded values as the workers, and resumes from them exactly.
"""

import hashlib
import struct
from collections.abc import Sequence

import numpy as np
from ml_dtypes import bfloat16

from fedauc.algorithms.model import FloatArray, Model
from fedauc.screening.statistics import SKETCH_SIZE
from fedauc.screening.whitening import Whitening, compute_gradient_sides, compute_step_sides

METRIC_INTERVAL = 3  # In rounds. The metric is also updated in each of the first rounds.
METRIC_DECAY = 0.75
METRIC_MEMBER_COUNT = 128  # About this many members contribute to an update of the metric.
_KEY_SIZE = 16
_HEADER = struct.Struct(f"<2I{_KEY_SIZE}s")  # Round index, member count, key of the fixed sketch.


class Context:
    """`centre` is [2, parameter_count]: the previous round's screened class means.

    `step` is the change that led to `weights`, the weights that members received.
    """

    def __init__(self, whitening: Whitening, parameter_count: int, data: bytes) -> None:
        self.data, self._whitening = data, whitening
        self.round_index, self._member_count, job_key = _HEADER.unpack_from(data)
        values = np.frombuffer(data, bfloat16, offset=_HEADER.size).astype(np.float32)
        vectors = values[: 4 * parameter_count].reshape(4, -1)
        self.centre, self.weights, self.step = vectors[:2], vectors[2], vectors[3]
        self._roots = whitening.unpack_sides(values[vectors.size :])
        self._gradient_sides = compute_gradient_sides(self._roots)
        # Reproducible, but unknown to members: none of them has an aggregate's exact values.
        round_key = hashlib.shake_128(data[:1024]).digest(_KEY_SIZE)
        self._job_key: bytes = job_key if self.round_index > 1 else round_key
        self._signs = _create_signs(self._job_key, parameter_count)
        self._block_signs = np.ones((2, parameter_count // SKETCH_SIZE + 1), np.float32)
        self._block_signs[0] = _create_signs(round_key[::-1], self._block_signs.shape[1])

    def whiten_gradients(self, gradients: FloatArray) -> FloatArray:
        return self._whitening.transform_vectors(gradients, self._gradient_sides)

    def whiten_steps(self, steps: FloatArray) -> FloatArray:
        return self._whitening.transform_vectors(steps, compute_step_sides(self._roots))

    def compute_sketches(self, vectors: FloatArray) -> FloatArray:
        """Map each row to `SKETCH_SIZE` values, which preserves inner products on average."""
        return self.compute_sketch_pairs(vectors)[:, 0]

    def compute_sketch_pairs(self, vectors: FloatArray) -> FloatArray:
        """Return [row_count, 2, SKETCH_SIZE]: this round's sketch, then the job's fixed sketch.

        The first has new errors in each round. The second can be averaged over rounds.
        """
        row_count, parameter_count = vectors.shape
        signed = np.empty((row_count, self._block_signs.shape[1] * SKETCH_SIZE), np.float32)
        np.multiply(vectors, self._signs, out=signed[:, :parameter_count])
        signed[:, parameter_count:] = 0
        sketches: FloatArray = self._block_signs @ signed.reshape(row_count, -1, SKETCH_SIZE)
        return sketches

    def is_metric_sample(self, member_index: int) -> bool:
        """Return whether this round's update of the metric uses the member. Members take turns."""
        turn, phase = divmod(self.round_index, METRIC_INTERVAL)
        stride = max(self._member_count // METRIC_MEMBER_COUNT, 1)
        return bool(0 in (turn, phase) and (member_index + turn + phase) % stride == 0)

    def create_successor(
        self, centre: FloatArray, weights: FloatArray, step: FloatArray, moments: Sequence[bytes]
    ) -> "Context":
        roots = self._roots
        if partial_sums := [np.frombuffer(data, np.float32) for data in moments if data]:
            decay = min(METRIC_DECAY, self.round_index / (self.round_index + 3))
            roots = self._whitening.update_roots(roots, np.sum(partial_sums, axis=0), decay)
        values = [centre, weights, step, self._whitening.pack_sides(roots)]
        data = _encode_context(self.round_index + 1, self._member_count, self._job_key, values)
        return Context(self._whitening, len(weights), data)


def encode_initial_context(model: Model, member_count: int) -> bytes:
    whitening = Whitening(model.matrix_shapes)
    vectors = np.zeros(4 * model.parameter_count, np.float32)
    roots = whitening.pack_sides(whitening.create_identity())
    return _encode_context(0, member_count, b"", [vectors, roots])


def _encode_context(
    round_index: int, member_count: int, job_key: bytes, values: Sequence[FloatArray]
) -> bytes:
    rounded = np.concatenate(values, axis=None).astype(bfloat16)
    return _HEADER.pack(round_index, member_count, job_key) + rounded.tobytes()


def _create_signs(key: bytes, count: int) -> FloatArray:
    random_bytes = hashlib.shake_128(key).digest(-(-count // 8))
    bits = np.unpackbits(np.frombuffer(random_bytes, np.uint8), count=count)
    return 2 * bits.astype(np.float32) - 1
