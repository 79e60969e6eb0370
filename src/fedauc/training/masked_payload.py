"""The payload that leaves a member, specified in docs/formats-training.md.

Gradients are masked integers, and the scores of a batch below `MIN_GROUP_ROWS` are a masked
histogram.
"""

from bisect import bisect_right
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.codec import UpdateCodec
from fedauc.masking.shares import TermKind, get_kind_thresholds
from fedauc.masking.streams import HISTOGRAM_BYTES, KEY_BYTES, KeyPair, MaskStream, Ring
from fedauc.masking.summaries import HEADER_DTYPE, compute_histogram
from fedauc.training.payload import MalformedUpdateError, Update, admit_header, admit_score_codes

FORMAT_VERSION = 2


class Masker:
    """Masks one member's updates for one helper key."""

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
        """Return False if the update needs a new key, because a mask may hide only one value."""
        return helper_key == self._helper_key and version > self._last_version

    def mask_update(
        self, update: Update, version: int, gradient_norms: tuple[float, float]
    ) -> bytes:
        """Raises `MalformedUpdateError` if `update` has no encoding."""
        if version <= self._last_version:
            raise ValueError(f"this key has already masked an update of version {version}")
        self._last_version = version
        codec = UpdateCodec(update.gradients.shape[1], gradient_norms)
        values = update.encode_gradients(codec, hash((self._member_index, version))).view(np.uint32)
        parts: list[bytes | memoryview] = [update.encode_header(FORMAT_VERSION), self.public_key]
        score_parts = []
        for class_index, kind in enumerate(_get_term_kinds(update.batch_sizes)):
            if kind == TermKind.ABSENT:
                continue
            mask = self._stream.expand_gradient_mask(version, class_index, codec.encoded_length)
            parts.append((values[class_index] + mask).data)
            admit_score_codes(codes := update.score_codes[class_index])
            if kind == TermKind.GRADIENT_AND_HISTOGRAM:
                histogram_mask = self._stream.expand_histogram_mask(version, class_index)
                score_parts.append((compute_histogram(codes) + histogram_mask).tobytes())
            else:
                score_parts.append(codes.tobytes())
        return b"".join(parts + score_parts)


@dataclass(slots=True)
class MaskedUpdate:
    """An `UpdateShare` of views into an admitted payload. The dictionaries are by class index."""

    header: bytes  # One `HEADER_DTYPE`.
    term_kinds: list[int]
    score_codes: bytes  # The int16 codes of the batches of at least `MIN_GROUP_ROWS`.
    gradients: dict[int, Ring]
    histograms: dict[int, NDArray[np.uint8]]

    def get_gradient(self, class_index: int) -> Ring:
        return self.gradients[class_index]

    def get_histogram(self, class_index: int) -> NDArray[np.uint8]:
        return self.histograms[class_index]


def admit_masked_payload(payload: bytes, encoded_length: int) -> MaskedUpdate:
    """Check everything that is not masked, or raise `MalformedUpdateError`."""
    _, batch_sizes, score_counts = admit_header(payload, FORMAT_VERSION)
    kinds = _get_term_kinds(batch_sizes)
    score_bytes = {
        class_index: 2 * score_counts[class_index] if kind == TermKind.GRADIENT else HISTOGRAM_BYTES
        for class_index, kind in enumerate(kinds)
        if kind
    }
    offset = HEADER_DTYPE.itemsize
    expected_bytes = offset + 4 * encoded_length * len(score_bytes) + sum(score_bytes.values())
    if len(payload) != expected_bytes:
        raise MalformedUpdateError(f"the payload has {len(payload)} bytes, not {expected_bytes}")

    update = MaskedUpdate(payload[:offset], kinds, b"", {}, {})
    for class_index in score_bytes:
        update.gradients[class_index] = np.frombuffer(payload, np.uint32, encoded_length, offset)
        offset += 4 * encoded_length
    for class_index, size_bytes in score_bytes.items():
        field = payload[offset : offset + size_bytes]
        offset += size_bytes
        if kinds[class_index] == TermKind.GRADIENT:
            admit_score_codes(np.frombuffer(field, np.int16))
            update.score_codes += field
        else:
            update.histograms[class_index] = np.frombuffer(field, np.uint8)
    return update


def _get_term_kinds(batch_sizes: tuple[int, int]) -> list[int]:
    return [bisect_right(get_kind_thresholds(), batch_size) for batch_size in batch_sizes]
