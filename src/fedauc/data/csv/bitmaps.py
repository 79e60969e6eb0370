"""Bit i of a bitmap stands for byte i of a block, so one word operation tests 64 bytes."""

import numpy as np
from numpy.typing import NDArray

Bitmap = NDArray[np.uint64]
Offsets = NDArray[np.intp]  # Sorted.
NO_OFFSETS: Offsets = np.empty(0, np.intp)
_TILE_BYTES = 1 << 18  # A tile and its mask stay in the L2 cache.


def match_bytes(characters: NDArray[np.uint8], values: bytes) -> Bitmap:
    """Return [len(values), word_count]: the bitmap of each of `values`."""
    packed = np.zeros((len(values), 8 * (len(characters) // 64 + 1)), np.uint8)
    for start in range(0, len(characters), _TILE_BYTES):
        for row, value in zip(packed, values, strict=True):
            bits = np.packbits(characters[start : start + _TILE_BYTES] == value, bitorder="little")
            row[start // 8 : start // 8 + len(bits)] = bits
    return packed.view("<u8")


def list_offsets(bitmap: Bitmap) -> Offsets:
    indexes = np.flatnonzero(bitmap != 0)
    bits = np.unpackbits(bitmap[indexes].astype("<u8").view(np.uint8), bitorder="little")
    offsets = np.flatnonzero(bits.view(np.bool_))
    return np.asarray((indexes[offsets >> 6] << 6) + (offsets & 63))


def get_bits(bitmap: Bitmap, offsets: Offsets) -> NDArray[np.bool_]:
    return np.asarray(bitmap[offsets >> 6] >> (offsets & 63).astype(np.uint64) & 1, np.bool_)


def shift_forward(bitmap: Bitmap) -> Bitmap:
    """Return the bitmap of the bytes that follow those of `bitmap`."""
    shifted = bitmap << np.uint64(1)
    shifted[1:] |= bitmap[:-1] >> 63
    return shifted


def compute_prefix_parity(bitmap: Bitmap) -> Bitmap:
    """Return the bitmap whose bit i is the XOR of the bits 0 to i."""
    for shift in 1, 2, 4, 8, 16, 32:
        bitmap = bitmap ^ (bitmap << np.uint64(shift))
    bitmap[1:] ^= -np.bitwise_xor.accumulate(bitmap[:-1] >> 63)  # -1 has all bits set.
    return bitmap
