"""The payload that leaves a member, specified in docs/formats-training.md.

It has the unmasked payload's header. Gradients are masked integers, and the scores of a batch below
`MIN_GROUP_ROWS` are a masked histogram.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.opening import compute_histogram
from fedauc.masking.plan import MIN_GROUP_ROWS
from fedauc.masking.quantization import quantize_gradient
from fedauc.masking.streams import HISTOGRAM_BYTES, KEY_BYTES, KeyPair, MaskStream, Ring
from fedauc.training.interface import MalformedUpdateError
from fedauc.training.payload import HEADER, admit_header, admit_payload, admit_score_codes
from fedauc.training.summaries import Summary

FORMAT_VERSION = 2


class Masker:
    """Masks one member's payloads for one helper key."""

    def __init__(
        self, helper_key: bytes, member_index: int, draw_secret: Callable[[int], bytes]
    ) -> None:
        key_pair = KeyPair(draw_secret(KEY_BYTES))
        self._helper_key, self.public_key = helper_key, key_pair.public_key
        self.mask_key = key_pair.derive_mask_key(helper_key, member_index)
        self._stream = MaskStream(self.mask_key)
        self._member_index = member_index
        self._last_version = -1

    def can_mask(self, helper_key: bytes, version: int) -> bool:
        """Return False if the payload needs a new key, because a mask may hide only one value."""
        return helper_key == self._helper_key and version > self._last_version

    def mask_payload(
        self,
        payload: bytes,
        version: int,
        parameter_count: int,
        gradient_norms: tuple[float, float],
    ) -> bytes:
        """Raises `MalformedUpdateError` if the unmasked `payload` fails admission."""
        if version <= self._last_version:
            raise ValueError(f"this key has already masked a payload of version {version}")
        self._last_version = version
        update = admit_payload(payload, parameter_count)
        counts = *update.row_counts, *update.batch_sizes, *map(len, update.score_codes)
        parts: list[bytes | memoryview] = [HEADER.pack(FORMAT_VERSION, *counts), self.public_key]
        score_parts = []
        for class_index, batch_size in enumerate(update.batch_sizes):
            if batch_size == 0:
                continue
            values = quantize_gradient(
                update.get_gradient(class_index),
                batch_size,
                gradient_norms[class_index],
                hash((self._member_index, version)),
            ).view(np.uint32)
            values += self._stream.expand_gradient_mask(version, class_index, parameter_count)
            parts.append(values.data)
            codes = update.score_codes[class_index]
            if batch_size < MIN_GROUP_ROWS:
                mask = self._stream.expand_histogram_mask(version, class_index)
                score_parts.append((compute_histogram(codes) + mask).tobytes())
            else:
                score_parts.append(codes.tobytes())
        return b"".join(parts + score_parts)


@dataclass(slots=True)
class MaskedUpdate:
    """Views into an admitted payload. The dictionaries are by class index."""

    summary: Summary
    gradients: dict[int, Ring]
    histograms: dict[int, NDArray[np.uint8]]


def admit_masked_payload(payload: bytes, parameter_count: int) -> MaskedUpdate:
    """Check everything that is not masked, or raise `MalformedUpdateError`."""
    row_counts, batch_sizes, score_counts = admit_header(payload, FORMAT_VERSION)
    score_bytes = {
        class_index: HISTOGRAM_BYTES
        if batch_size < MIN_GROUP_ROWS
        else 2 * score_counts[class_index]
        for class_index, batch_size in enumerate(batch_sizes)
        if batch_size
    }
    offset = HEADER.size + KEY_BYTES
    expected_bytes = offset + 4 * parameter_count * len(score_bytes) + sum(score_bytes.values())
    if len(payload) != expected_bytes:
        raise MalformedUpdateError(f"the payload has {len(payload)} bytes, not {expected_bytes}")

    public_key = payload[HEADER.size : offset]
    gradients, histograms, codes = {}, {}, b""
    for class_index in score_bytes:
        gradients[class_index] = np.frombuffer(payload, np.uint32, parameter_count, offset)
        offset += 4 * parameter_count
    for class_index, size_bytes in score_bytes.items():
        field = payload[offset : offset + size_bytes]
        offset += size_bytes
        if batch_sizes[class_index] < MIN_GROUP_ROWS:
            histograms[class_index] = np.frombuffer(field, np.uint8)
        else:
            admit_score_codes(np.frombuffer(field, np.int16))
            codes += field
    summary = Summary(row_counts, batch_sizes, score_counts, public_key, codes)
    return MaskedUpdate(summary, gradients, histograms)
