"""A replica's workers: the committed state that each one holds, and the members that it serves.

A worker host counts as one worker. It holds no held-out rows, and names no host to its members.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from fedauc.pki.allowlist import Allowlist
from fedauc.protocol.member_messages import WorkerHost
from fedauc.protocol.promoted_model import PromotedModel
from fedauc.rounds.messages.environment import Environment
from fedauc.rounds.messages.worker_messages import (
    ConfirmRead,
    Presence,
    SetRoster,
    SetTerm,
    SetWorkerHosts,
)
from fedauc.rounds.state.replicated_state import ClusterState


@dataclass
class WorkerModel:
    """What one worker has of one model."""

    is_host: bool
    job_id: int = 0
    unsent_batches: list[list[int]] = field(default_factory=list)  # The chunks' log indexes.
    has_publication: bool = False  # This and the next two belong to the current term.
    promoted: PromotedModel | None = None
    subscribers: dict[str, None] = field(default_factory=dict)  # An ordered set of names.


@dataclass
class _Worker:
    host: WorkerHost | None = None  # None for a local worker.
    has_roster: bool = False
    term: int = 0
    models: dict[str, WorkerModel] = field(default_factory=dict)

    def get_model(self, name: str) -> WorkerModel:
        if name not in self.models:
            self.models[name] = WorkerModel(self.host is not None)
        return self.models[name]


class WorkerDirectory:
    def __init__(self, environment: Environment, state: ClusterState) -> None:
        self._environment, self._state = environment, state
        self._workers = {index: _Worker() for index in range(environment.worker_count)}
        self._allowlist = Allowlist()  # That of the workers with `has_roster`.
        # By model name and member name, in this term.
        self.disconnect_times: defaultdict[str, dict[str, float]] = defaultdict(dict)

    def select_model(self, name: str) -> dict[int, WorkerModel]:
        """Return each worker's part, by worker index."""
        return {index: worker.get_model(name) for index, worker in self._workers.items()}

    def add_worker(self, worker_index: int) -> None:
        """Register a process without state. It replaces any earlier one of that index."""
        self._disconnect_subscribers(worker_index)
        self._workers[worker_index] = _Worker()
        self._announce_hosts()

    def add_host(self, worker_index: int, host: WorkerHost) -> None:
        self._workers[worker_index] = _Worker(host)
        self._environment.host_sizes[worker_index] = host.worker_count
        self._announce_hosts()

    def remove_host(self, worker_index: int) -> None:
        self._disconnect_subscribers(worker_index)
        del self._workers[worker_index], self._environment.host_sizes[worker_index]
        self._announce_hosts()

    def count_subscribers(self) -> int:
        models = (model for worker in self._workers.values() for model in worker.models.values())
        return len(set[str]().union(*(model.subscribers for model in models)))

    def set_presence(self, worker_index: int, message: Presence) -> None:
        subscribers = self._workers[worker_index].get_model(message.model_name).subscribers
        if message.is_subscribed:
            subscribers[message.name] = None
        else:
            subscribers.pop(message.name, None)
            self.record_disconnections(message.model_name, [message.name])

    def record_disconnections(self, model_name: str, names: Iterable[str]) -> None:
        now = self._environment.get_monotonic_time()
        self.disconnect_times[model_name] |= dict.fromkeys(names, now)

    def create_read_callback(self, worker_index: int, read_id: int) -> Callable[[], None]:
        worker = self._workers[worker_index]

        def confirm_read() -> None:
            # A replacement worker counts its reads from 1 again, and would take this for its own.
            if self._workers.get(worker_index) is worker:
                self._environment.send([worker_index], ConfirmRead(read_id))

        return confirm_read

    def send_term(self, term: int) -> None:
        if indexes := [index for index, worker in self._workers.items() if worker.term != term]:
            self._environment.send(indexes, SetTerm(term))
            for index in indexes:
                self._workers[index].term = term

    def end_term(self) -> None:
        self._environment.broadcast_message(SetTerm(0))
        self.disconnect_times.clear()
        for worker in self._workers.values():
            worker.term = 0
            for model in worker.models.values():
                model.has_publication, model.promoted, model.subscribers = False, None, {}

    def send_roster(self, allowlist: Allowlist) -> None:
        if allowlist is not self._allowlist:
            self._allowlist = allowlist
            self.invalidate_roster()
        state, workers = self._state, self._workers
        if indexes := [index for index, worker in workers.items() if not worker.has_roster]:
            names = [member.name for member in state.roster]
            model_members = {
                name: {
                    member.name: index
                    for index, member in enumerate(model.roster)
                    if member.name not in model.former_members
                }
                for name, model in state.models.items()
            }
            revoked_names = state.select_revoked_members(allowlist)
            ceilings = {
                name: [member.row_ceilings for member in model.roster]
                for name, model in state.models.items()
            }
            self._environment.send(
                indexes, SetRoster(names, model_members, revoked_names, allowlist, ceilings)
            )
            for index in indexes:
                workers[index].has_roster = True

    def invalidate_roster(self) -> None:
        for worker in self._workers.values():
            worker.has_roster = False

    def _disconnect_subscribers(self, worker_index: int) -> None:
        for name, model in self._workers[worker_index].models.items():
            self.record_disconnections(name, model.subscribers)

    def _announce_hosts(self) -> None:
        hosts = [worker.host for worker in self._workers.values() if worker.host]
        self._environment.send_to_local_workers(SetWorkerHosts(hosts))
