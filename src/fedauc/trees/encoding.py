"""The byte format of this package's values: MessagePack in one Zstandard frame."""

from typing import TypeVar

import msgspec
import numpy as np
import zstandard

MAX_DECODED_BYTES = 256 * 2**20

Value = TypeVar("Value")


def encode_value(value: object) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(value, enc_hook=_encode_array), level=3)


def decode_value(data: bytes, value_type: type[Value]) -> Value:
    """Invert `encode_value`, or raise `ValueError`."""
    try:
        if not 0 <= (byte_count := zstandard.frame_content_size(data)) <= MAX_DECODED_BYTES:
            raise ValueError(f"the frame declares {byte_count} bytes")
        content = zstandard.decompress(data)
        return msgspec.msgpack.decode(content, type=value_type, dec_hook=_decode_array)
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise ValueError(str(error)) from error


def _encode_array(array: np.ndarray) -> object:
    return array.dtype.str, array.shape, array.tobytes()


def _decode_array(array_type: type, fields: tuple[str, list[int], bytes]) -> object:
    dtype, shape, content = fields
    return np.frombuffer(content, dtype).reshape(shape).copy()
