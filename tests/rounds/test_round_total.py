"""The stated total of a job's rounds."""

from fedauc.masking.plan import SumPlan
from tests.rounds.harness import System


def test_job_with_a_closed_sum_does_not_exceed_its_round_count(monkeypatch):
    system = System()
    system.start_job(rounds=4)
    with monkeypatch.context() as patch:
        patch.setattr(SumPlan, "close_unprotected_classes", lambda _, levels: 0 * levels)
        system.send_updates()
    while system.coordinator.get_model().state.get_running_job():
        system.send_updates()
    job = system.get_status().job
    assert job.last_version - job.start_version == job.round_count
