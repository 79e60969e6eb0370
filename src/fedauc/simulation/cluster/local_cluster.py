"""A deployment on this machine, whose replicas are `fedauc coordinator` processes.

Each replica port is held by a bound socket that never listens. Linux then gives the port to no
other program and to no outgoing connection, even while the replica is down, but lets the replica
listen on it.
"""

import asyncio
import math
import socket
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from pathlib import Path

import msgspec

from fedauc.client.operator.connection import ClusterConnection
from fedauc.coordinator.workers.worker_pool import START_FAILURE
from fedauc.deployment.config import (
    ReplicaAddress,
    load_operator_config,
    load_replica_config,
    save_config,
)
from fedauc.deployment.provisioning import create_deployment
from fedauc.errors import FedaucError
from fedauc.protocol.operator_messages import GetStatus, ReplicaStatus, WorkerHostStatus
from fedauc.simulation.cluster.local_hosts import LocalHosts
from fedauc.simulation.network.network_process import NetworkProcess
from fedauc.simulation.network.peer_network import HOST
from fedauc.simulation.processes.process_groups import ProcessGroup, StartGroup
from fedauc.simulation.scenario import Scenario
from fedauc.timeouts import TIMEOUTS

POLL_SECONDS = 0.02


def reserve_port(stack: ExitStack) -> int:
    reservation = stack.enter_context(socket.socket())
    reservation.bind((HOST, 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return int(reservation.getsockname()[1])


class LocalCluster:
    def __init__(
        self, directory: Path, replica_count: int, start_group: StartGroup, stack: ExitStack
    ) -> None:
        """Create the deployment in `directory`/deployment. `stack` releases the sockets."""
        self.replica_ids = range(replica_count)
        self.deployment_directory = directory / "deployment"
        self.operator_directory = self.deployment_directory / "operator"
        self.groups: dict[int, ProcessGroup] = {}
        self._directory = directory
        self._start_group = start_group
        addresses = [
            ReplicaAddress(HOST, reserve_port(stack), reserve_port(stack), reserve_port(stack))
            for _ in self.replica_ids
        ]
        create_deployment(self.deployment_directory, addresses)
        self._connection = ClusterConnection(
            load_operator_config(self.operator_directory), TIMEOUTS.status_seconds
        )
        stack.callback(self._connection.close)
        self._stack = stack
        self._worker_count = 0
        self._was_healthy = False  # Later failures of workers are the faults under test.
        self.hosts = LocalHosts(directory, self.deployment_directory, start_group, stack)
        self.network: NetworkProcess | None = None

    def get_replica_directory(self, replica_id: int) -> Path:
        return self.deployment_directory / "replicas" / str(replica_id)

    async def start(
        self, scenario: Scenario, worker_count: int, modules: list[str], worker_host_count: int = 0
    ) -> None:
        self._worker_count = worker_count
        has_partition = any(
            fault.action == "partition" and fault.target != "worker-host"
            for _, fault in scenario.list_cluster_faults()
        )
        megabits_per_second = scenario.replica_megabits_per_second
        if has_partition or scenario.replica_round_trip_ms or megabits_per_second < math.inf:
            ports = [address.control_port for address in self._connection.config.replicas]
            self.network = NetworkProcess(
                ports, scenario.replica_round_trip_ms / 1000, megabits_per_second
            )
            self._stack.callback(self.network.close)
        for replica_id in self.replica_ids:
            config = load_replica_config(self.get_replica_directory(replica_id))
            config.worker_count, config.allowed_modules = worker_count, modules
            for peer_id, address in enumerate(config.replicas):
                if self.network and peer_id != replica_id:
                    port = self.network.open_proxy(replica_id, peer_id)
                    config.replicas[peer_id] = msgspec.structs.replace(address, control_port=port)
                elif self.network and self.network.is_limited:
                    port = reserve_port(self._stack)
                    self.network.open_link_proxy(None, replica_id, port, address.member_port)
                    config.replicas[peer_id] = msgspec.structs.replace(address, member_port=port)
            save_config(config)
            self.start_replica(replica_id)
            for label in range(worker_host_count):
                port = reserve_port(self._stack)
                await self.hosts.add_host(
                    f"{replica_id}.{label}", port, worker_count, scenario, self.network
                )

    def start_replica(self, replica_id: int) -> None:
        self.groups[replica_id] = self._start_group(
            ["fedauc", "coordinator", self.get_replica_directory(replica_id)],
            self._directory / f"replica-{replica_id}.log",
        )

    def stop(self) -> None:
        for group in [*self.groups.values(), *self.hosts.groups.values()]:
            group.kill()

    async def get_statuses(self, replica_ids: Iterable[int]) -> dict[int, ReplicaStatus]:
        """Return the status of those replicas that answer."""

        async def get_status(replica_id: int) -> ReplicaStatus | None:
            call = self._connection.call_replica(replica_id, GetStatus(), ReplicaStatus)
            try:
                return await asyncio.wait_for(call, TIMEOUTS.status_seconds)
            except (FedaucError, TimeoutError):
                return None

        statuses = await asyncio.gather(*map(get_status, replica_ids))
        return {status.replica_id: status for status in statuses if status}

    async def wait_until_healthy(self, version: int) -> dict[int, ReplicaStatus]:
        """Return once a leader serves, and every replica has its workers, hosts and `version`."""
        while True:
            statuses = await self.get_statuses(self.replica_ids)
            for replica_id, status in statuses.items():
                if START_FAILURE in status.log.impairment and not self._was_healthy:
                    raise FedaucError(f"replica {replica_id}: {status.log.impairment}")
            healthy_count = sum(
                status.log.role != "recovering"
                and status.version >= version
                and len(status.worker_pids) == self._worker_count
                for status in statuses.values()
            )
            has_hosts = len(list_serving_hosts(*statuses.values())) == len(self.hosts.groups)
            if healthy_count == len(self.replica_ids) and has_hosts and find_leader(statuses):
                self._was_healthy = True
                return statuses
            await asyncio.sleep(POLL_SECONDS)

    async def wait_until_hosts_serve(
        self, member_count: int, on_progress: Callable[[], None]
    ) -> None:
        """Return once every member is connected to a worker host of each replica, if it has any."""
        highest_count = 0
        while self.hosts.groups and highest_count < member_count * len(self.replica_ids):
            await asyncio.sleep(POLL_SECONDS)
            statuses = await self.get_statuses(self.replica_ids)
            count = sum(host.member_count for host in list_serving_hosts(*statuses.values()))
            if count > highest_count:
                highest_count = count
                on_progress()


def list_serving_hosts(*statuses: ReplicaStatus) -> list[WorkerHostStatus]:
    return [host for status in statuses for host in status.worker_hosts if not host.failure]


def find_leader(statuses: dict[int, ReplicaStatus]) -> ReplicaStatus | None:
    """Return the replica that serves in the highest known term."""
    term = max((status.log.term for status in statuses.values()), default=0)
    leaders = (item for item in statuses.values() if item.is_serving and item.log.term == term)
    return next(leaders, None)
