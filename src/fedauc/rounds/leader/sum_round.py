"""One round's sum: it takes the first update of each member, and opens only a screened sum."""

import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.leader import LeaderAggregator
from fedauc.masking.plan import SumPlan
from fedauc.masking.quantization import Vectors
from fedauc.masking.shares import SumShare
from fedauc.masking.summaries import Summaries
from fedauc.rounds.leader.driver import PhaseTimer, Steps
from fedauc.rounds.leader.epochs import Epochs
from fedauc.rounds.leader.masked_sum import MaskedSum
from fedauc.rounds.leader.participation_tracker import ParticipationTracker
from fedauc.rounds.messages.environment import Environment
from fedauc.rounds.messages.worker_messages import (
    OpenRound,
    PartialSum,
    Refusal,
    RefuseUpdate,
    RequestUploads,
    RoundMessage,
    SumGradients,
    UpdateBatch,
)
from fedauc.rounds.policy.helper_speed import RouteTimer
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import JobStarted, Masking, Record, SumAnnounced, UpdateRecord
from fedauc.training.contract.interface import OpenedSum, ScreeningPlan

RANGE_FAILURE = "its mask does not match its key, its values wrap around, or a class is missing"
# After a collection has checked no update for this long, the uploads that it lacks count as lost.
UPLOAD_SILENCE_SECONDS = 10.0


class EpochContext(NamedTuple):
    """What the rounds of one epoch share."""

    environment: Environment
    state: ModelState  # The only source of the job and of its chain of versions.
    reader: RecordReader
    job: JobStarted
    member_names: dict[int, str]  # Of the job's members, by member index.
    epochs: Epochs
    participation: ParticipationTracker
    round_ids: Iterator[int]
    propose_record: Callable[[Record], int]
    stage_updates: Callable[[list[UpdateRecord]], None]

    def get_announcement(self, subject: str) -> SumAnnounced:
        """Return one without members if the job has opened no sum of `subject`."""
        empty = SumAnnounced(self.job.job_id, subject)
        return self.state.job_state.announcements.get(subject, empty)

    def commit_announcement(self, record: SumAnnounced) -> Steps[None]:
        if self.get_announcement(record.subject) != record:
            self.propose_record(record)
        while self.get_announcement(record.subject) != record:
            yield math.inf


class SumRequest(NamedTuple):
    vectors: Vectors  # Their length is that of each class's vector in an update.
    gradient_norms: tuple[float, float]  # The expected norm of each class's sum.
    # Takes the updates' summaries and key indexes, whether a separate screener is live, and a
    # secret generator.
    plan_sum: Callable[[Summaries, NDArray[np.int64], bool, np.random.Generator], ScreeningPlan]
    # Takes the previous announcement, the plan and the screener's levels. No replica can open the
    # sum before the result has committed.
    describe_sum: Callable[[SumAnnounced, SumPlan, NDArray[np.uint8]], SumAnnounced]
    subject: str  # See `SumAnnounced`. If it is empty, the sum is opened without an announcement.
    is_due: NDArray[np.bool_] | bool = True  # See `LeaderAggregator`.
    create_sum: Callable[[Epochs, LeaderAggregator, int], MaskedSum] = MaskedSum


class SumResult(NamedTuple):
    opened: OpenedSum
    updates: list[UpdateRecord]
    masking: Masking


class SumRound:
    def __init__(self, context: EpochContext) -> None:
        self.is_collecting = True
        self.announcement: OpenRound | None = None  # Once the workers have it.
        self.timer = PhaseTimer(context.environment)
        self._context, self._environment = context, context.environment
        self._round_id = next(context.round_ids)
        self._upload_deadline = math.inf
        self._batches: list[tuple[int, UpdateBatch]] = []  # Not yet added.
        self._partial_sums: list[SumShare] = []

    def handle_message(self, worker_index: int, message: RoundMessage) -> None:
        participation = self._context.participation
        if isinstance(message, Refusal):  # An update expires after its round has ended.
            if message.is_answered:
                participation.record_answers([message.member_index])
            if message.reason is None:
                participation.record_model_request(message.member_index)
        if message.round_id != self._round_id:
            return
        match message:
            case UpdateBatch() if self.is_collecting:
                self._batches.append((worker_index, message))
            case Refusal(reason=str(reason)):
                participation.refusals[message.member_index] = reason
            case PartialSum():
                self._partial_sums.append(message.data)

    def run(
        self, request: SumRequest, masked_sum: MaskedSum, generator: np.random.Generator
    ) -> Steps[SumResult]:
        """Collect, screen and open. `masked_sum` belongs to `request`; `generator` is secret."""
        environment, timer = self._environment, self.timer
        self._context.participation.record_due_terms(request.is_due)
        self.announcement = OpenRound(self._round_id, request.vectors)
        environment.broadcast_message(self.announcement)
        timer.record_phase("prepare")

        screener_id = yield from self._collect_updates(masked_sum)
        timer.record_phase("collect")

        summaries, key_indexes = masked_sum.aggregator.summarize_updates()
        has_screener = self._context.epochs.can_screen_small_groups(screener_id)
        planned = request.plan_sum(summaries, key_indexes, has_screener, generator)
        masked_sum.request_screening(planned.plan, planned.screening_request, screener_id)
        if not request.subject:
            masked_sum.request_opening()
        requests = masked_sum.create_sum_requests()
        for worker_index, message in requests.items():
            environment.send([worker_index], message)
        while len(self._partial_sums) < len(requests):
            yield math.inf
        updates = masked_sum.list_updates()
        # The link and the workers are idle until the levels arrive.
        self._context.stage_updates(updates)
        while (screening := masked_sum.screening) is None:
            yield math.inf
        if request.subject:
            earlier = self._context.get_announcement(request.subject)
            levels = np.frombuffer(screening.levels, np.uint8)
            record = request.describe_sum(earlier, planned.plan, levels)
            yield from self._context.commit_announcement(record)
            masked_sum.request_opening()
        timer.record_phase("decide")

        environment.send(list(requests), SumGradients(screening.levels))
        while len(self._partial_sums) < 2 * len(requests) or not masked_sum.is_openable():
            yield math.inf
        opened, masking = masked_sum.open_sum(self._partial_sums, generator)
        timer.record_phase("sum")
        return SumResult(opened, updates, masking)

    def _collect_updates(self, masked_sum: MaskedSum) -> Steps[int]:
        """Return the screener's replica ID when the round closes."""
        participation, epochs = self._context.participation, self._context.epochs
        get_time = self._environment.get_monotonic_time
        route_timer = RouteTimer(len(masked_sum.aggregator.checked_slots), get_time())
        while True:
            self._check_updates(masked_sum, route_timer)
            deadline = participation.advance_round() if self.is_collecting else None
            if deadline is None and (screener_id := epochs.select_screener()) is not None:
                self.is_collecting = False
                if not masked_sum.aggregator.is_awaiting_helper():
                    if route_seconds := route_timer.measure_routes(get_time()):
                        epochs.record_collection(route_seconds)
                    return screener_id
            self._request_lost_uploads(masked_sum)
            yield min(self._upload_deadline, math.inf if deadline is None else deadline)

    def _request_lost_uploads(self, masked_sum: MaskedSum) -> None:
        now = self._environment.get_monotonic_time()
        if now >= self._upload_deadline:
            self._upload_deadline = now + UPLOAD_SILENCE_SECONDS
            indexes = masked_sum.aggregator.list_unmatched_members().tolist()
            if indexes and self.is_collecting:
                names = [self._context.member_names[index] for index in indexes]
                self._environment.broadcast_message(RequestUploads(names))

    def _check_updates(self, masked_sum: MaskedSum, route_timer: RouteTimer) -> None:
        participation, aggregator = self._context.participation, masked_sum.aggregator
        now = self._environment.get_monotonic_time()
        upload_deadline = now + UPLOAD_SILENCE_SECONDS
        if self._batches:
            route_timer.record_arrivals(masked_sum.add_updates(self._batches), now)
            self._batches = []
            self._upload_deadline = min(self._upload_deadline, upload_deadline)
        passed, failed = aggregator.check_updates()
        if member_indexes := passed.tolist() + failed.tolist():
            self._upload_deadline = upload_deadline
            route_timer.record_checks(member_indexes, now)
            participation.record_answers(member_indexes)
            participation.record_reports(passed, aggregator.get_row_counts(passed))
        for member_index in failed.tolist():
            participation.refusals[member_index] = RANGE_FAILURE
            name = self._context.member_names[member_index]
            worker_index, digest = masked_sum.locate_update(member_index)
            self._environment.send([worker_index], RefuseUpdate(name, digest, RANGE_FAILURE))
