"""A member's update before it is masked, specified in docs/formats-training.md.

`admit_payload` is the admission check for shapes and ranges. Whatever it accepts is finite and
small enough that no weighted sum or square of it overflows float32.
"""

import struct
from dataclasses import dataclass

import numpy as np
from ml_dtypes import bfloat16
from numpy.typing import NDArray

from fedauc.algorithms.scores import MAX_SCORE_CODE
from fedauc.training.interface import MalformedUpdateError

FORMAT_VERSION = 1
MAX_BATCH_ROWS = 4096  # Per member and class.
MAX_GRADIENT_VALUE = 65536.0
HEADER = struct.Struct("<I2I2H2H")  # Format version, row counts, batch sizes, score counts.
_MAX_GRADIENT_BITS = int(np.array(MAX_GRADIENT_VALUE, bfloat16).view(np.uint16))


@dataclass(slots=True)
class Update:
    """Per class, fraud first. A class with a batch size of 0 has no rows, gradient or scores."""

    row_counts: tuple[int, int]
    batch_sizes: tuple[int, int]
    gradients: NDArray[np.float32]  # [2, parameter_count]: each class's mean loss gradient.
    score_codes: tuple[NDArray[np.int16], NDArray[np.int16]]  # See `quantize_scores`.


@dataclass(slots=True)
class PayloadView:
    """An `Update` whose gradients stay in the payload, at a quarter to half of the memory."""

    row_counts: tuple[int, int]
    batch_sizes: tuple[int, int]
    gradient_bits: NDArray[np.uint16]  # One row per present class.
    score_codes: tuple[NDArray[np.int16], NDArray[np.int16]]

    def get_gradient(self, class_index: int) -> NDArray[np.float32]:
        """The class must be present."""
        return widen_bfloat16(self.gradient_bits[-class_index])


def encode_update(update: Update) -> bytes:
    """Return the payload of `update`, which is not validated."""
    positive, negative = update.score_codes
    header = HEADER.pack(
        FORMAT_VERSION, *update.row_counts, *update.batch_sizes, len(positive), len(negative)
    )
    gradients = update.gradients[_slice_present_classes(update.batch_sizes)].astype(bfloat16)
    return b"".join([header, gradients.tobytes(), positive.tobytes(), negative.tobytes()])


def widen_bfloat16(bits: NDArray[np.uint16]) -> NDArray[np.float32]:
    """Return the values with these bfloat16 bit patterns, in half the time of `astype`."""
    return np.left_shift(bits, 16, dtype=np.uint32).view(np.float32)


def decode_update(payload: bytes, parameter_count: int) -> Update:
    """Return the update in `payload`, or raise `MalformedUpdateError`."""
    view = admit_payload(payload, parameter_count)
    gradients = np.zeros((2, parameter_count), np.float32)
    gradients[_slice_present_classes(view.batch_sizes)] = widen_bfloat16(view.gradient_bits)
    return Update(view.row_counts, view.batch_sizes, gradients, view.score_codes)


def admit_header(payload: bytes, format_version: int) -> list[tuple[int, int]]:
    """Return the row counts, batch sizes and score counts, or raise `MalformedUpdateError`."""
    if len(payload) < HEADER.size:
        raise MalformedUpdateError(f"the payload's {len(payload)} bytes do not hold a header")
    header = HEADER.unpack_from(payload)
    if header[0] != format_version:
        raise MalformedUpdateError(f"the payload format is {header[0]}, not {format_version}")
    counts = [header[1:3], header[3:5], header[5:7]]
    for row_count, batch_size, score_count in zip(*counts, strict=True):
        if not min(row_count, 1) <= score_count <= batch_size <= min(row_count, MAX_BATCH_ROWS):
            raise MalformedUpdateError(
                f"row_count {row_count}, batch_size {batch_size} and score_count {score_count} "
                f"are neither all 0, nor positive and non-increasing with batch_size at most "
                f"{MAX_BATCH_ROWS}"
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


def admit_payload(payload: bytes, parameter_count: int) -> PayloadView:
    """Validate `payload` without copying it, or raise `MalformedUpdateError`."""
    row_counts, batch_sizes, score_counts = admit_header(payload, FORMAT_VERSION)
    present = _slice_present_classes(batch_sizes)
    value_count = (present.stop - present.start) * parameter_count
    expected_bytes = HEADER.size + 2 * (value_count + sum(score_counts))
    if len(payload) != expected_bytes:
        raise MalformedUpdateError(f"the payload has {len(payload)} bytes, not {expected_bytes}")

    bits = np.frombuffer(payload, np.uint16, value_count, HEADER.size)
    # Without the sign bit, bit patterns are ordered by magnitude, and NaN is above infinity.
    if value_count and (bits & 0x7FFF).max() > _MAX_GRADIENT_BITS:
        raise MalformedUpdateError(f"a gradient value is NaN or exceeds {MAX_GRADIENT_VALUE:g}")

    codes = np.frombuffer(payload, np.int16, offset=HEADER.size + 2 * value_count)
    score_codes = codes[: score_counts[0]], codes[score_counts[0] :]
    for class_codes in score_codes:
        admit_score_codes(class_codes)
    return PayloadView(row_counts, batch_sizes, bits.reshape(-1, parameter_count), score_codes)


def _slice_present_classes(batch_sizes: tuple[int, ...]) -> slice:
    return slice(0 if batch_sizes[0] else 1, 2 if batch_sizes[1] else 1)
