"""Advances the job of a `System`, and reads its members' outcomes."""

import asyncio

from fedauc.coordinator.api.job_reports import JobReports
from fedauc.data.encoding.rows import MemberRows
from fedauc.pki.identity import Enrollment
from fedauc.protocol.data_report import DataReport
from fedauc.rounds.state.records import MembersEnrolled
from tests.rounds.harness import System, generate_rows


def set_row_counts(member, row_counts):
    positive, negative = generate_rows(1, row_counts[0], 1), generate_rows(2, row_counts[1], 0)
    member.rows = MemberRows(positive, negative, row_counts)


def set_ceilings(system, row_ceilings):
    roster = [Enrollment(member.name, member.index + 1, row_ceilings) for member in system.members]
    system.coordinator.propose_record(MembersEnrolled(roster))


def report_data(member, **fields):
    job_id = member.session.assignment.job_id
    member.session.report_data(
        DataReport(job_id=job_id, row_counts=member.rows.row_counts, **fields)
    )


def finish_job(system, member_indexes):
    while system.get_status().job.state == "running":
        system.send_updates([i for i in member_indexes if system.members[i].session.get_task()])
        system.run_until_idle(1)


def get_outcomes(system):
    reports = JobReports(system.coordinator)
    return asyncio.run(reports.get_report(None)).members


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


def restart_without_first_member(system, seconds):
    system.restart()
    for member in system.members[1:]:
        member.connect()
    system.send_updates(range(1, 12))
    system.run_until_idle(seconds)
