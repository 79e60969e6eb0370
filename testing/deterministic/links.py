"""Connections with the production flow control, over links of limited capacity."""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from fedauc.simulation.network.bottleneck import Bottleneck, Stream
from fedauc.transport.credit import REPORT_FORMAT, CreditFlow, CreditReport
from fedauc.transport.link import Link, LinkState
from testing.deterministic.scheduler import Scheduler

HEADER_BYTES = 80  # Of IP, TCP, TLS and the frame, for each write.


class Endpoint(NamedTuple):
    machine: "Machine | None" = None  # None if its link is unlimited.
    link: Link | None = None
    member_name: str | None = None


class Machine:
    def __init__(self, scheduler: Scheduler, bytes_per_second: float, worker_count: int) -> None:
        self.uplink, self.downlink = Bottleneck(bytes_per_second), Bottleneck(bytes_per_second)
        self._scheduler, self._worker_count = scheduler, worker_count
        self._state = LinkState()
        self._links = [self._create_link(serves_members) for serves_members in (False, True)]

    def create_process(self, serves_members: bool = False) -> Endpoint:
        return Endpoint(self, self._create_link(serves_members))

    def is_overloaded(self) -> bool:
        return any(link.is_overloaded() for link in self._links)

    def _create_link(self, serves_members: bool) -> Link:
        scheduler = self._scheduler
        return Link(
            self._state,
            serves_members,
            self._worker_count,
            lambda: scheduler.now,
            scheduler.call_later,
        )


class FlowEnd:
    """One end of a connection. Only the lengths of its messages cross the links."""

    peer: "FlowEnd"

    def __init__(
        self, scheduler: Scheduler, own: Endpoint, peer: Endpoint, delay_seconds: float
    ) -> None:
        self.delay_seconds, self.jitter_seconds = delay_seconds, 0.0
        self.sent_bytes = 0  # Of messages.
        self.on_partial_message: Callable[[], object] = lambda: None
        self._scheduler = scheduler
        # Only ends without a link have a clock of their own, as a link's time is the scheduler's.
        self._clock_offset = 0.0 if own.link else 1e4 * scheduler.random.random()
        self._delivery_time = 0.0
        self._has_uplink = own.machine is not None
        self._deliveries: deque[tuple[bytes, Callable[[], object]]] = deque()
        bottlenecks = [own.machine.uplink] if own.machine else []
        bottlenecks += [peer.machine.downlink] if peer.machine else []
        self._stream = Stream(bottlenecks, lambda: scheduler.now, scheduler.call_later)
        self.flow = CreditFlow(
            own.link,
            scheduler.random.getrandbits(32),
            peer.member_name,
            self._get_time,
            self._write_report,
            self._write_slice,
        )

    def send(self, byte_count: int, deliver: Callable[[], object], is_urgent: bool = False) -> None:
        """Call `deliver` when a message of this length has arrived."""
        self._deliveries.append((data := bytes(byte_count), deliver))
        self.flow.send_message(data, is_urgent)

    def discard_messages(self, byte_count: int) -> None:
        """Withdraw the messages of this length that have not started."""

        def remove_delivery(data: bytes) -> bool:
            if len(data) == byte_count:
                self._deliveries = deque(item for item in self._deliveries if item[0] is not data)
            return len(data) == byte_count

        self.flow.discard_messages(remove_delivery)

    def _get_time(self) -> float:
        return self._scheduler.now + self._clock_offset

    def _write_report(self, report: CreditReport) -> None:
        self._write_bytes(REPORT_FORMAT.size, partial(self.peer._receive_report, report))

    def _write_slice(self, report: CreditReport | None, data: bytes, start: int, end: int) -> None:
        if report:
            self._write_report(report)
        self.sent_bytes += end - start
        is_last = end == len(data)
        deliver = self._deliveries.popleft()[1] if is_last else self.peer.on_partial_message
        self._write_bytes(
            end - start, partial(self.peer._receive_slice, end - start, is_last, deliver)
        )

    def _write_bytes(self, byte_count: int, receive: Callable[[], None]) -> None:
        if self._has_uplink:
            self._transmit_bytes(byte_count, partial(self._call_after_delay, receive))
        else:
            self._call_after_delay(partial(self._transmit_bytes, byte_count, receive))

    def _transmit_bytes(self, byte_count: int, callback: Callable[[], None]) -> None:
        def deliver_range(start: int, end: int) -> None:
            if end == HEADER_BYTES + byte_count:
                callback()

        self._stream.write_bytes(HEADER_BYTES + byte_count, deliver_range)

    def _call_after_delay(self, callback: Callable[[], None]) -> None:
        scheduler = self._scheduler
        seconds = self.delay_seconds + self.jitter_seconds * scheduler.random.random()
        self._delivery_time = max(self._delivery_time, scheduler.now + seconds)
        scheduler.call_at(self._delivery_time, callback)

    def _receive_report(self, report: CreditReport) -> None:
        self.flow.handle_report(report, self._get_time())

    def _receive_slice(self, byte_count: int, is_last: bool, deliver: Callable[[], object]) -> None:
        self.flow.handle_slice(byte_count, is_last)
        deliver()


def connect_endpoints(
    scheduler: Scheduler, first: Endpoint, second: Endpoint, round_trip_seconds: float
) -> FlowEnd:
    """Return the end of `first`. Its `peer` is the other one."""
    end = FlowEnd(scheduler, first, second, round_trip_seconds / 2)
    end.peer = FlowEnd(scheduler, second, first, round_trip_seconds / 2)
    end.peer.peer = end
    end.flow.open()
    end.peer.flow.open()
    for flow in (end.flow, end.peer.flow):  # As an idle `Connection` does.
        scheduler.call_later(0.5 + scheduler.random.random(), flow.send_report)
    return end
