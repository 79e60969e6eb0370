"""Jobs whose first round has other row counts than the leader could expect."""

from tests.rounds.harness import System
from tests.rounds.test_job_outcomes import set_ceilings


def test_false_row_count_of_an_earlier_job_costs_no_round():
    system = System([(50, 200)] * 20)
    set_ceilings(system, (150, 600))
    system.members[0].rows = system.members[0].rows._replace(row_counts=(2**32 - 1,) * 2)
    system.start_job(rounds=2)
    for _ in range(3):  # The false count defers one round of this job.
        system.send_updates()
    system.members[0].disconnect()
    system.start_job(rounds=1)
    system.send_updates(range(1, 20))
    system.run_until_idle(600)
    job = system.get_status().job
    assert (job.job_id, job.state, job.last_version) == (2, "finished", 3)
    assert system.count_rounds() == 4


def test_job_without_ceilings_continues_if_the_main_fraud_holder_is_late():
    system = System([(500, 200), (20, 200), *[(0, 200)] * 4])
    set_ceilings(system, None)
    system.start_job(rounds=8)
    system.send_updates(range(1, 6))
    system.run_until_idle(600)
    job = system.get_status().job
    assert (job.state, system.count_rounds()) == ("running", 1)
