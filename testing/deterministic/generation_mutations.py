"""Each mutation removes one rule of generations. Most have a namesake in the Spin model."""

from typing import Any

from fedauc.replication.consensus import archive_watch, quorum
from fedauc.replication.consensus.archiver import Archiver
from fedauc.replication.consensus.leader import Leader
from fedauc.replication.consensus.quorum import Trust
from fedauc.replication.consensus.state import ReplicaState
from fedauc.replication.contract.generation import Generation
from fedauc.replication.generations import planning
from fedauc.replication.generations.participant import Participant
from fedauc.replication.generations.transfer import Transfer
from fedauc.replication.storage.voter_file import VoterState
from testing.deterministic import operator
from testing.deterministic.mutation import Mutation


def _trust_restarted_voters(original: Any, trust_levels: list[Trust], replica_count: int) -> object:
    trust_levels = [Trust.LOST if trust is Trust.LOST else Trust.ACTIVE for trust in trust_levels]
    return original(trust_levels, replica_count)


def _forget_record(original: Any, leader: Leader, *arguments: object) -> None:
    original(leader, *arguments)
    leader.final_index = 0


def _find_appended_generation(original: Any, state: ReplicaState) -> object:
    is_readable = state.store.is_complete
    return original(state) or (is_readable and state.read_next_generation(state.store.last_index))


def _enter_as_active(original: Any, participant: Participant, record_index: int) -> None:
    original(participant, record_index)
    if participant.node:
        participant.node.state.finish_recovery()


def _keep_trust(original: Any, participant: Participant) -> None:
    if participant.node:
        vars(participant)["previous_trust"] = participant.node.state.trust
    original(participant)
    if participant.node and vars(participant).get("previous_trust") is Trust.ACTIVE:
        participant.node.state.finish_recovery()


def _name_by_replica_id(
    original: Any, state: VoterState, item: Generation, replica_id: int
) -> object:
    voter = item.get_voter(replica_id)
    return VoterState("voter", item, voter.voter_id) if voter else original(state, item, replica_id)


def _keep_voting(original: Any, participant: Participant) -> None:
    """A sealed directory goes on as a voter of its old generation."""
    state, start = participant.voter_state, participant.store.metadata.generation_start
    original(participant)
    if (
        state.role == "sealed"
        and participant.store.last_index
        and start.digest == state.generation.digest
        and participant._replica_id in state.generation.replica_ids
    ):
        participant.node = participant._create_node()


def _trust_any_log(original: Any, transfer: Transfer, *arguments: object) -> None:
    original(transfer, *arguments)
    if base := transfer._generation.base:
        transfer.matched_index = min(transfer._store.commit_index, base.last_index)


def _archive_in_background(original: Any, leader: Leader) -> int:
    return leader._get_majority_end()


def _create_mutation(target: object, method_name: str, replacement: Any) -> Mutation:
    return Mutation("generations", target, method_name, replacement)


GENERATION_MUTATIONS = {
    "no-spare-vote": _create_mutation(quorum, "intersects_every_majority", _trust_restarted_voters),
    "no-leader-confirmation": _create_mutation(Leader, "_is_round_confirmed", lambda *_: True),
    "appends-after-record": _create_mutation(Leader, "append_generation", _forget_record),
    "next-leader-ignores-record": _create_mutation(Leader, "_read_final_entry", _forget_record),
    "enters-before-commit": _create_mutation(
        ReplicaState, "find_committed_generation", _find_appended_generation
    ),
    "enters-as-active": _create_mutation(Participant, "_enter_generation", _enter_as_active),
    "keeps-trust": _create_mutation(Participant, "_start_role", _keep_trust),
    "no-voter-ids": _create_mutation(VoterState, "adopt_generation", _name_by_replica_id),
    "no-generation-check": _create_mutation(Participant, "_is_same_generation", lambda *_: True),
    "no-seal": _create_mutation(Participant, "_start_role", _keep_voting),
    "selects-any-log": _create_mutation(
        planning, "_select_candidate", lambda original, candidates: candidates[0]
    ),
    "no-log-comparison": _create_mutation(Transfer, "__init__", _trust_any_log),
    "no-archived-record": _create_mutation(operator, "archive_generation", lambda *_: None),
    "reports-before-archive": _create_mutation(
        Leader, "_get_reportable_index", _archive_in_background
    ),
    "ignores-archive-conflict": _create_mutation(
        Archiver, "_handle_write", lambda original, archiver, index, _: original(archiver, index, 0)
    ),
    "no-read-fence": _create_mutation(
        archive_watch, "_find_later_index", lambda original, store, known_index, _: known_index
    ),
}
