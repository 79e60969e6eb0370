"""A simulated cluster that a test drives step by step. The log's invariants are always checked."""

from contextlib import contextmanager, suppress
from copy import deepcopy

from fedauc.replication.contract import records
from fedauc.replication.contract.interface import EntryUnavailableError
from testing.deterministic.cluster import Cluster, list_machines
from testing.deterministic.operator import Operator
from testing.deterministic.scheduler import Scheduler

DROP = 1e9  # As a delay returned by `Cluster.intercept`.


def read_available_entries(store):
    """Return the committed entries that `store` serves, by index."""
    entries = {}
    for index in range(1, store.commit_index + 1):
        with suppress(EntryUnavailableError):
            entries[index] = store.read_part(index, "data")
    return entries


class ScriptedCluster(Cluster):
    def __init__(self, replica_count, seed=0, archive_url=None):
        """With an `archive_url`, which may be empty, the cluster is in generation 1."""
        super().__init__(Scheduler(seed), replica_count)
        self.operator = Operator(self)
        self.start_all_replicas()
        self.wait_for_convergence()
        if archive_url is not None:
            self.change_generation(range(replica_count), archive_url)
            self.wait_for_convergence()

    def get_status(self, replica_id):
        return self.processes[replica_id].log.get_status()

    def list_leader_first(self):
        leader_index = self.find_leader(self.operator.pin).machine_index
        return sorted(list_machines(self.operator.pin), key=lambda index: index != leader_index)

    def wait_until(self, condition):
        self.scheduler.run_until(condition, "the test's condition", step_seconds=0.001)

    def wait_for_convergence(self):
        self.wait_until(lambda: self.has_converged(self.operator.pin))

    def propose_entry(self, data, replica_id=None):
        self.wait_until(lambda: self.find_leader(self.operator.pin))
        leader = self.processes.get(replica_id) or self.find_leader(self.operator.pin)
        leader.execute_action(leader.node.propose_entry, data)
        return leader.store.last_index

    def commit_entry(self, data, replica_id=None):
        index = self.propose_entry(data, replica_id)
        history = self.checker.get_history(self.operator.pin)
        self.wait_until(lambda: len(history) >= index)
        assert history[index - 1].data == data
        return index

    def read_from_all(self, index):
        self.wait_for_convergence()
        return {
            self.processes[key].log.read_entry(index) for key in list_machines(self.operator.pin)
        }

    def isolate_replica(self, replica_id):
        self.intercept = lambda *link: DROP if replica_id in link[:2] else 0

    def separate_machines(self, machine_indexes):
        def get_delay(sender_index, receiver_index, message):
            return DROP * ((sender_index in machine_indexes) != (receiver_index in machine_indexes))

        self.intercept = get_delay

    def force_election(self):
        self.wait_until(self.find_leader)
        leader = self.find_leader()
        leader.execute_action(leader.node._step_down)
        self.scheduler.run_for(2)

    @contextmanager
    def revert_to_memory_snapshot(self, machine_index):
        """After the block, return the idle machine's memory and log to their state before it."""
        process = self.processes[machine_index]
        snapshot = deepcopy(process.log, {id(self.checker): self.checker})
        yield
        self.scheduler.run_for(2)
        process.log, self.disks[machine_index] = snapshot, snapshot.store.filesystem
        process._checked_node = snapshot.node

    def disable_invariant_checks(self):
        self.checker.check_election = self.checker.check_commit = lambda *_: None

    def list_roles(self, machine_indexes):
        return [self.get_status(index).role for index in machine_indexes]

    def stop_machines(self, machine_indexes):
        for machine_index in machine_indexes:
            self.stop_replica(machine_index)

    def pause_machines(self, machine_indexes):
        """Messages to them are lost, so they resume without having heard anything."""
        self.separate_machines(machine_indexes)
        self.scheduler.run_for(0.01)
        for machine_index in machine_indexes:
            self.processes[machine_index].pause()

    def start_machines(self, replica_ids):
        """Return the indexes of new machines with empty directories."""
        machine_indexes = list(map(self.add_machine, replica_ids))
        for machine_index in machine_indexes:
            self.start_replica(machine_index)
        return machine_indexes

    def run_command(self, command):
        self.scheduler.run_until(lambda: next(command, None) is None, "a command", 20, 0.01)

    def run_until_step(self, command, step_name):
        self.scheduler.run_until(lambda: next(command) == step_name, step_name, 20, 0.01)

    def change_generation(self, machine_indexes, archive_url=""):
        self.run_command(self.operator.change_generation(list(machine_indexes), archive_url))

    def seal_and_start(self, machine_index, *discard_indexes):
        result = self.seal_directory(machine_index, *discard_indexes)
        self.start_replica(machine_index)
        return result

    def force_generation(self, machine_indexes, archive_url="", discarded_digests=()):
        """Return the plan. The machines are sealed or new."""
        indexes = list(machine_indexes)
        self.run_command(self.operator.force_generation(indexes, archive_url, discarded_digests))
        return self.operator.last_plan

    def recover_replicas(self, machine_indexes, archive_url=""):
        for machine_index in machine_indexes:
            self.seal_and_start(machine_index)
        return self.force_generation(machine_indexes, archive_url)

    def restore_backup(self, backup, replica_ids, archive_url=""):
        """Return new machines. The first has `backup`, which is of its replica ID."""
        backup_index = self.add_machine(replica_ids[0], backup)
        self.seal_and_start(backup_index)
        machine_indexes = [backup_index, *self.start_machines(replica_ids[1:])]
        self.force_generation(machine_indexes, archive_url)
        return machine_indexes

    def stop_and_erase_header(self, replica_id, index):
        first_index, record = self.processes[replica_id].store.locate_record(index)
        self.stop_replica(replica_id)
        disk, slot_offset = self.disks[replica_id], records.get_slot_offset(first_index, record)
        prefix, slot = bytes(records.RECORD_PREFIX_BYTES), bytes(records.INDEX_SLOT_BYTES)
        disk.damage_file(records.get_segment_name(first_index), (record.offset, prefix))
        disk.damage_file(records.get_index_name(first_index), (slot_offset, slot))

    def flip_bit_in(self, replica_id, content):
        disk = self.disks[replica_id]
        (name,) = [name for name in disk.list_files() if content in disk.read(name)]
        disk.flip_bit(name, disk.read(name).index(content), 0)


def create_cluster_with_torn_entry():
    """One of five is down. The others restart, and only the leader has the last, torn append."""
    cluster = ScriptedCluster(5)
    *live_ids, down_id = cluster.list_leader_first()
    cluster.isolate_replica(live_ids[0])
    index = cluster.propose_entry(b"torn entry")
    cluster.scheduler.run_for(0.05)
    for replica_id in range(5):
        cluster.stop_replica(replica_id)
    cluster.flip_bit_in(live_ids[0], b"torn entry")
    slot_offset = (index - 1) * records.INDEX_SLOT_BYTES
    cluster.disks[live_ids[0]].damage_file(records.get_index_name(1), (slot_offset, None))
    cluster.intercept = None
    for replica_id in live_ids:
        cluster.start_replica(replica_id)
    cluster.scheduler.run_for(10)
    return cluster, down_id
