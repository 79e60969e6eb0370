"""The choice of a helper, and the start and the end of an epoch."""

from types import SimpleNamespace

import pytest

from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import AnnounceJob
from fedauc.rounds.leader.epochs import Epochs
from fedauc.rounds.messages.role_messages import Pong
from fedauc.rounds.policy.helper_speed import HelperSpeeds, RouteSeconds
from tests.rounds.harness import FEATURE_SPEC, Peer, System, create_roster
from tests.rounds.masked_rounds import (
    ROW_COUNTS,
    UNSCREENED,
    USUAL_ROUTES,
    list_routes,
    run_checked_round,
)


def create_epochs(
    replica_count, get_time=lambda: 0, is_peer_responsive=lambda peer_id: True, speeds=None
):
    environment = SimpleNamespace(
        replica_id=0,
        replica_ids=range(replica_count),
        peer_timeout_seconds=1,
        get_monotonic_time=get_time,
        is_peer_responsive=is_peer_responsive,
        send_to_peer=lambda peer_id, message: None,
        broadcast_message=lambda message: None,
    )
    return Epochs(environment, 1, speeds or HelperSpeeds())


def test_helper_without_answers_fails_only_once_its_heartbeats_stop():
    now, responsive_ids = 0, {1}
    epochs = create_epochs(3, lambda: now, responsive_ids.__contains__)
    epochs.start_epoch((1, 1))
    epochs.record_reply(1, Pong(epochs.epoch_id, b"", b"", True, True, 0, True))
    for _ in range(100):
        now = epochs.deadline
        epochs.advance_state()
    assert not epochs.is_broken
    responsive_ids.clear()
    now = epochs.deadline
    epochs.advance_state()
    assert epochs.is_broken


def test_helper_that_reaches_no_follower_is_replaced_once_per_peer():
    now, helper_ids = 0, []
    epochs = create_epochs(5, lambda: now)
    for epoch_number in range(5):
        epochs.start_epoch((1, epoch_number))
        for _ in range(30):
            for peer_id in range(1, 5):
                has_seed = peer_id == epochs.helper_id
                epochs.record_reply(
                    peer_id, Pong(epochs.epoch_id, b"", b"", has_seed, True, 0, True)
                )
            now = epochs.deadline
            if not epochs.is_broken:
                epochs.advance_state()
        helper_ids.append(epochs.helper_id)
        assert epochs.is_broken == (epoch_number < 4)
    assert sorted(helper_ids[:4]) == [1, 2, 3, 4]


def test_screener_is_the_first_peer_that_reports_the_seed():
    epochs = create_epochs(5)
    epochs.start_epoch((1, 1))
    for peer_id, has_seed in [(3, False), (1, False), (3, True), (4, True), (1, True), (4, True)]:
        epochs.record_reply(peer_id, Pong(epochs.epoch_id, b"", b"", has_seed, True, 0, True))
        epochs.advance_state()
    assert (epochs.helper_id, epochs.select_screener()) == (3, 4)


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("is_restart_noticed_first", [False, True])
def test_screener_that_fails_in_every_epoch_is_replaced_until_a_commit(
    replica_count, is_restart_noticed_first
):
    now, screener_ids = 0, []
    epochs = create_epochs(replica_count, lambda: now, lambda peer_id: peer_id != 2)

    def receive_pongs(peer_ids, is_intact=True):
        for peer_id in peer_ids:
            epochs.record_reply(peer_id, Pong(epochs.epoch_id, b"", b"", True, is_intact, 0, True))
        epochs.advance_state()

    for epoch_number in range(5):
        epochs.start_epoch((1, epoch_number))
        receive_pongs(range(1, replica_count))
        screener_ids.append(epochs.select_screener())
        epochs.awaited_screener_id = screener_ids[-1]
        if screener_ids[-1] != 2:
            epochs.record_commit(is_final=False)
        elif is_restart_noticed_first:
            receive_pongs([2], is_intact=False)
        while screener_ids[-1] == 2 and not epochs.is_broken:
            now = epochs.deadline
            receive_pongs([1, *range(3, replica_count)])
    assert screener_ids == [2, 2, 1 if replica_count == 3 else 3, 2, 2]


def test_helper_role_moves_only_to_a_peer_whose_workers_are_available():
    epochs = create_epochs(3)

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


# A job's first epoch starts with its announcement.


@pytest.fixture
def system():
    system = System(ROW_COUNTS)
    for member in system.members:
        member.connect_helper()
    system.coordinator.announce_job(AnnounceJob("attempt", JobSpec(), FEATURE_SPEC))
    system.run_until_idle()
    return system


def test_first_round_uses_the_announced_key_and_both_routes(system):
    announced_key = system.members[0].helper_key
    for worker in system.peers[1].workers:  # The helper applies the enrollment only now.
        worker.handle_coordinator_message(create_roster([item.name for item in system.members]))
    system.start_job(screening=UNSCREENED)
    run_checked_round(system)
    assert system.members[0].helper_key is announced_key
    assert list_routes(system) == USUAL_ROUTES
    assert [len(member.updates) for member in system.members] == [1] * len(ROW_COUNTS)


@pytest.mark.parametrize("restarted_process", ["helper", "worker"])
def test_restart_before_the_job_starts_replaces_the_announced_key(system, restarted_process):
    announced_key = system.members[0].helper_key
    if restarted_process == "helper":
        system.peers[1] = Peer(system, 1)
    else:
        system.replace_worker(1)
        for member in system.members[1::2]:
            member.connect()
    system.run_until_idle(seconds=1)
    system.start_job(screening=UNSCREENED)
    assert all(member.helper_key != announced_key for member in system.members)
    run_checked_round(system)


def test_helper_is_the_first_peer_to_answer_even_if_the_leader_was_busy():
    epochs = create_epochs(5)
    epochs.start_epoch((1, 1))
    for peer_id in (3, 1, 4):
        epochs.record_reply(peer_id, Pong(epochs.epoch_id, b"", b"", False, True, 0, True))
    epochs.advance_state()
    assert epochs.helper_id == 3


def test_slow_helper_keeps_its_role_until_the_commit_and_gets_none_in_the_next_job():
    def select_helper(epochs):
        epochs.start_epoch((1, 1))
        for peer_id in (1, 2):
            epochs.record_reply(peer_id, Pong(epochs.epoch_id, b"", b"", True, True, 0, True))
            epochs.advance_state()
        return epochs.helper_id

    epochs = create_epochs(3)
    assert select_helper(epochs) == 1
    for _ in range(2):
        epochs.record_collection(RouteSeconds(0.1, 5.0))
    assert not epochs.is_broken
    epochs.record_commit(is_final=False)
    assert epochs.is_broken
    assert select_helper(epochs) == select_helper(create_epochs(3, speeds=epochs.speeds)) == 2
