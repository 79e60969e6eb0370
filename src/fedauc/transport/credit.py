"""Flow control for one end of a connection, without I/O. Messages stay in order.

- A sender announces its demand, and sends no byte beyond the receiver's credit. A message of at
  most `UNMETERED_BYTES` needs none, because asking for credit would cost as much. On a slow link,
  such a message to a member still waits for its turn, as all members may get one at once.
- An end with a `Link` grants credit, and uses the credit that it has, at that link's rates. An end
  without one, such as a member, has few connections and grants unlimited credit.
- Some credit is granted in advance, so that a link with spare capacity adds no round trip: a
  window for each replica, worker host and operator, and one message for some members.
- A `CreditReport` precedes each slice of a message. Its timestamp, less the connection's lowest,
  gives the slice's queueing delay. The clocks of the two ends need not agree.
- A receiver acknowledges only the slices that the sender's `LinkRate` samples.
"""

import math
import struct
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from fedauc.errors import FedaucError
from fedauc.transport.link import MIN_SLICE_BYTES, Link, Transfer, TransferQueue
from fedauc.transport.member_accounts import MAX_WINDOW_BYTES
from fedauc.transport.route_delay import RouteDelay

UNMETERED_BYTES = 1024
UNLIMITED_BYTES = (1 << 64) - 1
PACKET_OVERHEAD_BYTES = 80
ADVANCE_MARGIN = 1.125  # A member's next message may be this much longer than its last.
URGENT_QUEUE_SHARE = 0.1  # Only urgent transfers enter this front part of a link's queue.
MAX_CLOCK_DRIFT = 1e-4
MAX_ROUND_TRIP_SECONDS = 1.0
MAX_PENDING_SAMPLE_COUNT = 1024  # Further ones are merged, as a peer may never acknowledge.
REPORT_FORMAT = struct.Struct("<QQQQqdf")


class CreditError(FedaucError):
    """The connection is closed with this message."""


class CreditReport(NamedTuple):
    """Byte counts are totals over the connection's metered messages."""

    demand_bytes: int  # Sent or waiting. It falls if waiting messages are discarded.
    credit_bytes: int
    received_bytes: int
    sampled_bytes: int  # The peer sends a report once it has received this many.
    send_microseconds: int
    # Of the reports received: the lowest arrival time minus send time, and the last one's excess.
    base_transit_seconds: float = 0.0
    delay_seconds: float = 0.0


class CreditFlow:
    def __init__(
        self,
        link: Link | None,
        connection_id: int,
        member_name: str | None,
        get_time: Callable[[], float],
        write_report: Callable[[CreditReport], None],
        write_slice: Callable[[CreditReport | None, bytes, int, int], None],
    ) -> None:
        """`connection_id` is random. `member_name` is the peer's, if it is a member.

        `write_slice` gets the report to write first, a message, and a range of its bytes.
        """
        self.queued_bytes = 0
        self._link = link
        self._account = link.get_account(member_name) if link and member_name else None
        self._connection_id = self._account.member_id if self._account else connection_id
        self._get_time, self._write_report, self._write_slice = get_time, write_report, write_slice
        self._is_open, self._is_answer_due = True, False
        self._activity_states: tuple[bool, bool] | None = None  # Inbound and outbound.
        self._peer = CreditReport(0, 0, 0, 0, 0)
        self._reported = CreditReport(0, 0, 0, 0, 0)

        self._messages: deque[bytes] = deque()
        self._offset = 0  # In the first message.
        self._demand_bytes = self._sent_bytes = self._sampled_bytes = 0
        self._samples: deque[tuple[int, int]] = deque()  # Unacknowledged: end, represented bytes.
        # Members connect site by site. In that order, a broadcast would end with the farthest site.
        position = connection_id % 1024 / 1024 if self._account else 1.0
        self._position = URGENT_QUEUE_SHARE + (1 - URGENT_QUEUE_SHARE) * position
        member_id = self._account.member_id if self._account else None
        self.longest_message_bytes = 0  # Of those that were sent.
        self._outbound = Transfer(
            self._count_sendable_bytes,
            self._send_bytes,
            lambda: 2 * max(self.longest_message_bytes, UNMETERED_BYTES),
            member_id=member_id,
        )

        self._credit_bytes = 0 if link else UNLIMITED_BYTES
        self._received_bytes = self._advance_bytes = self._message_bytes = 0
        self._inbound = Transfer(
            self._count_grantable_bytes,
            self._grant_bytes,
            lambda: link.long_messages.usual_bytes if link else UNLIMITED_BYTES,
            member_id=member_id,
        )
        self._base_transit_seconds = math.inf
        self._delay_seconds = self._arrival_time = 0.0
        self._inbound_route, self._outbound_route = RouteDelay(), RouteDelay()

    def open(self) -> None:
        if self._link and not self._account:
            self._credit_bytes = min(self._link.get_advance_limit(), MAX_WINDOW_BYTES)
        elif self._link and self._account:
            self._link.long_messages.record_demand(self._account.member_id, UNMETERED_BYTES)
        self._record_activity()
        self.send_report()

    def close(self) -> None:
        """Discard the messages that wait."""
        self._is_open = False
        self._messages.clear()
        self._record_activity()
        if self._link:
            self._advance_bytes = self._link.exchange_advance_credit(self._advance_bytes, 0)

    def send_message(self, message: bytes, is_urgent: bool = False) -> None:
        self._outbound.position = 0.0 if is_urgent else self._position
        self.longest_message_bytes = max(self.longest_message_bytes, len(message))
        if len(message) > UNMETERED_BYTES:
            self._demand_bytes += len(message)
        elif not (self._messages or self._is_member_link_slow()):
            self._write_slice(None, message, 0, len(message))
            return
        self._messages.append(message)
        self.queued_bytes += len(message)
        self._record_activity()
        self._start_sending()
        if self._demand_bytes > max(self._peer.credit_bytes, self._reported.demand_bytes):
            self.send_report()

    def discard_messages(self, is_obsolete: Callable[[bytes], bool]) -> None:
        """Withdraw the waiting messages that are obsolete, unless a part has been sent."""
        messages, self._messages = self._messages, deque()
        for index, message in enumerate(messages):
            if (index == 0 and self._offset) or not is_obsolete(message):
                self._messages.append(message)
            else:
                self.queued_bytes -= len(message)
                self._demand_bytes -= len(message) if len(message) > UNMETERED_BYTES else 0
        if len(self._messages) < len(messages):
            self.send_report()
            self._start_sending()

    def count_sent_bytes(self) -> int:
        """Return the bytes of metered messages, which leave only as the peer grants credit."""
        return self._sent_bytes

    def create_report(self) -> CreditReport:
        """Send one with each ping and its answer too, so that some report finds no queue."""
        self._reported = CreditReport(
            self._demand_bytes,
            self._credit_bytes,
            self._received_bytes,
            self._sampled_bytes,
            max(int(self._get_time() * 1e6), 1),
            self._base_transit_seconds,
            self._delay_seconds,
        )
        return self._reported

    def send_report(self) -> None:
        self._write_report(self.create_report())

    def may_precede_sample(self, report: CreditReport) -> bool:
        """Return whether `handle_report` needs the exact arrival time, and not a later one."""
        if self._link and self._received_bytes < min(report.demand_bytes, self._credit_bytes):
            return True
        return self._received_bytes < report.sampled_bytes

    def handle_report(self, report: CreditReport, arrival_time: float) -> None:
        previous, self._peer = self._peer, report
        if not previous.received_bytes <= report.received_bytes <= self._sent_bytes:
            raise CreditError(
                f"the peer acknowledges {report.received_bytes} bytes; "
                f"expected {previous.received_bytes} to {self._sent_bytes}"
            )
        if not 0 <= report.delay_seconds < math.inf or math.isnan(report.base_transit_seconds):
            raise CreditError(f"the peer reports an invalid delay: {report}")
        self._measure_delay(arrival_time - report.send_microseconds / 1e6, arrival_time)
        if link := self._link:
            self._inbound_route.record_delay(self._delay_seconds, link.inbound.rate, arrival_time)
            self._outbound_route.record_delay(
                report.delay_seconds, link.outbound.rate, arrival_time
            )
            while self._samples and self._samples[0][0] <= report.received_bytes:
                delay_seconds = report.delay_seconds - self._outbound_route.added_seconds
                link.outbound.rate.calibrate_after_losses(delay_seconds, self._get_time())
                self._record_delivery(link.outbound, self._samples.popleft()[1], delay_seconds)
            if self._account and report.demand_bytes > previous.demand_bytes:
                demand_bytes = report.demand_bytes - previous.demand_bytes
                link.long_messages.record_demand(self._account.member_id, demand_bytes)
                byte_count = int(ADVANCE_MARGIN * demand_bytes)
                self._advance_bytes = link.exchange_advance_credit(self._advance_bytes, byte_count)
            self._record_activity()
            link.inbound.add_transfer(self._inbound)
        # The answer to the first report gives the peer the transit time of an idle connection.
        needs_credit = self._reported.credit_bytes < min(report.demand_bytes, self._credit_bytes)
        if needs_credit or not previous.send_microseconds:
            self.send_report()
        self._start_sending()

    def handle_slice(self, byte_count: int, is_last: bool) -> None:
        """Call this before the message is delivered."""
        message_bytes = self._message_bytes + byte_count
        self._message_bytes = 0 if is_last else message_bytes
        if is_last and byte_count == message_bytes <= UNMETERED_BYTES:
            return
        self._received_bytes += byte_count
        if self._received_bytes > self._credit_bytes:
            raise CreditError(
                f"the peer sent {self._received_bytes} bytes with credit for {self._credit_bytes}; "
                "install the same release of fedauc"
            )
        if self._account:
            held_bytes = self._credit_bytes - self._received_bytes
            self._account.record_delivery(byte_count, message_bytes, held_bytes)
            self._inbound.position = 1.0 if is_last else None
            self._record_activity()
        if link := self._link:
            if sample_bytes := link.inbound.rate.select_sample(byte_count):
                delay_seconds = self._delay_seconds - self._inbound_route.added_seconds
                self._record_delivery(link.inbound, sample_bytes, delay_seconds)
            if self._received_bytes == self._peer.demand_bytes:
                advance_end = self._received_bytes + self._advance_bytes
                self._credit_bytes = max(self._credit_bytes, advance_end)
            link.inbound.add_transfer(self._inbound)
        # A member that answers models needs its advance credit only with the next model.
        can_credit_wait = self._is_answer_due and self._received_bytes == self._peer.demand_bytes
        self._is_answer_due &= not is_last
        if (
            self._credit_bytes > self._reported.credit_bytes and not can_credit_wait
        ) or self._reported.received_bytes < self._peer.sampled_bytes <= self._received_bytes:
            self.send_report()

    def _record_activity(self) -> None:
        is_receiving = self._is_open and self._peer.demand_bytes > self._received_bytes
        states = is_receiving, self._is_open and self._demand_bytes > self._sent_bytes
        if self._link and self._account and states != self._activity_states:
            self._activity_states = states
            self._link.set_activity(self._account.member_id, *states)

    def _measure_delay(self, transit_seconds: float, arrival_time: float) -> None:
        """The lowest transit time is the propagation delay plus the clocks' offset."""
        drift_seconds = MAX_CLOCK_DRIFT * (arrival_time - self._arrival_time)
        self._base_transit_seconds = min(
            transit_seconds, self._base_transit_seconds + drift_seconds
        )
        self._delay_seconds = transit_seconds - self._base_transit_seconds
        self._arrival_time = arrival_time

    def _record_delivery(self, queue: TransferQueue, byte_count: int, delay_seconds: float) -> None:
        # The clocks' offset cancels in the sum.
        seconds = self._base_transit_seconds + self._peer.base_transit_seconds
        seconds += self._inbound_route.added_seconds + self._outbound_route.added_seconds
        round_trip_seconds = min(max(seconds, 0), MAX_ROUND_TRIP_SECONDS)
        queue.rate.record_delivery(
            self._connection_id, byte_count, delay_seconds, round_trip_seconds, self._get_time()
        )

    def _count_grantable_bytes(self) -> int:
        if not (self._is_open and self._link):
            return 0
        end, held_bytes = self._peer.demand_bytes, self._credit_bytes - self._received_bytes
        if account := self._account:
            if end <= self._credit_bytes:
                return 0
            free_bytes = account.count_free_bytes(self._link.inbound.rate.get_rate)
            free_bytes = max(free_bytes, MIN_SLICE_BYTES - held_bytes)
        else:
            end = max(end, self._received_bytes + self._link.get_advance_limit())
            free_bytes = max(MAX_WINDOW_BYTES, self._received_bytes) - held_bytes
        return min(end - self._credit_bytes, free_bytes)

    def _grant_bytes(self, byte_count: int) -> None:
        self._credit_bytes += byte_count
        if self._account:
            self._account.record_grant(byte_count)
        self.send_report()

    def _is_member_link_slow(self) -> bool:
        link = self._link
        return bool(link and self._account and link.inbound.rate.is_slow(self._get_time()))

    def _count_sendable_bytes(self) -> int:
        if self._messages and len(self._messages[0]) <= UNMETERED_BYTES:
            return len(self._messages[0]) + PACKET_OVERHEAD_BYTES
        end = min(self._demand_bytes, self._peer.credit_bytes)
        return end - self._sent_bytes if self._is_open else 0

    def _start_sending(self) -> None:
        if not self._messages:
            return
        if self._link:
            self._link.outbound.add_transfer(self._outbound)
        else:
            self._send_bytes(self._count_sendable_bytes())

    def _send_bytes(self, byte_count: int) -> None:
        """Send `byte_count` metered bytes, and the unmetered messages that follow them."""
        is_first = True
        while self._messages:
            message, start, report = self._messages[0], self._offset, None
            end = len(message)
            if end > UNMETERED_BYTES:
                if byte_count <= 0:
                    return
                end = min(end, start + byte_count)
                byte_count -= end - start
                self._record_sent_slice(end - start)
                report = self.create_report()
            elif is_first:
                byte_count = 0  # It was admitted for this message.
            is_first = False
            self.queued_bytes -= end - start
            self._offset = end if end < len(message) else 0
            if not self._offset:
                self._messages.popleft()
            self._write_slice(report, message, start, end)

    def _record_sent_slice(self, byte_count: int) -> None:
        self._sent_bytes += byte_count
        self._is_answer_due = self._account is not None
        self._record_activity()
        if self._link and (sample_bytes := self._link.outbound.rate.select_sample(byte_count)):
            self._sampled_bytes = self._sent_bytes
            if len(self._samples) == MAX_PENDING_SAMPLE_COUNT:
                sample_bytes += self._samples.pop()[1]
            self._samples.append((self._sent_bytes, sample_bytes))
