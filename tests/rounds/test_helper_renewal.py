from fedauc.rounds.messages.role_messages import Ping
from fedauc.rounds.roles.replica_roles import ReplicaRoles
from tests.rounds.harness import System


def test_renewal_of_the_helpers_certificate_ends_its_epoch():
    environment, messages, serial = System().create_environment(1, 1, lambda *_: None), [], 1
    vars(environment).update(
        get_certificate_serial=lambda: serial,
        sign_key=lambda key: bytes([serial]),
        send_to_peer=lambda peer_id, message: messages.append(message),
    )
    roles = ReplicaRoles(environment)

    def send_ping(epoch_number, helper_id):
        key = messages[-1].public_key if helper_id else b""
        roles.handle_request(0, Ping((1, epoch_number), 1, helper_id, key, 0))
        return messages[-1].is_intact, messages[-1].signature[0]

    assert [send_ping(1, None), send_ping(1, 1)] == [(True, 1)] * 2
    serial = 2
    assert send_ping(1, 1) == (False, 1)
    assert [send_ping(2, None), send_ping(2, 1)] == [(True, 2)] * 2
