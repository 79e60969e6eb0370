"""A waiting round waits for a member that reconnects, and for a bounded time."""

import pytest

from fedauc.rounds.messages.worker_messages import Presence
from tests.rounds.harness import System


def open_second_round(is_new_epoch: bool = False) -> System:
    """Only member 0 has not answered, and it has just disconnected."""
    system = System()
    system.start_job(rounds=2)  # Both are waiting rounds.
    system.run_until_idle(40)  # Exceeds connect_timeout_seconds and load_timeout_seconds.
    system.send_updates()
    system.members[0].disconnect()
    system.run_until_idle()
    if is_new_epoch:
        system.coordinator.get_model().stop_rounds()
        system.run_until_idle()
    system.send_updates(range(1, 6))
    return system


@pytest.mark.parametrize("is_new_epoch", [False, True])
@pytest.mark.parametrize(("absence_seconds", "round_count"), [(4.9, 1), (5.1, 2)])
def test_waiting_round_waits_for_the_connect_timeout(is_new_epoch, absence_seconds, round_count):
    system = open_second_round(is_new_epoch)
    system.run_until_idle(absence_seconds)
    assert system.count_rounds() == round_count


def test_repeated_reconnections_delay_a_round_by_at_most_two_slow_member_timeouts():
    system = open_second_round()
    for _ in range(4):
        assert system.count_rounds() == 1
        system.members[0].connect(worker_index=1)
        system.run_until_idle()
        system.members[0].disconnect()
        system.run_until_idle()
        system.run_until_idle(3.01)
    assert system.count_rounds() == 2


def test_member_with_subscriptions_at_two_workers_counts_once():
    system = System()
    system.coordinator.handle_worker_message(1, Presence(system.members[0].name, True, None))
    assert system.coordinator.count_subscribers() == len(system.members)
