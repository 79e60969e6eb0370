"""A majority's machines are replaced without a revocation, and the old ones return later.

They then reach only replicas that have missed commits, so any leader would lack committed entries.
"""

from typing import NamedTuple

from fedauc.replication.quorum import Trust, count_majority
from testing.deterministic.cluster import Cluster, ReplicaProcess
from testing.deterministic.disk import SimulatedDisk
from testing.deterministic.log_workload import LogWorkload
from testing.deterministic.override_schedule import stop_and_override

_DELIVERY_SECONDS = 0.5  # Exceeds the delay of any message.


class Machine(NamedTuple):
    disk: SimulatedDisk
    process: ReplicaProcess | None = None


def switch_machine(cluster: Cluster, replica_id: int, machine: Machine) -> Machine:
    """Route the replica's messages to `machine`. Return the previous one, which can still send."""
    previous = Machine(cluster.disks[replica_id], cluster.processes.pop(replica_id, None))
    cluster.disks[replica_id] = machine.disk
    cluster.checker.lost_replica_id = replica_id
    if machine.process:
        cluster.processes[replica_id] = machine.process
        machine.process.resume()
    cluster.start_replica(replica_id)
    return previous


class MachineSchedule:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._scheduler = cluster, cluster.scheduler
        self._random = cluster.scheduler.random
        self._replica_ids = range(cluster.replica_count)
        # By replica: the directories with an empty log that a new machine may be installed from.
        self._templates = [[{}, disk.copy_durable_contents()] for disk in cluster.disks]

    def run_steps(self) -> None:
        cluster, scheduler = self._cluster, self._scheduler
        cluster.conditions.max_delay_seconds = scheduler.draw_duration(0.001, 0.06)
        cluster.conditions.max_sync_seconds = scheduler.draw_duration(0.001, 0.1)
        workload = LogWorkload(cluster)
        self._form_cluster()
        if scheduler.draw_boolean(0.5):
            self._stop_all_replicas()
            self._override_replicas(list(self._replica_ids))
        replaced_ids = self._random.sample(self._replica_ids, count_majority(cluster.replica_count))
        if scheduler.draw_boolean(0.3):
            old_machines = self._restore_cluster(replaced_ids)
        else:
            old_machines = {key: self._replace_machine(key) for key in replaced_ids}
        self._return_old_machines(old_machines)
        workload.finish_work()
        scheduler.run_until(cluster.has_converged, "recovery")
        processes = cluster.processes.values()  # A power loss can tear their unsynced index slots.
        scheduler.run_until(lambda: all(process.scrub_log() for process in processes), "a scrub")
        cluster.checker.check_final_disks()
        workload.check_results()

    def _form_cluster(self) -> None:
        """A power loss ends the first starts, which have no quorum."""
        cluster, scheduler, random = self._cluster, self._scheduler, self._random
        for position, replica_id in enumerate(self._shuffle_replica_ids()):
            if position >= 2 or scheduler.draw_boolean(0.3):
                cluster.conditions.disk_block_times[replica_id] = 1.0
            if scheduler.draw_boolean(0.8):
                cluster.start_replica(replica_id)
        scheduler.run_for(random.random())
        self._stop_all_replicas()
        for replica_id in self._shuffle_replica_ids():
            self._templates[replica_id].append(cluster.disks[replica_id].copy_durable_contents())
            cluster.start_replica(replica_id)
            scheduler.run_for(3 * random.random())
        self._wait_for_recovery()

    def _replace_machine(self, replica_id: int) -> Machine:
        cluster, scheduler = self._cluster, self._scheduler
        machine = Machine(SimulatedDisk(self._random.choice(self._templates[replica_id])))
        for _ in range(2 * self._random.choice((0, 0, 1, 3))):
            cluster.counts["switch between two running machines"] += 1
            machine = switch_machine(cluster, replica_id, machine)
            scheduler.run_for(scheduler.draw_duration(0.01, 2.0))
        if scheduler.draw_boolean(0.5):
            cluster.counts["paused old machine"] += 1
            cluster.processes[replica_id].pause()
        else:
            cluster.stop_replica(replica_id, loses_power=True)
        machine = switch_machine(cluster, replica_id, machine)
        self._wait_for_recovery()
        return machine

    def _restore_cluster(self, replaced_ids: list[int]) -> dict[int, Machine]:
        """The backup has the newest log, so that the log's invariants still hold."""
        cluster, processes = self._cluster, self._cluster.processes
        cluster.counts["restore"] += 1
        backup_id = max(processes, key=lambda key: processes[key].store.durable_index)
        self._stop_all_replicas()
        old_machines = {key: Machine(cluster.disks[key]) for key in replaced_ids}
        for key in replaced_ids:
            backup = cluster.disks[key].copy_durable_contents()
            choices = [backup] if key == backup_id else [backup, *self._templates[key]]
            cluster.replace_disk(key, self._random.choice(choices))
        other_ids = [key for key in self._shuffle_replica_ids() if key != backup_id]
        self._override_replicas([backup_id, *other_ids[: len(replaced_ids) - 1]])
        return old_machines

    def _return_old_machines(self, old_machines: dict[int, Machine]) -> None:
        cluster, scheduler = self._cluster, self._scheduler
        for stale_id in (key for key in self._replica_ids if key not in old_machines):
            for key in old_machines:
                links = (stale_id, key), (key, stale_id)
                cluster.conditions.drop_times.update(dict.fromkeys(links, float("inf")))
        last_index = max(process.store.last_index for process in cluster.processes.values())
        scheduler.run_until(lambda: len(cluster.checker.committed) > last_index, "a commit")
        for key in old_machines:
            cluster.stop_replica(key)
        scheduler.run_for(_DELIVERY_SECONDS)
        cluster.conditions.drop_times.clear()
        machines = {key: switch_machine(cluster, key, item) for key, item in old_machines.items()}
        scheduler.run_for(4.0)
        self._stop_all_replicas()
        for key, machine in machines.items():
            cluster.disks[key] = machine.disk
        self._override_replicas(list(machines))

    def _override_replicas(self, replica_ids: list[int]) -> None:
        for replica_id in replica_ids:
            self._cluster.counts["recover"] += 1
            offset_seconds = self._random.choice((0, 0, 5, 600, -86_400))
            stop_and_override(self._cluster, replica_id, clock_offset_seconds=offset_seconds)
        for replica_id in [*replica_ids, *self._shuffle_replica_ids()]:
            self._cluster.start_replica(replica_id)
            self._scheduler.run_for(self._random.choice((0.01, 2.0)) * self._random.random())
        self._wait_for_recovery()

    def _stop_all_replicas(self) -> None:
        for replica_id in self._replica_ids:
            self._cluster.stop_replica(replica_id, loses_power=True)
        self._scheduler.run_for(_DELIVERY_SECONDS)

    def _shuffle_replica_ids(self) -> list[int]:
        return self._random.sample(self._replica_ids, len(self._replica_ids))

    def _wait_for_recovery(self) -> None:
        def has_recovered() -> bool:
            states = [process.node.state for process in self._cluster.processes.values()]
            return len({state.metadata.installation_ids for state in states}) == 1 and all(
                state.trust is Trust.ACTIVE
                and not state.is_override_pending
                and state.store.durable_index > commit_index
                for state in states
            )

        self._scheduler.run_for(_DELIVERY_SECONDS)
        commit_index = len(self._cluster.checker.committed)
        self._scheduler.run_until(has_recovered, "the recovery of all replicas")
        self._scheduler.run_for(_DELIVERY_SECONDS)
