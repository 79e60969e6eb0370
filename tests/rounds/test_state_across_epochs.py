"""What a repeated round or a second election keeps about the members."""

import pytest

from fedauc.rounds.policy.member_outcomes import MemberOutcomes
from fedauc.rounds.state.records import JobAborted, MembersReported, RoundRepeated
from tests.rounds.harness import System
from tests.rounds.test_job_outcomes import set_ceilings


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


def is_reconnection_awaited(election_count, version_count):
    system = System([(50, 200)] * 12)
    system.start_job(rounds=4)
    for _ in range(version_count):
        system.send_updates()
    system.run_until_idle(40)
    for _ in range(election_count):
        system.restart()
    for member in system.members[1:]:
        member.connect()
    system.send_updates(range(1, 12))
    system.run_until_idle(2)
    return system.count_rounds() == system.get_status().job.last_version == version_count


@pytest.mark.parametrize("version_count", [0, 1])
@pytest.mark.parametrize("election_count", [2, 3, 4])
def test_waiting_round_waits_for_a_reconnection_after_elections(election_count, version_count):
    assert is_reconnection_awaited(election_count, version_count)


@pytest.mark.parametrize(("has_participated", "election_count"), [(False, 2), (True, 5)])
def test_elections_do_not_extend_the_wait_for_a_failed_member(has_participated, election_count):
    system = System([(50, 200)] * 12)
    system.start_job(rounds=4)
    system.send_updates(range(0 if has_participated else 1, 12))
    system.run_until_idle(40)
    for _ in range(election_count):
        assert system.count_rounds() == 1
        system.restart()
        for member in system.members[1:]:
            member.connect()
        system.send_updates(range(1, 12))
        system.run_until_idle(4)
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
        system.coordinator.get_model().archive.read_job(system.get_status().job), 0
    )
    for record_type, add_record in (
        (MembersReported, outcomes.add_reports),
        (RoundRepeated, outcomes.add_repetition),
        (JobAborted, outcomes.add_abort),
    ):
        for record in system.list_records(record_type):
            add_record(record)
    assert "missing" not in {outcome.status for outcome in outcomes.list_outcomes(False)}
