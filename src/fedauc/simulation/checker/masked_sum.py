"""The checker's own unmasking and integer weights, from docs/reference/formats-training.md."""

import struct
from dataclasses import dataclass

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

PAYLOAD_HEADER = struct.Struct("<I2I2H2HH2xI32s")
PAYLOAD_FORMAT_VERSION = 6
MIN_GROUP_ROWS = 32
HISTOGRAM_BYTES = 1026
TYPICAL_NORM = 2**13
TOTAL_BASE_WEIGHT = 2**11
FULL_SCALE_ROWS = 256
FULL_LEVEL = 16
MAX_OVERSIZED_SHARE_GAIN = 0.01


@dataclass(frozen=True)
class Payload:
    """The dictionaries are by class index."""

    row_counts: tuple[int, int]
    batch_sizes: tuple[int, int]
    score_counts: tuple[int, int]
    gradients: dict[int, NDArray[np.int32]]
    score_codes: dict[int, bytes]
    histograms: dict[int, NDArray[np.uint8]]


def unmask_payload(
    data: bytes, helper_data: bytes, mask_key: bytes, version: int, encoded_length: int
) -> Payload:
    """`data` went to the leader. Raises `ValueError` or `struct.error` if it is malformed."""
    header, offset = PAYLOAD_HEADER.unpack_from(data), PAYLOAD_HEADER.size
    payload = Payload(header[1:3], header[3:5], header[5:7], {}, {}, {})
    if is_helper_route := header[7] == 1:
        mask_key, data = header[9], data + helper_data[PAYLOAD_HEADER.size :]
        if mask_key in helper_data:
            raise ValueError("the helper received masked values and their key")

    def read_field(size_bytes: int) -> bytes:
        nonlocal offset
        offset += size_bytes
        return data[offset - size_bytes : offset]

    def expand_stream(stream_index: int, size_bytes: int) -> bytes:
        counter = struct.pack("<QI", version, stream_index) + (2).to_bytes(4)  # As GCM starts it.
        cipher = Cipher(algorithms.AES(mask_key), modes.CTR(counter))
        return cipher.encryptor().update(bytes(size_bytes))

    def read_gradient(class_index: int) -> NDArray[np.int32]:
        words = np.frombuffer(expand_stream(class_index, 4 * encoded_length), "<u4")
        values = np.frombuffer(read_field(4 * encoded_length), "<u4").astype(np.int64) - words
        return np.asarray(-values if is_helper_route else values, np.int32)

    class_indexes = [index for index in (0, 1) if payload.batch_sizes[index]]
    for index in class_indexes:
        if payload.batch_sizes[index] >= MIN_GROUP_ROWS:
            payload.score_codes[index] = read_field(2 * payload.score_counts[index])
    for index in class_indexes:
        payload.gradients[index] = read_gradient(index)
    for index in class_indexes:
        if payload.batch_sizes[index] < MIN_GROUP_ROWS:
            counts = np.frombuffer(read_field(HISTOGRAM_BYTES), np.uint8)
            mask = np.frombuffer(expand_stream(2 + index, HISTOGRAM_BYTES), np.uint8)
            payload.histograms[index] = (mask - counts if is_helper_route else counts - mask)[:-1]
    if header[0] != PAYLOAD_FORMAT_VERSION or offset != len(data):
        raise ValueError(f"a payload has the header {header} and {len(data)} bytes")
    return payload


def compute_base_weights(
    class_weights: NDArray[np.float64],
    batch_sizes: NDArray[np.int64],
    weight_factors: NDArray[np.int64] | int = 1,
) -> NDArray[np.float64]:
    """All arrays have the shape [update_count, 2]."""
    row_counts = np.minimum(batch_sizes, np.ceil(class_weights)).astype(np.int64)
    class_weights = class_weights * weight_factors
    shares = class_weights / np.maximum(class_weights.sum(axis=0), 1e-30)
    scales = batch_sizes.clip(1, FULL_SCALE_ROWS) / FULL_SCALE_ROWS
    weights = np.rint(TOTAL_BASE_WEIGHT * shares / scales)
    divisors = np.maximum(batch_sizes, FULL_SCALE_ROWS)
    for index in np.flatnonzero(row_counts.any(axis=0)):
        row_weights = np.sort((weights / divisors)[:, index].repeat(row_counts[:, index]))
        rank = min(1024, (len(row_weights) + 3) // 4)
        limits = np.floor(1.5 * row_weights[-rank] * divisors[:, index])
        is_limited = (row_counts[:, index] < 512) & (weights[:, index] > limits)
        weights[is_limited, index] = limits[is_limited]
    return np.where((weights == 0) & (class_weights >= batch_sizes.clip(1)), 1, weights)


def compute_oversized_gain(
    weights: NDArray[np.float64],
    is_planned: NDArray[np.bool_],
    class_weights: NDArray[np.float64],
    batch_sizes: NDArray[np.int64],
    min_sum_rows: int,
    weight_factors: NDArray[np.int64] | int = 1,
) -> float:
    """Return the total share of an unscreened class that its oversized batches gain, or 0."""
    row_counts = np.minimum(batch_sizes, np.ceil(class_weights)).astype(np.int64)
    rank = max(min_sum_rows, min(1024, (row_counts.sum() + 3) // 4))
    class_weights = class_weights * is_planned * weight_factors
    row_weights = np.sort((class_weights / batch_sizes.clip(1)).repeat(row_counts))
    if not weights[is_planned].any() or rank > len(row_weights) or 1.5 * row_weights[-rank] >= 1:
        return 0.0
    shares = weights * np.minimum(batch_sizes, FULL_SCALE_ROWS)
    gains = shares / shares.sum() - class_weights / class_weights.sum()
    return float(gains.clip(0).sum(where=batch_sizes > class_weights))


def is_spread(
    weights: NDArray[np.float64],
    class_weights: NDArray[np.float64],
    batch_sizes: NDArray[np.int64],
    min_sum_rows: int,
) -> bool:
    """Return whether enough rows of one class have half of its largest weight per row."""
    row_counts = np.minimum(batch_sizes, np.ceil(class_weights))
    row_weights = weights / np.maximum(batch_sizes, FULL_SCALE_ROWS)
    heavy_count = row_counts[2 * row_weights >= row_weights.max()].sum()
    return bool(heavy_count >= max(min_sum_rows, min(1024, row_counts.sum() / 4)))
