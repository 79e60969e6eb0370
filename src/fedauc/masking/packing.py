"""The wire format of a masked gradient: 20 bits per value, and 32 for the rare value beyond them.

uint16[length]         the low 16 bits
uint8[ceil(length/2)]  the next 4 bits: those of the first half in the low nibbles
uint32                 overflow_count
uint32[overflow_count] the indexes of the values that need more bits, and then those values

A gradient below `MIN_PACKED_LENGTH` is a plain uint32[length].
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.streams import MASK_BITS, MIN_PACKED_LENGTH, Ring


class PackedValues(NamedTuple):
    """Views into a payload."""

    low_bits: NDArray[np.uint16]
    nibbles: NDArray[np.uint8]
    overflows: Ring  # [2, overflow_count]: indexes and values.

    def unpack_values(self) -> Ring:
        high_bits = np.concatenate([self.nibbles & 15, self.nibbles >> 4])[: len(self.low_bits)]
        values = high_bits.astype(np.uint32)
        values <<= 16
        values |= self.low_bits
        if self.overflows.size:
            values[self.overflows[0]] = self.overflows[1]
        return values


class PlainValues(NamedTuple):
    values: Ring  # A view into a payload, which may be unaligned.

    def unpack_values(self) -> Ring:
        return self.values.copy()


EncodedValues = PackedValues | PlainValues


def pack_values(values: Ring) -> list[bytes | memoryview]:
    if len(values) < MIN_PACKED_LENGTH:
        return [values.tobytes()]
    high_bits, half_length = (values >> 16).astype(np.uint8), (len(values) + 1) // 2
    overflows = bytes(4)
    if values.max() >> MASK_BITS:
        indexes = np.flatnonzero(values >> MASK_BITS)
        high_bits[indexes] = 0
        overflows = np.r_[len(indexes), indexes, values[indexes]].astype(np.uint32).tobytes()
    high_bits[: len(values) // 2] += 16 * high_bits[half_length:]
    return [values.astype(np.uint16).data, high_bits[:half_length].data, overflows]


def read_packed_values(data: bytes, offset: int, length: int) -> tuple[EncodedValues, int]:
    """Also return the offset of the next field. Raises `ValueError` if `data` is malformed."""
    if length < MIN_PACKED_LENGTH:
        return PlainValues(np.frombuffer(data, np.uint32, length, offset)), offset + 4 * length
    low_bits = np.frombuffer(data, np.uint16, length, offset)
    nibbles = np.frombuffer(data, np.uint8, (length + 1) // 2, offset + low_bits.nbytes)
    offset += low_bits.nbytes + nibbles.nbytes + 4
    overflow_count = int.from_bytes(data[offset - 4 : offset], "little")
    overflows = np.frombuffer(data, np.uint32, 2 * overflow_count, offset).reshape(2, -1)
    if overflow_count and overflows[0].max() >= length:
        raise ValueError(f"the overflow index {overflows[0].max()} is not below {length}")
    return PackedValues(low_bits, nibbles, overflows), offset + overflows.nbytes
