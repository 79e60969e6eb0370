"""The payloads that leave a member, specified in docs/reference/formats-training.md.

Gradients are masked integers, and the scores of a batch below `MIN_GROUP_ROWS` are a masked
histogram. One holder receives those values, and the other only the key of their masks:

    Route.LEADER   the leader gets the values; the helper derives the key from their header
    Route.HELPER   the helper gets the values; the leader gets the key and the unmasked scores
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.codec import UpdateCodec
from fedauc.masking.plan import Route
from fedauc.masking.shares import MaskShare, TermKind, UpdateShare, get_term_kinds
from fedauc.masking.streams import HISTOGRAM_BYTES, KEY_BYTES, KeyPair, MaskStream, Ring
from fedauc.masking.summaries import HEADER_DTYPE, KEY_FIELDS, compute_histogram
from fedauc.training.contract.payload import (
    HEADER,
    LocalUpdate,
    MalformedUpdateError,
    admit_header,
    admit_score_codes,
)

FORMAT_VERSION = 6


class Masker:
    """Masks one member's updates for one helper key."""

    def __init__(
        self, helper_key: bytes, member_index: int, draw_secret: Callable[[int], bytes]
    ) -> None:
        key_pair = KeyPair(draw_secret(KEY_BYTES))
        self._helper_key, self._public_key = helper_key, key_pair.public_key
        # By route. The leader receives the second, and the helper can derive only the first.
        self._keys = key_pair.derive_mask_key(helper_key, member_index), draw_secret(KEY_BYTES)
        self._streams = [MaskStream(key) for key in self._keys]
        self._key_tags = [stream.compute_key_tag(helper_key) for stream in self._streams]
        self.mask_key = b""  # Of the newest update, for the simulator's history.
        self._member_index = member_index
        self._last_versions = [-1 for _ in Route]

    def can_mask(self, helper_key: bytes, version: int, route: Route) -> bool:
        """Return False if the update needs a new key, because a mask may hide only one value."""
        return helper_key == self._helper_key and version > self._last_versions[route]

    def mask_for_leader(
        self, update: LocalUpdate, version: int, gradient_norms: tuple[float, float]
    ) -> bytes:
        """Return the leader's payload. Raises `MalformedUpdateError`."""
        values = self._mask_values(update, version, gradient_norms, Route.LEADER)
        header = self._encode_header(update, Route.LEADER, self._public_key)
        return b"".join([header, *_list_unmasked_codes(update), *values])

    def mask_for_helper(
        self, update: LocalUpdate, version: int, gradient_norms: tuple[float, float]
    ) -> tuple[bytes, bytes]:
        """Return the leader's payload and the helper's. Raises `MalformedUpdateError`."""
        values = self._mask_values(update, version, gradient_norms, Route.HELPER)
        header = self._encode_header(update, Route.HELPER, self._keys[Route.HELPER])
        return (
            b"".join([header, *_list_unmasked_codes(update)]),
            b"".join([self._encode_header(update, Route.HELPER, bytes(KEY_BYTES)), *values]),
        )

    def _encode_header(self, update: LocalUpdate, route: Route, key: bytes) -> bytes:
        key_fields = KEY_FIELDS.pack(route, update.weight_ratio, self._key_tags[route], key)
        return update.encode_header(FORMAT_VERSION) + key_fields

    def _mask_values(
        self, update: LocalUpdate, version: int, gradient_norms: tuple[float, float], route: Route
    ) -> list[bytes | memoryview]:
        if version <= self._last_versions[route]:
            raise ValueError(f"this key has already masked an update of version {version}")
        self._last_versions[route], self.mask_key = version, self._keys[route]
        codec, stream = UpdateCodec(update.gradients.shape[1], gradient_norms), self._streams[route]
        values = update.encode_gradients(codec, hash((self._member_index, version))).view(np.uint32)
        # On both routes, a value is the leader's share minus the helper's.
        combine = np.add if route == Route.LEADER else np.subtract
        gradients, histograms = [], []
        for class_index, kind in enumerate(get_term_kinds(update.batch_sizes)):
            admit_score_codes(codes := update.score_codes[class_index])
            if kind != TermKind.ABSENT:
                mask = stream.expand_gradient_mask(version, class_index, codec.encoded_length)
                gradients.append(combine(mask, values[class_index], out=values[class_index]).data)
            if kind == TermKind.GRADIENT_AND_HISTOGRAM:
                histogram_mask = stream.expand_histogram_mask(version, class_index)
                histograms.append(combine(histogram_mask, compute_histogram(codes)).data)
        return [*gradients, *histograms]


@dataclass(slots=True)
class MaskedValues:
    """An `UpdateShare` of views into an admitted payload. The dictionaries are by class index."""

    term_kinds: list[int]
    gradients: dict[int, Ring]
    histograms: dict[int, NDArray[np.uint8]]

    def get_gradient(self, class_index: int) -> Ring:
        return self.gradients[class_index]

    def get_histogram(self, class_index: int) -> NDArray[np.uint8]:
        return self.histograms[class_index]


@dataclass(slots=True)
class LeaderPayload:
    header: bytes  # One `HEADER_DTYPE`.
    route: int
    score_codes: bytes  # The int16 codes of the batches of at least `MIN_GROUP_ROWS`.
    share: UpdateShare


class KeyTagError(MalformedUpdateError):
    """The payload may be valid in an epoch that this process does not know."""


def admit_leader_payload(
    payload: bytes, version: int, encoded_length: int, helper_key: bytes
) -> LeaderPayload:
    """Check everything that is not masked, or raise `MalformedUpdateError`."""
    kinds, score_counts, route, key_tag, key = _admit_masked_header(payload)
    code_counts = [
        count for count, kind in zip(score_counts, kinds, strict=True) if kind == TermKind.GRADIENT
    ]
    start = offset = HEADER_DTYPE.itemsize
    end = start + 2 * sum(code_counts)
    share: UpdateShare
    if route == Route.LEADER:
        share = _admit_values(payload, end, kinds, encoded_length)
    else:
        _require_size(payload, end)
        if (stream := MaskStream(key)).compute_key_tag(helper_key) != key_tag:
            raise KeyTagError("the payload's key_tag is of another key or epoch")
        share = MaskShare(kinds, stream, version, encoded_length)
    for count in code_counts:
        admit_score_codes(np.frombuffer(payload, np.int16, count, offset))
        offset += 2 * count
    return LeaderPayload(payload[:start], route, payload[start:end], share)


def admit_helper_payload(payload: bytes, encoded_length: int) -> tuple[int, MaskedValues]:
    """Return the key tag and the values, or raise `MalformedUpdateError`."""
    kinds, _, _, key_tag, _ = _admit_masked_header(payload)
    return key_tag, _admit_values(payload, HEADER_DTYPE.itemsize, kinds, encoded_length)


def _admit_masked_header(payload: bytes) -> tuple[list[int], tuple[int, int], int, int, bytes]:
    _, batch_sizes, score_counts = admit_header(payload, FORMAT_VERSION)
    if len(payload) < HEADER_DTYPE.itemsize:
        raise MalformedUpdateError(f"the payload's {len(payload)} bytes do not hold a key")
    route, _, key_tag, key = KEY_FIELDS.unpack_from(payload, HEADER.size)
    if route >= len(Route):
        raise MalformedUpdateError(f"the payload's route is {route}, not 0 or 1")
    return get_term_kinds(batch_sizes), score_counts, route, key_tag, key


def _admit_values(payload: bytes, offset: int, kinds: list[int], length: int) -> MaskedValues:
    values = MaskedValues(kinds, {}, {})
    try:
        for index, kind in enumerate(kinds):
            if kind != TermKind.ABSENT:
                values.gradients[index] = np.frombuffer(payload, np.uint32, length, offset)
                offset += 4 * length
        for index, kind in enumerate(kinds):
            if kind == TermKind.GRADIENT_AND_HISTOGRAM:
                values.histograms[index] = np.frombuffer(payload, np.uint8, HISTOGRAM_BYTES, offset)
                offset += HISTOGRAM_BYTES
    except ValueError as error:
        raise MalformedUpdateError(
            f"the payload's {len(payload)} bytes do not hold gradients of length {length}: {error}"
        ) from error
    _require_size(payload, offset)
    return values


def _require_size(payload: bytes, expected_bytes: int) -> None:
    if len(payload) != expected_bytes:
        raise MalformedUpdateError(f"the payload has {len(payload)} bytes, not {expected_bytes}")


def _list_unmasked_codes(update: LocalUpdate) -> list[bytes]:
    pairs = zip(update.score_codes, get_term_kinds(update.batch_sizes), strict=True)
    return [codes.tobytes() for codes, kind in pairs if kind == TermKind.GRADIENT]
