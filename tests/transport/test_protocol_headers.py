import asyncio

import pytest
from websockets.datastructures import Headers

from fedauc import __version__
from fedauc.transport import endpoints, protocol_headers
from tests.support import wait_until_async
from tests.transport.support import HOST, LIMITS, Network, run_in_loop


@pytest.mark.parametrize(
    ("peer_role", "protocols", "is_accepted"),
    [
        ("member", "client-5 client-6 server-5", True),
        ("operator", "client-5 client-6 server-5", True),
        ("replica", "client-5 client-6 server-5", False),
        ("worker", "client-5 client-6 server-5", False),
        ("member", "client-6 server-7", False),
        ("replica", "client-6 server-7", True),
    ],
)
def test_clients_and_servers_have_separate_protocols(peer_role, protocols, is_accepted):
    headers = Headers({"Fedauc-Release": "0.9.0", "Fedauc-Protocols": protocols})
    reason = protocol_headers.describe_mismatch("replica", peer_role, headers)
    releases = f"the {peer_role} runs fedauc 0.9.0 and the replica runs {__version__}"
    assert reason == "" if is_accepted else releases in reason


@pytest.mark.parametrize("role", ["member", "operator", "replica"])
@pytest.mark.parametrize("old_side", ["client", "server"])
@run_in_loop
async def test_party_without_the_headers_exchanges_no_message(
    tmp_path, monkeypatch, role, old_side
):
    network = Network(tmp_path)
    credentials = network.issue_credentials(role, "0")
    await network.serve()
    refusals, headers = [], protocol_headers.encode_headers()
    network.server.on_refusal = lambda connection, reason: refusals.append(reason)
    handshakes = iter([[], headers] if old_side == "client" else [headers, []])
    monkeypatch.setattr(protocol_headers, "encode_headers", handshakes.__next__)
    with pytest.raises(endpoints.CredentialsRejectedError, match=r"fedauc 0\.4\.0 or earlier"):
        await network.connect(credentials)
    assert network.dialed.connections == []
    assert (len(refusals), len(network.served.connections)) == (
        (1, 0) if old_side == "client" else (0, 1)
    )


@run_in_loop
async def test_refused_member_backs_off_until_its_certificate_changes(tmp_path, monkeypatch):
    network, attempt_times, skipped_seconds = Network(tmp_path), [], 0.0
    sleep, loop = asyncio.sleep, asyncio.get_running_loop()

    async def skip_delay(seconds):
        nonlocal skipped_seconds
        skipped_seconds += seconds * (asyncio.current_task() is dialer)
        await sleep(0.001)

    def refuse_connection(connection):
        attempt_times.append(skipped_seconds)
        if len(attempt_times) == 12:
            network.issue_credentials("member", "renewed")
        raise endpoints.RefusedError("it is revoked")

    await network.serve(accept=refuse_connection)
    monkeypatch.setattr(asyncio, "sleep", skip_delay)
    arguments = HOST, network.server.port, network.member, LIMITS, 0, network.dialed
    dialer = loop.create_task(endpoints.maintain_connection(*arguments))
    await wait_until_async(lambda: len(attempt_times) > 12)
    dialer.cancel()
    assert sum(seconds < 60 for seconds in attempt_times) <= 8
    assert 30 <= attempt_times[11] - attempt_times[10] <= 64
    assert attempt_times[12] - attempt_times[11] <= 4
