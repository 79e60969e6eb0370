"""A deployment on loopback, set up and changed with the commands of the manual."""

import json
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from contextlib import ExitStack, closing
from pathlib import Path

import tomli_w

from benchmarks.faults.independent.events import EventWriter
from benchmarks.faults.independent.settings import Settings
from fedauc.api import Cluster
from fedauc.simulation.cluster.local_cluster import reserve_port
from fedauc.simulation.network.network_process import NetworkProcess
from fedauc.simulation.processes.process_groups import ProcessGroup, supervise_groups

ROUND_TRIP_SECONDS = 0.03  # Between replicas. A proposal stays uncommitted for longer than this.
RECOVERY_TIMEOUT_SECONDS = 180


def edit_toml(path: Path, change: Callable[[dict], object]) -> None:
    fields = tomllib.loads(path.read_text())
    change(fields)
    path.write_text(tomli_w.dumps(fields))


class Deployment:
    def __init__(
        self, settings: Settings, writer: EventWriter, small_disk: Path | None, stack: ExitStack
    ) -> None:
        """`small_disk` is a file system of its own, which holds replica 0."""
        self.settings, self.writer, self.small_disk = settings, writer, small_disk
        self.replica_ids = list(range(settings.replica_count))
        self.operator_directory = settings.consortium_directory / "operator"
        self.archive_directory = settings.directory / "archive"
        self.replicas: dict[int, ProcessGroup] = {}
        self.member_hosts: dict[int, ProcessGroup] = {}
        self._start_group = stack.enter_context(supervise_groups())
        ports = [[reserve_port(stack) for _ in range(3)] for _ in self.replica_ids]
        addresses = [f"--replica=127.0.0.1:{':'.join(map(str, item))}" for item in ports]
        self.require_command("init", settings.consortium_directory, *addresses)
        network = NetworkProcess([item[1] for item in ports], ROUND_TRIP_SECONDS, float("inf"))
        self.network = stack.enter_context(closing(network))
        self._proxy_ports = {
            (source, target): network.open_proxy(source, target)
            for source in self.replica_ids
            for target in self.replica_ids
            if source != target
        }
        for replica_id in self.replica_ids:
            self.install_replica(
                replica_id, settings.consortium_directory / "replicas" / str(replica_id)
            )
        self.cluster = stack.enter_context(Cluster(self.operator_directory))
        self._member_groups = self._enroll_members()

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, "-m", "fedauc", *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, timeout=600)

    def require_command(self, *arguments: object) -> None:
        if (result := self.run_command(*arguments)).returncode:
            raise RuntimeError(f"fedauc {arguments} failed: {result.stdout}{result.stderr}")

    def get_replica_directory(self, replica_id: int) -> Path:
        parent = self.small_disk if replica_id == 0 and self.small_disk else self.settings.directory
        return parent / f"replica-{replica_id}"

    def install_replica(self, replica_id: int, source: Path) -> None:
        def change_fields(fields: dict) -> None:
            fields["worker_count"] = self.settings.worker_count
            for peer_id, address in enumerate(fields["replicas"]):
                if peer_id != replica_id:
                    address["control_port"] = self._proxy_ports[replica_id, peer_id]

        edit_toml(source / "replica.toml", change_fields)
        shutil.rmtree(self.get_replica_directory(replica_id), ignore_errors=True)
        shutil.move(source, self.get_replica_directory(replica_id))

    def kill_replicas(self, replica_ids: list[int]) -> None:
        for replica_id in replica_ids:
            self.replicas[replica_id].kill()
        for replica_id in replica_ids:
            self.replicas[replica_id].wait_for_exit()

    def start_exited_processes(self) -> None:
        directory = self.settings.directory
        for replica_id in self.replica_ids:
            arguments = "fedauc", "coordinator", self.get_replica_directory(replica_id)
            self._restart_group(self.replicas, replica_id, f"replica-{replica_id}", arguments)
        pids = [self.replicas[replica_id].process.pid for replica_id in self.replica_ids]
        (directory / "pids.tmp").write_text(json.dumps(pids))
        (directory / "pids.tmp").replace(directory / "replica-pids.json")
        for index, names in enumerate(self._member_groups):
            arguments = "benchmarks.faults.independent.members", directory, *names
            self._restart_group(self.member_hosts, index, f"members-{index}", arguments)

    def find_leader(self) -> int | None:
        statuses = [item for item in self.cluster.get_replica_statuses() if type(item) is not str]
        leaders = [(item.log.term, item.replica_id) for item in statuses if item.is_serving]
        return max(leaders)[1] if leaders else None

    def wait_until_recovered(self) -> None:
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            self.start_exited_processes()
            statuses = self.cluster.get_replica_statuses()
            is_waiting = any(
                type(item) is str or item.log.role == "recovering" for item in statuses
            )
            if not is_waiting and any(item.is_serving for item in statuses):
                return
            time.sleep(0.2)
        raise TimeoutError(f"no recovery in {RECOVERY_TIMEOUT_SECONDS} s: {statuses}")

    def _restart_group(
        self, groups: dict[int, ProcessGroup], index: int, name: str, arguments: tuple
    ) -> None:
        if group := groups.get(index):
            if group.process.poll() is None:
                return
            if group.process.returncode != -signal.SIGKILL:
                self.writer.write_event("exit", name=name, detail=group.describe_exit())
            group.kill()
        groups[index] = self._start_group(arguments, self.settings.directory / f"{name}.log")

    def _enroll_members(self) -> list[list[str]]:
        """Return the names in each process. One member also dials a model that it is not in."""
        settings, (first, second) = self.settings, self.settings.list_models()
        for model in (first, second):
            model.write_day(settings.data_directory, 0)
            lines = ["name,max_fraud_rows,max_legitimate_rows"] + [
                ",".join(map(str, (name, *model.compute_ceilings(source))))
                for source, name in enumerate(model.list_members())
            ]
            (path := settings.directory / "roster.csv").write_text("\n".join(lines))
            self.require_command(
                "enroll", settings.consortium_directory, "--roster", path, "--model", model.name
            )
        for index, name in enumerate(first.list_members()):
            fields = {"data": str(settings.data_directory / first.name / "members" / name)}
            if index <= second.member_count:
                path = settings.data_directory / second.name / "members" / name
                fields["models"] = {second.name: {"data": str(path)}}
            path = settings.consortium_directory / "members" / name / "member.toml"
            edit_toml(path, lambda stored, fields=fields: stored.update(fields))
        hostile = list(settings.assign_attacks())
        honest = [name for name in first.list_members() if name not in hostile]
        count = settings.member_process_count
        return [honest[index::count] for index in range(count)] + [hostile] * bool(hostile)
