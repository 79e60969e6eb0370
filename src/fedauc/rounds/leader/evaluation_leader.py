"""The leader's side of an evaluation: one `SumRound`, whose result ends the job.

It adds no version. Only a `Refinement` passes from one epoch to the next, and a new leader starts
without it.

Invariant: the log has the row counts of a sum, a segment or an amount before any replica can open
it. So each is compared with all earlier ones, also with those whose result was lost.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128_hexdigest

from fedauc.evaluation.differences import RowCounts, count_differing_rows, find_isolation
from fedauc.evaluation.disclosure import (
    OpeningHistory,
    Openings,
    describe_parts,
    select_opened_counts,
)
from fedauc.evaluation.figures import (
    add_weighted_recalls,
    compute_drift,
    compute_figures,
    describe_excess,
    describe_influence,
    describe_margin,
)
from fedauc.evaluation.holders import (
    find_shared_parts,
    take_absences,
    write_absences,
)
from fedauc.evaluation.layout import CountVectors, EvaluationTask, Layout
from fedauc.evaluation.refinement import refine_layout
from fedauc.evaluation.result import EvaluationResult, MemberCounts
from fedauc.evaluation.sketches import screen_histograms
from fedauc.evaluation.validity import (
    MAX_TOTAL_ROWS,
    UNIT_NORMS,
    CountPlan,
    CountScreening,
    create_vectors,
    plan_counts,
)
from fedauc.masking.codec import UpdateCodec
from fedauc.masking.leader import EpochMembers, LeaderAggregator
from fedauc.masking.plan import Integers, SumPlan
from fedauc.masking.quantization import Vectors
from fedauc.masking.shares import SumShare, add_partial_sums
from fedauc.masking.summaries import Summaries
from fedauc.protocol.data_report import DataReport
from fedauc.protocol.promoted_model import decode_stored_model
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.rounds.leader.driver import Steps, SumRequest, create_secret_generator, run_task
from fedauc.rounds.leader.epoch_leader import EpochLeader
from fedauc.rounds.leader.epochs import Epochs
from fedauc.rounds.leader.masked_sum import MaskedSum
from fedauc.rounds.leader.sum_round import SumRound
from fedauc.rounds.messages.environment import Environment
from fedauc.rounds.messages.role_messages import OpenWithheld, RoleResult, WithheldShare
from fedauc.rounds.policy.quorum import CLASS_NAMES, join_names
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import (
    EvaluationAnnounced,
    EvaluationCommitted,
    Masking,
    Record,
    UpdateRecord,
)
from fedauc.training.contract.interface import OpenedSum, TrainingError

READ_RETRY_SECONDS = 0.5
NO_ROWS_DETAIL = "has no row that did not train this version, or fewer than its min_class_rows"
INVALID_DETAIL = "a class was left out, because it or another member of its group was refused"
MAX_DETAIL_FINDING_COUNT = 3  # An honest member has no more.


class Refinement(NamedTuple):
    """The bins were too wide, so the next epoch repeats the round under `layout`."""

    layout: Layout
    coarse_record: EvaluationCommitted  # The result so far. Its updates are not accepted.
    number: int  # From 1.

    def encode_broadcast(self) -> bytes:
        return msgspec.msgpack.encode(EvaluationTask(self.layout))


class _EarlierSum(NamedTuple):
    job_id: int
    row_counts: RowCounts
    has_report: bool


class CountSum(MaskedSum):
    """The helper withholds a part of its share until the leader has seen the segments' sizes."""

    def __init__(
        self,
        epochs: Epochs,
        version: int,
        layout: Layout,
        vectors: Vectors,
        *limits: int,
        earlier_members: Sequence[int] = (),
    ) -> None:
        """`limits` are the member count and `min_sum_rows`.

        If all `earlier_members` have updates, the sum has only those.
        """
        self._layout, self._codec = layout, UpdateCodec(layout.length, UNIT_NORMS)
        members = EpochMembers(limits[0])
        aggregator = LeaderAggregator(members, version, self._codec, vectors, earlier_members)
        super().__init__(epochs, aggregator, limits[0], limits[1], layout.open_length)
        self._own_share = np.zeros((2, layout.length), np.uint32)
        self._withheld_share: bytes | None = None

    def handle_result(self, message: RoleResult) -> None:
        if isinstance(message, WithheldShare):
            self._withheld_share = message.values
        super().handle_result(message)

    def open_sum(
        self, partial_sums: Sequence[SumShare], generator: np.random.Generator
    ) -> tuple[OpenedSum, Masking]:
        """The result has no aggregate, because `select_parts` returns the sum."""
        self._own_share = add_partial_sums(partial_sums).get_gradients()
        summaries, _ = self.aggregator.summarize_updates()
        opened = OpenedSum(self._codec.create_empty_aggregate(0), summaries, b"")
        return opened, self.describe_masking(has_wrapped=False)

    def select_parts(
        self, openings: Openings, holder_counts: Integers
    ) -> Steps[tuple[CountVectors, CountVectors]]:
        """Return the sum without its segments and amounts, and which of its counts may be opened.

        `holder_counts` has the number of members in each class's sum.
        """
        layout, length = self._layout, self._layout.open_length
        sums = CountVectors(layout, np.zeros((2, layout.length), np.int64))
        difference = self._own_share[:, :length] - self.get_helper_sum().get_gradients()
        sums.values[:, :length] = difference.view(np.int32)
        if layout.settings.weight_column:
            # If few rows have an amount, even their counts by threshold would reveal their scores.
            is_opened = CountVectors(layout, np.zeros((2, layout.length), np.bool_))
            is_opened.amount_row_counts[0, -1] = True
            yield from self._open_withheld_counts(sums, is_opened)
            if sums.amount_row_counts[0, -1] >= self._min_sum_rows:
                is_opened.amount_row_counts[0] = True
                yield from self._open_withheld_counts(sums, is_opened)
        is_shared = None
        if layout.has_absence_bin:
            is_opened = CountVectors(layout, np.zeros((2, layout.length), np.bool_))
            write_absences(is_opened, 1)
            yield from self._open_withheld_counts(sums, is_opened)
            is_shared = find_shared_parts(take_absences(sums), holder_counts)
        return sums, select_opened_counts(layout, sums, self._min_sum_rows, openings, is_shared)

    def open_parts(self, sums: CountVectors, is_opened: CountVectors) -> Steps[None]:
        """Complete `sums`. The arguments are the results of `select_parts`."""
        yield from self._open_withheld_counts(sums, is_opened)
        if self._layout.has_absence_bin:
            write_absences(sums, 0)

    def _open_withheld_counts(self, sums: CountVectors, is_opened: CountVectors) -> Steps[None]:
        epochs, selection = self._epochs, np.packbits(is_opened.values).tobytes()
        self._withheld_share = None
        request = OpenWithheld(epochs.epoch_id, self.aggregator.version, selection)
        epochs.send_request(epochs.helper_id, request)
        while self._withheld_share is None:
            yield math.inf
        helper_share = np.frombuffer(self._withheld_share, np.uint32)
        difference = self._own_share[is_opened.values] - helper_share
        sums.values[is_opened.values] = difference.view(np.int32)


class EvaluationLeader(EpochLeader):
    def __init__(
        self,
        environment: Environment,
        state: ModelState,
        reader: RecordReader,
        epochs: Epochs,
        round_ids: Iterator[int],
        propose_record: Callable[[Record], int],
        refinement: Refinement | None,
        start_refinement: Callable[[Refinement], None],
        get_report: Callable[[str], DataReport | None],
    ) -> None:
        super().__init__(environment, state, reader, epochs, stage_updates=lambda _: None)
        self._propose_record, self._start_refinement = propose_record, start_refinement
        task = msgspec.msgpack.decode(self._job.snapshot.broadcast, type=EvaluationTask)
        self._first_layout = task.layout
        self._layout = refinement.layout if refinement else task.layout
        self._refinement, self._reader, self._get_report = refinement, reader, get_report
        model, finished = decode_stored_model(task.model), state.list_finished_evaluations()
        self._weights_digest = xxh3_128_hexdigest(model.weights + model.ensemble)
        self._metrics = model.metrics
        self._history = OpeningHistory(self._layout.settings, model.feature_spec)
        self._previous = reader.read_evaluation(finished[-1]) if finished else None
        self.participation.open_round(is_waiting_round=True, previous_findings=[])
        self._round = SumRound(self._context, next(round_ids))
        self._sum: CountSum | None = None
        self._planned: CountPlan
        self._announcements: list[EvaluationAnnounced] = []  # Of the sums without a result.
        self._steps = self._run_evaluation()

    def handle_role_result(self, message: RoleResult) -> None:
        if self._sum:
            self._sum.handle_result(message)

    def _run_evaluation(self) -> Steps[None]:
        refinement = self._refinement
        yield from self._read_history()
        try:
            record, sums = yield from self._run_round()
        except TrainingError:
            # For example, a small member has left, and a second sum would reveal its scores.
            if not (refinement and self._can_commit(refinement.coarse_record)):
                raise
            self._propose_record(refinement.coarse_record)
            return
        number = refinement.number + 1 if refinement else 1
        if layout := refine_layout(self._layout, sums, self._first_layout, number):
            self._start_refinement(Refinement(layout, record, number))
        else:
            self._propose_record(record)

    def _can_commit(self, record: EvaluationCommitted) -> bool:
        active_indexes = set(self._state.list_active_members().values())
        return active_indexes.issuperset(update.member_index for update in record.updates)

    def _require_earlier_members(self, members: list[MemberCounts]) -> None:
        """The previous count states its error, and is better than one that lacks members."""
        if self._refinement and self._can_commit(record := self._refinement.coarse_record):
            for old, new in zip(record.result.members, members, strict=True):
                if any(old.row_counts) and new.status in ("missing", "declined"):
                    raise TrainingError(f"{new.name} did not count its rows again")

    def _read_history(self) -> Steps[None]:
        indexes = list(self._state.announcement_indexes.get(self._weights_digest, ()))
        for job in self._state.list_finished_evaluations():
            is_same = job.evaluation and job.evaluation.weights_digest == self._weights_digest
            if is_same or job.evaluated_version == self._layout.settings.version:
                indexes.append(job.last_index)
        for index in sorted(indexes):
            record = yield from self._read_record(index)
            if isinstance(record, EvaluationCommitted):
                self._history.add_result(record.result, record.amount_row_counts, record.sketches)
                continue
            self._announcements.append(record)
            if record.parts:
                self._history.add_parts(record.row_counts, record.parts)
        if self._refinement:
            record = self._refinement.coarse_record
            self._history.add_result(record.result, record.amount_row_counts, record.sketches)

    def _read_record(self, index: int) -> Steps[EvaluationAnnounced | EvaluationCommitted]:
        """Let the event loop run first. An error would end the generator, so wait for a repair."""
        yield -math.inf
        while True:
            with suppress(EntryUnavailableError):
                record = self._reader.read_record(index)
                assert isinstance(record, EvaluationAnnounced | EvaluationCommitted)
                return record
            yield self._environment.get_monotonic_time() + READ_RETRY_SECONDS

    def _run_round(self) -> Steps[tuple[EvaluationCommitted, CountVectors]]:
        environment, layout, plan = self._environment, self._layout, self._job.plan
        generator = create_secret_generator(environment)
        draw_vectors = partial(create_vectors, layout, self._metrics, generator)
        vectors = yield from run_task(environment, draw_vectors)
        while self._epochs.helper_id is None:
            yield math.inf
        limits = len(plan.row_ceilings), plan.settings.min_sum_rows
        announced = self._state.job_state.evaluation_announcement
        # A member that joined a repetition would be its only difference from the lost sum.
        indexes = (
            sorted(self._job.members[name] for name in announced.row_counts) if announced else []
        )
        self._sum = CountSum(
            self._epochs, self._state.version, layout, vectors, *limits, earlier_members=indexes
        )
        request = SumRequest(vectors, UNIT_NORMS, self._plan_sum)
        _, updates, masking = yield from self._round.run(
            request, self._sum, generator, self._announce_sum
        )
        members, screening = self._list_screened_members()
        openings = self._history.list_openings({item.name: item.row_counts for item in members})
        holder_counts = np.count_nonzero([member.row_counts for member in members], axis=0)
        sums, is_opened = yield from self._sum.select_parts(openings, holder_counts)
        yield from self._announce_parts(sums, is_opened)
        yield from self._sum.open_parts(sums, is_opened)
        sketches = yield from self._withhold_similar_histograms(sums)
        warning = describe_influence(screening.auc_change)
        result = self._create_result(members, sums, is_opened, warning)
        counts = (sums.amount_row_counts[0] * is_opened.amounts[0, :, 0]).tolist()
        fields = result.job_id, environment.replica_id, updates, masking, result, counts, sketches
        return EvaluationCommitted(*fields), sums

    def _list_screened_members(self) -> tuple[list[MemberCounts], CountScreening]:
        assert self._sum and self._sum.screening
        result = self._sum.screening
        updates, levels = self._sum.list_updates(), np.frombuffer(result.levels, np.uint8)
        counted = self._planned.row_counts * (self._planned.plan.get_term_levels(levels) > 0)
        screening = msgspec.msgpack.decode(result.reply, type=CountScreening)
        return self._list_members(updates, counted), screening

    def _announce_sum(self, plan: SumPlan, levels: NDArray[np.uint8]) -> Steps[None]:
        members, _ = self._list_screened_members()
        self._require_rows(members)
        self._require_difference(members)  # The screener may have left out some.
        names = {self._names[index] for index in plan.member_indexes.tolist()}
        row_counts = {item.name: item.row_counts for item in members if item.name in names}
        announced = self._state.job_state.evaluation_announcement
        if not (announced and announced.row_counts == row_counts):
            record = EvaluationAnnounced(self._job.job_id, self._weights_digest, row_counts)
            yield from self._commit_announcement(record)

    def _announce_parts(self, sums: CountVectors, is_opened: CountVectors) -> Steps[None]:
        if is_opened.values[:, self._layout.open_length :].any():
            # The record has counts of alerts, so the rules for a result's histogram apply to it.
            sketches = yield from self._withhold_similar_histograms(sums)
            parts = describe_parts(self._layout, sums, is_opened, sketches)
            announced = self._state.job_state.evaluation_announcement
            assert announced
            yield from self._commit_announcement(msgspec.structs.replace(announced, parts=parts))

    def _commit_announcement(self, record: EvaluationAnnounced) -> Steps[None]:
        if self._state.job_state.evaluation_announcement != record:
            self._propose_record(record)
        while self._state.job_state.evaluation_announcement != record:
            yield math.inf

    def _withhold_similar_histograms(self, sums: CountVectors) -> Steps[bytes]:
        """Set their counts to 0, and return the sketches of the others."""
        min_count = self._job.plan.settings.min_sum_rows
        arguments = self._first_layout, self._layout, sums, self._history.sketches, min_count
        is_withheld, sketches = yield from run_task(
            self._environment, lambda: screen_histograms(*arguments)
        )
        if is_withheld[:, 0].any():
            raise TrainingError(
                f"the members' {CLASS_NAMES[is_withheld[:, 0].argmax()]} rows differ from those of "
                f"earlier evaluations of these weights by under min_sum_rows={min_count} rows, "
                "which a difference of the results could reveal; evaluate again once more members "
                "have new rows"
            )
        sums.segments[is_withheld[:, 1:]] = 0
        return sketches

    def _plan_sum(
        self,
        summaries: Summaries,
        key_indexes: Integers,
        has_screener: bool,
        generator: np.random.Generator,
    ) -> CountPlan:
        plan = self._job.plan
        self._planned = plan_counts(
            plan.row_ceilings,
            plan.settings.min_sum_rows,
            summaries,
            key_indexes,
            has_screener,
            generator,
        )
        counts = zip(summaries.member_indexes.tolist(), summaries.row_counts.tolist(), strict=True)
        updates = [UpdateRecord(index, 0, 0, b"", tuple(pair)) for index, pair in counts]
        members = self._list_members(updates, self._planned.row_counts)
        self._require_earlier_members(members)
        self._require_rows(members, summaries.row_counts.sum(axis=0))
        self._require_difference(members)
        return self._planned

    def _require_rows(self, members: list[MemberCounts], declared: Integers | None = None) -> None:
        totals = np.sum([member.row_counts for member in members], axis=0)
        version, min_count = self._layout.settings.version, self._job.plan.settings.min_sum_rows
        if totals.max() > MAX_TOTAL_ROWS:
            raise TrainingError(f"an evaluation counts at most {MAX_TOTAL_ROWS:,} rows of a class")
        if totals.min() >= min_count:
            return
        positive, negative = totals if declared is None else declared
        reason = (
            f"the members have {positive:,} fraud and {negative:,} legitimate rows that did not "
            f"train version {version}, and each class needs min_sum_rows={min_count} valid rows; "
            "evaluate after the members have added new files, and before the next training job"
        )
        noted = [item for item in members if item.detail not in ("", NO_ROWS_DETAIL)]
        for status in ("declined", "excluded", "empty", "counted"):
            if others := [member for member in noted if member.status == status]:
                names = join_names([member.name for member in others])
                reason += f"; {status}: {names} ({others[0].name}: {others[0].detail})"
        raise TrainingError(reason)

    def _require_difference(self, members: list[MemberCounts]) -> None:
        min_count = self._job.plan.settings.min_sum_rows
        current = {member.name: member.row_counts for member in members}
        earlier = [
            *(_EarlierSum(item.job_id, item.row_counts, False) for item in self._announcements),
            # A refinement's coarse result has no report.
            *(
                _EarlierSum(job_id, counts, job_id != self._job.job_id)
                for job_id, counts in self._history.row_counts.items()
            ),
        ]
        earlier.sort(key=lambda item: item.job_id)
        isolation = find_isolation([item.row_counts for item in earlier], current, min_count)
        if isolation is None:
            return
        index, name = isolation
        job_id, counts, has_report = min(
            reversed(earlier),
            key=lambda item: count_differing_rows(item.row_counts, current)[index],
        )
        pairs = counts.items() ^ current.items()
        names = sorted({key for key, pair in pairs if any(pair)})
        isolated = f"the rows of {name}" if name else f"under min_sum_rows={min_count} rows"
        source, remedy = f"job {job_id}", f"use `fedauc job report {job_id}` until"
        if not has_report:
            source = f"an unreported count of job {job_id}"
            remedy = "evaluate again once the same members take part, or"
        raise TrainingError(
            f"the members' counts differ from those of {source} by only "
            f"{count_differing_rows(counts, current)[index]} {CLASS_NAMES[index]} rows "
            f"({join_names(names)}), and a difference of the results could reveal {isolated}; "
            f"{remedy} more members have new rows"
        )

    def _list_members(self, updates: list[UpdateRecord], counted: Integers) -> list[MemberCounts]:
        """`counted` is [len(updates), 2]."""
        participation, ceilings = self.participation, self._job.plan.row_ceilings
        members = {name: MemberCounts(name, "missing") for name in sorted(self._job.members)}
        for name, reason in self.get_status(self._state.jobs[-1]).declined_members.items():
            members[name] = MemberCounts(name, "declined", detail=reason)
        for finding in participation.list_refusals():
            name = self._names[finding.member_index]
            members[name] = MemberCounts(name, "excluded", detail=finding.reason)
        for update, row_counts in zip(updates, counted.tolist(), strict=True):
            name, limits = self._names[update.member_index], ceilings[update.member_index]
            member = _describe_member(name, update.row_counts, tuple(row_counts), limits)
            findings = report.findings if (report := self._get_report(name)) else []
            details = member.detail, *(item.text for item in findings[:MAX_DETAIL_FINDING_COUNT])
            members[name] = msgspec.structs.replace(member, detail="; ".join(filter(None, details)))
        return list(members.values())

    def _create_result(
        self, members: list[MemberCounts], sums: CountVectors, is_opened: CountVectors, warning: str
    ) -> EvaluationResult:
        layout, job = self._layout, self._job
        figures = add_weighted_recalls(compute_figures(layout, sums.histograms), sums, is_opened)
        has_ceilings = all(pair and max(pair) < MAX_TOTAL_ROWS for pair in job.plan.row_ceilings)
        margin = describe_margin(members, has_ceilings) + warning
        if has_ceilings:
            ceilings = [job.plan.row_ceilings[job.members[member.name]] for member in members]
            margin += describe_excess(members, np.array(ceilings))
        return EvaluationResult(
            **msgspec.structs.asdict(figures),
            job_id=job.job_id,
            model_name=job.model_name,
            version=layout.settings.version,
            created_at=self._environment.get_wall_time(),
            settings=layout.settings,
            member_count=sum(any(member.row_counts) for member in members),
            segments={
                value: compute_figures(layout.segment_layouts[index], sums.segments[:, index])
                for index, value in enumerate(layout.settings.segment_values)
            },
            drift=compute_drift(self._previous, figures) if self._previous else None,
            members=members,
            margin=margin,
            weights_digest=self._weights_digest,
        )


def _describe_member(
    name: str, declared: tuple[int, int], counted: tuple[int, int], ceilings: tuple[int, int] | None
) -> MemberCounts:
    if not any(declared):
        return MemberCounts(name, "empty", detail=NO_ROWS_DETAIL)
    if ceilings and (declared[0] > ceilings[0] or declared[1] > ceilings[1]):
        return MemberCounts(name, "excluded", detail="declared more rows than its ceilings")
    if any(count and not kept for count, kept in zip(declared, counted, strict=True)):
        return MemberCounts(name, "excluded", counted, INVALID_DETAIL)
    is_limited = ceilings and any(0 < a == b for a, b in zip(declared, ceilings, strict=True))
    detail = "counted a sample of the size of its ceiling" if is_limited else ""
    return MemberCounts(name, "counted", counted, detail)
