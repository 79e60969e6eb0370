"""Mask keys, and the AES key streams that become masks and noise."""

import struct
from functools import lru_cache

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from numpy.typing import NDArray

from fedauc.algorithms.scores import GRID

KEY_BYTES = 32
HISTOGRAM_BYTES = len(GRID) + 1  # One count per grid point, then the negated total.
# A noise value is the sum of four uniform terms. One term would reveal products near its limits.
NOISE_TERM_COUNT = 4
MAX_NOISE = 2**26

Ring = NDArray[np.uint32]  # Integers modulo 2**32.

_create_zeros = lru_cache(maxsize=4)(bytes)


class KeyPair:
    def __init__(self, secret: bytes) -> None:
        self._private_key = X25519PrivateKey.from_private_bytes(secret)
        self.public_key = self._private_key.public_key().public_bytes_raw()

    def derive_mask_key(self, other_public_key: bytes, member_index: int) -> bytes:
        """Return the key that a member and the helper share. Raises `ValueError` for a weak key."""
        shared = self._private_key.exchange(X25519PublicKey.from_public_bytes(other_public_key))
        public_keys = b"".join(sorted((self.public_key, other_public_key)))
        info = b"fedauc mask key %d %b" % (member_index, public_keys)
        return HKDF(SHA256(), KEY_BYTES, None, info).derive(shared)


class MaskStream:
    """One member's masks in one epoch. Each may hide only one value."""

    def __init__(self, mask_key: bytes) -> None:
        self._cipher = AESGCM(mask_key)

    def expand_gradient_mask(self, version: int, class_index: int, parameter_count: int) -> Ring:
        stream = _expand_stream(self._cipher, version, class_index, 4 * parameter_count)
        return np.frombuffer(stream, np.uint32, parameter_count)

    def expand_histogram_mask(self, version: int, class_index: int) -> NDArray[np.uint8]:
        stream = _expand_stream(self._cipher, version, 2 + class_index, HISTOGRAM_BYTES)
        return np.frombuffer(stream, np.uint8, HISTOGRAM_BYTES)


def expand_product_noise(
    seed: bytes, version: int, key_indexes: list[int], vector_count: int
) -> NDArray[np.int64]:
    """Return [key_count, 2, vector_count], with magnitudes of at most `MAX_NOISE`."""
    cipher, size_bytes = AESGCM(seed), 4 * NOISE_TERM_COUNT * 2 * vector_count
    streams = [
        _expand_stream(cipher, version, key_index, size_bytes)[:size_bytes]
        for key_index in key_indexes
    ]
    terms = np.frombuffer(b"".join(streams), np.int32) // (2**31 * NOISE_TERM_COUNT // MAX_NOISE)
    return np.asarray(terms.reshape(-1, NOISE_TERM_COUNT, 2, vector_count).sum(1, np.int64))


def expand_sum_noise(seed: bytes, widths: NDArray[np.int64], parameter_count: int) -> Ring:
    """Return [2, parameter_count]: uniform integers within half of each class's width of 0."""
    stream = _expand_stream(AESGCM(seed), 0, 0, 8 * parameter_count)
    values = np.frombuffer(stream, np.uint32, 2 * parameter_count).reshape(2, -1)
    limits = (widths[:, None] // 2).astype(np.uint32)
    return np.asarray(values % (2 * limits + 1) - limits, np.uint32)


def _expand_stream(cipher: AESGCM, version: int, stream_index: int, size_bytes: int) -> bytes:
    """Return `size_bytes` of key stream, and an unused tag. GCM is twice as fast as CTR here."""
    return cipher.encrypt(
        struct.pack("<QI", version, stream_index), _create_zeros(size_bytes), None
    )
