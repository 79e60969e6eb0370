"""Indexes the clients' events, and checks the rules that need no committed record."""

import hashlib
import math
from collections import defaultdict
from dataclasses import dataclass, field

import msgspec

from fedauc.simulation.checker.events import (
    HISTORY_FORMAT_VERSION,
    Disconnected,
    Event,
    HelperUploadSent,
    HistoryError,
    LeadershipReceived,
    MemberStarted,
    ModelFileWritten,
    ModelReceived,
    PayloadLocation,
    Position,
    PromotionEvent,
    ReceiptReceived,
    RecordingStarted,
    SubscribeSent,
    UpdateComputed,
    UpdateSent,
    VersionObserved,
)
from fedauc.simulation.checker.violations import Violations

BEFORE_ALL_MODELS: Position = (0, 0, False)
EMPTY_PAYLOAD_DIGEST = hashlib.sha256().hexdigest()[:32]

UpdateKey = tuple[int, int, str]  # (job_id, base_version, payload digest)
ModelKey = tuple[int, int, str, int | None]  # (job_id, version, digest, broadcast_crc32)


class SentUpdate(msgspec.Struct, gc=False):
    """One payload under one update ID, however often it was sent."""

    first_send_time: float
    replica: int  # That it was first sent to.
    payload: PayloadLocation | None
    mask_key: str
    helper_payload: PayloadLocation | None
    content_crc32: int | None  # From its `UpdateComputed`.
    statuses: tuple[str, ...] = ()
    accept_time: float = math.inf  # Of the first `accepted` receipt.
    accept_replica: int = -1
    is_superseded_early: bool = False  # Before the member had sent two newer IDs.
    is_logged: bool = False  # Whether a committed version or evaluation lists it.
    is_evaluated: bool = False


@dataclass(slots=True)
class Subscription:
    """Replies are in order, but one may cross a later `Subscribe` on the same connection."""

    floor: Position  # What the oldest open `Subscribe` named, or the previous reply if newer.
    is_answered: bool = False
    is_repeated: bool = False


@dataclass(slots=True)
class MemberHistory:
    updates: dict[UpdateKey, SentUpdate] = field(default_factory=dict)
    content_crc32s: dict[tuple[int, int], int] = field(default_factory=dict)  # By update ID.
    newest: Position = BEFORE_ALL_MODELS  # Of the models that it used, across restarts.
    increment_count: tuple[int, int] = (0, 0)  # A job's ID, and the count that the member holds.
    upload: HelperUploadSent | None = None  # Set until its key is sent.
    start_time: float | None = None  # Set from a start until the first model.
    subscriptions: dict[int, Subscription] = field(default_factory=dict)  # By replica.


class ClientHistory:
    """Takes the events of one named model."""

    def __init__(self, violations: Violations) -> None:
        self.members: dict[str, MemberHistory] = defaultdict(MemberHistory)
        self.deliveries: dict[tuple[ModelKey, tuple[int, int, int]], ModelReceived] = {}
        self.models: dict[ModelKey, ModelReceived] = {}  # The first delivery of each.
        self.observations: list[VersionObserved] = []
        self.promotion_events: list[PromotionEvent] = []
        self.informed_members: set[str] = set()  # Those that got a version or a model file.
        self.first_reads: list[tuple[float, ModelReceived]] = []  # With the member's start time.
        self.replica_ids: set[int] = set()  # Those that a member has heard from.
        self._violations = violations

    def compute_report_times(self) -> dict[int, float]:
        """Return when any client first learned of each version."""
        times: dict[int, float] = {}
        reports: list[ModelReceived | VersionObserved] = [*self.models.values(), *self.observations]
        for report in reports:
            times[report.version] = min(report.time, times.get(report.version, math.inf))
        return times

    def add_event(self, event: Event) -> None:
        if isinstance(event, ModelReceived | ModelFileWritten):
            self.informed_members.add(event.member)
        if isinstance(event, UpdateSent):
            self._add_update(event)
        elif isinstance(event, UpdateComputed):
            update_id = event.job_id, event.base_version
            self.members[event.member].content_crc32s[update_id] = event.content_crc32
        elif isinstance(event, HelperUploadSent):
            self.members[event.member].upload = event
        elif isinstance(event, ReceiptReceived):
            self._add_receipt(event)
        elif isinstance(event, ModelReceived):
            self._add_model(event)
        elif isinstance(event, SubscribeSent | LeadershipReceived | Disconnected):
            self.replica_ids.add(event.replica)
            self._update_subscription(event)
        elif isinstance(event, MemberStarted):
            self.members[event.member].subscriptions.clear()
            self.members[event.member].start_time = event.time
        elif isinstance(event, VersionObserved):
            self.observations.append(event)
        elif isinstance(event, PromotionEvent):
            self.promotion_events.append(event)
        elif isinstance(event, RecordingStarted) and event.format_version > HISTORY_FORMAT_VERSION:
            raise HistoryError(f"history format_version={event.format_version} is not supported")

    def _add_update(self, event: UpdateSent) -> None:
        member = self.members[event.member]
        if (upload := member.upload) and upload.base_version == event.base_version:
            member.upload = None
            if upload.replica == event.replica:
                detail = f"{event} holds the key of {upload}"
                self._violations.add_violation("role-separation", detail)
        sent = member.updates.setdefault(
            (event.job_id, event.base_version, event.digest),
            SentUpdate(
                event.time,
                event.replica,
                event.payload,
                event.mask_key,
                event.helper_payload,
                member.content_crc32s.get((event.job_id, event.base_version)),
            ),
        )
        # The second replica may be the helper, which holds the payload's mask.
        if event.replica != sent.replica and event.digest != EMPTY_PAYLOAD_DIGEST:
            detail = f"{event} repeats a payload that replica {sent.replica} received"
            self._violations.add_violation("role-separation", detail)

    def _update_subscription(
        self, event: SubscribeSent | LeadershipReceived | Disconnected
    ) -> None:
        subscriptions = self.members[event.member].subscriptions
        subscription = subscriptions.get(event.replica)
        if isinstance(event, SubscribeSent):
            if subscription:
                subscription.is_repeated = True
            else:
                subscriptions[event.replica] = Subscription(event.newest or BEFORE_ALL_MODELS)
        elif subscription and (
            isinstance(event, Disconnected)
            or (subscription.is_answered and not subscription.is_repeated)
        ):
            del subscriptions[event.replica]

    def _add_receipt(self, event: ReceiptReceived) -> None:
        key = event.job_id, event.base_version, event.digest
        update = self.members[event.member].updates.get(key)
        if update is None:
            self._violations.add_violation("receipt", f"no update was sent for {event}")
            return
        if event.status not in update.statuses:
            update.statuses += (event.status,)
            if event.status == "superseded":
                versions = {item[1] for item in self.members[event.member].updates}
                update.is_superseded_early = sum(item > key[1] for item in versions) < 2
            if event.status == "accepted":
                update.accept_time, update.accept_replica = event.time, event.replica

    def _add_model(self, event: ModelReceived) -> None:
        member = self.members[event.member]
        key = event.job_id, event.version, event.digest, event.broadcast_crc32
        if key not in self.models or event.time < self.models[key].time:
            self.models[key] = event
        self.deliveries.setdefault((key, event.increments), event)
        position = event.job_order or event.job_id, event.version, event.broadcast_crc32 is None

        subscription = member.subscriptions.get(event.replica)
        if subscription is None:
            self._violations.add_violation("monotonic-reads", f"no subscription precedes {event}")
        elif position < subscription.floor:
            self._violations.add_violation(
                "monotonic-reads", f"{event} is older than {subscription.floor}"
            )
        else:
            subscription.floor, subscription.is_answered = position, True

        if event.is_discarded:
            return
        if position < member.newest or event.version < member.newest[1]:
            self._violations.add_violation("monotonic-reads", f"{event} follows {member.newest}")
        else:
            member.newest = position
        job_id, count = member.increment_count if member.start_time is None else (0, 0)
        if event.increments[0] > count * (job_id == event.job_id):
            self._violations.add_violation(
                "increments", f"{event} leaves a gap in the member's rules"
            )
        member.increment_count = event.job_id, event.increments[1]
        if member.start_time is not None:
            self.first_reads.append((member.start_time, event))
            member.start_time = None
