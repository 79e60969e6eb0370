"""Tells operators why a replica cannot make progress."""

from fedauc.replication.follower import Follower
from fedauc.replication.leader import Leader
from fedauc.replication.override import SELECTION_ADVICE, describe_pending_override
from fedauc.replication.quorum import Trust, count_majority, is_quorum
from fedauc.replication.state import ReplicaState


def describe_unavailability(
    state: ReplicaState, leader: Leader | None, follower: Follower | None
) -> str:
    """Return an empty string if there is none."""
    reachable = _get_reachable_replicas(state)
    diverged_ids = sorted(state.diverged_peer_ids.intersection(reachable))
    if state.leader_id is None and diverged_ids:
        return (
            f"after `fedauc recover`, replicas {diverged_ids} have a history "
            f"without this replica's committed entry {state.store.commit_index}. Stop the replicas "
            "of one history, and move their log directories away"
        )
    if state.leader_id is None:
        return (
            describe_pending_override(state)
            or describe_required_override(state)
            or _describe_missing_leader(state)
        )
    if follower and (state.trust is not Trust.ACTIVE or state.is_override_pending):
        if follower.recovery_index is None:
            return f"waiting for a quorum to confirm leader {state.leader_id}"
        return (
            f"catching up from leader {state.leader_id}: "
            f"entry {follower.matched_index} of {follower.recovery_index}"
        )
    if state.store.damaged_parts:
        index, part = next(iter(state.store.damaged_parts))
        detail = f"waiting for a peer's copy of the damaged {part} of entry {index}"
        missing_ids = [key for key in state.peer_ids if key not in reachable]
        if leader and missing_ids and index > state.store.commit_index:
            detail += (
                f". Replicas {missing_ids} may hold it as committed. "
                "If they cannot return, see `fedauc recover --help`"
            )
        return detail
    if state.store.unverified_index:
        return f"verifying entries 1 to {state.store.unverified_index}"
    if follower and not follower.is_same_history:
        return f"comparing this replica's committed entries with those of leader {state.leader_id}"
    if leader:
        peer_ids = [key for key, item in leader.progress.items() if item.trust is not Trust.ACTIVE]
        if len(peer_ids) >= count_majority(state.replica_count):
            return f"commits wait for replicas {peer_ids} to respond or finish recovery"
    return ""


def describe_required_override(state: ReplicaState) -> str:
    """Return why this recovered replica needs `recover` to be elected, or an empty string."""
    if state.leader_id is not None or state.is_override_pending or state.trust is not Trust.ACTIVE:
        return ""
    reachable = _get_reachable_replicas(state)
    empty_ids = sorted(key for key in reachable if state.peer_positions.get(key) == (0, 0))
    # An empty replica is active only after `recover`, and then withholds its vote.
    trust_levels = [
        trust
        for key, trust in reachable.items()
        if key not in empty_ids or trust is not Trust.ACTIVE
    ]
    if (
        not empty_ids
        or not count_majority(state.replica_count) <= len(reachable) < state.replica_count
        or is_quorum(trust_levels, state.replica_count)
    ):
        return ""
    missing_ids = [peer_id for peer_id in state.peer_ids if peer_id not in reachable]
    return (
        f"waiting for replicas {missing_ids}, because the logs of replicas {empty_ids} are empty. "
        + SELECTION_ADVICE
    )


def _get_reachable_replicas(state: ReplicaState) -> dict[int, Trust]:
    return state.get_reachable_replicas(4 * state.election_timeout_seconds)


def _describe_missing_leader(state: ReplicaState) -> str:
    reachable = _get_reachable_replicas(state)
    if is_quorum(reachable.values(), state.replica_count):
        return "electing a leader"
    groups = {
        "unreachable": [key for key in state.peer_ids if key not in reachable],
        "restarted": sorted(key for key in reachable if reachable[key] is Trust.RECOVERING),
        "with lost data": sorted(key for key in reachable if reachable[key] is Trust.LOST),
    }
    summary = "; ".join(f"replicas {name}: {ids}" for name, ids in groups.items() if ids)
    majority = count_majority(state.replica_count)
    if len(reachable) < majority:
        return f"waiting for a majority of {majority} replicas ({summary})"
    return (
        f"waiting for {majority} replicas whose disks are certain to be intact ({summary}). "
        "A restarted replica may have been rolled back, so it needs one more replica to respond. "
        "If none can return, see `fedauc recover --help`"
    )
