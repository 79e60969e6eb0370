"""One authenticated, message-oriented connection: binary WebSocket over mutual TLS.

- Nothing blocks, and no method calls the owner's callbacks before it returns.
- A message above `FRAME_BYTES` travels as fragments of that size. A larger frame is refused from
  its header, so a peer can make us hold at most `max_message_bytes` plus one frame.
- A text frame carries the reason for closing, because a close frame holds only 123 bytes.
- Silence is counted in timer ticks, not in seconds, so a process that was paused does not
  conclude that its peers are dead.
"""

import asyncio
import logging
import time
from collections.abc import Callable

import msgspec
from cryptography import x509
from picows import WSCloseCode, WSFrame, WSListener, WSMsgType, WSTransport

from fedauc.errors import FedaucError
from fedauc.pki.authority import read_identity
from fedauc.pki.identity import Identity

FRAME_BYTES = 256 * 1024
MAX_REASON_LENGTH = 1000
# A peer that lost power resets the connection only when pinged, after one to two intervals.
PING_INTERVAL_SECONDS = 2.5
MAX_SILENT_INTERVALS = 12

_BINARY = WSMsgType.BINARY

logger = logging.getLogger(__name__)


class Limits(msgspec.Struct, frozen=True):
    max_message_bytes: int  # Of a received message.
    max_buffered_bytes: int  # Unsent bytes above which the next `send` disconnects the peer.
    # A peer may be one second ahead of this rate. Then it is throttled, and at two disconnected.
    max_messages_per_second: float | None = None


class Connection(WSListener):
    """The owner assigns `on_message` and `on_close`. The latter is called exactly once."""

    identity: Identity  # The peer's.

    def __init__(self, limits: Limits, on_connected: Callable[["Connection"], None]) -> None:
        self.on_message: Callable[[bytes], None] = lambda data: None
        self.on_close: Callable[[str], None] = lambda reason: None
        # Resolves to the reason. Await it through `asyncio.shield`, so that it is not cancelled.
        self.closed: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        self.is_open = False
        self._on_connected = on_connected
        self._on_first_frame: Callable[[], None] | None = None
        self._fragments: list[bytes] = []
        self._silent_intervals = 0
        self._rate_clock = 0.0  # When the messages so far would have arrived at the maximum rate.
        self._is_throttled = False
        self.set_limits(limits)

    def set_limits(self, limits: Limits) -> None:
        self._max_message_bytes = limits.max_message_bytes
        self._max_buffered_bytes = limits.max_buffered_bytes
        self._max_rate = limits.max_messages_per_second

    def send(self, data: bytes) -> None:
        if self._check_writable():
            if len(data) <= FRAME_BYTES:
                self._transport.send(_BINARY, data)
                return
            view = memoryview(data)
            for start in range(0, len(data), FRAME_BYTES):
                end = start + FRAME_BYTES
                frame_type = WSMsgType.CONTINUATION if start else _BINARY
                self._transport.send(frame_type, view[start:end], end >= len(data))

    def close(self, reason: str) -> None:
        """Send what is buffered, then `reason`. No further message is delivered."""
        if self.is_open:
            self._transport.send(
                WSMsgType.TEXT, reason[:MAX_REASON_LENGTH].encode(errors="replace")
            )
            self._disconnect_peer(reason)

    def abort(self, reason: str) -> None:
        """Discard what is buffered, and release the socket without waiting for the peer."""
        self._mark_closed(reason)
        self._transport.disconnect(graceful=False)

    def confirm_acceptance(self) -> None:
        """On the server: release the client's `await_acceptance`."""
        self._transport.send_ping()

    def await_acceptance(self, callback: Callable[[], None]) -> None:
        """On the client: call `callback` before the first frame, unless that frame refuses us."""
        self._on_first_frame = callback

    def on_ws_connected(self, transport: WSTransport) -> None:
        self._transport = transport
        self._socket = transport.underlying_transport
        self._loop = asyncio.get_running_loop()
        certificate = self._socket.get_extra_info("ssl_object").getpeercert(True)
        self.identity = read_identity(x509.load_der_x509_certificate(certificate))
        self.is_open = True
        self._schedule_liveness_check()
        try:
            self._on_connected(self)
        except Exception as error:
            self._close_on_error(error)

    def on_ws_frame(self, transport: WSTransport, frame: WSFrame) -> None:
        self._silent_intervals = 0
        if self._max_rate is not None:
            self._limit_rate(self._max_rate)
        if not self.is_open:
            return
        try:
            if (
                frame.msg_type == _BINARY
                and frame.fin
                and frame.payload_size <= self._max_message_bytes
                and not self._fragments
                and self._on_first_frame is None
            ):
                self.on_message(frame.get_payload_as_bytes())
            else:
                self._handle_other_frame(frame)
        except Exception as error:
            self._close_on_error(error)

    def on_ws_disconnected(self, transport: WSTransport) -> None:
        # picows closes the connection by itself on a malformed or oversized frame.
        sent = transport.close_handshake and transport.close_handshake.sent
        self._mark_closed(sent.reason if sent else "connection lost")

    def pause_writing(self) -> None:
        """`send` bounds the buffer. picows logs a warning unless this method is overridden."""

    def resume_writing(self) -> None:
        """See `pause_writing`."""

    def _handle_other_frame(self, frame: WSFrame) -> None:
        if frame.msg_type == WSMsgType.TEXT:
            self._disconnect_peer(_decode_reason(frame.get_payload_as_bytes()))
            return
        if frame.msg_type == WSMsgType.CLOSE:
            self._disconnect_peer(_decode_reason(frame.get_payload_as_bytes()[2:]))
            return
        if self._on_first_frame is not None:
            callback, self._on_first_frame = self._on_first_frame, None
            callback()
        if frame.msg_type == WSMsgType.PING:
            if self._check_writable():
                self._transport.send_pong(frame.get_payload_as_bytes())
        elif frame.msg_type != WSMsgType.PONG and self.is_open:
            self._handle_fragment(frame)

    def _handle_fragment(self, frame: WSFrame) -> None:
        if len(self._fragments) * FRAME_BYTES + frame.payload_size > self._max_message_bytes:
            self.close(f"message exceeds the limit of {self._max_message_bytes} bytes")
        elif (frame.msg_type == _BINARY) == bool(self._fragments):
            self.close("message fragment is out of sequence")
        elif not frame.fin and frame.payload_size != FRAME_BYTES:
            self.close(f"a non-final message fragment must have {FRAME_BYTES} bytes")
        else:
            self._fragments.append(frame.get_payload_as_bytes())
            if frame.fin:
                message = b"".join(self._fragments)
                self._fragments.clear()
                self.on_message(message)

    def _check_writable(self) -> bool:
        if self.is_open and self._socket.get_write_buffer_size() > self._max_buffered_bytes:
            self.abort(f"peer is not reading: over {self._max_buffered_bytes} bytes are unsent")
        return self.is_open

    def _limit_rate(self, max_rate: float) -> None:
        now = time.monotonic()
        self._rate_clock = max(self._rate_clock, now) + 1 / max_rate
        excess_seconds = self._rate_clock - now - 1
        if excess_seconds > 1:
            self.close(f"message rate exceeds the limit of {max_rate:g} per second")
        elif excess_seconds > 0 and not self._is_throttled and self.is_open:
            self._is_throttled = True
            self._socket.pause_reading()
            self._loop.call_soon(self._resume_reading_when_due)

    def _resume_reading_when_due(self) -> None:
        excess_seconds = self._rate_clock - time.monotonic() - 1
        if excess_seconds > 0:
            self._loop.call_later(excess_seconds + 0.001, self._resume_reading_when_due)
        elif self.is_open:
            self._is_throttled = False
            self._socket.resume_reading()

    def _schedule_liveness_check(self) -> None:
        delay = min(PING_INTERVAL_SECONDS, self.identity.expires_at - time.time())
        self._timer = self._loop.call_later(max(delay, 0.1), self._check_liveness)

    def _check_liveness(self) -> None:
        if time.time() >= self.identity.expires_at:
            self.close(f"the certificate of {self.identity.role} {self.identity.name} has expired")
        elif self._silent_intervals >= MAX_SILENT_INTERVALS:
            self.abort(f"peer was silent for {MAX_SILENT_INTERVALS * PING_INTERVAL_SECONDS:g} s")
        else:
            if self._silent_intervals:
                self._transport.send_ping()
            self._silent_intervals += 1
            self._schedule_liveness_check()

    def _close_on_error(self, error: Exception) -> None:
        if not isinstance(error, FedaucError | msgspec.DecodeError):
            logger.error("closing the connection to %s", self.identity, exc_info=error)
        self.close(str(error) or type(error).__name__)

    def _disconnect_peer(self, reason: str) -> None:
        self._mark_closed(reason)
        self._transport.send_close(WSCloseCode.OK)
        self._transport.disconnect()

    def _mark_closed(self, reason: str) -> None:
        if self.is_open:
            self.is_open = False
            self._fragments.clear()
            self._timer.cancel()
            self._loop.call_soon(lambda: self.on_close(reason))
            self.closed.set_result(reason)


def _decode_reason(data: bytes) -> str:
    """Return a peer's text without control characters, so that it is safe to print and log."""
    text = data.decode(errors="replace")[:MAX_REASON_LENGTH] or "closed by the peer"
    return "".join(character if character.isprintable() else " " for character in text)
