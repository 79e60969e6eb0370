"""A member continues from memory while it cannot write its records."""

import pytest

from fedauc.deployment.config import ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import create_deployment, enroll_members
from fedauc.member.member import Member
from fedauc.protocol.member_messages import Update


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the record is only in memory")
def test_update_that_was_sent_after_a_failed_write_has_a_record_after_a_restart(tmp_path):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    enroll_members(tmp_path, [("bank", None)])
    config, sent_messages = load_member_config(tmp_path / "members/bank"), []
    config.data = str(tmp_path / "data")
    record_path = config.directory / "records/job-000001.jsonl"

    def send_update_from_new_member(base_version):
        member = Member(config)
        member.send_message = lambda _, message: sent_messages.append(message)
        member._send_and_record(0, Update(1, base_version, b"payload"))

    record_path.mkdir(parents=True)  # Each write to this path fails.
    send_update_from_new_member(0)
    record_path.rmdir()
    send_update_from_new_member(1)
    assert len(record_path.read_text().splitlines()) == len(sent_messages)
