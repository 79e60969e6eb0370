"""The stored form of held-out rows: compressed chunks, each of one part of the table."""

import enum
import struct
from collections.abc import Iterable

import numpy as np
import zstandard
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.training.contract.interface import TrainingError

FORMAT_VERSION = 2
CHUNK_ROW_COUNT = 4096
MAX_CHUNK_BYTES = 4_000_000
# Format version, part, index within the part, positive row count, input width.
_CHUNK_HEADER = struct.Struct("<HHIII")

ClassRows = tuple[FloatArray, FloatArray]
Indexes = NDArray[np.intp]


class Part(enum.IntEnum):
    REPORT = 0
    STEP = 1  # Reference rows for screening, the gradient and the curvature.
    VALIDATION = 2  # Reference rows that validate steps, stop the job and select its weights.
    UNLABELLED = 3  # Rows for the curvature of a job that has no reference rows.


def compute_chunk_row_count(input_width: int) -> int:
    return max(1, min(CHUNK_ROW_COUNT, MAX_CHUNK_BYTES // (4 * input_width)))


def encode_holdout_chunks(
    features: FloatArray,
    labels: NDArray[np.generic],
    part: Part = Part.REPORT,
    row_indexes: Indexes | None = None,
    first_index: int = 0,
) -> list[bytes]:
    """Return chunks that decode independently. A chunk stores its positive rows first."""
    input_width, chunks = features.shape[1], []
    chunk_row_count = compute_chunk_row_count(input_width)
    indexes = np.arange(len(features)) if row_indexes is None else row_indexes
    for index, start in enumerate(range(0, len(indexes), chunk_row_count), first_index):
        rows = indexes[start : start + chunk_row_count]
        is_positive = labels[rows].astype(bool)
        rows = np.r_[rows[is_positive], rows[~is_positive]]
        header = _CHUNK_HEADER.pack(FORMAT_VERSION, part, index, is_positive.sum(), input_width)
        columns = features.T.take(rows, axis=1) if features.flags.f_contiguous else features[rows].T
        data = np.ascontiguousarray(columns, np.float32).data
        chunks.append(header + zstandard.compress(data, level=1))
    return chunks


def get_chunk_part(chunk: bytes) -> int:
    return int(_CHUNK_HEADER.unpack_from(chunk)[1])


def get_chunk_index(chunk: bytes) -> int:
    return int(_CHUNK_HEADER.unpack_from(chunk)[2])


def count_class_rows(chunk: bytes) -> tuple[int, int]:
    *_, positive_count, input_width = _CHUNK_HEADER.unpack_from(chunk)
    byte_count = zstandard.frame_content_size(memoryview(chunk)[_CHUNK_HEADER.size :])
    return positive_count, byte_count // (4 * input_width) - positive_count


def decode_columns(chunk: bytes) -> FloatArray:
    """Return [input_width, row_count], with the positive rows first."""
    data = zstandard.decompress(chunk[_CHUNK_HEADER.size :])
    return np.frombuffer(data, np.float32).reshape(_CHUNK_HEADER.unpack_from(chunk)[-1], -1)


def decode_part(chunks: Iterable[bytes], part: Part, input_width: int) -> ClassRows:
    """Return the positive and the negative rows of those `chunks` that belong to `part`."""
    positive, negative = ([np.empty((0, input_width), np.float32)] for _ in range(2))
    for chunk in chunks:
        format_version, chunk_part, _, positive_count, chunk_width = _CHUNK_HEADER.unpack_from(
            chunk
        )
        if (format_version, chunk_width) != (FORMAT_VERSION, input_width):
            raise TrainingError(
                f"a held-out chunk has format {format_version} and {chunk_width} columns; "
                f"expected format {FORMAT_VERSION} and {input_width} columns"
            )
        if chunk_part == part:
            rows = decode_columns(chunk).T.copy()
            positive.append(rows[:positive_count])
            negative.append(rows[positive_count:])
    return np.concatenate(positive), np.concatenate(negative)
