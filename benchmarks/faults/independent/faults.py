"""Random faults within the manual's fault model: only one disk is lost at a time."""

import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from benchmarks.faults.independent.deployment import Deployment

MAX_RECONFIGURATION_ATTEMPTS = 6
LASTING_TRIGGERS = ["counting", "repetition"]  # A counting round, and an evaluation's finer bins.


class FaultInjector:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment, self._directory = deployment, deployment.settings.directory
        self._random = random.Random(deployment.settings.seed)
        self._has_archive = False
        self._backup_ids: set[int] = set()
        self.faults: dict[str, Callable[[], None]] = {
            f"{action}-{target}": partial(self._interrupt_replicas, action, target)
            for action in ("kill", "pause", "partition")
            for target in ("leader", "follower", "majority")
        } | {
            "kill-all": partial(self._interrupt_replicas, "kill", "all"),
            "kill-worker": self._kill_worker,
            "kill-on-proposal": partial(self._interrupt_proposal, signal.SIGKILL),
            "pause-on-proposal": partial(self._interrupt_proposal, signal.SIGSTOP),
            "kill-members": partial(self._interrupt_members, signal.SIGKILL),
            "pause-members": partial(self._interrupt_members, signal.SIGSTOP),
            "wipe": self._wipe_log,
            "rollback": self._roll_back_directory,
            "replace": lambda: self._replace_replicas(self._select_any_replica()),
            "remove-and-add": self._remove_and_add_replica,
            "archive": self._restore_from_archive,
        }
        if deployment.small_disk:
            self.faults["full-disk"] = self._fill_disk

    def inject_faults(self, names: list[str], end_time: float, gap_seconds: float) -> None:
        """Each cycle has every named fault once, in a random order."""
        while True:
            for name in self._random.sample(names, len(names)):
                if "kill-on-proposal" in names:
                    self._arm_trigger(self._random.choice(LASTING_TRIGGERS), signal.SIGKILL)
                deadline = time.monotonic() + self._random.expovariate(1 / gap_seconds)
                while time.monotonic() < min(deadline, end_time):
                    self._deployment.start_exited_processes()
                    time.sleep(0.2)
                if time.monotonic() > end_time:
                    self._disarm_triggers()
                    return
                self._deployment.writer.write_event("fault", name=name)
                self.faults[name]()
                self._deployment.start_exited_processes()
                if self._random.random() < 0.7:  # Otherwise the next fault meets the recovery.
                    self._deployment.wait_until_recovered()

    def _wait_for_duration(self) -> None:
        time.sleep(self._random.choice([0.3, 1, 2, 3, 6]))

    def _select_replicas(self, target: str) -> list[int]:
        ids, leader_id = self._deployment.replica_ids, self._deployment.find_leader()
        followers = self._random.sample([item for item in ids if item != leader_id], len(ids) - 1)
        return {
            "leader": followers[:1] if leader_id is None else [leader_id],
            "follower": followers[:1],
            "majority": followers[: len(ids) // 2 + 1],
            "all": ids,
        }[target]

    def _select_any_replica(self) -> list[int]:
        return self._select_replicas(self._random.choice(["leader", "follower"]))

    def _interrupt_replicas(self, action: str, target: str) -> None:
        deployment, ids = self._deployment, self._select_replicas(target)
        if action == "kill":
            deployment.kill_replicas(ids)
        elif action == "pause":
            self._signal_replicas(ids, signal.SIGSTOP)
        else:
            deployment.network.isolate(ids)
        start_time = time.time()
        self._wait_for_duration()
        if target in ("majority", "all"):
            deployment.writer.write_event("outage", start_time=start_time)
        deployment.network.end_partition(ids)
        self._signal_replicas(ids, signal.SIGCONT)

    def _signal_replicas(self, replica_ids: list[int], signal_number: int) -> None:
        for replica_id in replica_ids:
            self._deployment.replicas[replica_id].send_signal(signal_number)

    def _kill_worker(self) -> None:
        statuses = self._deployment.cluster.get_replica_statuses()
        if pids := [pid for item in statuses for pid in getattr(item, "worker_pids", [])]:
            with suppress(ProcessLookupError):
                os.kill(self._random.choice(pids), signal.SIGKILL)

    def _arm_trigger(self, name: str, signal_number: int) -> None:
        (self._directory / "trigger.tmp").write_text(str(int(signal_number)))
        (self._directory / "trigger.tmp").replace(self._directory / f"trigger-{name}")

    def _disarm_triggers(self) -> None:
        for name in LASTING_TRIGGERS:
            (self._directory / f"trigger-{name}").unlink(missing_ok=True)

    def _interrupt_proposal(self, signal_number: int) -> None:
        self._arm_trigger("proposal", signal_number)
        path, deadline = self._directory / "trigger-proposal", time.monotonic() + 20
        while path.exists() and time.monotonic() < deadline:
            self._deployment.start_exited_processes()
            time.sleep(0.1)
        path.unlink(missing_ok=True)
        time.sleep(self._random.uniform(1, 4))
        self._signal_replicas(self._deployment.replica_ids, signal.SIGCONT)

    def _interrupt_members(self, signal_number: int) -> None:
        hosts = list(self._deployment.member_hosts.values())
        hosts = self._random.sample(hosts, self._random.randint(1, len(hosts) - 1))
        for host in hosts:
            host.send_signal(signal_number)
        self._wait_for_duration()
        for host in hosts:
            host.send_signal(signal.SIGCONT)

    @contextmanager
    def _lose_disks(self, replica_ids: list[int]) -> Iterator[None]:
        self._deployment.wait_until_recovered()
        self._deployment.kill_replicas(replica_ids)
        yield
        self._deployment.wait_until_recovered()

    def _wipe_log(self) -> None:
        with self._lose_disks(ids := self._select_any_replica()):
            directory = self._deployment.get_replica_directory(ids[0])
            shutil.rmtree(directory / "log")
            (directory / "checkpoint").unlink(missing_ok=True)

    def _roll_back_directory(self) -> None:
        """Restore a copy from the previous such fault, and copy the running replicas again."""
        ids = self._select_any_replica()
        if ids[0] not in self._backup_ids:
            self._copy_directories()
            self._wait_for_duration()
        with self._lose_disks(ids):
            shutil.rmtree(directory := self._deployment.get_replica_directory(ids[0]))
            shutil.move(self._directory / f"backup-{ids[0]}", directory)
        self._copy_directories()

    def _copy_directories(self) -> None:
        self._backup_ids = set(self._deployment.replica_ids)
        for replica_id in self._backup_ids:
            shutil.rmtree(backup := self._directory / f"backup-{replica_id}", ignore_errors=True)
            source = self._deployment.get_replica_directory(replica_id)
            subprocess.run(["cp", "-aT", source, backup], capture_output=True, check=False)

    def _replace_replicas(self, replica_ids: list[int], *options: str) -> None:
        # With one of three replicas lost, a further restart would need a forced generation.
        self._disarm_triggers()
        time.sleep(1)  # A member may have claimed a trigger already.
        with self._lose_disks(replica_ids):
            self._enroll_replicas(replica_ids, *options)

    def _enroll_replicas(self, replica_ids: list[int], *options: str) -> None:
        deployment, output = self._deployment, self._directory / "replacement"
        for replica_id in replica_ids:
            arguments = deployment.settings.consortium_directory, replica_id, "--role=replica"
            deployment.require_command("enroll", *arguments, "--output", output)
            deployment.install_replica(replica_id, output)
        self._change_generation(*options)

    def _remove_and_add_replica(self) -> None:
        """The removed replica keeps running until its successor is installed."""
        deployment = self._deployment
        self._disarm_triggers()
        time.sleep(1)
        deployment.wait_until_recovered()
        ids, consortium = self._select_any_replica(), deployment.settings.consortium_directory
        deployment.require_command("revoke", consortium, ids[0], "--role=replica")
        deployment.writer.write_event("generation", is_forced=False)
        self._wait_for_duration()
        deployment.kill_replicas(ids)
        self._enroll_replicas(ids)
        deployment.wait_until_recovered()

    def _restore_from_archive(self) -> None:
        """Set up the archive. If it exists, lose every disk, and restore the cluster from it."""
        option = f"--archive=file://{self._deployment.archive_directory}"
        if self._has_archive:
            self._replace_replicas(self._deployment.replica_ids, option, "--force", "--yes")
        else:
            self._deployment.wait_until_recovered()
            self._change_generation(option)
            self._has_archive = True

    def _change_generation(self, *options: str) -> None:
        deployment, self._backup_ids = self._deployment, set()
        self._disarm_triggers()
        for _ in range(MAX_RECONFIGURATION_ATTEMPTS):
            deployment.start_exited_processes()
            consortium = deployment.settings.consortium_directory
            if not (
                result := deployment.run_command("reconfigure", consortium, *options)
            ).returncode:
                deployment.writer.write_event("generation", is_forced="--force" in options)
                return
            deployment.writer.write_event("error", call="reconfigure", detail=result.stderr)
        raise RuntimeError(f"fedauc reconfigure {options} failed: {result.stderr}")

    def _fill_disk(self) -> None:
        """Keep the disk full while its replica exits and restarts."""
        path, deadline = self._deployment.small_disk / "filler", time.monotonic() + 10
        with path.open("wb", buffering=0) as file:
            while time.monotonic() < deadline:
                with suppress(OSError):
                    while file.write(bytes(1 << 20)):
                        pass
                self._deployment.start_exited_processes()
                time.sleep(0.3)
        path.unlink()
