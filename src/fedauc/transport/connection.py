"""One authenticated, message-oriented connection: binary WebSocket over mutual TLS.

- Nothing blocks, and no method but `supersede` calls the owner's callbacks before it returns.
- Messages pass through a `CreditFlow`, whose reports travel as unsolicited pongs.
- A message travels as fragments of at most `FRAME_BYTES`. A frame that is larger, or that takes
  its message above `max_message_bytes`, is refused from its header.
- A text frame carries the reason for closing, because a close frame holds only 123 bytes.
- Liveness is measured in received bytes, not frames, so a slow transfer is never silence. The
  client pings in every interval without an exchange of messages. Its pings queue behind an upload,
  so the server also acknowledges any interval in which it received bytes. The server sends no
  heartbeat otherwise, so a loss in either direction is silence at the client, whose pings then tell
  the server so. A client that has long sent nothing may announce a pause in its ping.
- Silence is counted in timer ticks, not in seconds, so a process that was paused does not
  conclude that its peers are dead.
"""

import asyncio
import logging
import math
import random
import socket
import struct
import time
from collections.abc import Callable, Sequence
from typing import cast

import msgspec
from cryptography import x509
from websockets.client import ClientProtocol
from websockets.datastructures import Headers
from websockets.frames import CloseCode, Frame, Opcode
from websockets.http11 import Request, Response
from websockets.protocol import State
from websockets.server import ServerProtocol
from websockets.uri import parse_uri

from fedauc.errors import FedaucError
from fedauc.pki.authority import read_identity
from fedauc.pki.identity import Identity
from fedauc.timeouts import TIMEOUTS
from fedauc.transport.credit import REPORT_FORMAT, CreditFlow, CreditReport
from fedauc.transport.link import Link

FRAME_BYTES = 256 * 1024
MAX_REASON_LENGTH = 1000
STALL_INTERVAL_COUNT = 2  # After this many silent intervals, `is_stalled` is true.
# After sending nothing for the first count, a client may skip the second count after each ping.
IDLE_INTERVAL_COUNT, PAUSE_INTERVAL_COUNT = 4, 2

_PARSE_BYTES = 16 * 1024  # The rate limit is applied after parsing each slice of this size.
_PING_PAYLOAD = b"p"  # Distinguishes the answer to a ping from the server's acknowledgement.
_STALLED_PING_PAYLOAD, _PAUSE_PING_PAYLOAD = b"s", b"i"
_TCP_INFO = struct.Struct("52xI")  # Up to `tcpi_last_data_recv`, in milliseconds.
_KERNEL_TICK_SECONDS = 0.004  # The resolution of that field.

logger = logging.getLogger(__name__)


class Limits(msgspec.Struct, frozen=True):
    max_message_bytes: int  # Of a received message.
    max_buffered_bytes: int  # Unsent bytes above which the next `send` disconnects the peer.
    # A peer may be one second ahead of this rate. Then it is throttled, and at two disconnected.
    max_messages_per_second: float | None = None


class Connection(asyncio.Protocol):
    """The owner assigns `on_message` and `on_close`. The latter is called exactly once."""

    identity: Identity  # The peer's.
    peer_headers: Headers  # Of the peer's handshake.
    own_serial: int  # On the client: of its certificate when the handshake began.
    _flow: CreditFlow

    def __init__(
        self,
        limits: Limits,
        on_connected: Callable[["Connection"], None],
        link: Link | None,
        uri: str | None = None,
    ) -> None:
        """A connection with a `uri` is the client's side. See `CreditFlow` for `link`."""
        self.path = parse_uri(uri).resource_name if uri else ""  # Of the client's request.
        # Returns the handshake's extra headers. On the server, `peer_headers` is set by then.
        self.create_headers: Callable[[], Sequence[tuple[str, str]]] = list
        self.on_message: Callable[[bytes], None] = lambda data: None
        self.on_close: Callable[[str], None] = lambda reason: None
        self.on_stall_change: Callable[[], None] = lambda: None
        self.on_partial_message: Callable[[], None] = lambda: None
        self.receive_time = time.monotonic()  # Of the last received byte.
        self.silence_timeout_seconds = TIMEOUTS.silence_seconds
        self.closes_at_expiry = True  # Of the peer's certificate.
        self.may_pause_pings = False  # Requires a long silence timeout at both ends.
        # The monotonic time at which a transfer last delayed a ping or waited for credit.
        self.congestion_time = 0.0
        self._loop = asyncio.get_running_loop()
        # Resolves to None once both sides have accepted the connection, or to the reason why not.
        self.established: asyncio.Future[str | None] = self._loop.create_future()
        # Resolves to the reason. Await it through `asyncio.shield`, so that it is not cancelled.
        self.closed: asyncio.Future[str] = self._loop.create_future()
        self.is_open = False
        self._limits, self._link = limits, link
        self._on_connected = on_connected
        self._on_first_frame: Callable[[], None] | None = None
        max_size = limits.max_message_bytes, FRAME_BYTES
        self._websocket = (
            ClientProtocol(parse_uri(uri), max_size=max_size)
            if uri
            else ServerProtocol(max_size=max_size)
        )
        self._transport: asyncio.Transport | None = None
        self._fragments = bytearray()
        self._has_received = self._has_sent = self._has_message = False  # In the current interval.
        self._silent_intervals = 0  # Negative during a pause.
        self._unanswered_ping_count = self._idle_intervals = 0
        self._is_peer_stalled = self._has_reported_stall = False
        self._rate_clock = 0.0  # When the messages so far would have arrived at the maximum rate.
        self._is_throttled = False

    @property
    def is_stalled(self) -> bool:
        """Whether bytes have recently failed to arrive, in either direction."""
        return self._silent_intervals >= STALL_INTERVAL_COUNT or self._is_peer_stalled

    def send(self, data: bytes) -> None:
        if self._check_writable():
            self._silent_intervals, self._idle_intervals = max(self._silent_intervals, 0), 0
            self._flow.send_message(data)

    def count_queued_bytes(self) -> int:
        return self._flow.queued_bytes

    def count_sent_bytes(self) -> int:
        return self._flow.count_sent_bytes()

    def close(self, reason: str) -> None:
        """Send what has credit, then `reason`. No further message is delivered."""
        websocket = self._websocket
        is_between_messages = not websocket.expect_continuation_frame
        if self.is_open and websocket.state is State.OPEN and is_between_messages:
            websocket.send_text(reason[:MAX_REASON_LENGTH].encode(errors="replace"))
        self._disconnect_peer(reason)

    def abort(self, reason: str) -> None:
        """Discard what is buffered, and release the socket without waiting for the peer."""
        self._mark_closed(reason)
        if self._transport:
            self._transport.abort()

    def supersede(self, reason: str) -> None:
        """Abort and call `on_close` now, so that the owner can accept a replacement next."""
        self.abort(reason)
        self._notify_close(reason)

    def confirm_acceptance(self) -> None:
        """On the server: release the client's `await_acceptance`."""
        if self._check_writable():
            self._flow.open()
            self._resolve_established(None)

    def await_acceptance(self, callback: Callable[[], None]) -> None:
        """On the client: call `callback` before the first frame, unless that frame refuses us."""
        self._on_first_frame = callback

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self.closed.done():
            self._transport.abort()
        elif isinstance(self._websocket, ClientProtocol):
            request = self._websocket.connect()
            request.headers.update(self.create_headers())
            self._websocket.send_request(request)
            self._flush_frames()

    def connection_lost(self, error: Exception | None) -> None:
        self._transport = None
        self._mark_closed("connection lost")

    def data_received(self, data: bytes) -> None:
        was_stalled = self.is_stalled
        self._has_received, self._silent_intervals = True, 0
        self.receive_time, websocket = time.monotonic(), self._websocket
        try:
            if was_stalled and not self.is_stalled:
                self.on_stall_change()
            step = _PARSE_BYTES if self._limits.max_messages_per_second else len(data)
            for start in range(0, len(data), step):
                if self.closed.done():
                    return
                websocket.receive_data(data[start : start + step])
                for event in websocket.events_received():
                    if not isinstance(event, Frame):
                        self._complete_handshake(event)
                    elif self.is_open:
                        self._handle_frame(event)
                if failure := websocket.handshake_exc or websocket.parser_exc:
                    self._disconnect_peer(str(failure))
            if self._check_writable():
                self._flush_frames()  # The answers to pings.
        except Exception as error:
            if not isinstance(error, FedaucError | msgspec.DecodeError | RecursionError):
                logger.exception("closing the connection to %s", getattr(self, "identity", None))
            self.close(str(error) or type(error).__name__)

    def _complete_handshake(self, event: Request | Response) -> None:
        websocket, self.peer_headers = self._websocket, event.headers
        if isinstance(websocket, ServerProtocol) and isinstance(event, Request):
            response = websocket.accept(event)
            response.headers.update(self.create_headers())
            websocket.send_response(response)
            self.path = event.path
        if websocket.handshake_exc is None and self._transport:
            certificate = self._transport.get_extra_info("ssl_object").getpeercert(True)
            self.identity = read_identity(x509.load_der_x509_certificate(certificate))
            self._flow = CreditFlow(
                self._link,
                random.getrandbits(32),
                self.identity.name if self.identity.role == "member" else None,
                time.monotonic,
                self._write_report,
                self._write_slice,
            )
            self.is_open = True
            self._schedule_liveness_check()
            self._on_connected(self)

    def _handle_frame(self, frame: Frame) -> None:
        if self._limits.max_messages_per_second is not None:
            self._limit_rate(self._limits.max_messages_per_second)
        if frame.opcode is Opcode.TEXT:
            self._disconnect_peer(_decode_reason(bytes(frame.data)))
        elif frame.opcode is Opcode.CLOSE:
            self._disconnect_peer(_decode_reason(bytes(frame.data[2:])))
        elif self._on_first_frame is not None:
            callback, self._on_first_frame = self._on_first_frame, None
            self._flow.open()
            callback()
            self._resolve_established(None)
        if not self.is_open:
            return
        if frame.opcode is Opcode.PING:
            self._flow.send_report()
            if frame.data == _PAUSE_PING_PAYLOAD:
                self._silent_intervals = -PAUSE_INTERVAL_COUNT
            if self._is_peer_stalled != (frame.data == _STALLED_PING_PAYLOAD):
                self._is_peer_stalled = not self._is_peer_stalled
                self.on_stall_change()
        elif frame.opcode is not Opcode.PONG:
            self._handle_fragment(frame)
        elif len(frame.data) == REPORT_FORMAT.size:
            report = CreditReport(*REPORT_FORMAT.unpack(frame.data))
            is_measured, self._has_message = self._flow.may_precede_sample(report), True
            self._flow.handle_report(
                report, self._get_arrival_time() if is_measured else self.receive_time
            )
        else:
            self._unanswered_ping_count -= bool(frame.data)
            if frame.data == _PAUSE_PING_PAYLOAD and self._idle_intervals >= IDLE_INTERVAL_COUNT:
                self._silent_intervals = -PAUSE_INTERVAL_COUNT

    def _handle_fragment(self, frame: Frame) -> None:
        self._flow.handle_slice(len(frame.data), frame.fin)
        self._has_message |= frame.fin
        if frame.fin and frame.opcode is Opcode.BINARY:
            self.on_message(bytes(frame.data))
            return
        self._fragments += frame.data
        if frame.fin:
            message, self._fragments = bytes(self._fragments), bytearray()
            self.on_message(message)
        else:
            self.on_partial_message()

    def _get_arrival_time(self) -> float:
        """Return when the kernel received the newest bytes. A busy process is not a full link."""
        assert self._transport is not None
        try:
            info = self._transport.get_extra_info("socket").getsockopt(
                socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size
            )
        except (
            OSError,
            AttributeError,
        ):  # The socket was closed before its last bytes were parsed.
            return self.receive_time
        age_seconds = int(_TCP_INFO.unpack(info)[0]) / 1000 - _KERNEL_TICK_SECONDS
        return min(self.receive_time, time.monotonic() - age_seconds)

    def _write_report(self, report: CreditReport) -> None:
        if self._check_writable():
            self._websocket.send_pong(REPORT_FORMAT.pack(*report))
            self._flush_frames()

    def _write_slice(self, report: CreditReport | None, data: bytes, start: int, end: int) -> None:
        websocket, view = self._websocket, memoryview(data)
        if websocket.state is not State.OPEN:
            return
        if report:
            websocket.send_pong(REPORT_FORMAT.pack(*report))
        for offset in range(start, max(end, 1), FRAME_BYTES):
            part = view[offset : min(offset + FRAME_BYTES, end)]
            send_frame = websocket.send_continuation if offset else websocket.send_binary
            send_frame(part, offset + len(part) == len(data))
            self._flush_frames()

    def _check_writable(self) -> bool:
        if self.is_open and self._transport:
            limit = self._limits.max_buffered_bytes
            if self._transport.get_write_buffer_size() + self._flow.queued_bytes > limit:
                self.abort(f"peer is not reading: over {limit} bytes are unsent")
        return self.is_open and self._websocket.state is State.OPEN

    def _flush_frames(self) -> None:
        parts = [data for data in self._websocket.data_to_send() if data]
        if parts and self._transport and not self._transport.is_closing():
            self._has_sent = True
            self._transport.writelines(parts)

    def _limit_rate(self, max_rate: float) -> None:
        now = time.monotonic()
        self._rate_clock = max(self._rate_clock, now) + 1 / max_rate
        excess_seconds = self._rate_clock - now - 1
        if excess_seconds > 1:
            self.close(f"message rate exceeds the limit of {max_rate:g} per second")
        elif excess_seconds > 0 and not self._is_throttled and self._transport:
            self._is_throttled = True
            self._transport.pause_reading()
            self._loop.call_soon(self._resume_reading_when_due)

    def _resume_reading_when_due(self) -> None:
        excess_seconds = self._rate_clock - time.monotonic() - 1
        if excess_seconds > 0:
            self._loop.call_later(excess_seconds + 0.001, self._resume_reading_when_due)
        elif self.is_open and self._transport:
            self._is_throttled = False
            self._transport.resume_reading()

    def _get_seconds_to_expiry(self) -> float:
        return self.identity.expires_at - time.time() if self.closes_at_expiry else math.inf

    def _schedule_liveness_check(self) -> None:
        delay = min(TIMEOUTS.ping_interval_seconds, self._get_seconds_to_expiry())
        delay = max(delay, 0.1)
        if isinstance(self._websocket, ServerProtocol):  # Many checks then share one wake-up.
            delay -= math.remainder(self._loop.time() + delay, TIMEOUTS.ping_interval_seconds / 32)
        self._timer = self._loop.call_later(delay, self._check_liveness)

    def _check_liveness(self) -> None:
        self._silent_intervals += not self._has_received
        if self._get_seconds_to_expiry() <= 0:
            self.close(f"the certificate of {self.identity.role} {self.identity.name} has expired")
        elif (
            self._silent_intervals * TIMEOUTS.ping_interval_seconds >= self.silence_timeout_seconds
        ):
            # The reason still arrives if only the peer's direction is lost.
            self.close(f"peer was silent for {self.silence_timeout_seconds:g} s")
        else:
            self._schedule_liveness_check()
            self._send_heartbeat()
            self._has_received = self._has_sent = self._has_message = False
            if self._silent_intervals == STALL_INTERVAL_COUNT:
                self.on_stall_change()

    def _send_heartbeat(self) -> None:
        if self._silent_intervals < 0 or not self._check_writable():
            return
        if isinstance(self._websocket, ClientProtocol):
            if (self._unanswered_ping_count > 0 or self._flow.queued_bytes) and self._has_received:
                self.congestion_time = time.monotonic()
            self._idle_intervals += 1
            if not (self._has_message and self._has_sent) or self._has_reported_stall:
                self._send_ping()
        elif self._has_received and not self._has_sent:
            self._websocket.send_pong(b"")
        self._flush_frames()

    def _send_ping(self) -> None:
        self._unanswered_ping_count += 1
        self._has_reported_stall = self.is_stalled
        if self.is_stalled:
            self._websocket.send_ping(_STALLED_PING_PAYLOAD)
        elif self.may_pause_pings and self._idle_intervals >= IDLE_INTERVAL_COUNT:
            self._websocket.send_ping(_PAUSE_PING_PAYLOAD)
        else:
            self._websocket.send_ping(_PING_PAYLOAD)
        self._flow.send_report()

    def _disconnect_peer(self, reason: str) -> None:
        if self.closed.done():
            return
        self._mark_closed(reason)
        if self._websocket.state is State.OPEN:
            self._websocket.send_close(CloseCode.NORMAL_CLOSURE)
        self._flush_frames()
        if self._transport:
            self._transport.close()

    def _mark_closed(self, reason: str) -> None:
        if self.is_open:
            self.is_open = False
            self._fragments = bytearray()
            self._flow.close()
            self._timer.cancel()
            self._loop.call_soon(self._notify_close, reason)
        self._resolve_established(reason)
        if not self.closed.done():
            self.closed.set_result(reason)

    def _notify_close(self, reason: str) -> None:
        on_close, self.on_close = self.on_close, lambda reason: None
        on_close(reason)

    def _resolve_established(self, failure: str | None) -> None:
        if not self.established.done():
            self.established.set_result(failure)


def _decode_reason(data: bytes) -> str:
    """Return a peer's text without control characters, so that it is safe to print and log."""
    text = data.decode(errors="replace")[:MAX_REASON_LENGTH] or "closed by the peer"
    return "".join(character if character.isprintable() else " " for character in text)
