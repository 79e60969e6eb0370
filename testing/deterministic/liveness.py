"""Commits must resume once a healthy, recovered majority is connected, whatever the others do.

Healing every replica would hide a stall that only a faulty one causes. So this check selects such a
majority, the core, and gives each other replica a fault that lasts until commits have resumed.
"""

import math
from collections.abc import Callable

from fedauc.replication.consensus.quorum import count_majority
from testing.deterministic.cluster import Cluster, Conditions
from testing.deterministic.damage import DamageInjector

MAX_RESUME_SECONDS = 10.0
_LASTING_FAULTS = ("crash", "pause", "blocked fsync", "slow fsync", "impairment", "link faults")


def check_liveness(
    cluster: Cluster, damage: DamageInjector, is_progress: Callable[[bytes], bool]
) -> None:
    """Require the commit of a new entry that satisfies `is_progress`, then end the faults."""
    scheduler, random = cluster.scheduler, cluster.scheduler.random
    majority = count_majority(cluster.replica_count)
    scheduler.run_until(
        lambda: len(_list_healthy_replicas(cluster, damage)) >= majority, "a majority's recovery"
    )
    healthy_ids = _list_healthy_replicas(cluster, damage)
    random.shuffle(healthy_ids)
    if scheduler.draw_boolean(0.8):
        healthy_ids.sort(key=lambda key: cluster.processes[key].node.leader is not None)
    core_ids = healthy_ids[: random.randint(majority, cluster.replica_count - 1)]
    for replica_id in range(cluster.replica_count):
        if replica_id not in core_ids:
            _inject_lasting_fault(cluster, replica_id, random.choice(_LASTING_FAULTS))
    if len(core_ids) > majority:
        # A core with one replica to spare also outlasts restarts.
        for replica_id in core_ids[:2]:
            scheduler.run_for(random.random() / 2)
            cluster.stop_replica(replica_id)
            cluster.start_replica(replica_id)

    def list_incarnations() -> list[object]:
        return [cluster.processes[key].store.metadata.incarnations[key] for key in core_ids]

    def has_resumed() -> bool:
        # A replica that hears of an incarnation that its disk forgot is no longer recovered.
        if list_incarnations() != incarnations and len(core_ids) == majority:
            cluster.counts["liveness check void"] += 1
            return True
        return any(is_progress(entry.data) for entry in cluster.checker.committed[last_index:])

    incarnations = list_incarnations()
    leader = cluster.find_leader()
    last_index = max(len(cluster.checker.committed), leader.store.last_index if leader else 0)
    scheduler.run_until(has_resumed, f"a commit by replicas {core_ids}", MAX_RESUME_SECONDS)

    conditions = cluster.conditions
    cluster.conditions = Conditions(conditions.max_delay_seconds, conditions.max_sync_seconds)
    for process in list(cluster.processes.values()):
        process.log.set_impairment("")
        process.resume()


def _list_healthy_replicas(cluster: Cluster, damage: DamageInjector) -> list[int]:
    return [
        replica_id
        for replica_id, process in cluster.processes.items()
        if process.is_active
        and not (process.is_paused or process.store.damaged_parts or process.node.state.impairment)
        and replica_id not in damage.list_damaged_replicas()
    ]


def _inject_lasting_fault(cluster: Cluster, replica_id: int, name: str) -> None:
    conditions, process = cluster.conditions, cluster.processes.get(replica_id)
    cluster.counts[f"lasting {name}"] += 1
    if name == "blocked fsync":
        conditions.disk_block_times[replica_id] = math.inf
    elif name == "slow fsync":
        conditions.slow_sync_seconds[replica_id] = 2.0
    elif process and name == "pause":
        process.pause()
    elif process and name == "impairment":
        process.log.set_impairment("a simulated fault")
    else:
        if name == "crash":
            cluster.stop_replica(replica_id)
        # Without links, a restart that is already scheduled has no effect on the core.
        for peer_id in range(cluster.replica_count):
            for link in ((replica_id, peer_id), (peer_id, replica_id)):
                if name != "link faults" or cluster.scheduler.draw_boolean(0.35):
                    conditions.drop_times[link] = math.inf
