"""A simulated cluster that a test drives step by step. The log's invariants are always checked."""

from contextlib import suppress

from fedauc.replication import records
from fedauc.replication.interface import EntryUnavailableError
from testing.deterministic.cluster import Cluster
from testing.deterministic.override_schedule import stop_and_override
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
    def __init__(self, replica_count, seed=0):
        super().__init__(Scheduler(seed), replica_count)
        self.start_all_replicas()
        self.wait_for_convergence()

    def get_status(self, replica_id):
        return self.processes[replica_id].node.get_status()

    def list_leader_first(self):
        leader_id = self.find_leader().replica_id
        return sorted(range(self.replica_count), key=lambda replica_id: replica_id != leader_id)

    def wait_until(self, condition):
        self.scheduler.run_until(condition, "the test's condition", step_seconds=0.001)

    def wait_for_convergence(self):
        self.wait_until(self.has_converged)

    def propose_entry(self, data, replica_id=None):
        self.wait_until(self.find_leader)
        leader = self.find_leader() if replica_id is None else self.processes[replica_id]
        leader.execute_action(leader.node.propose_entry, data)
        return leader.store.last_index

    def commit_entry(self, data, replica_id=None):
        index = self.propose_entry(data, replica_id)
        self.wait_until(lambda: len(self.checker.committed) >= index)
        assert self.checker.committed[index - 1].data == data
        return index

    def read_from_all(self, index):
        self.wait_for_convergence()
        return {process.node.read_entry(index) for process in self.processes.values()}

    def isolate_replica(self, replica_id):
        self.intercept = lambda *link: DROP if replica_id in link[:2] else 0

    def override_recovery(self, replica_id, discard_index=0):
        result = stop_and_override(self, replica_id, discard_index)
        self.start_replica(replica_id)
        return result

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
