"""See journal/bugs/member/accepted-fault-waives-table-fault.md."""

from msgspec.structs import replace

from fedauc.protocol.data_report import DataFinding
from testing.job_records import create_start_record
from tests.rounds import test_promotion
from tests.rounds.harness import System
from tests.rounds.test_promotion import ROW_COUNTS, run_job_with_findings
from tests.rounds.test_promotion_order import promote_version


def test_accepted_difference_at_members_does_not_waive_a_change_of_the_table(monkeypatch):
    system = System(ROW_COUNTS)
    run_job_with_findings(system, [1] * 10)
    promote_version(system, 1, "accept")
    fault = DataFinding(kind="scale", column="a", text="changed", direction=1, is_fault=True)

    def create_faulty_record(request, *arguments):
        return create_start_record(replace(request, table_findings=[fault]), *arguments)

    monkeypatch.setattr(test_promotion, "create_start_record", create_faulty_record)
    assert not run_job_with_findings(system, []).is_promoted
