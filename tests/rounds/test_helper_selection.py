from types import SimpleNamespace

from fedauc.rounds.epochs import Epochs
from fedauc.rounds.role_messages import Pong


def test_helper_role_moves_only_to_a_peer_whose_workers_are_available():
    environment = SimpleNamespace(
        replica_id=0,
        replica_count=3,
        peer_timeout_seconds=1,
        get_monotonic_time=lambda: 0,
        send_to_peer=lambda peer_id, message: None,
    )
    epochs = Epochs(environment, job_id=1)

    def receive_pong(peer_id, has_workers):
        epochs.record_reply(peer_id, Pong(epochs.epoch_id, b"", b"", True, True, 0, has_workers))
        epochs.advance_state()
        return epochs.helper_id, epochs.is_broken

    epochs.start_epoch((1, 1))
    assert receive_pong(1, has_workers=True) == (1, False)
    receive_pong(2, has_workers=False)
    assert receive_pong(1, has_workers=False) == (1, False)
    receive_pong(2, has_workers=True)
    assert receive_pong(1, has_workers=False) == (1, True)
    epochs.start_epoch((1, 2))
    assert receive_pong(1, has_workers=False) == (None, False)
    assert receive_pong(2, has_workers=True) == (2, False)
