import pytest

from fedauc.rounds.messages.role_messages import StartRound
from tests.rounds.harness import Peer, System


@pytest.mark.parametrize("delayed_version", [0, 1])
def test_keys_that_overtake_the_start_of_their_round_wait_for_it(delayed_version):
    system, delayed = System(), []
    helper = system.peers[1]

    def delay_start(sender_id, message):
        if isinstance(message, StartRound) and message.version == delayed_version:
            delayed.append(message)
        else:
            Peer.handle_peer_message(helper, sender_id, message)

    helper.handle_peer_message = delay_start
    system.start_job()
    for _ in range(delayed_version + 1):
        system.send_updates()
    assert len(system.list_records()) == delayed_version
    Peer.handle_peer_message(helper, 0, *delayed)
    system.run_until_idle(90)
    assert len(system.list_records()) == delayed_version + 1, system.get_status().waiting_reason
