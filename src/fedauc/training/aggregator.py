"""The worker's side of a round: admit payloads, summarize them, and sum their gradients.

The leader never sees a raw gradient. A summary is a fixed-width header followed by the update's
score codes; a partial sum is the weighted class gradients.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from ml_dtypes import bfloat16
from numpy.typing import NDArray
from scipy.linalg import blas

from fedauc.algorithms.model import FloatArray, Model
from fedauc.screening.interface import VECTOR_COUNT
from fedauc.training.interface import TrainingPlan
from fedauc.training.payload import PayloadView, admit_payload

_SUMMARY_HEADER = np.dtype(
    [
        ("row_counts", "<u4", 2),
        ("score_counts", "<u4", 2),
        ("products", "<f4", (2, VECTOR_COUNT)),
    ]
)


@dataclass(slots=True)
class AdmittedUpdate(PayloadView):
    member_index: int
    base_version: int


class Summaries(NamedTuple):
    row_counts: NDArray[np.uint32]  # [update_count, 2]
    score_counts: NDArray[np.int64]  # [update_count, 2]
    products: FloatArray  # [update_count, 2, VECTOR_COUNT]
    score_codes: NDArray[np.int16]  # Concatenated by update, then by class.


def decode_summaries(summaries: Sequence[bytes]) -> Summaries:
    size = _SUMMARY_HEADER.itemsize
    headers = np.frombuffer(b"".join([summary[:size] for summary in summaries]), _SUMMARY_HEADER)
    codes = np.frombuffer(b"".join([summary[size:] for summary in summaries]), np.int16)
    score_counts = headers["score_counts"].astype(np.int64)
    return Summaries(headers["row_counts"], score_counts, headers["products"], codes)


def combine_partial_sums(partial_sums: Sequence[bytes], parameter_count: int) -> FloatArray:
    """Return the aggregate, of shape [2, parameter_count]."""
    aggregate = np.zeros(2 * parameter_count, np.float32)
    for partial_sum in partial_sums:
        aggregate += np.frombuffer(partial_sum, np.float32, len(aggregate))
    return aggregate.reshape(2, -1)


class UpdateAggregator:
    def __init__(self, plan: TrainingPlan, model: Model) -> None:
        self._parameter_count = model.parameter_count

    def load_context(self, context: bytes) -> None:
        vectors = np.frombuffer(context, bfloat16).astype(np.float32)
        self._vectors = vectors.reshape(VECTOR_COUNT, -1)

    def decode_update(self, member_index: int, base_version: int, payload: bytes) -> AdmittedUpdate:
        update = admit_payload(payload, self._parameter_count)
        return AdmittedUpdate(
            update.row_counts,
            update.batch_sizes,
            update.gradient_bits,
            update.score_codes,
            member_index,
            base_version,
        )

    def summarize_updates(self, updates: Sequence[AdmittedUpdate]) -> list[bytes]:
        if not updates:
            return []
        headers = np.zeros(len(updates), _SUMMARY_HEADER)
        headers["row_counts"] = [update.row_counts for update in updates]
        headers["score_counts"] = [tuple(map(len, update.score_codes)) for update in updates]
        for products, update in zip(headers["products"], updates, strict=True):
            for class_index in np.flatnonzero(update.batch_sizes).tolist():
                products[class_index] = self._vectors @ update.get_gradient(class_index)
        header_rows = headers.view(np.uint8).reshape(len(updates), -1)
        return [
            b"".join([header.data, update.score_codes[0].data, update.score_codes[1].data])
            for header, update in zip(header_rows, updates, strict=True)
        ]

    def sum_updates(self, updates: Sequence[AdmittedUpdate], coefficients: FloatArray) -> bytes:
        total = np.zeros((2, self._parameter_count), np.float32)
        for class_index, class_total in enumerate(total):
            for update, coefficient in zip(
                updates, coefficients[:, class_index].tolist(), strict=True
            ):
                if coefficient and update.batch_sizes[class_index]:
                    blas.saxpy(update.get_gradient(class_index), class_total, a=coefficient)
        return total.tobytes()
