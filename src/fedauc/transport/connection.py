"""One authenticated, message-oriented connection: frames over mutual TLS, after an HTTP upgrade.

- Nothing blocks, and only `close_as_replaced` calls the owner's callbacks before it returns.
- Messages pass through a `CreditFlow`, which may divide them into slices. Each slice is a frame.
  A frame that takes its message above `max_message_bytes` is refused from its header.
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
from websockets.http11 import Request, Response
from websockets.server import ServerProtocol
from websockets.uri import parse_uri

from fedauc.errors import FedaucError
from fedauc.pki.authority import read_identity
from fedauc.pki.identity import Identity
from fedauc.timeouts import TIMEOUTS
from fedauc.transport.credit import REPORT_FORMAT, CreditFlow, CreditReport
from fedauc.transport.frames import FrameError, FrameReader, encode_header
from fedauc.transport.link import Link

# The frame types. The payload of `CLOSE` is the reason, and that of `REPORT` a `CreditReport`.
SLICE, LAST_SLICE, CLOSE, PING, PONG, REPORT = 0x02, 0x82, 0x81, 0x89, 0x8A, 0x8B
MAX_REASON_LENGTH = 1000
MAX_CONTROL_FRAME_BYTES = 4 * MAX_REASON_LENGTH
MAX_SLICE_BYTES = 1 << 20  # Bounds a write's copies, and what a peer can send without credit.
MAX_BURST_MESSAGE_COUNT = 8  # Of long ones, in the answer to a subscription or to a new job.
STALL_INTERVAL_COUNT = 2  # After this many silent intervals, `is_stalled` is true.
# After sending nothing for the first count, a client may skip the second count after each ping.
IDLE_INTERVAL_COUNT, PAUSE_INTERVAL_COUNT = 4, 2

_REPORT_HEADER = encode_header(REPORT, REPORT_FORMAT.size)
_PING_PAYLOAD = b"p"  # Distinguishes the answer to a ping from the server's acknowledgement.
_STALLED_PING_PAYLOAD, _PAUSE_PING_PAYLOAD = b"s", b"i"
_TCP_INFO = struct.Struct("52xI")  # Up to `tcpi_last_data_recv`, in milliseconds.
_KERNEL_TICK_SECONDS = 0.004  # The resolution of that field.

logger = logging.getLogger(__name__)


class Limits(msgspec.Struct, frozen=True):
    max_message_bytes: int  # Of a received message.
    # A peer is disconnected above this many unsent bytes, plus `MAX_BURST_MESSAGE_COUNT` times the
    # longest message. So a limit that is below the size of some answer disconnects nobody.
    max_buffered_bytes: int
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
        self._is_client = uri is not None
        # It only writes and parses the upgrade's request and response, and is None afterwards.
        self._handshake: ClientProtocol | ServerProtocol | None = (
            ClientProtocol(parse_uri(uri)) if uri else ServerProtocol()
        )
        self._reader = FrameReader(_compute_frame_limit(limits.max_message_bytes))
        self._transport: asyncio.Transport | None = None
        self._slices = bytearray()  # Of the unfinished message.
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

    def send(self, data: bytes, is_urgent: bool = False) -> None:
        """With `is_urgent`, this connection precedes the others that wait for the link."""
        if self._check_writable():
            self._silent_intervals, self._idle_intervals = max(self._silent_intervals, 0), 0
            self._flow.send_message(data, is_urgent)

    def discard_messages(self, is_obsolete: Callable[[bytes], bool]) -> None:
        """See `CreditFlow.discard_messages`."""
        self._flow.discard_messages(is_obsolete)

    def count_queued_bytes(self) -> int:
        return self._flow.queued_bytes

    def count_sent_bytes(self) -> int:
        return self._flow.count_sent_bytes()

    def close(self, reason: str) -> None:
        """Send what has credit, then `reason`. No further message is delivered."""
        self._write_frame(CLOSE, reason[:MAX_REASON_LENGTH].encode(errors="replace"))
        self._disconnect_peer(reason)

    def abort(self, reason: str) -> None:
        """Discard what is buffered, and release the socket without waiting for the peer."""
        self._mark_closed(reason)
        if self._transport:
            self._transport.abort()

    def close_as_replaced(self, reason: str) -> None:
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
        elif isinstance(handshake := self._handshake, ClientProtocol):
            request = handshake.connect()
            request.headers.update(self.create_headers())
            handshake.send_request(request)
            self._write_bytes(b"".join(handshake.data_to_send()))

    def connection_lost(self, error: Exception | None) -> None:
        self._transport = None
        self._mark_closed("connection lost")

    def data_received(self, data: bytes) -> None:
        was_stalled = self.is_stalled
        self._has_received, self._silent_intervals = True, 0
        self.receive_time = time.monotonic()
        try:
            if was_stalled and not self.is_stalled:
                self.on_stall_change()
            if self._handshake:
                data = self._read_handshake(self._handshake, data)
            if self.is_open:
                for frame_type, payload in self._reader.read_frames(data):
                    self._handle_frame(frame_type, payload)
                    if not self.is_open:
                        return
                self._record_unfinished_bytes()
                self._check_writable()  # The peer may not be reading the answers to its frames.
        except Exception as error:
            if not isinstance(error, FedaucError | msgspec.DecodeError | RecursionError):
                logger.exception("closing the connection to %s", getattr(self, "identity", None))
            self.close(str(error) or type(error).__name__)

    def _read_handshake(self, handshake: ClientProtocol | ServerProtocol, data: bytes) -> bytes:
        """Return the bytes that follow the last line of the handshake."""
        while data and self._handshake and not self.closed.done():
            line, separator, data = data.partition(b"\n")
            handshake.receive_data(line + separator)
            for event in handshake.events_received():
                assert isinstance(event, Request | Response)
                self._handshake, self.peer_headers = None, event.headers
                if isinstance(handshake, ServerProtocol) and isinstance(event, Request):
                    response = handshake.accept(event)
                    response.headers.update(self.create_headers())
                    handshake.send_response(response)
                    self.path = event.path
            self._write_bytes(b"".join(handshake.data_to_send()))
            if failure := handshake.handshake_exc or handshake.parser_exc:
                self._disconnect_peer(str(failure))
            elif self._handshake is None and self._transport:
                self._open_flow(self._transport.get_extra_info("ssl_object").getpeercert(True))
        return data

    def _open_flow(self, certificate: bytes) -> None:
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

    def _handle_frame(self, frame_type: int, payload: memoryview) -> None:
        if self._limits.max_messages_per_second is not None:
            self._limit_rate(self._limits.max_messages_per_second)
        if frame_type == CLOSE:
            self._disconnect_peer(_decode_reason(bytes(payload)))
        elif self._on_first_frame is not None:
            callback, self._on_first_frame = self._on_first_frame, None
            self._flow.open()
            callback()
            self._resolve_established(None)
        if not self.is_open:
            return
        if frame_type == REPORT and len(payload) == REPORT_FORMAT.size:
            report = CreditReport._make(REPORT_FORMAT.unpack(payload))
            is_measured, self._has_message = self._flow.may_precede_sample(report), True
            self._flow.handle_report(
                report, self._get_arrival_time() if is_measured else self.receive_time
            )
        elif frame_type in (SLICE, LAST_SLICE):
            self._handle_slice(payload, frame_type == LAST_SLICE)
        elif frame_type == PING and len(payload) == len(_PING_PAYLOAD):
            self._write_frame(PONG, payload, self._flow.create_report())
            if payload == _PAUSE_PING_PAYLOAD:
                self._silent_intervals = -PAUSE_INTERVAL_COUNT
            if self._is_peer_stalled != (payload == _STALLED_PING_PAYLOAD):
                self._is_peer_stalled = not self._is_peer_stalled
                self.on_stall_change()
        elif frame_type == PONG:
            self._unanswered_ping_count -= bool(payload)
            if payload == _PAUSE_PING_PAYLOAD and self._idle_intervals >= IDLE_INTERVAL_COUNT:
                self._silent_intervals = -PAUSE_INTERVAL_COUNT
        else:
            raise FrameError(f"a frame of type {frame_type} with {len(payload)} bytes is invalid")

    def _handle_slice(self, payload: memoryview, is_last: bool) -> None:
        max_bytes = self._limits.max_message_bytes
        if (free_bytes := max_bytes - len(self._slices) - len(payload)) < 0:
            raise FrameError(f"a message exceeds limit of {max_bytes} bytes")
        self._reader.max_payload_bytes = _compute_frame_limit(max_bytes if is_last else free_bytes)
        self._flow.handle_slice(len(payload), is_last)
        if is_last:
            message, self._has_message = b"".join((self._slices, payload)), True
            self._slices.clear()
            self.on_message(message)
        else:
            self._slices += payload
            self.on_partial_message()

    def _record_unfinished_bytes(self) -> None:
        if self._link and self.identity.role == "member":
            byte_count = len(self._slices) + self._reader.count_buffered_bytes()
            self._link.long_messages.record_length(self.close, byte_count)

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
        self._write_frame(REPORT, REPORT_FORMAT.pack(*report))

    def _write_slice(self, report: CreditReport | None, data: bytes, start: int, end: int) -> None:
        view = memoryview(data)
        for offset in range(start, max(end, 1), MAX_SLICE_BYTES):
            part = view[offset : min(offset + MAX_SLICE_BYTES, end)]
            frame_type = LAST_SLICE if offset + len(part) == len(data) else SLICE
            self._write_frame(frame_type, part, report if offset == start else None)

    def _write_frame(
        self, frame_type: int, payload: bytes | memoryview, report: CreditReport | None = None
    ) -> None:
        """`report` precedes the frame in the same write."""
        if self.is_open:
            prefix = _REPORT_HEADER + REPORT_FORMAT.pack(*report) if report else b""
            self._write_bytes(b"".join((prefix, encode_header(frame_type, len(payload)), payload)))

    def _write_bytes(self, data: bytes) -> None:
        if data and self._transport and not self._transport.is_closing():
            self._has_sent = True
            self._transport.write(data)

    def _check_writable(self) -> bool:
        if self.is_open and self._transport:
            limit = self._limits.max_buffered_bytes
            unsent_bytes = self._transport.get_write_buffer_size() + self._flow.queued_bytes
            if unsent_bytes > limit + MAX_BURST_MESSAGE_COUNT * self._flow.longest_message_bytes:
                self.abort(f"peer is not reading: over {limit} bytes are unsent")
        return self.is_open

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
        if not self._is_client:  # Many checks then share one wake-up.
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
        if self._is_client:
            if (self._unanswered_ping_count > 0 or self._flow.queued_bytes) and self._has_received:
                self.congestion_time = time.monotonic()
            self._idle_intervals += 1
            if not (self._has_message and self._has_sent) or self._has_reported_stall:
                self._send_ping()
        elif self._has_received and not self._has_sent:
            self._write_frame(PONG, b"")

    def _send_ping(self) -> None:
        is_idle = self.may_pause_pings and self._idle_intervals >= IDLE_INTERVAL_COUNT
        # A pause and a round trip of over one interval would add up to a stall.
        may_pause = is_idle and not self._unanswered_ping_count
        self._unanswered_ping_count += 1
        self._has_reported_stall = self.is_stalled
        payload = _PAUSE_PING_PAYLOAD if may_pause else _PING_PAYLOAD
        payload = _STALLED_PING_PAYLOAD if self.is_stalled else payload
        self._write_frame(PING, payload, self._flow.create_report())

    def _disconnect_peer(self, reason: str) -> None:
        if self.closed.done():
            return
        self._mark_closed(reason)
        if self._transport:
            self._transport.close()

    def _mark_closed(self, reason: str) -> None:
        if self.is_open:
            self.is_open = False
            self._slices, self._reader = bytearray(), FrameReader()
            self._record_unfinished_bytes()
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


def _compute_frame_limit(free_message_bytes: int) -> int:
    return min(max(free_message_bytes, MAX_CONTROL_FRAME_BYTES), MAX_SLICE_BYTES)


def _decode_reason(data: bytes) -> str:
    """Return a peer's text without control characters, so that it is safe to print and log."""
    text = data.decode(errors="replace")[:MAX_REASON_LENGTH] or "closed by the peer"
    return "".join(character if character.isprintable() else " " for character in text)
