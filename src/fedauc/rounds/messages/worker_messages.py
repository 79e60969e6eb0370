"""Messages between a replica's `Coordinator` and the `WorkerStateMachine` of each of its workers.

Each channel is reliable and ordered. A `round_id` is never reused by a replica process, so a
message that belongs to an abandoned round is recognized and dropped.
"""

import msgspec

from fedauc.data.features.spec import FeatureSpec
from fedauc.masking.quantization import Vectors
from fedauc.masking.shares import SumShare
from fedauc.pki.allowlist import Allowlist
from fedauc.pki.identity import Identity
from fedauc.protocol.data_report import DataReport
from fedauc.protocol.member_messages import Decline, HelperKey, RoundModel, Schema, WorkerHost
from fedauc.protocol.promoted_model import PromotedModel
from fedauc.rounds.messages.role_messages import HelperRequest, HelperResult, RoutedMessage
from fedauc.rounds.state.records import UpdateRecord
from fedauc.training.contract.interface import TrainingPlan


class Message(RoutedMessage, frozen=True):
    """Those about the roster, the term, worker hosts, keys and reads apply to all models."""


class SetRoster(Message, frozen=True):
    names: list[str]  # In the order of the cluster's roster.
    model_members: dict[str, dict[str, int]]  # By model name: the index of each of its members.
    revoked_names: set[str]  # A newer certificate may connect, but is not enrolled yet.
    allowlist: Allowlist = Allowlist()
    # By model name and member index.
    model_ceilings: dict[str, list[tuple[int, int] | None]] = msgspec.field(default_factory=dict)


class SetWorkerHosts(Message, frozen=True):
    """Sent to local workers, which name one of `hosts` to each member."""

    hosts: list[WorkerHost]


class JobAnnouncement(Message, frozen=True):
    """Describes a job that is being submitted, and may never start."""

    job_id: int
    attempt_id: str
    job_name: str
    label: str
    feature_spec: FeatureSpec
    plan: TrainingPlan
    members: dict[str, int]


class LoadJob(JobAnnouncement, frozen=True):
    """Replaces the model's job. A local worker then gets its held-out shard as `AddChunks`."""

    training_schema: Schema | None = None  # In an evaluation, that of the newest training job.


class AddChunks(Message, frozen=True):
    """Also sent on followers, so that a new leader's workers already hold the held-out table."""

    chunks: list[bytes]  # The next batch of this worker's shard.


class SetTerm(Message, frozen=True):
    term: int  # 0 unless this replica leads.


class StageUpdates(Message, frozen=True):
    """Sends the next `Publish.accepted` ahead, while the round waits. Alone it has no effect."""

    updates: list[UpdateRecord]


class Publish(Message, frozen=True):
    """Committed state. Workers answer members from this and from nothing else."""

    model: RoundModel | None  # None before the model's first job.
    # Since the previous `Publish` of this term, or each member's last two, oldest first. None means
    # the last `StageUpdates`.
    accepted: list[UpdateRecord] | None
    deferred_members: set[int]  # Slow members. They get `model` after `SendDeferredModels`.
    ended_job_ids: list[int]  # Of the jobs that ended at the version of `model`.
    evaluated: tuple[UpdateRecord, ...] = ()  # `ModelState.evaluated`, if a worker may lack it.


class Propose(Message, frozen=True):
    """The current epoch's uncommitted child of the published model. See `Proposal`."""

    iterate: RoundModel
    deferred_members: set[int]
    round_seconds: tuple[float, float]


class SendDeferredModels(Message, frozen=True):
    """Sends the published model to the deferred members too."""


class SetPromotedModel(Message, frozen=True):
    promoted: PromotedModel


class ConfirmRead(Message, frozen=True):
    read_id: int


class SetHelperKey(Message, frozen=True):
    """Starts an epoch in the leader's workers."""

    key: HelperKey


class SetHelperSecrets(Message, frozen=True):
    """Starts or ends an epoch in the helper's workers."""

    secrets: tuple[bytes, bytes] | None  # The private key and the noise seed.


class OpenRound(Message, frozen=True):
    round_id: int
    vectors: Vectors


class RefuseUpdate(Message, frozen=True):
    """The update failed the range check, and is answered `malformed`."""

    name: str
    digest: bytes
    reason: str


class RequestUploads(Message, frozen=True):
    """These members must repeat their updates on the leader's route."""

    names: list[str]


class SumScores(Message, frozen=True):
    member_indexes: set[int]  # A worker may also hold a retry of another worker's update.
    plan: bytes


class SumGradients(Message, frozen=True):
    """Applies to the updates of the preceding `SumScores`."""

    levels: bytes


class Evaluate(Message, frozen=True):
    round_id: int
    weights: bytes
    batch_index: int  # Selects the chunks of one `AddChunks`.
    # If this is positive, `increments` replace `weights`. See `Evaluator.score_increments`.
    increment_count: int = 0
    increments: tuple[bytes, ...] = ()


class ScoreCandidates(Message, frozen=True):
    round_id: int
    request: bytes


class ComputeReference(Message, frozen=True):
    round_id: int
    task: bytes


class Presence(Message, frozen=True):
    name: str
    is_subscribed: bool
    decline: Decline | None
    seen_version: int = 0  # The newest one that the member claims to have seen.


class MemberReport(Message, frozen=True):
    name: str
    report: DataReport


class NewKey(Message, frozen=True):
    """A member has connected with a key that replaces its earlier ones."""

    identity: Identity


class RequestRead(Message, frozen=True):
    read_id: int


class Failure(Message, frozen=True):
    job_id: int
    reason: str


class RoundMessage(Message, frozen=True):
    round_id: int


class UpdateBatch(RoundMessage, frozen=True):
    """Each field has one entry per update, so that two messages merge by concatenation."""

    member_indexes: list[int]
    digests: list[bytes]
    headers: bytes  # `HEADER_DTYPE` [update_count]
    score_codes: list[bytes]  # See `LeaderPayload`.
    products: bytes  # uint32 [update_count, 2, vector_count]: of the masked gradients.


class Refusal(RoundMessage, frozen=True):
    """The member's update was answered `malformed` (with a reason) or `expired` (without)."""

    member_index: int
    reason: str | None
    # False if the update has an earlier epoch's key. The member now computes it again, unasked.
    is_answered: bool = True


class PartialSum(RoundMessage, frozen=True):
    data: SumShare


class ShardScores(RoundMessage, frozen=True):
    data: bytes


class ReferenceResult(RoundMessage, frozen=True):
    """Answers `ComputeReference` or `ScoreCandidates`."""

    data: bytes


CoordinatorMessage = (
    SetRoster
    | SetWorkerHosts
    | JobAnnouncement
    | LoadJob
    | AddChunks
    | SetTerm
    | StageUpdates
    | Publish
    | Propose
    | SendDeferredModels
    | SetPromotedModel
    | ConfirmRead
    | OpenRound
    | SetHelperKey
    | SetHelperSecrets
    | HelperRequest
    | RefuseUpdate
    | RequestUploads
    | SumScores
    | SumGradients
    | Evaluate
    | ComputeReference
    | ScoreCandidates
)
WorkerMessage = (
    Presence
    | MemberReport
    | NewKey
    | RequestRead
    | Failure
    | UpdateBatch
    | Refusal
    | HelperResult
    | PartialSum
    | ShardScores
    | ReferenceResult
)
