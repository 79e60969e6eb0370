"""A member that cannot write its files keeps its records across a restart."""

import json
import os

import numpy as np
import pytest

from fedauc.deployment.config import ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import create_deployment, enroll_members
from fedauc.member.member import Member
from fedauc.member.reserve import ReserveFile
from fedauc.member.sent_record import SentRecord
from fedauc.protocol.member_messages import Update


@pytest.fixture
def config(tmp_path):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    enroll_members(tmp_path, [("bank", None)])
    config = load_member_config(tmp_path / "members/bank")
    config.data = str(tmp_path / "bank/data")
    return config


def test_record_that_no_file_can_take_is_logged(tmp_path, caplog):
    for name in "records", "reserve":
        (tmp_path / name).touch()  # Each write under this path fails.
    SentRecord(tmp_path).add_update(1, 5, b"payload")
    prefix, _, line = caplog.messages[-1].partition(": ")
    assert prefix == "unsaved record of job 1" and json.loads(line)["base_version"] == 5


def test_update_that_was_sent_after_a_failed_write_has_a_record_after_a_restart(config):
    sent_messages, record_path = [], config.directory / "records/job-000001.jsonl"

    def send_update_from_new_member(base_version):
        member = Member(config)
        member.send_message = lambda _, message: sent_messages.append(message)
        member._send_and_record(0, Update(1, base_version, b"payload"))

    record_path.mkdir(parents=True)  # Each write to this path fails.
    send_update_from_new_member(0)
    record_path.rmdir()
    send_update_from_new_member(1)
    assert len(record_path.read_text().splitlines()) == len(sent_messages)


@pytest.mark.parametrize("seed", range(5))
def test_each_record_is_written_once_after_any_failures_and_restarts(tmp_path, monkeypatch, seed):
    generator, write_line = np.random.default_rng(seed), SentRecord._write_line

    def write_or_fail(*arguments):
        if generator.random() < 0.6:
            raise OSError("no space left on device")
        write_line(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(SentRecord, "_write_line", write_or_fail)
        record = SentRecord(tmp_path)
        for version in range(60):
            if generator.random() < 0.3:
                record = SentRecord(tmp_path)
            record.add_update(version // 20, version, b"payload")
    SentRecord(tmp_path)
    texts = [path.read_text() for path in sorted(tmp_path.glob("records/*"))]
    assert [json.loads(line)["base_version"] for line in "".join(texts).splitlines()] == [
        *range(60)
    ]


def test_reserve_never_grows_and_ignores_a_torn_entry(tmp_path):
    reserve = ReserveFile(path := tmp_path / "reserve", 100)
    results = [reserve.append_entry(bytes([index]) * 30) for index in range(3)]
    assert results == [True, True, False]
    assert path.stat().st_size == 100 <= 512 * path.stat().st_blocks
    path.write_bytes(path.read_bytes()[:60] + bytes(40))
    assert ReserveFile(path, 100).entries == [bytes(30)]


def test_sparse_copy_of_a_reserve_is_allocated_again(tmp_path):
    path, byte_count = tmp_path / "reserve", 1 << 20
    ReserveFile(path, 100).append_entry(b"entry")
    os.truncate(path, byte_count)
    assert ReserveFile(path, byte_count).entries == [b"entry"]
    assert path.stat().st_size == byte_count <= 512 * path.stat().st_blocks
