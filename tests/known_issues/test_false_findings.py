"""The leader cannot verify a member's data findings."""

import pytest

from fedauc.protocol.data_report import SHARED_ROWS, DataFinding
from tests.rounds.harness import System
from tests.rounds.job_steps import finish_job, report_data, set_ceilings
from tests.rounds.promotions import start_job


def is_marked_as_shared(findings):
    """Return `Job.has_member_rows`, which makes a job on a newer table start cold.

    No member holds a report row. Member 0 of 20 reports `findings`, and the others report none.
    """
    system = System([(60, 200)] * 20)
    set_ceilings(system, (60, 200))
    start_job(system)
    for member in system.members:
        report_data(member, findings=[] if member.index else findings)
    finish_job(system, range(20))
    return system.get_status().job.has_member_rows


def test_job_without_findings_allows_warm_starts():
    assert not is_marked_as_shared([])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a ceiling limits fraud_count")
def test_false_shared_rows_finding_of_one_member_allows_warm_starts():
    assert not is_marked_as_shared([DataFinding(kind=SHARED_ROWS, text="false", fraud_count=60)])
