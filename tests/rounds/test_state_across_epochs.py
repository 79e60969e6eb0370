"""What a repeated round or a second election forgets about the members."""

import pytest

from fedauc.rounds.member_outcomes import MemberOutcomes
from fedauc.rounds.records import JobAborted, MembersReported, RoundRepeated
from tests.rounds.harness import System
from tests.rounds.test_job_outcomes import set_ceilings


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the older update is not timed")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the first election counts")
def test_waiting_round_waits_for_a_reconnection_after_its_second_election():
    system = System([(50, 200)] * 12)
    system.start_job(rounds=4)
    system.send_updates()
    system.run_until_idle(40)
    for _ in range(2):
        system.restart()
    for member in system.members[1:]:
        member.connect()
    system.send_updates(range(1, 12))
    system.run_until_idle(2)
    assert system.get_status().job.last_version == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an attempt's updates are ignored")
def test_member_of_a_closed_attempt_is_not_reported_as_missing():
    system = System([(100, 300)] * 6)
    set_ceilings(system, (100_000, 1_000_000))
    system.start_job(rounds=2)
    system.send_updates()
    system.restart()
    system.coordinator.abort_job(1, "cancelled", "cancelled")
    system.run_until_idle()
    outcomes = MemberOutcomes(system.coordinator.archive.read_job(system.get_status().job), 0)
    for record_type, add_record in (
        (MembersReported, outcomes.add_reports),
        (RoundRepeated, outcomes.add_repetition),
        (JobAborted, outcomes.add_abort),
    ):
        for record in system.list_records(record_type):
            add_record(record)
    assert "missing" not in {outcome.status for outcome in outcomes.list_outcomes(False)}
