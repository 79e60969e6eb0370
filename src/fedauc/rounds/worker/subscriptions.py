"""A worker's subscribers during one term: their held updates, receipts and models.

Members are answered only from committed state (`Publish`). An update without an answer is held
until committed state gives it one, so the leader never has to track a retry. If a round is dropped,
the next epoch's `HelperKey` makes the members compute their updates again.

A `Proposal` answers nothing. An update on it is held like any other, and is offered to a round only
once its base version is published, and only under the key for which it is masked.
"""

from collections.abc import Callable, Iterator
from hashlib import blake2s

import msgspec

from fedauc.data.features.spec import FeatureSpec
from fedauc.protocol.compressed_spec import compress_spec
from fedauc.protocol.data_report import DataReport
from fedauc.protocol.features import MEMBER_FEATURES
from fedauc.protocol.member_messages import (
    MAX_UNANSWERED_UPDATES,
    Assignment,
    Confirmation,
    Decline,
    HelperKey,
    Notice,
    Proposal,
    Receipt,
    ReceiptStatus,
    Reply,
    RoundModel,
    Subscribe,
    Update,
    compute_payload_digest,
)
from fedauc.rounds.messages.worker_messages import (
    JobAnnouncement,
    MemberReport,
    Presence,
    Propose,
    Publish,
    RefuseUpdate,
    RequestRead,
    WorkerMessage,
)
from fedauc.rounds.state.model_state import add_accepted_updates
from fedauc.rounds.state.records import UpdateRecord
from fedauc.rounds.worker.member_link import MESSAGES_PER_MODEL, MemberLink
from fedauc.rounds.worker.promotion_delivery import PromotionDelivery
from fedauc.rounds.worker.shard import HeldUpdate, Shard
from fedauc.training.contract.interface import Engine
from fedauc.training.contract.masked_payload import KeyTagError
from fedauc.training.contract.payload import MalformedUpdateError


class Subscriptions:
    def __init__(
        self,
        engine: Engine,
        send: Callable[[WorkerMessage], None],
        get_shard: Callable[[], Shard | None],
        read_ids: Iterator[int],
    ) -> None:
        """`read_ids` ascends across terms, so that no earlier `ConfirmRead` covers a new read."""
        self.links: dict[str, MemberLink] = {}  # By member name.
        self.unoffered_links: dict[MemberLink, None] = {}  # Hold an update that the round lacks.
        self.working_links: set[MemberLink] = set()  # Got the newest model and owe an update.
        self.promotions = PromotionDelivery()
        self._engine, self._send = engine, send
        self._get_shard, self._read_ids = get_shard, read_ids
        self._model: RoundModel | None = None
        self._proposal: Proposal | None = None  # Of the child of `_model`, in the current epoch.
        self._accepted: dict[int, UpdateRecord] = {}  # This and the next are as in `ModelState`.
        self._previously_accepted: dict[int, UpdateRecord] = {}
        self._staged: list[UpdateRecord] = []  # No answer may depend on these.
        self._evaluated: dict[int, UpdateRecord] = {}  # As in `ModelState`.
        self._ended_job_ids: list[int] = []  # See `Publish`.
        self._helper_key: HelperKey | None = None
        self._deferred_members: set[int] = set()
        self._compressed_spec: tuple[FeatureSpec, bytes] | None = None
        self._confirmed_read_id = 0

    def remove_link(self, link: MemberLink) -> None:
        self.unoffered_links.pop(link, None)
        self.working_links.discard(link)
        link.updates = {}
        if self.links.get(link.name) is link:
            del self.links[link.name]
            self.promotions.remove_subscriber(link.name)
            self._send(Presence(link.name, False, None))

    def handle_member_message(
        self, link: MemberLink, message: Subscribe | DataReport | Decline | Update
    ) -> None:
        """Before a `Subscribe`, the caller removes the member's other subscribed link."""
        if isinstance(message, Subscribe):
            self._add_subscriber(link, message)
        elif self.links.get(link.name) is not link:
            return  # Sent to an earlier term. The member repeats it in its next `Subscribe`.
        elif isinstance(message, DataReport):
            self._send(MemberReport(link.name, message))
        elif isinstance(message, Decline):
            self._report_presence(link, message)
        else:
            if link.has_declined:
                self._report_presence(link, None)
            digest = compute_payload_digest(message.payload)
            update_id = message.job_id, message.base_version
            self._hold_update(
                link, HeldUpdate(*update_id, digest, message.helper_key, message.payload)
            )
            key, shard = self._helper_key, self._get_shard()
            if key and shard and message.helper_key not in (key.public_key, b""):
                shard.report_refusal(link.name, None, is_answered=False)
        self._serve_link(link)
        # The key follows the receipt, so that the member does not repeat an answered update.
        if isinstance(message, Subscribe):
            self._send_key(link)

    def announce_job(self, job: JobAnnouncement) -> None:
        """The largest members are first, because the first round waits for their rows."""
        links = [link for link in self.links.values() if link.name in job.members]
        links.sort(key=lambda link: -sum(job.plan.row_ceilings[job.members[link.name]] or ()))
        for link in links:
            assignment = self._create_assignment(job, link.name)
            link.announced_spec = assignment.compressed_spec
            link.send(assignment)

    def confirm_read(self, read_id: int) -> None:
        self._confirmed_read_id = max(self._confirmed_read_id, read_id)
        self.promotions.confirm_read(self._confirmed_read_id)
        self._serve_subscribers()

    def start_epoch(self, key: HelperKey) -> None:
        self._helper_key, self._proposal = key, None
        if shard := self._get_shard():
            shard.end_round()
        for link in list(self.links.values()):
            link.message_allowance = MESSAGES_PER_MODEL
            if link.updates:
                self.working_links.add(link)
            self._send_key(link)

    def stage_updates(self, updates: list[UpdateRecord]) -> None:
        self._staged = updates

    def propose_iterate(self, message: Propose) -> None:
        if self._helper_key:
            key = self._helper_key.public_key
            self._proposal = Proposal(message.iterate, key, message.round_seconds)
            self._deferred_members = message.deferred_members
            for link in list(self.links.values()):
                self._send_proposal(link)

    def publish_state(self, message: Publish) -> None:
        model = message.model and message.model.complete_increments(self._model)
        if model != self._model:
            self._proposal = None
            self.working_links.clear()
            if shard := self._get_shard():
                shard.end_round()
        self._model, self._ended_job_ids = model, message.ended_job_ids
        self._evaluated.update({update.member_index: update for update in message.evaluated})
        accepted = self._staged if message.accepted is None else message.accepted
        add_accepted_updates(self._accepted, self._previously_accepted, accepted)
        self._deferred_members = message.deferred_members
        self._serve_subscribers()

    def send_deferred_models(self) -> None:
        self._deferred_members = set()
        self._serve_subscribers()

    def open_round(self) -> None:
        self.unoffered_links = {link: None for link in self.links.values() if link.updates}

    def offer_updates(self) -> None:
        """Offer the held updates to the open round, as one batch."""
        shard, model, key = self._get_shard(), self._model, self._helper_key
        if not (self.unoffered_links and shard and shard.is_open and model and key):
            return
        links, self.unoffered_links = self.unoffered_links, {}
        for link in links:
            update = link.updates.get((model.job_id, model.version))
            member_index = _get_member_index(shard, link)
            if member_index is None or not update or update.helper_key not in (key.public_key, b""):
                continue
            try:
                shard.offer_update(member_index, update, key.public_key)
            except MalformedUpdateError as error:
                shard.report_refusal(link.name, str(error))
                if not isinstance(error, KeyTagError):  # A newer leader may accept that payload.
                    self._serve_link(link, _create_receipt(update, "malformed", str(error)))
        shard.report_updates()

    def refuse_update(self, message: RefuseUpdate) -> None:
        if link := self.links.get(message.name):
            for update in [item for item in link.updates.values() if item.digest == message.digest]:
                self._serve_link(link, _create_receipt(update, "malformed", message.reason))

    def request_uploads(self, names: list[str]) -> None:
        for name in names:
            if (link := self.links.get(name)) and link.updates:
                self._send_key(link)

    def _send_key(self, link: MemberLink) -> None:
        key, shard = self._helper_key, self._get_shard()
        if key and key.repeated_model and (shard is None or _get_member_index(shard, link) is None):
            key = msgspec.structs.replace(key, repeated_model=None)  # Only for the job's members.
        if key:
            link.send(key)

    def _add_subscriber(self, link: MemberLink, message: Subscribe) -> None:
        self.links[link.name] = link
        link.is_model_requested, link.announced_spec = True, b""
        link.newest, link.updates, link.proposal, link.read_id = message.newest, {}, None, 0
        if message.newest is None:
            # A restarted member may have seen a version that a deposed leader does not have.
            link.read_id = next(self._read_ids)
            self._send(RequestRead(link.read_id))
        self._report_presence(link, message.decline)
        self.promotions.add_subscriber(link, message.promoted_digest, link.read_id)
        if message.report:
            self._send(MemberReport(link.name, message.report))
        for update in filter(None, (message.unanswered, message.next_unanswered)):
            self._hold_update(link, HeldUpdate(*msgspec.structs.astuple(update)))

    def _report_presence(self, link: MemberLink, decline: Decline | None) -> None:
        link.has_declined = decline is not None
        self._send(Presence(link.name, True, decline, link.newest[1] if link.newest else 0))

    def _hold_update(self, link: MemberLink, update: HeldUpdate) -> None:
        update_id = update.job_id, update.base_version
        link.updates.pop(update_id, None)
        link.updates[update_id] = update
        self.unoffered_links[link] = None
        self.working_links.discard(link)

    def _serve_subscribers(self) -> None:
        for link in list(self.links.values()):
            self._serve_link(link)

    def _serve_link(self, link: MemberLink, refusal: Receipt | None = None) -> None:
        """Send the receipts that are due, and then the newest model and its proposed child."""
        answers = (self._find_receipt(link, update) for update in link.updates.values())
        receipts = [refusal] if refusal else list(filter(None, answers))
        for receipt in receipts:
            del link.updates[receipt.job_id, receipt.base_version]
            link.is_model_requested = True
            if receipt.status == "expired" and (shard := self._get_shard()):
                shard.report_refusal(link.name, None)
        if len(link.updates) > MAX_UNANSWERED_UPDATES:  # The member has abandoned the oldest.
            del link.updates[next(iter(link.updates))]
        for receipt in receipts[:-1]:
            link.send(Reply(receipt, None, None))
        self._send_reply(link, receipts[-1] if receipts else None)
        self._send_proposal(link)

    def _find_receipt(self, link: MemberLink, update: HeldUpdate) -> Receipt | None:
        """Return the answer that committed state gives. No later state can accept it instead."""
        model = self._model
        update_id = update.job_id, update.base_version
        if model is None:
            return None
        if update.base_version >= model.version and update.job_id not in self._ended_job_ids:
            return None  # Its job is running, or a newer leader may have started it.
        accepted = self._accepted.get(link.member_index)
        if accepted and update.base_version < accepted.base_version:
            accepted = self._previously_accepted.get(link.member_index, accepted)
        evaluated = self._evaluated.get(link.member_index)
        if evaluated and evaluated.job_id == update.job_id:
            accepted = evaluated
        if accepted:
            accepted_id = accepted.job_id, accepted.base_version
            if update.base_version < accepted.base_version:
                return _create_receipt(update, "superseded")
            if update_id == accepted_id and update.digest == accepted.digest:
                return _create_receipt(update, "accepted")
            if update_id == accepted_id:
                return _create_receipt(update, "conflict", accepted.digest.hex())
        if update.job_id != model.job_id or model.broadcast is None:
            return _create_receipt(update, "expired", f"job {update.job_id} has ended")
        return _create_receipt(update, "expired", f"the newest version is {model.version}")

    def _send_reply(self, link: MemberLink, receipt: Receipt | None) -> None:
        model = self._select_model(link)
        assignment = confirmation = None
        if model:
            is_new_job = link.newest is None or link.newest[0] < model.job_order
            if is_new_job and model.broadcast is not None:
                shard = self._get_shard()
                assert shard is not None
                assignment = self._create_assignment(shard.job, link.name)
                if assignment.compressed_spec == link.announced_spec:
                    assignment = msgspec.structs.replace(assignment, compressed_spec=b"")
            model, link.newest = model.omit_known_increments(link.newest), model.position
            if model.position > link.newest_sent:
                link.newest_sent, link.message_allowance = model.position, MESSAGES_PER_MODEL
            link.is_model_requested = model.broadcast is None
            if (model.job_id, model.version) not in link.updates:
                self.working_links.add(link)
            proposal, link.proposal = link.proposal, None
            if proposal and model.has_same_content(proposal.iterate):
                confirmation = Confirmation(proposal.helper_key, model.version, model.digest)
        if receipt or model:
            link.send(Reply(receipt, assignment, None if confirmation else model, confirmation))

    def _send_proposal(self, link: MemberLink) -> None:
        proposal, model, shard = self._proposal, self._model, self._get_shard()
        if not (proposal and model and shard) or link.proposal is proposal:
            return
        member_index = _get_member_index(shard, link)
        is_idle = link.newest == model.position and (link.is_model_requested or link.updates)
        if is_idle and member_index is not None and member_index not in self._deferred_members:
            link.proposal = proposal
            link.send(proposal)

    def _select_model(self, link: MemberLink) -> RoundModel | None:
        model = self._model
        if model is None or link.read_id > self._confirmed_read_id:
            return None
        if link.newest is not None and model.position <= link.newest:
            return None
        if model.broadcast is None:
            return model
        # A member that never answered its model, for example after `Decline`, joins the next job.
        is_new_job = link.newest is None or link.newest[0] < model.job_order
        shard = self._get_shard()
        if shard is None or not (link.is_model_requested or is_new_job):
            return None
        member_index = _get_member_index(shard, link)
        if member_index is None and link.noticed_job_id != model.job_id:
            link.noticed_job_id = model.job_id
            link.send(Notice(f"job {model.job_id} started before {link.name!r} was enrolled"))
        if member_index is None:
            return None
        return None if member_index in self._deferred_members else model

    def _create_assignment(self, job: JobAnnouncement, name: str) -> Assignment:
        plan = self._engine.create_member_plan(job.plan, job.members[name])
        if job_ids := job.plan.trained_job_ids:
            plan = msgspec.structs.replace(plan, trained_job_id=job_ids[plan.member_index])
        if self._compressed_spec is None or self._compressed_spec[0] is not job.feature_spec:
            self._compressed_spec = job.feature_spec, compress_spec(job.feature_spec)
        return Assignment(
            job.job_id,
            job.job_name,
            job.label,
            self._compressed_spec[1],
            msgspec.msgpack.encode(plan),
            # The plan's secret derives from `attempt_id`.
            blake2s(job.plan.secret).hexdigest()[:32] if job.plan.secret else job.attempt_id,
            MEMBER_FEATURES,
        )


def _get_member_index(shard: Shard, link: MemberLink) -> int | None:
    """Return None unless the member belongs to the job."""
    return None if link.is_enrollment_revoked else shard.job.members.get(link.name)


def _create_receipt(update: HeldUpdate, status: ReceiptStatus, detail: str = "") -> Receipt:
    return Receipt(update.job_id, update.base_version, status, update.digest, detail)
