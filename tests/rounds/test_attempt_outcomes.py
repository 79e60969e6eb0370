"""The report on members whose only update is in a closed attempt."""

from fedauc.rounds.policy.member_outcomes import MemberOutcomes
from fedauc.rounds.state.records import JobAborted, RoundRepeated
from tests.rounds.harness import System
from tests.rounds.test_job_outcomes import set_ceilings


def test_member_that_stops_after_a_closed_attempt_is_reported_as_stopped():
    system = System([(100, 300)] * 6)
    set_ceilings(system, (100_000, 1_000_000))
    system.start_job(rounds=2)
    system.send_updates()
    system.run_until_idle(2)
    system.coordinator.abort_job(1, "cancelled", "cancelled")
    system.run_until_idle()
    outcomes = MemberOutcomes(
        system.coordinator.get_model().archive.read_job(system.get_status().job), 0
    )
    outcomes.add_repetition(system.list_records(RoundRepeated)[0])
    outcomes.add_abort(system.list_records(JobAborted)[0])
    assert {outcome.status for outcome in outcomes.list_outcomes(False)} == {"stopped"}
