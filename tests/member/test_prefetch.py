from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedauc.data.errors import DataError
from fedauc.deployment.config import ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import create_deployment, enroll_members
from fedauc.member.member import Member
from fedauc.protocol.data_report import DataFinding
from fedauc.protocol.member_messages import Assignment, Leadership
from tests.transport.support import run_in_loop

ASSIGNMENT = Assignment(1, "job", "label", None, None, "attempt")


@pytest.mark.parametrize(
    ("announced", "first_failure", "expected_read_number"),
    [
        (ASSIGNMENT, None, 1),
        (ASSIGNMENT, "late", 2),
        (ASSIGNMENT, "unreadable", 2),
        (replace(ASSIGNMENT, attempt_id="failed"), None, 2),
    ],
)
@run_in_loop
async def test_job_uses_only_rows_that_were_read_for_its_own_submission(
    tmp_path, announced, first_failure, expected_read_number
):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    enroll_members(tmp_path, [("bank", None)])
    config = load_member_config(tmp_path / "members" / "bank")
    config.data = "data"
    member, reads = Member(config), []

    def read_files(assignment):
        reads.append(assignment)
        if first_failure == "late" and len(reads) == 1:
            raise DataError("the file is missing")
        faults = [DataFinding(kind="unreadable", text="")] * (first_failure == "unreadable")
        return SimpleNamespace(read_number=len(reads), faults=faults), None

    def register_rows(checked):
        raise DataError(f"used read {checked.read_number}")

    member._read_files = member.prefetch._read_files = read_files
    member._loader = SimpleNamespace(register_rows=register_rows, is_current=lambda checked: True)
    member.handle_message(0, Leadership(1))
    member.handle_message(0, announced)
    with pytest.raises(DataError, match=f"used read {expected_read_number}"):
        await member.prefetch.future
        await member._load_job(ASSIGNMENT)
