"""The worker hosts of a local cluster, which are `fedauc worker` processes, and their faults."""

import signal
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import msgspec

from fedauc.deployment.applicants import Applicant, get_output_directory
from fedauc.deployment.config import load_worker_host_config, save_config
from fedauc.deployment.provisioning import enroll_applicants
from fedauc.simulation.network.network_process import NetworkProcess
from fedauc.simulation.network.peer_network import HOST, PROXIED_HOST, PeerNetwork
from fedauc.simulation.processes.process_groups import ProcessGroup, StartGroup
from fedauc.simulation.scenario import Action, Scenario


class LocalHosts:
    def __init__(
        self, directory: Path, deployment_directory: Path, start_group: StartGroup, stack: ExitStack
    ) -> None:
        self.groups: dict[str, ProcessGroup] = {}
        self._directory, self._deployment_directory = directory, deployment_directory
        self._start_group, self._stack = start_group, stack
        self._networks: dict[str, PeerNetwork] = {}  # Between a host and its replica.

    async def add_host(
        self,
        name: str,
        port: int,
        worker_count: int,
        scenario: Scenario,
        links: NetworkProcess | None,
    ) -> None:
        enroll_applicants(
            self._deployment_directory, [Applicant("worker", name, address=(HOST, port))]
        )
        config = load_worker_host_config(self._get_host_directory(name))
        config.worker_count = worker_count
        if links and links.is_limited:
            address, config.listen_host = config.replicas[config.replica_id], PROXIED_HOST
            links.open_link_proxy(None, name, port, port, PROXIED_HOST)
            control_port = links.open_link_proxy(name, config.replica_id, address.control_port)
            config.replicas[config.replica_id] = msgspec.structs.replace(
                address, control_port=control_port
            )
        if any(
            (item.action, item.target) == ("partition", "worker-host") for item in scenario.faults
        ):
            address = config.replicas[config.replica_id]
            network = self._networks[name] = PeerNetwork([address.control_port], 0)
            self._stack.callback(network.close)
            config.replicas[config.replica_id] = msgspec.structs.replace(
                address, control_port=await network.open_proxy(0, 0)
            )
        save_config(config)
        self._start_host(name)

    def disrupt_host(self, name: str, action: Action) -> Callable[[], None]:
        """Start the fault, and return the function that ends it."""
        group = self.groups[name]
        if action == "partition":
            self._networks[name].isolate([0])
            return partial(self._networks[name].end_partition, [0])
        if action == "pause":
            group.send_signal(signal.SIGSTOP)
            return partial(group.send_signal, signal.SIGCONT)
        # A host writes no file, so `wipe` and `rollback` leave what `kill` leaves.
        group.kill()
        return partial(self._start_host, name)

    def _get_host_directory(self, name: str) -> Path:
        return get_output_directory(self._deployment_directory, Applicant("worker", name))

    def _start_host(self, name: str) -> None:
        self.groups[name] = self._start_group(
            ["fedauc", "worker", self._get_host_directory(name)],
            self._directory / f"worker-{name}.log",
        )
