"""The boundary between the round state machines and the process that runs them."""

import math
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any, Self

import msgspec

from fedauc.pki.allowlist import Allowlist
from fedauc.rounds.messages.role_messages import RoleMessage
from fedauc.rounds.messages.worker_messages import CoordinatorMessage
from fedauc.rounds.state.records import AllowlistRecord
from fedauc.training.contract.interface import Engine

BATCH_CHUNK_COUNT = 16  # A longer step could make a worker seem to hang.

# Tasks run one at a time, in order. `Coordinator.advance_state` is due when one has finished.
TaskQueue = Callable[[Callable[[], Any]], Future[Any]]


@dataclass(frozen=True)
class LinkObserver:
    """What the leader's link to the members shows before their messages arrive."""

    is_slow: Callable[[], bool] = lambda: False  # Transfers have recently waited for seconds.
    get_handshake_time: Callable[[], float] = lambda: -math.inf  # Of the newest start or end.


@dataclass(frozen=True)
class Environment:
    replica_id: int
    replica_ids: Sequence[int]  # Of the generation.
    engine: Engine
    worker_count: int  # Of the local workers, whose indexes count from 0.
    send: Callable[[Sequence[int], CoordinatorMessage], None]  # To the workers with these indexes.
    send_to_peer: Callable[[int, RoleMessage], None]  # A single replica sends to itself.
    peer_timeout_seconds: float
    create_task_queue: Callable[[], TaskQueue]
    draw_secret: Callable[[int], bytes]  # Returns that many unpredictable bytes.
    sign_key: Callable[[bytes], bytes]  # See `Credentials.sign_key`.
    get_monotonic_time: Callable[[], float]
    get_wall_time: Callable[[], float]
    # Whether the peer's heartbeats arrive. Its role messages may still wait behind a transfer.
    is_peer_responsive: Callable[[int], bool] = lambda peer_id: False
    has_workers: Callable[[], bool] = lambda: True  # Whether every worker runs and responds.
    get_certificate_serial: Callable[[], int] = lambda: 0  # Of the one that `sign_key` would use.
    link_observer: LinkObserver = field(default_factory=LinkObserver)
    stored_allowlist: Allowlist = field(default_factory=Allowlist)  # From before the restart.
    history_id: str = ""  # Of the generation.
    required_revocations: Sequence[AllowlistRecord] = ()  # See `Admission`.
    # The worker count of each worker host, by its worker index. `WorkerDirectory` maintains it.
    host_sizes: dict[int, int] = field(default_factory=dict)

    @cached_property
    def start_task(self) -> TaskQueue:
        """Each model has its own queue, so that its tasks wait for no other model's."""
        return self.create_task_queue()

    @cached_property
    def start_evaluation_task(self) -> TaskQueue:
        """A version's metrics and the next round's preparation do not wait for each other."""
        return self.create_task_queue()

    def select_model(self, name: str) -> Self:
        """Return the environment whose messages name that model."""

        def send(worker_indexes: Sequence[int], message: CoordinatorMessage) -> None:
            self.send(worker_indexes, msgspec.structs.replace(message, model_name=name))

        def send_to_peer(peer_id: int, message: RoleMessage) -> None:
            self.send_to_peer(peer_id, msgspec.structs.replace(message, model_name=name))

        return replace(self, send=send, send_to_peer=send_to_peer)

    def list_worker_indexes(self) -> list[int]:
        return [*range(self.worker_count), *self.host_sizes]

    def list_worker_slots(self) -> list[int]:
        """Return a worker index for each worker process, so that work can be divided evenly."""
        host_slots = [index for index, size in self.host_sizes.items() for _ in range(size)]
        return [*range(self.worker_count), *host_slots]

    def count_chunk_batches(self, chunk_count: int) -> int:
        """Return in how many steps each local worker loads and scores its held-out shard."""
        return math.ceil(chunk_count / (BATCH_CHUNK_COUNT * self.worker_count))

    def broadcast_message(self, message: CoordinatorMessage) -> None:
        self.send(self.list_worker_indexes(), message)

    def send_to_local_workers(self, message: CoordinatorMessage) -> None:
        self.send(range(self.worker_count), message)
