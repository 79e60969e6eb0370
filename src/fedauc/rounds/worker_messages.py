"""Messages between a replica's `Coordinator` and the `Ingest` of each of its workers.

Each channel is reliable and ordered. A `round_id` is never reused by a replica process, so a
message that belongs to an abandoned round is recognized and dropped.
"""

import msgspec

from fedauc.data.spec import FeatureSpec
from fedauc.protocol.member_messages import DataReport, Decline, Model
from fedauc.protocol.stored_model import StoredModel
from fedauc.rounds.records import StoredUpdate, UpdateRecord
from fedauc.training.interface import TrainingPlan


class Message(msgspec.Struct, tag=True, frozen=True, array_like=True):
    pass


class SetRoster(Message, frozen=True):
    names: list[str]  # By member index.
    revoked_serials: set[int]


class LoadJob(Message, frozen=True):
    """Also sent on followers, so that a new leader's workers already hold the held-out table."""

    job_id: int
    job_name: str
    label: str
    feature_spec: FeatureSpec
    plan: TrainingPlan
    members: dict[str, int]
    chunks: list[bytes]  # This worker's shard.


class SetTerm(Message, frozen=True):
    term: int  # 0 unless this replica leads.


class Publish(Message, frozen=True):
    """Committed state. Workers answer members from this and from nothing else."""

    model: Model | None  # None before the cluster's first job.
    accepted: list[UpdateRecord]  # Since the previous `Publish` of this term, or all of them.
    receipted_members: set[int]  # Members with an accepted update that is not yet applied.
    deferred_members: set[int]  # Slow members, which receive `model` only after `InviteMembers`.


class InviteMembers(Message, frozen=True):
    """Sends the published model to the deferred members too."""


class SetPromotedModel(Message, frozen=True):
    model: StoredModel


class ConfirmRead(Message, frozen=True):
    read_id: int


class OpenRound(Message, frozen=True):
    round_id: int
    context: bytes


class RestoreUpdates(Message, frozen=True):
    """Adds updates with a receipt from the log to the open round."""

    updates: list[StoredUpdate]


class ExportUpdates(Message, frozen=True):
    member_indexes: list[int]


class SumUpdates(Message, frozen=True):
    member_indexes: list[int]
    coefficients: bytes  # float32, one row per member.


class Evaluate(Message, frozen=True):
    round_id: int
    weights: bytes


class Presence(Message, frozen=True):
    name: str
    is_subscribed: bool
    decline: Decline | None


class MemberReport(Message, frozen=True):
    name: str
    report: DataReport


class RequestRead(Message, frozen=True):
    read_id: int


class Failure(Message, frozen=True):
    job_id: int
    reason: str


class RoundMessage(Message, frozen=True):
    round_id: int


class Arrivals(RoundMessage, frozen=True):
    updates: list[UpdateRecord]
    summaries: list[bytes]


class Refusal(RoundMessage, frozen=True):
    """The member's update was answered `malformed` (with a reason) or `expired` (without)."""

    member_index: int
    reason: str | None


class ExportedUpdates(RoundMessage, frozen=True):
    updates: list[StoredUpdate]


class PartialSum(RoundMessage, frozen=True):
    data: bytes


class ShardScores(RoundMessage, frozen=True):
    data: bytes


CoordinatorMessage = (
    SetRoster
    | LoadJob
    | SetTerm
    | Publish
    | InviteMembers
    | SetPromotedModel
    | ConfirmRead
    | OpenRound
    | RestoreUpdates
    | ExportUpdates
    | SumUpdates
    | Evaluate
)
WorkerMessage = (
    Presence
    | MemberReport
    | RequestRead
    | Failure
    | Arrivals
    | Refusal
    | ExportedUpdates
    | PartialSum
    | ShardScores
)
