"""One model's part of a worker. It shares no update, receipt or key with another model.

On the leader, `Subscriptions` answers the members and a `Shard` holds their shares. On the helper,
a `HelperShard` holds the other shares. On every replica, a `HoldoutShard` holds held-out rows.
"""

import operator
from collections.abc import Callable, Iterator
from functools import partial

from msgspec.structs import replace

from fedauc.protocol.data_report import DataReport
from fedauc.protocol.member_messages import Decline, HelperUpload, Schema, Update
from fedauc.rounds.messages.role_messages import AddKeys, OpenScores, OpenSum, StartRound
from fedauc.rounds.messages.worker_messages import (
    CoordinatorMessage,
    Failure,
    JobAnnouncement,
    LoadJob,
    OpenRound,
    Propose,
    Publish,
    RefuseUpdate,
    RequestUploads,
    SendDeferredModels,
    SetHelperKey,
    SetHelperSecrets,
    SetPromotedModel,
    StageUpdates,
    WorkerMessage,
)
from fedauc.rounds.roles.helper import HelperShard
from fedauc.rounds.worker.holdout_shard import HoldoutRequest, HoldoutShard
from fedauc.rounds.worker.member_link import MemberLink
from fedauc.rounds.worker.shard import Shard
from fedauc.rounds.worker.subscriptions import Subscriptions
from fedauc.training.contract.interface import Engine

FLUSH_BATCH_SIZE = 8
LARGE_MEMBER_FACTOR = 8  # A large member has this many times the mean rows of a class.

# Runs the function after the named model's earlier ones, and sends its result, if any.
StartTask = Callable[[str, Callable[[], WorkerMessage | None]], None]


class ModelWorker:
    def __init__(
        self,
        name: str,
        engine: Engine,
        send: Callable[[WorkerMessage], None],
        draw_secret: Callable[[int], bytes],
        read_ids: Iterator[int],
        start_task: StartTask,
    ) -> None:
        def send_for_model(message: WorkerMessage) -> None:
            send(replace(message, model_name=name))

        self.member_indexes: dict[str, int] = {}
        self.large_names: set[str] = set()  # Of the newest job that was announced or started.
        self.helper_shard = HelperShard(send_for_model, draw_secret)
        self._engine, self._send, self._read_ids = engine, send_for_model, read_ids
        self.job_id = 0
        self._name, self._start_task = name, start_task
        self._shard: Shard | None = None
        self._holdout: HoldoutShard | None = None
        self.subscriptions = self._create_subscriptions()

    def create_schema(self, row_ceilings: tuple[int, int] | None) -> Schema:
        if self._shard is None:
            return Schema()
        job = self._shard.job
        delays = job.plan.settings.label_delay_days
        schema = job.training_schema or Schema(
            job.job_id, job.label, job.feature_spec, None, delays
        )
        return replace(schema, row_ceilings=row_ceilings)

    def handle_member_message(
        self, link: MemberLink, message: HelperUpload | DataReport | Decline | Update
    ) -> None:
        if isinstance(message, HelperUpload):
            self.helper_shard.hold_upload(link.name, message)
        else:
            self.subscriptions.handle_member_message(link, message)

    def handle_coordinator_message(self, message: CoordinatorMessage) -> None:
        subscriptions = self.subscriptions
        if isinstance(message, JobAnnouncement):
            self.large_names = _select_large_members(message)
        match message:
            case Publish():
                subscriptions.publish_state(message)
            case Propose():
                subscriptions.propose_iterate(message)
            case StageUpdates():
                subscriptions.stage_updates(message.updates)
            case SendDeferredModels():
                subscriptions.send_deferred_models()
            case SetPromotedModel():
                subscriptions.promotions.set_promotion(message.promoted)
            case LoadJob():
                self.job_id, self._shard = message.job_id, Shard(message, self._send)
                self._holdout = HoldoutShard(self._engine, message.plan)
            case JobAnnouncement():
                subscriptions.announce_job(message)
            case SetHelperKey():
                subscriptions.start_epoch(message.key)
            case RefuseUpdate():
                subscriptions.refuse_update(message)
            case RequestUploads():
                subscriptions.request_uploads(message.names)
            case SetHelperSecrets() | StartRound() | AddKeys() | OpenScores() | OpenSum():
                self.helper_shard.handle_message(message)
            case _ if self._holdout and isinstance(message, HoldoutRequest):
                self._start_task(self._name, partial(self._answer_request, self._holdout, message))
            case _ if self._shard:
                self._shard.handle_message(message)
                if isinstance(message, OpenRound):
                    subscriptions.open_round()

    def end_term(self) -> None:
        self.subscriptions = self._create_subscriptions()
        if self._shard:
            self._shard.end_round()

    def has_unflushed_updates(self) -> bool:
        return bool(self.helper_shard.uploads or self.subscriptions.unoffered_links)

    def is_flush_due(self) -> bool:
        if upload_count := len(self.helper_shard.uploads):
            return upload_count >= min(FLUSH_BATCH_SIZE, self.helper_shard.count_missing_uploads())
        subscriptions = self.subscriptions
        is_batch_full = len(subscriptions.unoffered_links) >= FLUSH_BATCH_SIZE
        return is_batch_full or not subscriptions.working_links

    def flush_updates(self) -> None:
        """Offer the updates that have arrived to the open round, as one batch."""
        self.helper_shard.flush_uploads(self.member_indexes)
        self.subscriptions.offer_updates()

    def fail_job(self, reason: str) -> None:
        self._send(Failure(self.job_id, reason))

    def _answer_request(self, shard: HoldoutShard, message: HoldoutRequest) -> WorkerMessage | None:
        result = shard.answer_request(message) if shard is self._holdout else None
        return result and replace(result, model_name=self._name)

    def _create_subscriptions(self) -> Subscriptions:
        return Subscriptions(self._engine, self._send, lambda: self._shard, self._read_ids)


def _select_large_members(job: JobAnnouncement) -> set[str]:
    limits = [
        LARGE_MEMBER_FACTOR * total / max(len(job.members), 1) for total in job.plan.ceiling_totals
    ]
    return {
        name
        for name, index in job.members.items()
        if any(map(operator.gt, job.plan.row_ceilings[index] or (), limits))
    }
