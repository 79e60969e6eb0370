"""The `JobDriver` of an evaluation: one round, whose result ends the job.

It adds no version. Only a `Refinement` passes from one epoch to the next, and a new leader starts
without it.

Invariant: the log has the row counts of a sum, a segment or an amount before any replica can open
it. So each is compared with all earlier ones, also with those whose result was lost.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from xxhash import xxh3_128_hexdigest

from fedauc.evaluation.differences import RowCounts, count_differing_rows, find_isolation
from fedauc.evaluation.disclosure import OpeningHistory, describe_parts
from fedauc.evaluation.figures import (
    add_weighted_recalls,
    compute_drift,
    compute_figures,
    describe_excess,
    describe_influence,
    describe_margin,
)
from fedauc.evaluation.layout import CountVectors, EvaluationTask, Layout, decode_task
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
from fedauc.masking.leader import LeaderAggregator
from fedauc.masking.plan import Integers, SumPlan
from fedauc.masking.summaries import Summaries
from fedauc.protocol.data_report import DataReport
from fedauc.protocol.promoted_model import decode_stored_model
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.rounds.leader.count_sum import CountSum
from fedauc.rounds.leader.driver import PhaseTimer, Steps, create_secret_generator, run_task
from fedauc.rounds.leader.epochs import Epochs
from fedauc.rounds.leader.job_driver import JobDriver
from fedauc.rounds.leader.sum_round import EpochContext, SumRequest, SumResult
from fedauc.rounds.policy.quorum import CLASS_NAMES, join_names
from fedauc.rounds.state.records import EvaluationCommitted, Record, SumAnnounced, UpdateRecord
from fedauc.training.contract.interface import Snapshot, TrainingError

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


class EvaluationDriver(JobDriver):
    def __init__(
        self,
        context: EpochContext,
        refinement: Refinement | None,
        start_refinement: Callable[[Refinement], None],
        get_report: Callable[[str], DataReport | None],
    ) -> None:
        self._context, self._start_refinement = context, start_refinement
        self._environment, self._state, self._job = context.environment, context.state, context.job
        task = decode_task(self._job.snapshot.broadcast)
        self._first_layout = task.layout
        self._layout = refinement.layout if refinement else task.layout
        self._refinement, self._get_report = refinement, get_report
        model, finished = decode_stored_model(task.model), self._state.list_finished_evaluations()
        self._weights_digest = xxh3_128_hexdigest(model.weights + model.ensemble)
        self._metrics = model.metrics
        self._history = OpeningHistory(self._layout.settings, model.feature_spec)
        self._previous = context.reader.read_evaluation(finished[-1]) if finished else None
        self._announcements: list[SumAnnounced] = []  # Of the sums without a result.
        # These belong to the round.
        self._sum: CountSum
        self._planned: CountPlan
        self._sums: CountVectors
        self._is_opened: CountVectors

    def load_state(self, snapshot: Snapshot) -> Steps[None]:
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

    def create_request(self) -> Steps[SumRequest]:
        generator = create_secret_generator(self._environment)
        draw_vectors = partial(create_vectors, self._layout, self._metrics, generator)
        vectors = yield from run_task(self._environment, draw_vectors)
        arguments = self._plan_sum, self._describe_sum, self._weights_digest
        return SumRequest(vectors, UNIT_NORMS, *arguments, create_sum=self._create_sum)

    def apply_sum(self, result: SumResult, timer: PhaseTimer) -> Steps[None]:
        members = self._list_screened_members()
        openings = self._history.list_openings({item.name: item.row_counts for item in members})
        holder_counts = np.count_nonzero([member.row_counts for member in members], axis=0)
        self._sums, self._is_opened = yield from self._sum.select_parts(openings, holder_counts)
        yield from self._announce_parts(self._sums, self._is_opened)
        yield from self._sum.open_parts(self._sums, self._is_opened)

    def create_record(self, result: SumResult, timer: PhaseTimer) -> Steps[Record | None]:
        sums, is_opened = self._sums, self._is_opened
        sketches = yield from self._withhold_similar_histograms(sums)
        screening = msgspec.msgpack.decode(result.opened.screening_reply, type=CountScreening)
        warning = describe_influence(screening.auc_change)
        record = EvaluationCommitted(
            self._job.job_id,
            self._environment.replica_id,
            result.updates,
            result.masking,
            self._create_result(self._list_screened_members(), sums, is_opened, warning),
            (sums.amount_row_counts[0] * is_opened.amounts[0, :, 0]).tolist(),
            sketches,
        )
        number = self._refinement.number + 1 if self._refinement else 1
        if layout := refine_layout(self._layout, sums, self._first_layout, number):
            self._start_refinement(Refinement(layout, record, number))
        return None if layout else record

    def get_fallback_record(self) -> EvaluationCommitted | None:
        """For example, a small member has left, and a second sum would reveal its scores."""
        record = self._refinement.coarse_record if self._refinement else None
        indexes = {update.member_index for update in record.updates} if record else set()
        return record if indexes.issubset(self._state.list_active_members().values()) else None

    def _require_earlier_members(self, members: list[MemberCounts]) -> None:
        """The previous count states its error, and is better than one that lacks members."""
        if record := self.get_fallback_record():
            for old, new in zip(record.result.members, members, strict=True):
                if any(old.row_counts) and new.status in ("missing", "declined"):
                    raise TrainingError(f"{new.name} did not count its rows again")

    def _read_record(self, index: int) -> Steps[SumAnnounced | EvaluationCommitted]:
        """Let the event loop run first. An error would end the generator, so wait for a repair."""
        yield -math.inf
        while True:
            with suppress(EntryUnavailableError):
                record = self._context.reader.read_record(index)
                assert isinstance(record, SumAnnounced | EvaluationCommitted)
                return record
            yield self._environment.get_monotonic_time() + READ_RETRY_SECONDS

    def _create_sum(self, epochs: Epochs, aggregator: LeaderAggregator, min_rows: int) -> CountSum:
        self._sum = CountSum(epochs, aggregator, min_rows, self._layout)
        return self._sum

    def _list_screened_members(self) -> list[MemberCounts]:
        result = self._sum.screening
        assert result
        updates, levels = self._sum.list_updates(), np.frombuffer(result.levels, np.uint8)
        counted = self._planned.row_counts * (self._planned.plan.get_term_levels(levels) > 0)
        return self._list_members(updates, counted)

    def _describe_sum(
        self, earlier: SumAnnounced, plan: SumPlan, levels: NDArray[np.uint8]
    ) -> SumAnnounced:
        members, indexes = self._list_screened_members(), plan.member_indexes.tolist()
        self._require_rows(members)
        self._require_difference(members)  # The screener may have left out some.
        names = {self._context.member_names[index] for index in indexes}
        row_counts = {item.name: item.row_counts for item in members if item.name in names}
        if earlier.row_counts == row_counts:
            return earlier
        return SumAnnounced(earlier.job_id, earlier.subject, indexes, row_counts=row_counts)

    def _announce_parts(self, sums: CountVectors, is_opened: CountVectors) -> Steps[None]:
        if is_opened.values[:, self._layout.open_length :].any():
            # The record has counts of alerts, so the rules for a result's histogram apply to it.
            sketches = yield from self._withhold_similar_histograms(sums)
            parts = describe_parts(self._layout, sums, is_opened, sketches)
            record = self._context.get_announcement(self._weights_digest)
            yield from self._context.commit_announcement(replace(record, parts=parts))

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
        participation, ceilings = self._context.participation, self._job.plan.row_ceilings
        members = {name: MemberCounts(name, "missing") for name in sorted(self._job.members)}
        for name, reason in participation.list_declines().items():
            members[name] = MemberCounts(name, "declined", detail=reason)
        for finding in participation.list_refusals():
            name = self._context.member_names[finding.member_index]
            members[name] = MemberCounts(name, "excluded", detail=finding.reason)
        for update, row_counts in zip(updates, counted.tolist(), strict=True):
            name, limits = (
                self._context.member_names[update.member_index],
                ceilings[update.member_index],
            )
            member = _describe_member(name, update.row_counts, tuple(row_counts), limits)
            findings = report.findings if (report := self._get_report(name)) else []
            details = member.detail, *(item.text for item in findings[:MAX_DETAIL_FINDING_COUNT])
            members[name] = replace(member, detail="; ".join(filter(None, details)))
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
