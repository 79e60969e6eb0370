import time
from dataclasses import replace

import pytest

from fedauc.transport import endpoints
from fedauc.transport.link import create_link_memory, open_link
from testing.deterministic.false_reports import FALSE_REPORTS
from testing.deterministic.round_traffic import RoundTraffic, TrafficSettings
from tests.support import wait_until_async
from tests.transport.support import HOST, LIMITS, Network, close_after_test, run_in_loop


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they count as an overloaded link")
@run_in_loop
async def test_idle_sockets_without_a_certificate_do_not_lengthen_the_election_timeout(tmp_path):
    network, link = Network(tmp_path), open_link(create_link_memory(), 1, serves_members=True)
    network.server = close_after_test(
        await endpoints.serve(HOST, 0, network.replica, LIMITS, network.served, link=link)
    )
    start_time = time.monotonic()
    for _ in range(16):
        await network.open_socket()
    await wait_until_async(lambda: len(network.server._listener) == 16)
    (await network.connect()).abort("the test has ended")
    assert not link.inbound.rate.is_overloaded(start_time)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they slow the rate's initial growth")
def test_false_credit_reports_do_not_double_the_first_collection():
    settings = TrafficSettings(member_count=300)
    honest_seconds = RoundTraffic(settings).run_round()[-1]
    for reports in FALSE_REPORTS.values():
        traffic = RoundTraffic(replace(settings, hostile_count=15, false_reports=reports))
        assert traffic.run_round()[-1] < 2 * honest_seconds
