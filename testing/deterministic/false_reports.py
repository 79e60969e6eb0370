"""Simulated members that announce bytes that they never send, and forge their timestamps."""

from typing import NamedTuple

from fedauc.transport.credit import CreditFlow, CreditReport
from testing.deterministic.links import Endpoint
from testing.deterministic.scheduler import Scheduler

STEP_SECONDS = 0.02
STEPS_PER_CONNECTION = 50
DEMAND_BYTES = 4 << 20


class FalseReports(NamedTuple):
    slice_bytes: int = 0  # Sent in each step, if there is credit.
    delays_seconds: tuple[float, ...] = (0.0,)  # Each slice claims one of these.


FALSE_REPORTS = {
    "false demands": FalseReports(),
    "false delays": FalseReports(100, (1.0,)),
    "false delays, larger slices": FalseReports(2000, (1.0,)),
    "false jitter": FalseReports(2000, (0.0, 0.14)),
}


def start_hostile_member(
    scheduler: Scheduler, name: str, workers: list[Endpoint], reports: FalseReports
) -> None:
    """The member connects to a random worker every second."""

    def open_connection() -> None:
        worker, grants = scheduler.random.choice(workers), list[CreditReport]()
        connection_id = scheduler.random.getrandbits(32)
        flow = CreditFlow(
            worker.link, connection_id, name, lambda: scheduler.now, grants.append, lambda *_: None
        )
        flow.open()

        def send_slice(step_index: int, sent_bytes: int) -> None:
            now = scheduler.now
            delay_seconds = scheduler.random.choice(reports.delays_seconds) if step_index else 0
            microseconds = int(1e6 * (1e3 + now - delay_seconds))
            flow.handle_report(CreditReport(DEMAND_BYTES, 0, 0, 0, microseconds, 0), now)
            if byte_count := min(reports.slice_bytes, grants[-1].credit_bytes - sent_bytes):
                assert worker.machine
                worker.machine.downlink.enqueue_packet(byte_count, now)
                flow.handle_slice(byte_count, False)
            if step_index < STEPS_PER_CONNECTION:
                arguments = step_index + 1, sent_bytes + byte_count
                scheduler.call_later(STEP_SECONDS, send_slice, *arguments)
            else:
                flow.close()
                open_connection()

        send_slice(0, 0)

    scheduler.call_later(scheduler.random.random(), open_connection)
