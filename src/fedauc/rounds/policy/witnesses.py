"""A log that lacks a version which its clients have seen has lost it, so its cluster stops.

A client sees only committed versions, and a serving leader has applied all of them. A deposed
leader may lack some, but its `VersionsLost` never commits. A forced generation starts a new
history, in which members and operators forget what they have seen, so it confirms the loss.
"""

from fedauc.rounds.state.records import VersionsLost
from fedauc.rounds.state.replicated_state import ClusterState

MAX_LYING_SHARE = 0.25  # Of the cluster's members. A version needs two thirds of its model's.


class Witnesses:
    """The members that have claimed a newer version than the leader's, in one term."""

    def __init__(self, state: ClusterState, history_id: str) -> None:
        self._state, self._history_id = state, history_id
        self._versions: dict[tuple[str, str], int] = {}  # By model name and member name.

    def add_claim(self, model_name: str, name: str, version: int) -> VersionsLost | None:
        """Return the record to propose, once too many members claim one for all to be lying."""
        models = self._state.models
        if model_name not in models or version <= models[model_name].version:
            return None
        self._versions[model_name, name] = version
        members = self._state.list_active_members()
        self._versions = {
            key: version
            for key, version in self._versions.items()
            if key[1] in members and version > models[key[0]].version
        }
        count = len({name for _, name in self._versions})
        if count <= max(1, MAX_LYING_SHARE * len(members)):
            return None
        model_names = [name for name, _ in self._versions]
        model_name = max(sorted(set(model_names)), key=model_names.count)
        version = models[model_name].version + 1
        return VersionsLost(self._history_id, model_name, version, f"{count} members")


def describe_loss(state: ClusterState, history_id: str) -> str:
    """Return why the cluster has stopped, or an empty string."""
    if not (loss := state.version_loss) or loss.history_id != history_id:
        return ""
    return (
        f"the cluster has stopped, because its log lacks {describe_lost_version(loss)}. Restore it "
        "from a replica or a copy that has that version, or confirm the loss: run `fedauc recover` "
        "on each replica, and then `fedauc reconfigure --force`"
    )


def describe_lost_version(loss: VersionsLost) -> str:
    return f"version {loss.version} of model {loss.model_name!r}, which {loss.witness} had seen"
