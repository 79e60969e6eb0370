import asyncio
import os
from types import SimpleNamespace

import pytest

from fedauc.data.errors import DataError
from fedauc.deployment.config import ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import create_deployment, enroll_members
from fedauc.member import member as member_module
from fedauc.member.consent import ConsentError
from fedauc.protocol.compressed_spec import InvalidSpecError
from fedauc.protocol.member_messages import (
    Assignment,
    Leadership,
    decode_member_message,
    encode_message,
)
from fedauc.training.contract.interface import MemberPlan
from fedauc.training.contract.settings import TrainingSettings
from tests.support import wait_until_async
from tests.transport.support import run_in_loop

FILE_NAME = os.fsdecode(b"z\xfcrich.csv")
SOURCE = f"/private/{FILE_NAME}"


@pytest.mark.parametrize("error", [DataError(FILE_NAME), PermissionError(13, "denied", SOURCE)])
@run_in_loop
async def test_member_declines_and_retries_a_file_whose_name_is_not_utf8(
    tmp_path, monkeypatch, error
):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    enroll_members(tmp_path, [("bank", None)])
    config = load_member_config(tmp_path / "members" / "bank")
    config.data = SOURCE
    member, sent, attempts = member_module.Member(config), [], []

    def fail_to_load(assignment):
        attempts.append(assignment)
        raise error

    monkeypatch.setattr(member, "_load_job", fail_to_load)
    monkeypatch.setattr(member_module, "LOAD_RETRY_SECONDS", 0.01)
    member.connections[0] = SimpleNamespace(send=sent.append)
    member.handle_message(0, Leadership(1))
    assignment = SimpleNamespace(job_id=1, plan=SimpleNamespace(trained_job_id=None))
    task = asyncio.create_task(member._join_job(assignment))
    await wait_until_async(lambda: len(attempts) > 1 or task.done())
    assert task.cancel()
    reason = decode_member_message(sent[-1]).reason
    assert "rich.csv" in reason and "private" not in reason


@pytest.mark.parametrize("key", ["sum_noise", "regularization", "min_sum_rows"])
def test_member_refuses_weak_privacy_settings_unless_its_owner_allows_them(tmp_path, key):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    enroll_members(tmp_path, [("bank", None)])
    directory, value = tmp_path / "members" / "bank", int(key == "min_sum_rows")
    plan = encode_message(MemberPlan(TrainingSettings(**{key: value}), 1, 0, 1, (1, 1)))

    def read_files():
        config = load_member_config(directory)
        config.data = "data"
        member_module.Member(config)._read_files(Assignment(1, "job", "label", b"?", plan))

    with pytest.raises(ConsentError, match=f"job_minimums.{key} in member.toml"):
        read_files()
    with (directory / "member.toml").open("a") as file:
        file.write(f"[job_minimums]\n{key} = {value}\n")
    with pytest.raises(InvalidSpecError):  # The next check.
        read_files()
