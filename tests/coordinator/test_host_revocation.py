from types import SimpleNamespace

from fedauc.coordinator.worker_host import _HostSession
from fedauc.protocol.member_messages import encode_message
from fedauc.rounds.worker_messages import SetRoster
from tests.support import wait_until_async
from tests.transport.support import Network, run_in_loop


@run_in_loop
async def test_worker_host_leaves_its_revoked_replica(tmp_path):
    network = Network(tmp_path)
    credentials = network.issue_credentials("worker", "0.a")
    await network.serve()
    connection = await network.connect(credentials)
    config = SimpleNamespace(credentials=credentials, get_worker_count=lambda: 1)
    _HostSession(config, None, connection)
    connection.on_message(encode_message(SetRoster([], {network.replica.identity.serial})))
    assert network.replica.identity.serial in credentials.revocations.serials
    assert "is revoked" in (await wait_until_async(lambda: network.served.reasons))[0]
