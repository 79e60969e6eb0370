"""Splits a byte stream into frames, without I/O. A frame is a type, a length and a payload.

The header is that of an unmasked WebSocket frame with a 64-bit length. Releases up to 0.4.0 speak
WebSocket, and can therefore read the reason for which their connection is refused.
"""

import struct
from collections.abc import Iterator

from fedauc.errors import FedaucError

_HEADER = struct.Struct(">BBQ")
_LENGTH_MARKER = 127


class FrameError(FedaucError):
    """The connection is closed with this message."""


def encode_header(frame_type: int, payload_bytes: int) -> bytes:
    return _HEADER.pack(frame_type, _LENGTH_MARKER, payload_bytes)


class FrameReader:
    def __init__(self, max_payload_bytes: int = 1 << 64) -> None:
        self.max_payload_bytes = max_payload_bytes  # May change between two frames.
        self._buffer = bytearray()  # The start of an incomplete frame.
        self._required_bytes = 0  # Of that frame, or of its header.

    def count_buffered_bytes(self) -> int:
        return len(self._buffer)

    def read_frames(self, data: bytes) -> Iterator[tuple[int, memoryview]]:
        """Yield the type and payload of each frame that `data` completes.

        Raises `FrameError` at an invalid header. A reader is unusable once its iterator has raised
        or was abandoned.
        """
        view = memoryview(data)
        if self._buffer:
            self._buffer += data
            if len(self._buffer) < self._required_bytes:
                return
            view, self._buffer = memoryview(self._buffer), bytearray()
        start, length = 0, len(view)
        while (end := start + _HEADER.size) <= length:
            frame_type, marker, payload_bytes = _HEADER.unpack_from(view, start)
            if marker != _LENGTH_MARKER:
                raise FrameError(f"a frame's second byte is {marker}, expected {_LENGTH_MARKER}")
            if payload_bytes > self.max_payload_bytes:
                raise FrameError(
                    f"a frame of {payload_bytes} bytes exceeds limit of "
                    f"{self.max_payload_bytes} bytes"
                )
            if (end := end + payload_bytes) > length:
                break
            yield frame_type, view[start + _HEADER.size : end]
            start = end
        self._buffer += view[start:]
        self._required_bytes = end - start
