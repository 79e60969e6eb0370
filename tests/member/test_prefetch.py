from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedauc.data.errors import DataError
from fedauc.deployment.config import ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import create_deployment, enroll_members
from fedauc.member.member import Member
from fedauc.protocol.member_messages import Assignment, Leadership
from tests.transport.support import run_in_loop

ASSIGNMENT = Assignment(1, "job", "label", None, None, "attempt")


@pytest.mark.parametrize(
    ("announced", "is_file_late", "expected_read_number"),
    [
        (ASSIGNMENT, False, 1),
        (ASSIGNMENT, True, 2),
        (replace(ASSIGNMENT, attempt_id="failed"), False, 2),
    ],
)
@run_in_loop
async def test_job_uses_only_rows_that_were_read_for_its_own_submission(
    tmp_path, announced, is_file_late, expected_read_number
):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    enroll_members(tmp_path, [("bank", None)])
    config = load_member_config(tmp_path / "members" / "bank")
    config.data = "data"
    member, reads = Member(config), []

    def read_files(assignment):
        reads.append(assignment)
        if is_file_late and len(reads) == 1:
            raise DataError("the file is missing")
        return len(reads), None

    def register_rows(read_number):
        raise DataError(f"used read {read_number}")

    member._read_files = member.prefetch._read_files = read_files
    member._loader = SimpleNamespace(register_rows=register_rows, is_current=lambda checked: True)
    member.handle_message(0, Leadership(1))
    member.handle_message(0, announced)
    with pytest.raises(DataError, match=f"used read {expected_read_number}"):
        await member.prefetch.future
        await member._load_job(ASSIGNMENT)
