"""What every member receives for a version. It holds aggregates only, never a member's scores."""

import math
from functools import lru_cache
from typing import Any, NamedTuple

import msgspec
import numpy as np
import zstandard
from ml_dtypes import bfloat16
from numpy.typing import DTypeLike, NDArray

from fedauc.algorithms.model import MAX_PARAMETER_COUNT, FloatArray, Model
from fedauc.algorithms.network import Terms
from fedauc.algorithms.noise import MAX_CORRELATED_COLUMNS, Correlations, Noise
from fedauc.algorithms.scores import GRID
from fedauc.algorithms.working_set import restrict_model
from fedauc.training.contract.imputation import Imputation
from fedauc.training.contract.interface import TrainingError
from fedauc.training.contract.rotation import Rotation
from fedauc.training.contract.sum_noise import SumNoise
from fedauc.training.contract.volumes import ShareCheck
from fedauc.wire import decode_strictly

# Weights are rounded to this share of their scale, which nearly halves a broadcast. The error is
# far below the training noise (journal/decisions/upload-size.md).
WEIGHT_STEP_RATIO = 0.04


class Broadcast(NamedTuple):
    round_index: int  # The count of rounds that the job has committed.
    class_totals: tuple[float, float]  # The consortium's effective row counts; 0 if unknown.
    noise: Noise
    tables: FloatArray  # [2, len(GRID)]: phi+ and phi-.
    weights: FloatArray  # The optimizer's iterate, sent on a grid. The model is their average.
    terms: Terms | None = None  # The working set that `weights` belong to; None for all terms.
    max_fraud_score: float = math.inf  # Members clamp the fraud scores that they share to this.
    max_legitimate_score: float = math.inf  # The same, for a member that reuses its rows often.
    sum_noise: SumNoise | None = None  # None if both classes' sums are large.
    # By class. If positive, a batch has at most its member's ceiling, or else this many rows.
    batch_limits: tuple[int, int] = (0, 0)
    imputation: Imputation | None = None  # None unless a member must impute optional columns.
    rotation: Rotation | None = None  # None if the job has too few members for one.
    share_check: ShareCheck | None = None  # None unless a member may sample at another rate.
    weight_ratio: int = 1  # See fraud_weights.py.

    @property
    def max_scores(self) -> tuple[float, float]:
        return self.max_fraud_score, self.max_legitimate_score

    @property
    def row_sensitivities(self) -> tuple[float, float]:
        """In the norm of `SumNoise.metric`. The rows of a large sum are not clipped."""
        if not (noise := self.sum_noise):
            return math.inf, math.inf
        return noise.compute_max_norm(0) or math.inf, noise.compute_max_norm(1) or math.inf

    def compute_class_table(self, class_index: int) -> FloatArray:
        """Return the loss coefficients that the class's gradient uses."""
        if self.sum_noise:
            return self.sum_noise.compute_class_table(class_index, self.tables)
        return np.asarray(self.tables[class_index])

    def restrict_model(self, full_model: Model) -> Model:
        """Return the model whose layout `weights` and the round's gradients have."""
        return restrict_model(full_model, self.terms)


class _EncodedBroadcast(msgspec.Struct, tag_field="kind", tag="network", omit_defaults=True):
    """A member refuses a field that it does not know, because that may be a privacy rule."""

    round_index: int
    class_totals: tuple[float, float]
    dropout: float
    table_planes: list[bytes]
    weight_step: float
    weight_planes: list[bytes]
    input_deviations: bytes  # bfloat16
    correlated_columns: bytes  # uint16
    correlation_triangle: bytes  # bfloat16
    term_bits: bytes | None
    max_scores: tuple[float, float]
    sum_noise: SumNoise | None
    batch_limits: tuple[int, int] = (0, 0)
    imputation: Imputation | None = None
    rotation: Rotation | None = None
    share_check: ShareCheck | None = None
    weight_ratio: int = 1


def encode_broadcast(broadcast: Broadcast) -> bytes:
    (columns, factor), input_deviations, dropout = broadcast.noise
    weight_step, weight_codes = _round_weights(broadcast.weights, len(input_deviations))
    terms = broadcast.terms
    encoded = _EncodedBroadcast(
        round_index=broadcast.round_index,
        class_totals=(float(broadcast.class_totals[0]), float(broadcast.class_totals[1])),
        dropout=float(np.float32(dropout)),
        table_planes=_compress_planes(broadcast.tables),
        weight_step=weight_step,
        weight_planes=_compress_planes(weight_codes),
        input_deviations=input_deviations.astype(bfloat16).tobytes(),
        correlated_columns=columns.tobytes(),
        correlation_triangle=factor[np.tril_indices(len(columns))].astype(bfloat16).tobytes(),
        term_bits=None if terms is None else np.packbits(np.bincount(terms)).tobytes(),
        max_scores=tuple(np.array(broadcast.max_scores, np.float32).tolist()),
        sum_noise=broadcast.sum_noise,
        batch_limits=broadcast.batch_limits,
        imputation=broadcast.imputation,
        rotation=broadcast.rotation,
        share_check=broadcast.share_check,
        weight_ratio=broadcast.weight_ratio,
    )
    return msgspec.msgpack.encode(encoded)


@lru_cache(maxsize=2)  # Many simulated members share a process.
def decode_broadcast(data: bytes) -> Broadcast:
    """Return a `Broadcast` whose tables and weights are read-only."""
    encoded = decode_strictly(data, _EncodedBroadcast)
    weights = _decode_weights(encoded.weight_step, encoded.weight_planes)
    weights.flags.writeable = False
    columns = np.frombuffer(encoded.correlated_columns, np.uint16)
    if len(columns) > MAX_CORRELATED_COLUMNS:
        raise TrainingError(
            f"a broadcast has {len(columns)} correlated columns; "
            f"the limit is {MAX_CORRELATED_COLUMNS}"
        )
    factor = np.zeros((len(columns), len(columns)), np.float32)
    factor[np.tril_indices(len(columns))] = np.frombuffer(encoded.correlation_triangle, bfloat16)
    input_deviations = np.frombuffer(encoded.input_deviations, bfloat16).astype(np.float32)
    terms = None
    if (bits := encoded.term_bits) is not None:
        terms = np.unpackbits(np.frombuffer(bits[:MAX_PARAMETER_COUNT], np.uint8)).nonzero()[0]
    return Broadcast(
        encoded.round_index,
        encoded.class_totals,
        Noise(Correlations(columns, factor), input_deviations, encoded.dropout),
        _decompress_planes(encoded.table_planes, np.float32).reshape(2, len(GRID)),
        weights,
        terms,
        *encoded.max_scores,
        encoded.sum_noise,
        encoded.batch_limits,
        encoded.imputation,
        encoded.rotation,
        encoded.share_check,
        encoded.weight_ratio,
    )


def _round_weights(weights: FloatArray, input_width: int) -> tuple[float, NDArray[np.int16]]:
    """Return a power of 2, and each weight's multiple of it with the sign in the lowest bit."""
    scale = min(input_width**-0.5, 2 * float(np.linalg.norm(weights)) / len(weights) ** 0.5)
    # A small model gets a finer grid, because its bytes do not matter.
    ratio = min(WEIGHT_STEP_RATIO, len(weights) / MAX_PARAMETER_COUNT)
    min_step = float(np.abs(weights).max()) / np.iinfo(np.int16).max
    step = 2.0 ** (math.frexp(max(ratio * scale, 2 * min_step))[1] - 1)
    codes = np.rint(weights / step).astype(np.int16)
    return step, np.asarray(codes << 1 ^ codes >> 15, np.int16)


def _decode_weights(step: float, planes: list[bytes]) -> FloatArray:
    codes = _decompress_planes(planes, np.uint16).astype(np.int32)
    return np.asarray(step * (codes >> 1 ^ -(codes & 1)), np.float32)


def _compress_planes(values: NDArray[np.number]) -> list[bytes]:
    """Compress the first bytes of all values, then the second bytes, and so on."""
    planes = values.ravel().view(np.uint8).reshape(-1, values.itemsize).T
    return [zstandard.compress(plane.tobytes(), level=1) for plane in planes]


def _decompress_planes(planes: list[bytes], dtype: DTypeLike) -> NDArray[Any]:
    """Return a read-only array. The declared sizes are checked before any memory is allocated."""
    sizes = [zstandard.frame_content_size(plane) for plane in planes[: np.dtype(dtype).itemsize]]
    if len(planes) > len(sizes) or not all(0 <= size <= MAX_PARAMETER_COUNT for size in sizes):
        raise TrainingError(
            f"a broadcast's array declares {len(planes)} byte planes of {sizes} values; "
            f"the limit is {MAX_PARAMETER_COUNT:,} values"
        )
    arrays = [np.frombuffer(zstandard.decompress(plane), np.uint8) for plane in planes]
    return np.frombuffer(np.stack(arrays, axis=1).tobytes(), dtype)
