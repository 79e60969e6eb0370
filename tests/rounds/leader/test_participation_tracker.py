"""Which members a round waits for, across reconnections and epochs."""

import pytest

from fedauc.protocol.job import JobSpec
from fedauc.rounds.messages.worker_messages import Presence
from fedauc.rounds.policy.member_outcomes import MemberOutcomes
from fedauc.rounds.state.records import (
    CertificatesRevoked,
    JobAborted,
    MembersReported,
    RoundRepeated,
)
from tests.rounds.harness import System
from tests.rounds.job_steps import open_second_round, restart_without_first_member, set_ceilings
from tests.rounds.timers import IS_FIRST, OTHERS, create_timer, reach_quorum

# A waiting round waits for a member that reconnects, and for a bounded time.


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


# What a repeated round or a second election keeps about the members.


def test_repeated_round_waits_for_a_member_that_first_finishes_its_older_update():
    system = System([(2000, 200), (150, 200), *[(0, 200)] * 4])
    system.start_job(rounds=8)
    system.send_updates()
    slow_member, prompt_indexes = system.members[1], [0, 2, 3, 4, 5]
    older_update = slow_member.create_update()
    system.send_updates(prompt_indexes)
    system.run_until_idle(0.5)
    system.send_updates(prompt_indexes)
    system.run_until_idle(3.5)
    slow_member.send(older_update)
    system.run_until_idle()
    system.run_until_idle(4)
    system.send_updates([1])
    assert system.list_participants()[-1] == list(range(6))


def open_repeated_round():
    """Member 1 has the closed attempt's model, and the others have answered the repetition."""
    system = System([(2000, 200), (150, 200), *[(0, 200)] * 4])
    system.start_job(rounds=8)
    system.run_until_idle(40)  # Exceeds load_timeout_seconds.
    system.send_updates()
    older_model = system.members[1].session.get_task()
    system.send_updates([0, 2, 3, 4, 5])
    system.run_until_idle(0.5)
    system.send_updates([0, 2, 3, 4, 5])
    assert len(system.list_records(RoundRepeated)) == 1
    return system, older_model


def test_repeated_round_waits_for_a_member_that_first_finishes_its_older_computation():
    system, older_model = open_repeated_round()
    member = system.members[1]
    system.run_until_idle(3.5)
    member.session.submit_update(older_model, member.compute_update(older_model))
    system.run_until_idle(4)
    system.send_updates([1])
    assert system.list_participants()[-1] == list(range(6))


@pytest.mark.parametrize("is_reconnecting", [False, True])
def test_repeated_round_waits_at_most_two_timeouts(is_reconnecting):
    system, _ = open_repeated_round()
    for _ in range(12):
        if is_reconnecting:
            system.members[1].connect()
        system.run_until_idle(1)
    assert system.get_status().job.last_version == 2


@pytest.mark.parametrize("version_count", [0, 1])
@pytest.mark.parametrize("election_count", [2, 3, 4, 5, 12])
def test_waiting_round_waits_for_a_reconnection_after_elections(election_count, version_count):
    system = System([(50, 200)] * 12)
    system.start_job(rounds=4)
    for _ in range(version_count):
        system.send_updates()
    system.run_until_idle(40)
    for _ in range(election_count - 1):
        system.restart()
    restart_without_first_member(system, seconds=2)
    assert system.count_rounds() == system.get_status().job.last_version == version_count


@pytest.mark.parametrize(("has_participated", "election_count"), [(False, 2), (True, 5)])
def test_member_that_elections_excluded_from_a_round_is_awaited_in_the_next_one(
    has_participated, election_count
):
    system = System([(50, 200)] * 12)
    system.start_job(rounds=4)
    system.send_updates(range(0 if has_participated else 1, 12))
    system.run_until_idle(40)
    for _ in range(election_count):
        restart_without_first_member(system, seconds=1)
    system.send_updates(range(1, 12))
    system.run_until_idle(2)
    assert system.count_rounds() == 2
    system.members[0].connect()
    system.send_updates([0])
    assert system.list_participants()[2] == list(range(12))


@pytest.mark.parametrize(("has_participated", "election_count"), [(False, 2), (True, 5)])
def test_elections_do_not_extend_the_wait_for_a_failed_member(has_participated, election_count):
    system = System([(50, 200)] * 12)
    system.start_job(rounds=4)
    system.send_updates(range(0 if has_participated else 1, 12))
    system.run_until_idle(40)
    for _ in range(election_count):
        assert system.count_rounds() == 1
        restart_without_first_member(system, seconds=4)
    assert system.count_rounds() == 2


def test_reports_precede_a_closed_attempt():
    system = System([(100, 300)] * 6)
    set_ceilings(system, (100_000, 1_000_000))
    system.start_job(rounds=2)
    system.members[0].session.decline_job(1, "no data")
    system.send_updates(range(1, 6))
    records = system.list_records(MembersReported | RoundRepeated)
    assert list(map(type, records)) == [MembersReported, RoundRepeated]
    assert records[0].declines == {"bank_0": "no data"}


def test_member_of_a_closed_attempt_is_not_reported_as_missing():
    system = System([(100, 300)] * 6)
    set_ceilings(system, (100_000, 1_000_000))
    system.start_job(rounds=2)
    system.send_updates()
    system.restart()
    system.coordinator.abort_job(1, "cancelled", "cancelled")
    system.run_until_idle()
    outcomes = MemberOutcomes(
        system.coordinator.get_model().record_reader.read_job(system.get_status().job), 0
    )
    for record_type, add_record in (
        (MembersReported, outcomes.add_reports),
        (RoundRepeated, outcomes.add_repetition),
        (JobAborted, outcomes.add_abort),
    ):
        for record in system.list_records(record_type):
            add_record(record)
    assert "missing" not in {outcome.status for outcome in outcomes.list_outcomes(False)}


# The wait for a connected member in a round that a new epoch has opened again.


def start_epoch(system, serial):
    system.coordinator.propose_record(CertificatesRevoked([serial]))
    system.run_until_idle()
    system.send_updates([0, 2, 3, 4, 5])


@pytest.mark.parametrize("epoch_seconds", [3, 5, 7, 11])
def test_repeated_round_with_a_silent_member_commits_between_epochs(epoch_seconds):
    system, _ = open_repeated_round()
    for serial in range(1000, 1010):
        start_epoch(system, serial)
        system.run_until_idle(epoch_seconds)
        if system.get_status().job.last_version > 1:
            break
    assert system.get_status().job.last_version == 2


def test_new_epoch_does_not_shorten_the_wait_of_a_repeated_round():
    system, older_model = open_repeated_round()
    member = system.members[1]
    system.run_until_idle(1)
    start_epoch(system, 1000)
    system.run_until_idle(2.5)
    member.session.submit_update(older_model, member.compute_update(older_model))
    system.run_until_idle(4)
    assert system.get_status().job.last_version == 1
    system.send_updates([1])
    assert system.list_participants()[-1] == list(range(6))


def test_waiting_round_waits_for_a_member_that_first_finishes_the_previous_epochs_update():
    system = System()
    system.start_job(rounds=4)
    system.run_until_idle(40)  # Exceeds load_timeout_seconds.
    system.send_updates()
    member = system.members[1]
    older_update = member.create_update()
    start_epoch(system, 1000)
    system.run_until_idle(3.5)
    member.send(older_update)
    system.run_until_idle(4)
    assert system.count_rounds() == 1
    system.send_updates([1])
    assert system.list_participants()[-1] == list(range(6))


def test_member_is_awaited_in_a_new_epoch_if_the_previous_one_had_no_quorum():
    system = System()
    system.start_job(rounds=4)
    system.run_until_idle(40)
    system.send_updates()
    system.run_until_idle(60)
    start_epoch(system, 1000)
    system.run_until_idle(5)
    system.send_updates([1])
    assert system.list_participants()[-1] == list(range(6))


@pytest.mark.parametrize("epoch_seconds", [1, 3, 5])
def test_updates_for_earlier_epochs_delay_a_round_by_at_most_two_timeouts(epoch_seconds):
    system = System()
    system.start_job(rounds=4)
    system.run_until_idle(40)
    system.send_updates()
    member, elapsed_seconds = system.members[1], 0
    while system.count_rounds() == 1:
        assert elapsed_seconds <= 12 + 2 * epoch_seconds
        older_update = member.create_update()
        start_epoch(system, 1000 + elapsed_seconds)
        member.send(older_update)
        system.run_until_idle(epoch_seconds)
        elapsed_seconds += epoch_seconds


# A new epoch does not restart the waits of a round.


@pytest.mark.parametrize("trigger", ["revocation", "election", "worker_restart"])
def test_waiting_round_without_one_member_commits_between_epochs(trigger):
    system = System()
    system.members[0].disconnect()
    system.start_job(rounds=2)  # Both are waiting rounds.
    system.run_until_idle(40)  # Exceeds connect_timeout_seconds and load_timeout_seconds.
    for serial in range(1000, 1015):
        if trigger == "revocation":
            system.coordinator.propose_record(CertificatesRevoked([serial]))
        elif trigger == "election":
            system.restart()
        else:
            system.replace_worker(0)
        for member in [item for item in system.members[1:] if item.link is None]:
            member.connect()
        system.run_until_idle()
        system.send_updates([item.index for item in system.members[1:] if item.session.get_task()])
        system.run_until_idle(4)
        if system.get_status().job.last_version:
            break
    assert system.get_status().job.last_version


@pytest.mark.parametrize("is_election", [False, True])
def test_waiting_round_waits_for_a_member_that_the_new_epoch_disconnected(is_election):
    system = System()
    system.start_job(rounds=2)
    system.run_until_idle(40)
    system.restart() if is_election else system.replace_worker(0)
    for member in system.members[1:]:
        member.connect()
    system.send_updates(range(1, 6))
    system.run_until_idle(4.9)
    assert system.get_status().job.last_version == 0
    system.run_until_idle(0.2)
    assert system.get_status().job.last_version == 1


def test_silent_member_does_not_double_an_outage_in_a_leaders_later_epoch():
    system = System()
    system.start_job(rounds=20)
    system.send_updates()
    system.coordinator.propose_record(CertificatesRevoked([1000]))
    system.run_until_idle()
    system.run_until_idle(20)
    system.send_updates(range(1, 6))
    system.run_until_idle(JobSpec().slow_member_timeout_seconds)
    assert system.get_status().job.last_version == 2


# Delays that outlast the fault that caused them.


def test_outage_in_the_first_round_of_an_epoch_does_not_double():
    timer = create_timer(OTHERS, now=100)
    assert reach_quorum(timer, 120, ~IS_FIRST) <= 120 + JobSpec().slow_member_timeout_seconds


def test_silent_member_does_not_double_an_outage_in_the_first_round_of_an_epoch():
    assert reach_quorum(create_timer(now=100), 120) <= 120 + JobSpec().slow_member_timeout_seconds


def test_first_round_waits_for_an_upload_on_a_slow_link():
    assert reach_quorum(create_timer(now=100, is_slow=True), 120) == 140


def record_handshakes(system: System, intervals_seconds: list[float]) -> None:
    for seconds in intervals_seconds:
        system.run_until_idle(seconds)
        system.handshake_time = system.now


def test_waiting_round_waits_for_a_reconnection_of_four_round_trips_of_two_seconds():
    system = open_second_round()
    record_handshakes(system, [3, 2])  # The ClientHello arrives, and then the upgrade request.
    system.run_until_idle(3)
    assert system.count_rounds() == 1
    system.members[0].connect()
    system.send_updates([0])
    assert system.list_participants()[-1] == list(range(6))


def test_anonymous_handshakes_delay_a_round_by_at_most_two_slow_member_timeouts():
    system = open_second_round()
    record_handshakes(system, [1.01] * 12)
    assert system.count_rounds() == 2


def test_handshakes_do_not_restart_the_wait_for_a_member_that_failed_long_ago():
    system = System()
    system.start_job(rounds=2)
    system.members[0].disconnect()
    record_handshakes(system, [40])
    system.send_updates(range(1, 6))
    system.run_until_idle(0.5)
    assert system.count_rounds() == 1
