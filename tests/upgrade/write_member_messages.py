"""Writes member-messages-0.5.0.xz: what one member sent and received in a job with both stages.

    python -m tests.upgrade.write_member_messages

The file is a MessagePack list of `[direction, message]`. It never changes once 0.5.0 is released.
"""

import asyncio
import lzma
import tempfile
from datetime import timedelta
from pathlib import Path
from typing import get_args

import msgspec
import uvloop

from fedauc.algorithms.model import ModelSettings
from fedauc.deployment.applicants import Applicant
from fedauc.deployment.config import load_member_config
from fedauc.deployment.provisioning import enroll_applicants
from fedauc.member.member import Member
from fedauc.protocol import member_messages as messages
from tests.coordinator.live_cluster import run_cluster
from tests.support import wait_until_async

PATH = Path(__file__).with_name("member-messages-0.5.0.xz")
NAME = "recorded_bank"
MODEL = ModelSettings(unit_count=4, head_count=1, head_size=2, negative_head_size=1)


class RecordingMember(Member):
    def __init__(self, config):
        super().__init__(config)
        self.record = []

    def observe_connection(self, connection):
        def wrap(direction, function):
            return lambda data: (self.record.append((direction, data)), function(data))

        connection.send = wrap("sent", connection.send)
        connection.on_message = wrap("received", connection.on_message)


async def record_job(cluster):
    config = load_member_config(cluster.directory / "members" / NAME)
    config.data = str(min((cluster.directory.parent / "data" / "members").iterdir()))
    member = RecordingMember(config)
    task = asyncio.create_task(member.run())
    while not any(item.renewal for item in await asyncio.to_thread(cluster.client.list_members)):
        await asyncio.sleep(0.1)
    settings = {"rounds": 4, "boosting_rounds": 2, "model": MODEL, "quorum_fraction": 1.0}
    job = await asyncio.to_thread(cluster.submit_job, **settings)
    job = await asyncio.to_thread(cluster.client.wait_for_job, job.job_id)
    await asyncio.to_thread(cluster.client.promote_version, job.last_version)
    await wait_until_async((config.directory / "model.safetensors").exists)
    member.send_message(member.session.leader_id, messages.GetSchema())
    await wait_until_async(lambda: "Schema" in list_types(member.record))
    task.cancel()
    await asyncio.wait([task])
    return member.record


def list_types(record):
    return {msgspec.msgpack.decode(data)["type"] for _, data in record}


def create_rare_messages():
    """Return the messages that only faults and worker hosts cause."""
    decline = messages.Decline(1, "reason")
    unanswered = messages.UnansweredUpdate(1, 2, bytes(16))
    host = messages.WorkerHost("0.a", 7, "host.invalid", 7400, 4)
    repeated_model = messages.RoundModel(1, 2, bytes(32), bytes(32), b"broadcast")
    sent = [
        decline,
        messages.Subscribe((1, 2, False), unanswered, decline, None, bytes(32), unanswered),
        messages.Unsubscribe(),
        messages.HelperUpload(2, b"payload", bytes(32)),
    ]
    received = [
        messages.Leadership(3, host, bytes(32)),
        messages.HelperKey(1, bytes(32), b"signature", repeated_model),
        messages.Unsubscribed(),
        messages.Notice("text"),
    ]
    return [
        (direction, messages.encode_message(message))
        for direction, group in [("sent", sent), ("received", received)]
        for message in group
    ]


def write_record():
    with tempfile.TemporaryDirectory() as root, run_cluster(Path(root)) as cluster:
        enroll_applicants(cluster.directory, [Applicant("member", NAME)], timedelta(days=20))
        record = uvloop.run(record_job(cluster)) + create_rare_messages()
    types = get_args(messages.MemberMessage | messages.ReplicaMessage | messages.RequestRenewal)
    assert list_types(record) == {item.__name__ for item in types}, list_types(record)
    PATH.write_bytes(lzma.compress(msgspec.msgpack.encode(record)))


if __name__ == "__main__":
    write_record()
