"""What a worker host sends to its replica's control port. It receives `CoordinatorMessage`s.

The first message is a `HostHello`, whose fields never change. Each later one is a `HostReport`.
"""

from typing import Annotated

import msgspec

from fedauc.deployment.config import Host, Port
from fedauc.rounds.messages.worker_messages import WorkerMessage


class HostHello(msgspec.Struct, frozen=True):
    """Sent once every worker of the host listens."""

    software_version: str
    host: Host
    member_port: Port
    worker_count: Annotated[int, msgspec.Meta(ge=1)]


class HostReport(msgspec.Struct, frozen=True, array_like=True):
    """Sent whenever there are `messages`, and at least once in each interval."""

    member_count: int
    messages: list[WorkerMessage]


decode_host_hello = msgspec.msgpack.Decoder(HostHello).decode
decode_host_report = msgspec.msgpack.Decoder(HostReport).decode
