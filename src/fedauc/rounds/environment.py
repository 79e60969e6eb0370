"""The boundary between the round state machines and the process that runs them."""

from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any

from fedauc.rounds.role_messages import RoleMessage
from fedauc.rounds.worker_messages import CoordinatorMessage
from fedauc.training.interface import Engine


@dataclass(frozen=True)
class Environment:
    replica_id: int
    replica_count: int
    engine: Engine
    worker_count: int  # Of the local workers, whose indexes count from 0.
    send: Callable[[Sequence[int], CoordinatorMessage], None]  # To the workers with these indexes.
    send_to_peer: Callable[[int, RoleMessage], None]  # A single replica sends to itself.
    peer_timeout_seconds: float
    # Tasks run one at a time, in order. `Coordinator.advance_state` is due when one has finished.
    start_task: Callable[[Callable[[], Any]], Future[Any]]
    draw_secret: Callable[[int], bytes]  # Returns that many unpredictable bytes.
    sign_key: Callable[[bytes], bytes]  # See `Credentials.sign_key`.
    get_monotonic_time: Callable[[], float]
    get_wall_time: Callable[[], float]
    has_workers: Callable[[], bool] = lambda: True  # Whether every worker runs and responds.
    # The worker index of each connected worker host. `WorkerDirectory` maintains the list.
    host_indexes: list[int] = field(default_factory=list)

    def list_worker_indexes(self) -> list[int]:
        return [*range(self.worker_count), *self.host_indexes]

    def broadcast_message(self, message: CoordinatorMessage) -> None:
        self.send(self.list_worker_indexes(), message)

    def send_to_local_workers(self, message: CoordinatorMessage) -> None:
        self.send(range(self.worker_count), message)
