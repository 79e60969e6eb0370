"""An operator's mistakes with whole files: a slow `rm` of a log, and a backup copied over one.

Each is a lost disk. No scrub helps the replica, and it may restart during its repair. When its
status reports recovery, its disk must hold every committed entry.
"""

from collections.abc import Callable

from fedauc.replication.contract.filesystem import MissingFileError
from fedauc.replication.storage.offline import ReadOnlyLog
from testing.deterministic.cluster import Cluster, ReplicaProcess
from testing.deterministic.damage import DamageInjector
from testing.deterministic.scheduler import ViolationError

_POLL_SECONDS = 0.02


class FileFaults:
    def __init__(self, cluster: Cluster, damage: DamageInjector) -> None:
        self.is_active = True
        self.faults: dict[str, Callable[[], object]] = {
            "slow deletion attempt": self._start_deletion,
            "backup attempt": self._isolate_and_back_up,
        }
        self._cluster = cluster
        self._damage = damage
        self._scheduler = cluster.scheduler
        self._random = cluster.scheduler.random

    def _reserve_disk(self, replica_id: int) -> bool:
        damage, checker = self._damage, self._cluster.checker
        if not self.is_active or replica_id in damage.list_damaged_replicas():
            return False
        if not damage.can_lose_disk(replica_id):
            return False
        checker.reserved_replica_id = checker.lost_replica_id = replica_id
        self._interrupt_repair(replica_id, self._random.choice((0.0, 0.05, 0.3)))
        return True

    def _interrupt_repair(self, replica_id: int, probability: float) -> None:
        cluster, scheduler = self._cluster, self._scheduler
        if not self.is_active or cluster.checker.reserved_replica_id != replica_id:
            return
        process = cluster.processes.get(replica_id)
        if process and process.store.damaged_parts and scheduler.draw_boolean(probability):
            cluster.counts["restart during a repair"] += 1
            cluster.stop_replica(replica_id, loses_power=scheduler.draw_boolean(0.5))
            cluster.start_replica(replica_id)
        scheduler.call_later(_POLL_SECONDS, self._interrupt_repair, replica_id, probability)

    def _start_deletion(self) -> None:
        replica_id = self._random.randrange(self._cluster.replica_count)
        if not self._reserve_disk(replica_id):
            return
        self._cluster.counts["slow deletion"] += 1
        disk = self._cluster.disks[replica_id]
        names = self._random.sample(disk.list_files(), len(disk.list_files()))
        interval_seconds = self._scheduler.draw_duration(0.02, 0.5)

        def delete_between_operations() -> None:
            if names and self._scheduler.draw_boolean(0.02):
                disk.lose_file(names.pop())

        def delete_next_file() -> None:
            if names and self.is_active:
                disk.lose_file(names.pop())
                self._scheduler.call_later(interval_seconds, delete_next_file)
            else:
                disk.on_step = None
                self._watch_recovery(replica_id, is_detectable=True)

        disk.on_step = delete_between_operations
        delete_next_file()

    def _isolate_and_back_up(self) -> None:
        """An isolated leader's log ends with entries that the cluster will replace."""
        cluster, scheduler = self._cluster, self._scheduler
        if (leader := cluster.find_leader()) is None:
            return
        replica_id = leader.replica_id
        for peer_id in range(cluster.replica_count):
            cluster.conditions.drop_times[replica_id, peer_id] = scheduler.now + 1.0

        def back_up_disk() -> None:
            if replica_id not in self._damage.list_damaged_replicas():
                contents = cluster.disks[replica_id].copy_durable_contents()
                delay_seconds = self._random.uniform(1.0, 4.0)
                scheduler.call_later(delay_seconds, self._copy_backup, replica_id, contents)

        scheduler.call_later(self._random.uniform(0.0, 0.8), back_up_disk)

    def _copy_backup(self, replica_id: int, contents: dict[str, bytes]) -> None:
        if not self._reserve_disk(replica_id):
            return
        self._cluster.counts["backup copied over a log"] += 1
        self._cluster.stop_replica(replica_id)
        is_complete = self._scheduler.draw_boolean(0.7)
        for name, content in contents.items():
            if is_complete or self._scheduler.draw_boolean(0.5):
                self._cluster.disks[replica_id].replace_file(name, content)
        self._cluster.start_replica(replica_id)
        # Under its newer index, an old segment is like damaged sectors, which only a read finds.
        self._watch_recovery(replica_id, is_detectable=is_complete)

    def _watch_recovery(self, replica_id: int, is_detectable: bool) -> None:
        cluster, scheduler = self._cluster, self._scheduler
        process = cluster.processes.get(replica_id)
        if process and _reports_recovery(process):
            if is_detectable:
                self._check_disk(process)
            cluster.checker.reserved_replica_id = None
            return
        scheduler.call_later(_POLL_SECONDS, self._watch_recovery, replica_id, is_detectable)

    def _check_disk(self, process: ReplicaProcess) -> None:
        disk = self._cluster.disks[process.replica_id].create_durable_view()
        checker = self._cluster.checker
        stored = {
            index: (term, checker.restore_erased_data(checker.committed, index, data))
            for index, term, data in ReadOnlyLog(disk)
        }
        last_index = min(process.store.commit_index, process.store.durable_index)
        for index, entry in enumerate(checker.committed[:last_index], 1):
            if stored.get(index) != (entry.term, entry.data):
                raise ViolationError(
                    f"replica {process.replica_id} reports recovery without entry {index}"
                )


def _reports_recovery(process: ReplicaProcess) -> bool:
    status = process.log.get_status()
    if status.role not in ("leader", "follower") or status.detail or process.store.is_writing:
        return False
    try:
        process.store.check_files()
    except MissingFileError:
        return False  # The replica has up to a second to notice a deletion.
    return True
