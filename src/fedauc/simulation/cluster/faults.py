"""Injects a scenario's replica and worker faults, in version order.

- The version gate keeps the job at a fault's version until the target is available. The round is
  then released, and the fault follows after a random part of a typical round. So it lands in any
  phase of the round, and never later than one version after its own.
- Faults overlap in time, but a replica has one fault at a time.
- A disk is lost or rolled back only after the previous one has recovered: that is the fault budget.
"""

import asyncio
import random
import signal
import statistics
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import psutil

from fedauc.protocol.operator_messages import ReplicaStatus, VersionSummary
from fedauc.simulation.checker.events import FaultInjected, MajorityLost
from fedauc.simulation.cluster.local_cluster import (
    POLL_SECONDS,
    LocalCluster,
    find_leader,
    list_serving_hosts,
)
from fedauc.simulation.cluster.replica_disk import ReplicaDisk
from fedauc.simulation.members.version_gate import NO_LIMIT, VersionGate
from fedauc.simulation.recording import Recorder
from fedauc.simulation.report import FaultRecord
from fedauc.simulation.scenario import DISK_ACTIONS, Fault, Scenario

ROLLBACK_VERSION_COUNT = 5  # A rollback restores a copy that is at least this many versions old.
MAX_OFFSET_SECONDS = 0.25
ROUND_SAMPLE_SIZE = 9

# The replica IDs, and a worker process or a worker host's name if only that one fails.
_Targets = tuple[list[int], psutil.Process | str | None]


class FaultInjector:
    def __init__(
        self,
        scenario: Scenario,
        cluster: LocalCluster,
        recorder: Recorder,
        directory: Path,
        seed: int,
    ) -> None:
        self.gate_path = directory / "version-gate"
        self.records: list[FaultRecord] = []
        self._cluster, self._recorder = cluster, recorder
        self._gate = VersionGate.create_file(self.gate_path)
        self._generator = random.Random(f"cluster faults {seed}")
        self._disks = [
            ReplicaDisk(cluster.get_replica_directory(id_), directory / "backups" / str(id_))
            for id_ in cluster.replica_ids
        ]
        # A step without a fault backs up the disks.
        steps: list[tuple[int, tuple[int, Fault] | None]] = []
        if any(fault.action == "rollback" for fault in scenario.faults):
            # A later backup skips faulty replicas, so each needs a copy from before any fault.
            steps.append((0, None))
        for index, fault in scenario.list_cluster_faults():
            if fault.action == "rollback":
                steps.append((max(0, fault.at_version - ROLLBACK_VERSION_COUNT), None))
            steps.append((fault.at_version, (index, fault)))
        self._steps = deque(sorted(steps, key=lambda step: step[0]))
        self._update_gate()

        self._version = 0
        self._helper_id: int | None = None
        self._version_changed = asyncio.Event()
        self._round_seconds: deque[float] = deque([0.0], ROUND_SAMPLE_SIZE)
        self._faulty_ids: set[int] = set()  # From a fault's start until its repair begins.
        self._faulty_hosts: set[str] = set()
        self._damaged_id: int | None = None  # The replica whose disk was changed last.
        self._majority_loss_time: float | None = None
        self._is_job_over = asyncio.Event()

    @property
    def has_active_fault(self) -> bool:
        return bool(self._faulty_ids)

    def observe_version(self, summary: VersionSummary) -> None:
        self._version, self._helper_id = summary.version, summary.helper
        self._round_seconds.append(sum(summary.phase_seconds.values()))
        self._version_changed.set()

    def end_faults(self) -> None:
        """Make `run` repair the active faults at once and return."""
        self._is_job_over.set()
        self._version_changed.set()

    async def run(self, start_time: float, final_version: int) -> None:
        async with asyncio.TaskGroup() as repairs:
            while self._steps and self._steps[0][0] < final_version:
                version, indexed_fault = self._steps[0]
                while self._version < version and not self._is_job_over.is_set():
                    self._version_changed.clear()
                    await self._version_changed.wait()
                if self._is_job_over.is_set():
                    return
                if indexed_fault is None:
                    await self._back_up_disks()
                    self._steps.popleft()
                elif targets := await self._select_targets(indexed_fault[1]):
                    self._steps.popleft()
                    if version + 1 < final_version:
                        self._update_gate(version + 1)
                        await asyncio.sleep(self._draw_offset_seconds())
                    repair = self._inject_fault(*indexed_fault, *targets, start_time)
                    repairs.create_task(self._end_fault(indexed_fault[1], targets[0], repair))
                self._update_gate()

    async def _back_up_disks(self) -> None:
        available_ids = set(self._cluster.replica_ids) - self._faulty_ids
        await asyncio.gather(*(asyncio.to_thread(self._disks[i].back_up) for i in available_ids))

    def _update_gate(self, limit: int = NO_LIMIT) -> None:
        self._gate.set_limit(min(limit, self._steps[0][0]) if self._steps else limit)

    def _draw_offset_seconds(self) -> float:
        round_seconds = min(statistics.median_low(self._round_seconds), MAX_OFFSET_SECONDS)
        return self._generator.random() * round_seconds

    async def _select_targets(self, fault: Fault) -> _Targets | None:
        """Wait for the fault's replicas and its worker. Return None if the job ends first."""
        replica_ids = self._cluster.replica_ids
        while not self._is_job_over.is_set():
            statuses = await self._cluster.get_statuses(set(replica_ids) - self._faulty_ids)
            ready_ids = sorted(i for i in statuses if statuses[i].log.role != "recovering")
            if self._damaged_id in ready_ids:
                self._damaged_id = None
            leader = find_leader(statuses)
            if fault.action not in DISK_ACTIONS or self._damaged_id is None:
                if fault.target == "leader" and leader:
                    return [leader.replica_id], None
                if fault.target == "worker" and leader and (workers := _list_workers(leader)):
                    return [leader.replica_id], self._generator.choice(workers)
                if fault.target == "worker-host" and leader:
                    names = {host.name for host in list_serving_hosts(leader)} - self._faulty_hosts
                    if names:
                        return [leader.replica_id], self._generator.choice(sorted(names))
                follower_ids = [i for i in ready_ids if statuses[i].log.role != "leader"]
                candidates, count = {
                    "follower": (follower_ids, 1),
                    "helper": ([i for i in follower_ids if self._helper_id in (None, i)], 1),
                    "majority": (ready_ids, len(replica_ids) // 2 + 1),
                    "all": (ready_ids, len(replica_ids)),
                }.get(fault.target, ([], 1))
                if len(candidates) >= count:
                    return sorted(self._generator.sample(candidates, count)), None
            await asyncio.sleep(POLL_SECONDS)
        return None

    def _inject_fault(
        self,
        index: int,
        fault: Fault,
        replica_ids: list[int],
        worker: psutil.Process | str | None,
        start_time: float,
    ) -> Callable[[], None]:
        """Start the fault, and return the function that ends it."""
        seconds = time.monotonic() - start_time
        if worker is None:
            repair = self._disrupt_replicas(fault, replica_ids)
            self._faulty_ids.update(replica_ids)
            if fault.action in DISK_ACTIONS:
                self._damaged_id = replica_ids[0]
        elif isinstance(worker, str):
            repair = self._disrupt_host(fault, worker)
        else:
            repair = _disrupt_worker(fault, worker)
        self.records.append(
            FaultRecord(index, fault.action, fault.target, replica_ids, [], self._version, seconds)
        )
        self._recorder.emit(FaultInjected(self._recorder.get_time(), fault.action, replica_ids))
        return repair

    def _disrupt_host(self, fault: Fault, name: str) -> Callable[[], None]:
        repair = self._cluster.hosts.disrupt_host(name, fault.action)
        self._faulty_hosts.add(name)

        def repair_host() -> None:
            self._faulty_hosts.remove(name)
            repair()

        return repair_host

    def _disrupt_replicas(self, fault: Fault, replica_ids: list[int]) -> Callable[[], None]:
        cluster = self._cluster
        if fault.action == "partition":
            assert cluster.network is not None
            cluster.network.isolate(replica_ids)
            return partial(cluster.network.end_partition, replica_ids)
        for replica_id in replica_ids:
            if fault.action == "pause":
                cluster.groups[replica_id].send_signal(signal.SIGSTOP)
            else:
                cluster.groups[replica_id].kill()

        def repair_replicas() -> None:
            for replica_id in replica_ids:
                if fault.action == "pause":
                    cluster.groups[replica_id].send_signal(signal.SIGCONT)
                else:
                    cluster.start_replica(replica_id)

        return repair_replicas

    async def _end_fault(
        self, fault: Fault, replica_ids: list[int], repair: Callable[[], None]
    ) -> None:
        end_time = asyncio.get_running_loop().time() + fault.duration_seconds
        is_replica_fault = fault.target not in ("worker", "worker-host")
        if is_replica_fault and fault.action in ("kill", *DISK_ACTIONS):
            for replica_id in replica_ids:
                await asyncio.to_thread(self._cluster.groups[replica_id].wait_for_exit)
        if is_replica_fault and fault.action in DISK_ACTIONS:
            disk = self._disks[replica_ids[0]]
            await asyncio.to_thread(disk.wipe if fault.action == "wipe" else disk.roll_back)
        outage_time = self._recorder.get_time()
        self._track_majority()
        with suppress(TimeoutError):
            async with asyncio.timeout_at(end_time):
                await self._is_job_over.wait()
        if is_replica_fault:
            if len(replica_ids) < len(self._cluster.replica_ids) // 2 + 1:
                self._recorder.emit(
                    MajorityLost(outage_time, self._recorder.get_time(), replica_ids)
                )
            self._faulty_ids.difference_update(replica_ids)
            self._track_majority()
        repair()

    def _track_majority(self) -> None:
        """Record each interval in which no majority of the replicas can communicate."""
        replica_ids, now = list(self._cluster.replica_ids), self._recorder.get_time()
        has_majority = 2 * len(self._faulty_ids) < len(replica_ids)
        if not has_majority and self._majority_loss_time is None:
            self._majority_loss_time = now
        elif has_majority and self._majority_loss_time is not None:
            self._recorder.emit(MajorityLost(self._majority_loss_time, now, replica_ids))
            self._majority_loss_time = None


def _list_workers(replica: ReplicaStatus) -> list[psutil.Process]:
    """Return the workers that no earlier fault has killed or paused."""
    workers = []
    for pid in replica.worker_pids:
        with suppress(psutil.NoSuchProcess):
            worker = psutil.Process(pid)
            if worker.status() not in (psutil.STATUS_ZOMBIE, psutil.STATUS_STOPPED):
                workers.append(worker)
    return workers


def _disrupt_worker(fault: Fault, worker: psutil.Process) -> Callable[[], None]:
    worker.send_signal(signal.SIGKILL if fault.action == "kill" else signal.SIGSTOP)

    def resume_worker() -> None:
        with suppress(psutil.NoSuchProcess):  # The replica replaces a dead or silent worker.
            worker.resume()

    return resume_worker
