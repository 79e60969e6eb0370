"""Credit and link rates, on virtual time and on real connections."""

import os
import socket
from contextlib import suppress
from dataclasses import replace
from functools import partial

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.timeouts import TIMEOUTS
from fedauc.transport.credit import UNMETERED_BYTES, CreditFlow, CreditReport
from fedauc.transport.link import MIN_SLICE_BYTES, Transfer, create_link_memory
from fedauc.transport.listener import bind_socket
from testing.deterministic.false_reports import FALSE_REPORTS
from testing.deterministic.links import Endpoint, Machine, connect_endpoints
from testing.deterministic.round_traffic import RoundTraffic, TrafficSettings
from testing.deterministic.scheduler import Scheduler
from tests.support import wait_until_async
from tests.transport.support import (
    HOST,
    LARGE_BYTES,
    run_in_loop,
    serve_with_link,
)

SIZES = [0, 1, UNMETERED_BYTES, UNMETERED_BYTES + 1, 30_000, LARGE_BYTES, 3 * LARGE_BYTES + 1]
SETTINGS = TrafficSettings(megabits_per_second=200, member_count=200)


def run_rounds(traffic, round_count=4):
    """Return the duration of the last round."""
    return [traffic.run_round() for _ in range(round_count)][-1][-1]


@settings(max_examples=40, deadline=None)
@given(
    st.lists(st.tuples(st.booleans(), st.sampled_from(SIZES), st.floats(0, 0.2)), max_size=12),
    st.booleans(),
)
def test_messages_arrive_once_and_in_order(messages, is_member):
    scheduler = Scheduler(0)
    first, second = (Machine(scheduler, 1e6, 1).create_process() for _ in range(2))
    end = connect_endpoints(
        scheduler, first, Endpoint(member_name="bank") if is_member else second, 0.05
    )
    sent, received = ([], []), ([], [])
    for index, (side, size, pause_seconds) in enumerate(messages):
        sent[side].append(index)
        (end, end.peer)[side].send(size, partial(received[side].append, index))
        scheduler.run_for(pause_seconds)
    scheduler.run_for(60)
    assert received == sent


@settings(max_examples=100, deadline=None, derandomize=True)
@given(st.lists(st.tuples(st.booleans(), st.sampled_from(SIZES[1:]), st.floats(0, 0.2))))
def test_discarding_a_message_loses_no_other(steps):
    scheduler = Scheduler(0)
    worker = Machine(scheduler, 1e6, 1).create_process(serves_members=True)
    end = connect_endpoints(scheduler, Endpoint(member_name="bank"), worker, 0.05)
    required, received = {}, []
    for index, (is_discarded, size, pause_seconds) in enumerate(steps):
        if is_discarded:
            end.discard_messages(size)
            required = {key: value for key, value in required.items() if value != size}
        else:
            end.send(size, partial(received.append, index))
            required[index] = size
        scheduler.run_for(pause_seconds)
    scheduler.run_for(120)
    assert received == sorted(set(received)) and required.keys() <= set(received)
    assert end.flow.queued_bytes == 0
    assert not worker.link.inbound.rate.activity.includes_honest_members()


@pytest.mark.parametrize(
    "changes", [{}, {"model_bytes": 200_000}, {"worker_count": 1}, {"jitter_seconds": 0.04}]
)
def test_link_stays_nearly_full(changes):
    traffic = RoundTraffic(replace(SETTINGS, **changes))
    assert run_rounds(traffic) < 1.15 * traffic.compute_min_seconds() + 0.25


@pytest.mark.parametrize("seed", range(6))
def test_jitter_does_not_collapse_the_rate(seed):
    traffic = RoundTraffic(replace(SETTINGS, jitter_seconds=0.04), seed)
    seconds = [traffic.run_round()[-1] for _ in range(7)]
    assert max(seconds[2:]) < 1.6 * traffic.compute_min_seconds()


def test_other_programs_on_the_link_do_not_starve_a_round():
    traffic = RoundTraffic(replace(SETTINGS, foreign_stream_count=6))
    assert run_rounds(traffic) < 7 * traffic.compute_min_seconds()


def test_members_on_slow_links_do_not_delay_the_others():
    traffic = RoundTraffic(replace(SETTINGS, slow_link_count=20))
    run_rounds(traffic)
    assert traffic.run_round()[-21] < traffic.compute_min_seconds() + 0.25


def test_link_with_spare_capacity_adds_no_round_trip():
    traffic = RoundTraffic(
        TrafficSettings(member_count=12, round_trip_seconds=(0.08,), max_compute_seconds=0)
    )
    assert run_rounds(traffic, 6) < 1.5 * 0.08


def test_straggler_of_a_busy_link_adds_no_round_trip():
    traffic = RoundTraffic(TrafficSettings(member_count=150, round_trip_seconds=(0.08,)))
    run_rounds(traffic)
    traffic.compute_seconds[traffic.connections[-1]] = 0.5
    assert run_rounds(traffic, 3) < 0.5 + 1.75 * 0.08


@pytest.mark.parametrize("factor", [0.2, 5])
def test_rate_follows_a_change_of_capacity(factor):
    traffic = RoundTraffic(SETTINGS)
    run_rounds(traffic)
    for bottleneck in (traffic.machine.uplink, traffic.machine.downlink):
        bottleneck.bytes_per_second *= factor
    assert run_rounds(traffic, 6) < 1.15 * traffic.compute_min_seconds() + 0.4


@pytest.mark.parametrize("round_trip_seconds", [0.001, 0.06])
def test_fast_link_is_in_use_after_a_few_round_trips(round_trip_seconds):
    traffic = RoundTraffic(TrafficSettings(10_000, 200, round_trip_seconds=(round_trip_seconds,)))
    assert run_rounds(traffic, 1) < 0.1 + 12 * round_trip_seconds


def test_broadcast_that_ends_within_a_round_trip_follows_a_lower_capacity():
    traffic = RoundTraffic(TrafficSettings(1000, 400, update_bytes=2000, round_trip_seconds=(0.2,)))
    run_rounds(traffic)
    traffic.machine.uplink.bytes_per_second /= 3
    run_rounds(traffic)
    assert traffic.machine._state.member_rates[1].capacity < 1.5 * 125e6 / 3


def test_first_round_on_a_slow_link_loses_few_packets():
    traffic = RoundTraffic(TrafficSettings(10, 200, 12, update_bytes=30_000, jitter_seconds=0.02))
    traffic.run_round()
    assert traffic.count_lost_packets() < 0.05 * 200 * (29_000 + 30_000) / 1500


def test_connections_that_opened_at_a_full_queue_do_not_keep_it_full():
    traffic = RoundTraffic(TrafficSettings(5, 600, 12, 11_000, 100, 1000, (0.001,)))
    scheduler, initial_count = traffic.scheduler, traffic.count_lost_packets()
    for end in traffic.connections:
        end.peer.flow._base_transit_seconds += 0.05
        for index in range(10):
            scheduler.call_later(1.5 * (index + scheduler.random.random()), end.flow.send_report)
    traffic.run_round()
    assert traffic.count_lost_packets() - initial_count < 0.2 * 600 * 11_000 / 1500


def test_short_message_to_all_members_does_not_overflow_a_slow_link():
    traffic, deliveries = RoundTraffic(TrafficSettings(5, 400, 12, 2000, 15_000, 1000)), []
    traffic.run_round()
    initial_count = traffic.count_lost_packets()
    for end in traffic.connections:
        end.send(300, partial(deliveries.append, 300))
    traffic.connections[-1].send(5000, partial(deliveries.append, 5000))
    traffic.scheduler.run_for(10)
    assert sorted(deliveries) == [300] * 400 + [5000]
    assert traffic.count_lost_packets() - initial_count < 40


def test_rate_falls_while_nothing_is_delivered():
    traffic = RoundTraffic(SETTINGS)
    run_rounds(traffic, 2)
    sent_bytes = sum(end.sent_bytes for end in traffic.connections)
    for end in traffic.connections:
        end.delay_seconds = 60
        end.send(1_000_000, lambda: None)
    traffic.scheduler.run_for(1)
    sent_bytes = sum(end.sent_bytes for end in traffic.connections) - sent_bytes
    assert sent_bytes < 0.6 * traffic.machine.uplink.bytes_per_second


def test_upload_on_a_faster_path_does_not_raise_the_rate_for_members():
    traffic, deliveries = RoundTraffic(TrafficSettings(10, 200, update_bytes=30_000)), []
    unlimited_end = traffic.machine.create_process()._replace(machine=None)
    operator_end = connect_endpoints(traffic.scheduler, Endpoint(), unlimited_end, 0.001)
    operator_end.send(30_000_000, partial(deliveries.append, None))
    traffic.scheduler.run_until(lambda: deliveries, "the operator's upload")
    traffic.run_round()
    assert traffic.count_lost_packets() < 0.05 * 200 * (29_000 + 30_000) / 1500


@pytest.mark.parametrize("reports", FALSE_REPORTS.values(), ids=FALSE_REPORTS)
def test_false_reports_of_a_twentieth_of_the_members_hardly_slow_a_round(reports):
    traffic = RoundTraffic(replace(SETTINGS, hostile_count=10, false_reports=reports))
    traffic.run_round()
    traffic.scheduler.run_for(20)
    assert traffic.run_round()[-1] < 1.15 * traffic.compute_min_seconds() + 0.25


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("settings", [TrafficSettings(member_count=300), TrafficSettings(100, 100)])
def test_false_credit_reports_do_not_double_the_first_collection(settings, seed):
    honest_seconds = RoundTraffic(settings, seed).run_round()[-1]
    for reports in FALSE_REPORTS.values():
        changes = {"hostile_count": settings.member_count // 20, "false_reports": reports}
        assert RoundTraffic(replace(settings, **changes), seed).run_round()[-1] < 2 * honest_seconds


@pytest.mark.parametrize("worker_count", [1, 7])
@pytest.mark.parametrize(
    ("message_bytes", "is_inbound"), [(4 << 20, True), (100_000, True), (29_000, False)]
)
def test_endless_transfers_of_a_twentieth_of_the_members_lengthen_a_round_by_under_half(
    message_bytes, is_inbound, worker_count
):
    traffic = RoundTraffic(replace(SETTINGS, worker_count=worker_count))
    max_seconds = 1.5 * run_rounds(traffic, 2)
    traffic.start_flood(10, message_bytes, is_inbound)
    for _ in range(2):
        assert traffic.run_round(timeout_seconds=5)[-1] < max_seconds


def test_reconnecting_does_not_renew_the_quantum():
    """Each transfer of member 0 enters at the front, and is followed by the next."""
    scheduler, admitted_ids = Scheduler(0), []
    queue = Machine(scheduler, 1e6, 1).create_process(serves_members=True).link.outbound

    def add_transfer(member_id, position):
        byte_counts = [MIN_SLICE_BYTES]

        def admit_bytes(byte_count):
            byte_counts.clear()
            admitted_ids.append(member_id)
            if member_id == 0 and len(admitted_ids) < 300:
                add_transfer(0, 0.0)

        get_quantum = partial(int, 2 * MIN_SLICE_BYTES)
        transfer = Transfer(partial(sum, byte_counts), admit_bytes, get_quantum, position)
        queue.add_transfer(replace(transfer, member_id=member_id))

    for member_id in range(1, 101):
        add_transfer(member_id, 1.0)
    add_transfer(0, 0.0)
    scheduler.run_for(10)
    assert admitted_ids.index(100) < 104


def test_reconnecting_does_not_renew_unused_credit():
    scheduler = Scheduler(0)
    worker = Machine(scheduler, 1e8, 1).create_process(serves_members=True)

    def measure_credit():
        reports = []
        flow = CreditFlow(worker.link, 0, "bank", lambda: scheduler.now, reports.append, None)
        flow.handle_report(CreditReport(1 << 60, 0, 0, 0, 1, 0), 0)
        scheduler.run_for(10)
        flow.close()
        return reports[-1].credit_bytes

    for expected_bytes in (1_000_000, 500_000):  # The second message repays half of the loss.
        member_end = connect_endpoints(scheduler, Endpoint(member_name="bank"), worker, 0.05)
        member_end.send(500_000, lambda: None)
        scheduler.run_for(5)
        assert measure_credit() == pytest.approx(expected_bytes, abs=MIN_SLICE_BYTES)
        assert measure_credit() == MIN_SLICE_BYTES


def test_member_can_send_twice_after_one_model():
    traffic, deliveries = RoundTraffic(TrafficSettings(member_count=12)), []
    run_rounds(traffic)
    worker = traffic.machine.create_process(serves_members=True)
    end = connect_endpoints(traffic.scheduler, worker, Endpoint(member_name="bank"), 0.05)
    for sender in (end, end.peer, end.peer):
        sender.send(5000, partial(deliveries.append, None))
        traffic.scheduler.run_for(3)
    assert len(deliveries) == 3


def test_link_with_spare_capacity_needs_few_separate_reports(monkeypatch):
    traffic, reports = RoundTraffic(TrafficSettings(10_000, 100, round_trip_seconds=(1e-3,))), []
    run_rounds(traffic)
    send_report = CreditFlow.send_report
    monkeypatch.setattr(CreditFlow, "send_report", lambda flow: reports.append(send_report(flow)))
    traffic.run_round()
    assert len(reports) < 100


@run_in_loop
async def test_pings_correct_a_base_delay_that_included_a_queue(network, monkeypatch):
    monkeypatch.setattr(TIMEOUTS, "ping_interval_seconds", 0.1)
    await serve_with_link(network)
    flows = (await network.connect())._flow, network.served.connections[0]._flow
    for _ in range(3):  # The reports of the handshake may still arrive in the first.
        for flow in flows:
            flow._base_transit_seconds = 1e3
        await wait_until_async(lambda: all(flow._base_transit_seconds < 1e3 for flow in flows))


@run_in_loop
async def test_sliced_messages_arrive_intact_in_both_directions(network):
    await serve_with_link(network)
    dialed, messages = await network.connect(), [os.urandom(size) for size in SIZES * 2]
    for message in messages:
        dialed.send(message)
        network.served.connections[0].send(message)
    await wait_until_async(lambda: network.served.messages == network.dialed.messages == messages)


@run_in_loop
async def test_sender_that_exceeds_its_credit_is_disconnected(network):
    await serve_with_link(network)
    (await network.connect())._write_slice(None, bytes(2000), 0, 2000)
    await wait_until_async(lambda: network.dialed.reasons)
    assert "sent 2000 bytes with credit for 0" in network.dialed.reasons[0]
    assert network.served.messages == []


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="this machine has no IPv6")
def test_ipv6_wildcard_address_accepts_ipv4():
    with bind_socket("::", 0) as server, socket.socket() as client:
        assert client.connect_ex((HOST, server.getsockname()[1])) == 0


def test_link_memory_needs_no_optional_function_of_the_python_build(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    descriptor = None
    with suppress(AttributeError):
        descriptor = create_link_memory()
    assert descriptor is not None and os.fstat(descriptor).st_size > 0
    assert not os.get_inheritable(descriptor)
    os.close(descriptor)


def test_peer_that_never_acknowledges_leaves_a_bounded_number_of_samples():
    scheduler = Scheduler(0)
    worker = Machine(scheduler, 1e6, 1).create_process(serves_members=True)
    end = connect_endpoints(scheduler, worker, Endpoint(member_name="bank"), 0.01)
    scheduler.run_for(2)
    end.peer.flow.send_report = lambda: None
    sample_counts = []
    for _ in range(2):
        for _ in range(1500):
            end.send(MIN_SLICE_BYTES, lambda: None)
        scheduler.run_for(600)
        sample_counts.append(len(end.flow._samples))
    assert end.sent_bytes == 3000 * MIN_SLICE_BYTES
    assert sample_counts[1] == sample_counts[0]


@pytest.mark.parametrize("seed", range(3))
def test_urgent_members_receive_a_broadcast_first(seed):
    traffic, times = RoundTraffic(SETTINGS, seed), {}
    run_rounds(traffic, 2)
    scheduler, start_time = traffic.scheduler, traffic.scheduler.now
    for index, end in enumerate(traffic.connections):
        end.send(100_000, lambda key=index: times.setdefault(key, scheduler.now), index % 20 == 0)
    scheduler.run_for(5)
    last_urgent_time = max(times[index] for index in range(0, len(times), 20))
    assert last_urgent_time - start_time < 0.45 * (max(times.values()) - start_time)
