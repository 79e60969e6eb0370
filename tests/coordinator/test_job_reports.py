"""A job's status and report say only what the log shows."""

import asyncio

from fedauc.coordinator.job_reports import JobReports
from fedauc.coordinator.operator_api import OperatorApi
from fedauc.rounds.records import CertificatesRevoked
from tests.rounds.harness import System
from tests.rounds.test_job_outcomes import finish_job, get_outcomes


def test_job_without_a_version_names_only_the_overdue_members_and_no_margin():
    system = System()
    system.members[5].disconnect()
    system.start_job(quorum_fraction=1, round_deadline_seconds=100)
    system.send_updates(range(5))
    for _ in range(2):
        system.run_until_idle(60)
    reports = JobReports(system.coordinator.archive, system.coordinator.state)
    api = OperatorApi(system.coordinator, reports, system.log, system.engine, [], *[None] * 4)
    status = asyncio.run(api._get_job_status(system.get_status().job))
    assert (status.job.state, status.missing_members) == ("failed", ["bank_5"])
    assert "has no version" in asyncio.run(reports.get_report(None)).margin


def test_member_that_is_revoked_during_a_job_is_not_called_slow():
    system = System()
    system.start_job(rounds=4)
    system.send_updates()
    system.coordinator.propose_record(CertificatesRevoked([6]))
    system.run_until_idle()
    finish_job(system, range(5))
    assert [item.detail for item in get_outcomes(system)] == [""] * 5 + [
        "was revoked during the job"
    ]
