"""A job's status and report say only what the log shows."""

import asyncio
import threading

from fedauc.coordinator.api.job_reports import JobReports
from fedauc.coordinator.api.operator_api import OperatorApi
from fedauc.rounds.policy.member_outcomes import MemberOutcomes
from fedauc.rounds.state.records import CertificatesRevoked
from tests.rounds.harness import System
from tests.rounds.job_steps import finish_job, get_outcomes


def test_job_without_a_version_names_only_the_overdue_members_and_no_margin():
    system = System()
    system.members[5].disconnect()
    system.start_job(quorum_fraction=1, round_deadline_seconds=100)
    system.send_updates(range(5))
    for _ in range(2):
        system.run_until_idle(60)
    reports = JobReports(system.coordinator)
    api = OperatorApi(system.coordinator, reports, system.log, system.engine, *[None] * 3)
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


def test_report_is_created_in_a_thread_that_outlives_a_cancelled_call(monkeypatch):
    system, threads, list_outcomes = System(), [], MemberOutcomes.list_outcomes
    may_continue = threading.Event()

    def list_outcomes_when_allowed(*arguments):
        threads.append(threading.current_thread())
        assert threading.current_thread() is not threading.main_thread()
        assert may_continue.wait(60)
        return list_outcomes(*arguments)

    async def request_reports():
        reports = JobReports(system.coordinator)
        await reports.read_new_entries(1)
        cancelled_call = asyncio.create_task(reports.get_report(1))
        await asyncio.sleep(0)
        cancelled_call.cancel()
        may_continue.set()
        assert (await reports.get_report(1)).job.last_version == 0
        assert len(threads) == 1

        system.send_updates()
        await reports.read_new_entries(1)
        may_continue.clear()
        earlier_call = asyncio.create_task(reports.get_report(1))
        await asyncio.sleep(0)
        system.send_updates()
        later_call = asyncio.create_task(reports.get_report(1))
        for _ in range(20):
            await asyncio.sleep(0)
        may_continue.set()
        return await earlier_call, await later_call

    system.start_job(rounds=4)
    monkeypatch.setattr(MemberOutcomes, "list_outcomes", list_outcomes_when_allowed)
    for version, report in enumerate(asyncio.run(request_reports()), 1):
        assert report.job.last_version == version
        assert {member.update_count for member in report.members} == {version}
