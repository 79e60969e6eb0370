"""A member's update before it is masked, and the rules for its counts and scores."""

import struct
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.scores import MAX_SCORE_CODE
from fedauc.errors import FedaucError
from fedauc.masking.codec import UpdateCodec

MAX_BATCH_ROWS = 16_384  # Per member and class.
MAX_GRADIENT_VALUE = 65536.0
MAX_DECLARED_ROW_COUNT = (
    2**32 - 1
)  # A member with more rows of a class has the weight of this many.
HEADER = struct.Struct("<I2I2H2H")  # Format version, row counts, batch sizes, score counts.


class MalformedUpdateError(FedaucError):
    """An update failed admission. The result depends only on the update and its length."""


@dataclass(slots=True)
class LocalUpdate:
    """Per class, fraud first. A class with a batch size of 0 has no gradient or scores.

    That is a class without rows, or one whose term is not due.
    """

    row_counts: tuple[int, int]
    batch_sizes: tuple[int, int]
    gradients: NDArray[np.float32]  # [2, encoded_length]: each class's mean loss gradient.
    score_codes: tuple[NDArray[np.int16], NDArray[np.int16]]  # See `quantize_scores`.
    weight_ratio: int = field(default=1, kw_only=True)  # See `request_weight_ratio`.

    def encode_header(self, format_version: int) -> bytes:
        score_counts = map(len, self.score_codes)
        row_counts = (min(count, MAX_DECLARED_ROW_COUNT) for count in self.row_counts)
        return HEADER.pack(format_version, *row_counts, *self.batch_sizes, *score_counts)

    def encode_gradients(self, codec: UpdateCodec, rounding_seed: int) -> NDArray[np.int32]:
        """Return [2, encoded_length]: the integers to mask. Raises `MalformedUpdateError`."""
        values = np.zeros(self.gradients.shape, np.int32)
        for class_index, batch_size in enumerate(self.batch_sizes):
            try:
                if batch_size:
                    values[class_index] = codec.encode_gradient(
                        self.gradients[class_index], class_index, batch_size, rounding_seed
                    )
            except ValueError as error:
                raise MalformedUpdateError(str(error)) from error
        return values


def admit_header(payload: bytes, format_version: int) -> list[tuple[int, int]]:
    """Return the row counts, batch sizes and score counts, or raise `MalformedUpdateError`."""
    if len(payload) < HEADER.size:
        raise MalformedUpdateError(f"the payload's {len(payload)} bytes do not hold a header")
    header = HEADER.unpack_from(payload)
    if header[0] != format_version:
        raise MalformedUpdateError(f"the payload format is {header[0]}, not {format_version}")
    counts = [header[1:3], header[3:5], header[5:7]]
    for row_count, batch_size, score_count in zip(*counts, strict=True):
        if not min(batch_size, 1) <= score_count <= batch_size <= min(row_count, MAX_BATCH_ROWS):
            raise MalformedUpdateError(
                f"row_count {row_count}, batch_size {batch_size} and score_count {score_count} "
                f"increase, or batch_size exceeds {MAX_BATCH_ROWS}, or a batch has no score"
            )
    return counts


def admit_score_codes(codes: NDArray[np.int16]) -> None:
    if len(codes) and (
        codes[0] < -MAX_SCORE_CODE
        or codes[-1] > MAX_SCORE_CODE
        or np.count_nonzero(codes[1:] < codes[:-1])
    ):
        raise MalformedUpdateError(
            f"the score codes are unsorted or exceed {MAX_SCORE_CODE} in magnitude"
        )
