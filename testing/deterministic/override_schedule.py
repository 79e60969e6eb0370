"""Disks are lost beyond the fault budget, and operators run `fedauc recover` in a random order.

The newest log survives, so the log's invariants still hold: no committed entry may be lost.
"""

from fedauc.replication import records
from fedauc.replication.override import OverrideResult, write_override
from fedauc.replication.quorum import count_majority
from fedauc.replication.store import LogStore
from testing.deterministic.cluster import SMALL_LIMITS, Cluster
from testing.deterministic.log_workload import LogWorkload

_WALL_TIME = 1.8e9


def run_override_schedule(cluster: Cluster) -> None:
    scheduler, random = cluster.scheduler, cluster.scheduler.random
    replica_ids, majority = range(cluster.replica_count), count_majority(cluster.replica_count)
    cluster.conditions.max_delay_seconds = scheduler.draw_duration(0.001, 0.06)
    workload = LogWorkload(cluster)
    cluster.start_all_replicas()
    scheduler.run_until(lambda: cluster.checker.committed, "the first commit")
    for replica_id in random.sample(replica_ids, random.randrange(majority)):
        scheduler.run_for(0.5 + random.random())
        cluster.stop_replica(replica_id)  # Its log becomes stale.
    scheduler.run_for(random.random())

    # A restore starts from stopped replicas. Otherwise every surviving replica runs at first.
    is_restore = scheduler.draw_boolean(0.3)
    for replica_id in replica_ids:
        if is_restore or scheduler.draw_boolean(0.5):
            cluster.stop_replica(replica_id)
    while len(cluster.processes) >= majority:
        cluster.stop_replica(random.choice(list(cluster.processes)))
    scheduler.run_for(2.0)
    newest_id = max(replica_ids, key=lambda key: _get_store(cluster, key).get_last_position())
    other_ids = [key for key in random.sample(replica_ids, len(replica_ids)) if key != newest_id]
    present_ids = [newest_id, *other_ids[random.randrange(majority) :]]
    chosen_ids = present_ids[: random.randint(majority, len(present_ids))]
    for replica_id in other_ids:
        if is_restore or replica_id not in present_ids or scheduler.draw_boolean(0.6):
            cluster.replace_disk(replica_id, {})
    if not is_restore:
        for replica_id in present_ids:
            cluster.start_replica(replica_id)
        scheduler.run_for(2.0)

    commit_count = len(cluster.checker.committed)
    _override_replicas(cluster, chosen_ids)
    scheduler.run_until(lambda: len(cluster.checker.committed) > commit_count, "a commit")
    cluster.start_all_replicas()
    workload.finish_work()
    scheduler.run_until(cluster.has_converged, "recovery")
    cluster.checker.check_final_disks()
    workload.check_results()


def stop_and_override(
    cluster: Cluster, replica_id: int, discard_index: int = 0, clock_offset_seconds: float = 0.0
) -> OverrideResult:
    cluster.stop_replica(replica_id)
    wall_time = _WALL_TIME + cluster.scheduler.now + clock_offset_seconds
    store = _get_store(cluster, replica_id)
    return write_override(store, wall_time, cluster.scheduler.random, discard_index)


def _override_replicas(cluster: Cluster, replica_ids: list[int]) -> None:
    """Stop, override and start each replica that is recovering. The steps interleave."""
    scheduler = cluster.scheduler
    visited_ids = set()
    recovered_ids = {
        replica_id
        for replica_id, process in cluster.processes.items()
        if process.node.get_status().role != "recovering"
    }
    for replica_id in scheduler.random.sample(2 * replica_ids, 2 * len(replica_ids)):
        if replica_id in visited_ids:
            cluster.start_replica(replica_id)
        elif replica_id not in recovered_ids:
            cluster.counts["recover"] += 1
            stop_and_override(cluster, replica_id)
        visited_ids.add(replica_id)
        scheduler.run_for(scheduler.random.choice((0.01, 1.0, 12.0)) * scheduler.random.random())


def _get_store(cluster: Cluster, replica_id: int) -> LogStore:
    if process := cluster.processes.get(replica_id):
        return process.store
    initial = records.create_metadata("simulation", replica_id, cluster.replica_count)
    return LogStore(cluster.disks[replica_id], initial, SMALL_LIMITS)
