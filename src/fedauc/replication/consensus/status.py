"""Tells operators why a replica cannot make progress."""

from fedauc.replication.consensus.follower import Follower
from fedauc.replication.consensus.leader import Leader
from fedauc.replication.consensus.quorum import Trust, count_majority, is_quorum
from fedauc.replication.consensus.state import ReplicaState
from fedauc.replication.contract.interface import LogStatus, Role
from fedauc.replication.storage.store import LogStore
from fedauc.replication.storage.voter_file import VoterState


def create_non_voter_status(state: VoterState, store: LogStore, error: str) -> LogStatus:
    number = state.generation.number
    role: Role = "recovering" if state.role == "voter" else state.role
    detail = {
        "voter": f"copying the log that generation {number} starts from",
        "learner": f"copying the log of generation {number}, until `fedauc reconfigure` completes",
        "sealed": f"not a voter of generation {number}; see `fedauc reconfigure --help`",
    }[state.role]
    detail += error and f" ({error})"
    return LogStatus(role, store.metadata.term, None, 0, store.last_index, detail)


def describe_unavailability(
    state: ReplicaState, leader: Leader | None, follower: Follower | None
) -> str:
    """Return an empty string if there is none."""
    reachable = _get_reachable_replicas(state)
    if state.leader_id is None:
        return _describe_missing_leader(state)
    if follower and state.trust is not Trust.ACTIVE:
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
    if leader:
        peer_ids = [key for key, item in leader.progress.items() if item.trust is not Trust.ACTIVE]
        if state.replica_count - len(peer_ids) < count_majority(state.replica_count):
            return f"commits wait for replicas {peer_ids} to respond or finish recovery"
        archiver = leader.archiver
        if archiver and (delay := archiver.error or archiver.requests.describe_delay()):
            return f"commits wait for the archive: {delay}"
        if delay := leader.read_fence.requests.describe_delay():
            return f"reads wait for the archive: {delay}"
        if leader.next_generation:
            return f"committing the record of generation {leader.next_generation.number}"
    return ""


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
