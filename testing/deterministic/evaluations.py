"""Evaluations wait between training jobs, and each result is exactly its updates' sum."""

import re
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import msgspec
import numpy as np

from fedauc.evaluation.figures import compute_figures
from fedauc.evaluation.holders import ABSENCE_BIN
from fedauc.evaluation.layout import EvaluationSettings, EvaluationTask, Layout
from fedauc.protocol.member_messages import Assignment, RoundModel
from fedauc.protocol.operator_messages import Job, SubmitEvaluation
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.rounds.leader.evaluation_submission import create_evaluation_record
from fedauc.rounds.policy.quorum import CLASS_NAMES
from fedauc.rounds.state.records import EvaluationCommitted, SumAnnounced, decode_record
from fedauc.training.contract.payload import LocalUpdate
from fedauc.training.member.evaluation import count_rows
from testing.count_sums import create_rows, get_counts
from testing.deterministic.cluster import Cluster
from testing.deterministic.coordinator_host import CoordinatorHost
from testing.deterministic.scheduler import ViolationError
from testing.deterministic.system_workload import SystemWorkload

ComputeUpdate = Callable[[Assignment, RoundModel], LocalUpdate]


def count_member_rows(
    layout: Layout, member_index: int, row_counts: tuple[int, int]
) -> LocalUpdate:
    labels = np.arange(sum(row_counts)) < row_counts[0]
    scale = 1 if layout.settings.version % 2 else 1e-5  # Nearly equal scores need a refinement.
    rows = create_rows(labels, 1 + scale * np.random.default_rng(member_index).normal(labels))
    return count_rows(layout, rows._replace(segment_indexes=np.arange(len(labels)) % 2), None)


class EvaluationWorkload(SystemWorkload):
    def __init__(self, cluster: Cluster, uses_real_engine: bool) -> None:
        super().__init__(cluster, uses_real_engine)
        # By job ID, member index and edges. A member masks the same object again in each epoch.
        self._updates: dict[tuple[int, int, bytes], LocalUpdate] = {}
        self._layouts: dict[int, dict[bytes, Layout]] = {}  # By job ID and edges.
        self._needs_version = False
        for member in self._members:
            member._compute_update = partial(self._compute_update, member._compute_update)

    def is_progress(self, entry: bytes) -> bool:
        """Evaluations add no version, so the operator submits none once this has seen a result."""
        self._needs_version |= isinstance(decode_record(entry), EvaluationCommitted)
        return super().is_progress(entry)

    def check_results(self) -> None:
        super().check_results()
        counts = self._cluster.counts
        for entry in self._cluster.checker.committed:
            if not isinstance(record := decode_record(entry.data), EvaluationCommitted):
                continue
            layouts = self._layouts[record.job_id].values()
            if not any(_is_sum_of_updates(record, layout) for layout in layouts):
                raise ViolationError(f"job {record.job_id} did not sum exactly its listed updates")
            counts["evaluation"] += 1
            counts["refined evaluation"] += len(layouts) > 1
            # As after a second payload with other counts.
            statuses = [member.status for member in record.result.members]
            counts["excluded from an evaluation"] += "excluded" in statuses

    def _is_expected_failure(self, job: Job) -> bool:
        """Each cause is in docs/reference/known-issues.md, and gives no wrong result."""
        causes = {
            "one member's difference": self._is_one_members_difference(job),
            "a lost sum": self._is_lost_sum(job),
            "a false payload": self._is_caused_by_false_payload(job),
        }
        self._cluster.counts.update(f"refusal after {key}" for key in causes if causes[key])
        return any(causes.values())

    def _is_lost_sum(self, job: Job) -> bool:
        """The counts differ from an announced sum without a result by one whole member."""
        records = (decode_record(entry.data) for entry in self._cluster.checker.committed)
        return any(
            f"an unreported count of job {record.job_id} by only {row_count} {class_name} rows "
            f"({member.name})," in job.reason
            for record in records
            if isinstance(record, SumAnnounced)
            for member in self._consortium.enrollments
            for class_name, row_count in zip(CLASS_NAMES, member.row_ceilings or (), strict=True)
        )

    def _is_caused_by_false_payload(self, job: Job) -> bool:
        """The reason must name its sender, whose group loses a class in the compared sums."""
        job_ids = {job.job_id, *map(int, re.findall(r" of job (\d+) by only ", job.reason))}
        return bool(re.search("counts differ from|; excluded: ", job.reason)) and any(
            member.name in job.reason and member.altered_job_ids & job_ids
            for member in self._members
        )

    def _is_one_members_difference(self, job: Job) -> bool:
        """A result must be refused if only one member's rows differ from an earlier result's.

        That is expected if the earlier result lacks the member, or it lacks one job's task.
        """
        answers = {key[:2] for key in self._updates}
        records = (decode_record(entry.data) for entry in self._cluster.checker.committed)
        ceilings = {item.name: item.row_ceilings for item in self._consortium.enrollments}
        return any(
            f"those of job {record.job_id} by only {row_count} {class_name} rows (" in job.reason
            # Without that member, the sum can be that of the class's only other holder.
            and (f"rows of {member.name};" in job.reason or f"rows ({member.name})," in job.reason)
            for record in records
            if isinstance(record, EvaluationCommitted)
            if record.job_id < job.job_id and record.result.version == job.evaluated_version
            for index, member in enumerate(record.result.members)
            if member.status in ("excluded", "missing")
            or ((job.job_id, index) in answers) != ((record.job_id, index) in answers)
            for class_name, row_count in zip(CLASS_NAMES, ceilings[member.name] or (), strict=True)
        )

    def _compute_update(
        self, compute_gradients: ComputeUpdate, assignment: Assignment, model: RoundModel
    ) -> LocalUpdate:
        if assignment.plan.first_kind != "evaluation":
            return compute_gradients(assignment, model)
        index = assignment.plan.member_index
        row_counts = self._consortium.enrollments[index].row_ceilings
        assert model.broadcast and row_counts
        layout = msgspec.msgpack.decode(model.broadcast, type=EvaluationTask).layout
        self._layouts.setdefault(model.job_id, {})[layout.edges] = layout
        update = count_member_rows(layout, index, row_counts)
        return self._updates.setdefault((model.job_id, index, layout.edges), update)

    def _run_operator_step(self, host: CoordinatorHost) -> None:
        coordinator, model = host.coordinator, host.coordinator.get_model()
        if not coordinator.is_serving() or coordinator.has_pending_change() or model.state.queue:
            return
        job = model.state.get_running_job()
        is_due = not job.evaluated_version if job else self._scheduler.draw_boolean(0.4)
        if self._last_job_id or self._needs_version or not (model.state.version and is_due):
            super()._run_operator_step(host)
            return
        version = self._random.randint(1, model.state.version)
        settings = EvaluationSettings(
            version=version, segment_column="x", segment_values=("a", "b")
        )
        job_id, now = coordinator.state.next_job_id, self._scheduler.now
        request = SubmitEvaluation(settings, f"evaluation {job_id}")
        with suppress(EntryUnavailableError):  # The operator's API answers it with a retry.
            record = create_evaluation_record(
                request, job_id, model.state, model.record_reader, now
            )
            coordinator.propose_record(record)
        host.handle_change()


def _is_sum_of_updates(record: EvaluationCommitted, layout: Layout) -> bool:
    histograms, result = np.zeros((2, layout.bin_count), np.int64), record.result
    for update in record.updates:
        counted = result.members[update.member_index].row_counts
        counts = count_member_rows(layout, update.member_index, update.row_counts)
        histograms += get_counts(layout, counts).histograms * np.sign(counted)[:, None]  # type: ignore[arg-type]
    histograms[:, ABSENCE_BIN] = 0
    expected = compute_figures(layout, histograms)
    return (result.auc, result.fraud_row_count) == (expected.auc, expected.fraud_row_count)
