"""Deliberate bugs, patched in from outside, that show that the simulation can fail."""

import dataclasses
from typing import Any

import msgspec

from fedauc.masking.leader import LeaderAggregator
from fedauc.member.promoted_model import PromotionFollower
from fedauc.member.session import MemberSession
from fedauc.protocol.member_messages import RoundModel
from fedauc.replication.consensus.election import Election
from fedauc.replication.consensus.follower import Follower
from fedauc.replication.consensus.leader import Leader
from fedauc.replication.consensus.node import ConsensusNode
from fedauc.replication.contract import records
from fedauc.replication.storage import chain, startup
from fedauc.replication.storage.store import LogStore
from fedauc.rounds.leader import training_driver
from fedauc.rounds.leader.epochs import Epochs
from fedauc.rounds.leader.masked_sum import MaskedSum
from fedauc.rounds.messages.worker_messages import Publish
from fedauc.rounds.policy.quorum import Quorum
from fedauc.rounds.roles.helper import Helper
from fedauc.rounds.roles.replica_roles import ReplicaRoles, _Epoch
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.worker import subscriptions as subscriptions_module
from fedauc.rounds.worker.promotion_delivery import PromotionDelivery
from fedauc.rounds.worker.relay import Relay
from fedauc.rounds.worker.state_machine import WorkerStateMachine
from fedauc.rounds.worker.subscriptions import Subscriptions
from fedauc.training.leader import sum_planner
from testing.deterministic.generation_mutations import GENERATION_MUTATIONS
from testing.deterministic.mutation import Mutation


def _skip_recovery(original: Any, node: Any) -> None:
    node._trusts_disk = True
    original(node)


def _keep_superseded_votes(original: Any, election: Election, replica_ids: list[int]) -> None:
    if not election.is_candidate:
        original(election, replica_ids)


def _truncate_at_damage(
    original: Any, filesystem: Any, first_index: int, record: Any, durable_index: int
) -> bool:
    is_intact = records.is_prefix_intact(filesystem, first_index, record)
    return bool(not is_intact or original(filesystem, first_index, record, durable_index))


def _drop_early_keys(original: Any, helper: Helper, message: object) -> None:
    original(helper, message)
    helper._early_keys.clear()


def _forget_repair(original: Any, store: LogStore, *arguments: object) -> None:
    original(store, *arguments)
    store.unverified_index = 0


def _treat_retry_as_new(original: Any, subscriptions: Any, link: object, update: object) -> object:
    """Answer each copy of an update as a new one, even if it was applied."""
    first_models = vars(subscriptions).setdefault("first_models", {})
    _, first_model = first_models.setdefault(id(update), (update, subscriptions._model))
    receipt = original(subscriptions, link, update)
    if receipt and receipt.status == "accepted" and first_model == subscriptions._model:
        return msgspec.structs.replace(receipt, status="expired")
    return receipt


def _skip_linearizable_read(
    original: Any, subscriptions: Subscriptions, link: Any, message: object
) -> None:
    original(subscriptions, link, message)
    link.read_id = 0


def _require_one_member(original: Any, quorum: Quorum, member_indexes: list[int]) -> None:
    original(quorum, member_indexes)
    quorum.required_count = 1


def _sum_updates_twice(
    original: Any, masked_sum: MaskedSum, sums: Any, *arguments: object
) -> object:
    return original(masked_sum, sums[-1:] + sums, *arguments)


def _resend_masked_payload(original: Any, session: Any, leader_id: int, key: object) -> None:
    for update in session._updates.values():
        session._send(leader_id, update)
    original(session, leader_id, key)


def _skip_range_check(original: Any, aggregator: LeaderAggregator, indexes: object) -> object:
    return original(aggregator, indexes) | True


def _offer_update_of_any_epoch(original: Any, subscriptions: Any, key: Any) -> None:
    for link in subscriptions.links.values():
        for update_id, update in link.updates.items():
            link.updates[update_id] = dataclasses.replace(update, helper_key=key.public_key)
    original(subscriptions, key)


def _open_sum_again(original: Any, helper: Any, message: object) -> None:
    if len(gradient_parts := helper._sums._parts[True]) == len(helper._worker_indexes):
        helper._aggregator._opening.levels = None
        gradient_parts.clear()
    original(helper, message)


def _confirm_reads_at_host(original: Any, relay: Any) -> object:
    messages = original(relay)
    relay._confirm_reads(max(relay._requested_reads, default=0))
    return messages


def _forward_first_partial_sum(original: Any, relay: Any, message: Any) -> None:
    original(relay, message)
    relay._leader_rounds[message.model_name].sums._worker_count = 1


def _tag_scores_with_previous_version(original: Any, *arguments: object) -> object:
    segment = original(*arguments)
    segment.groups["scoring_version"] -= 1
    return segment


def _accept_any_promotion(original: Any, follower: Any, message: object) -> None:
    follower._min_log_index = 0
    original(follower, message)


def _write_model_once(original: Any, follower: Any) -> object:
    previous, follower.attempted = vars(follower).get("attempted"), follower.promoted
    return None if previous == follower.promoted else original(follower)


def _apply_promotion_retry(original: Any, state: ModelState, record: Any) -> None:
    original(state, msgspec.structs.replace(record, format_version=2))


def _promote_every_job(original: Any, *arguments: object) -> object:
    return msgspec.structs.replace(original(*arguments), is_promoted=True)


def _admit_every_member(original: Any, state_machine: WorkerStateMachine, link: Any) -> object:
    return original(state_machine, link)[0], link.model_name in state_machine.models


def _share_helper_epoch(original: Any, roles: Any, sender_id: int, message: Any) -> None:
    original(roles, sender_id, msgspec.structs.replace(message, model_name="default"))


def _store_proposal(original: Any, session: Any, proposal: Any) -> None:
    session._handle_model(proposal.iterate, None)


def _publish_proposal(original: Any, subscriptions: Subscriptions, message: Any) -> None:
    subscriptions.publish_state(Publish(message.iterate, None, message.deferred_members, []))


def _keep_proposal_in_new_epoch(original: Any, session: Any, leader_id: int, key: Any) -> None:
    if session._proposal:
        session._proposal = msgspec.structs.replace(session._proposal, helper_key=key.public_key)
    original(session, leader_id, key)


MUTATIONS = {
    **GENERATION_MUTATIONS,
    "stored-proposal": Mutation("system", MemberSession, "_handle_proposal", _store_proposal),
    "published-proposal": Mutation("system", Subscriptions, "propose_iterate", _publish_proposal),
    "proposal-of-old-epoch": Mutation(
        "system", MemberSession, "_handle_helper_key", _keep_proposal_in_new_epoch
    ),
    "unchecked-proposal": Mutation(
        "system", RoundModel, "has_same_content", lambda original, model, other: True
    ),
    "one-accepted-update": Mutation(
        "system",
        subscriptions_module,
        "add_accepted_updates",
        lambda original, newest, previous, updates: original(newest, {}, updates),
    ),
    "model-for-outsider": Mutation(
        "models", WorkerStateMachine, "_find_membership", _admit_every_member
    ),
    "shared-helper-epoch": Mutation("models", ReplicaRoles, "handle_request", _share_helper_epoch),
    "trial-before-daily-job": Mutation(
        "models", ModelState, "list_queued_jobs", lambda original, state: list(state.queue.values())
    ),
    "no-promotion-order": Mutation(
        "system", PromotionFollower, "handle_promotion", _accept_any_promotion
    ),
    "promotion-before-read": Mutation(
        "system",
        PromotionDelivery,
        "add_subscriber",
        lambda original, *arguments: original(*arguments[:-1], 0),
    ),
    "no-model-file-repair": Mutation(
        "system", PromotionFollower, "update_store", _write_model_once
    ),
    "repeated-promotion": Mutation(
        "system", ModelState, "_add_manual_promotion", _apply_promotion_retry
    ),
    "job-overrides-operator": Mutation(
        "system", ModelState, "_is_overridden", lambda *arguments: False
    ),
    "promotion-without-comparison": Mutation(
        "system", training_driver, "decide_promotion", _promote_every_job
    ),
    "no-fsync": Mutation("system", LogStore, "_queue_syncs", lambda original, store: None),
    "acknowledge-before-fsync": Mutation(
        "system", Follower, "_get_durable_index", lambda original, follower: follower.matched_index
    ),
    "no-recovery-rule": Mutation("system", ConsensusNode, "_start_incarnation", _skip_recovery),
    "no-crash-vectors": Mutation(
        "log", Election, "handle_new_incarnations", _keep_superseded_votes
    ),
    "truncate-at-damage": Mutation("log", startup, "is_torn", _truncate_at_damage),
    "forgotten-repair": Mutation("files", LogStore, "__init__", _forget_repair),
    "no-entry-chain": Mutation(
        "files",
        chain,
        "link_record",
        lambda original, record, successor: record.stored_record or original(record, successor),
    ),
    "no-handover": Mutation("log", Leader, "find_successor", lambda original, leader: None),
    "no-deduplication": Mutation("system", Subscriptions, "_find_receipt", _treat_retry_as_new),
    "no-linearizable-read": Mutation(
        "system", Subscriptions, "_add_subscriber", _skip_linearizable_read
    ),
    "no-leadership-confirmation": Mutation(
        "log",
        Leader,
        "add_read",
        lambda original, leader, callback: leader._reads.append((0, callback)),
    ),
    "no-member-quorum": Mutation("system", Quorum, "set_members", _require_one_member),
    "double-sum": Mutation("training", MaskedSum, "open_sum", _sum_updates_twice),
    "resent-masked-payload": Mutation(
        "system", MemberSession, "_handle_helper_key", _resend_masked_payload
    ),
    "noise-seed-to-leader": Mutation(
        "system",
        _Epoch,
        "_list_possible_screeners",
        lambda original, epoch: [*original(epoch), epoch._leader_id],
    ),
    "small-groups-at-helper": Mutation(
        "system", Epochs, "can_screen_small_groups", lambda original, epochs, screener_id: True
    ),
    "second-opening": Mutation("system", Helper, "handle_request", _open_sum_again),
    "early-keys-dropped": Mutation("overtaking", Helper, "handle_request", _drop_early_keys),
    "no-range-check": Mutation("system", LeaderAggregator, "_check_range", _skip_range_check),
    "update-of-old-epoch": Mutation(
        "system", Subscriptions, "start_epoch", _offer_update_of_any_epoch
    ),
    "no-helper-replacement": Mutation(
        "system", Epochs, "_break_epoch", lambda original, epochs, reason: None
    ),
    "read-confirmed-by-host": Mutation("system", Relay, "pop_messages", _confirm_reads_at_host),
    "incomplete-host-sum": Mutation(
        "system", Relay, "_request_partial_sums", _forward_first_partial_sum
    ),
    "wrong-pool-tag": Mutation(
        "training", sum_planner, "_create_segment", _tag_scores_with_previous_version
    ),
}
