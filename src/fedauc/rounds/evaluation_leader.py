"""The two jobs that count: an evaluation of a version, and a profile of the members' columns."""

from functools import partial

import msgspec
import numpy as np
from msgspec.structs import replace

from fedauc.evaluation.disclosure import count_differing_rows, select_opened_counts
from fedauc.evaluation.figures import (
    add_weighted_recalls,
    compute_drift,
    compute_figures,
    describe_excess,
    describe_margin,
    estimate_metrics,
)
from fedauc.evaluation.layout import CountVectors, EvaluationTask
from fedauc.evaluation.profile import Profile, ProfileTask, round_counts
from fedauc.evaluation.result import EvaluationResult, MemberCounts
from fedauc.evaluation.validity import create_profile_vectors, create_vectors
from fedauc.masking.quantization import Vectors
from fedauc.rounds.archive import Archive
from fedauc.rounds.count_leader import CountLeader, CountSum
from fedauc.rounds.driver import Steps, run_task
from fedauc.rounds.member_promotion import decide_member_promotion
from fedauc.rounds.quorum import CLASS_NAMES, join_names
from fedauc.rounds.records import EvaluationCommitted
from fedauc.training.interface import TrainingError

MAX_COMPARED_EVALUATIONS = 64  # The newest ones of the same version.


class ProfileLeader(CountLeader):
    def _load_task(self, archive: Archive) -> None:
        self._shape = msgspec.msgpack.decode(self._job.snapshot.broadcast, type=ProfileTask).shape

    def _create_vectors(self, generator: np.random.Generator) -> tuple[Vectors, int]:
        return create_profile_vectors(self._shape, generator), int(np.prod(self._shape))

    def _check_members(self, members: list[MemberCounts]) -> None:
        """The rounded counts of two profiles have no small difference."""

    def _describe_shortage(self, row_counts: str) -> str:
        return f"the members have {row_counts} to train on"

    def _complete_record(
        self, record: EvaluationCommitted, counts: CountSum, members: list[MemberCounts]
    ) -> Steps[EvaluationCommitted]:
        sums, min_count = counts.get_open_counts(), self._job.plan.settings.min_sum_rows
        task = partial(round_counts, sums.reshape(2, *self._shape), min_count)
        rounded = yield from run_task(self._environment, task)
        totals = np.sum([member.row_counts for member in members], axis=0).tolist()
        return replace(record, profile=Profile((), rounded.tobytes(), tuple(totals)))


class EvaluationLeader(CountLeader):
    def _load_task(self, archive: Archive) -> None:
        task = msgspec.msgpack.decode(self._job.snapshot.broadcast, type=EvaluationTask)
        self._layout, self._has_baseline, settings = (
            task.layout,
            bool(task.baseline),
            task.layout.settings,
        )
        # A job's own evaluation is its version's first, and has other rows than all that follow.
        finished = [] if settings.measured_job_id else self._state.list_finished_evaluations()
        repeated = [item for item in finished if item.evaluated_version == settings.version]
        self._same_version = list(
            map(archive.read_evaluation, repeated[-MAX_COMPARED_EVALUATIONS:])
        )
        self._previous = archive.read_evaluation(finished[-1]) if finished else None

    def _create_vectors(self, generator: np.random.Generator) -> tuple[Vectors, int]:
        return create_vectors(self._layout, generator), self._layout.open_length

    def _describe_shortage(self, row_counts: str) -> str:
        if self._layout.settings.measured_job_id:
            return f"the members have reserved {row_counts}"
        version = self._layout.settings.version
        return (
            f"the members have {row_counts} that did not train version {version}; "
            "evaluate after they have added new files, and before the next training job"
        )

    def _check_members(self, members: list[MemberCounts]) -> None:
        min_count = self._job.plan.settings.min_sum_rows
        current = {member.name: member.row_counts for member in members}
        for earlier in reversed(self._same_version):
            counts = {member.name: member.row_counts for member in earlier.members}
            for name, count in zip(CLASS_NAMES, count_differing_rows(counts, current), strict=True):
                if 0 < count < min_count:
                    names = [key for key in current if current[key] != counts.get(key, (0, 0))]
                    raise TrainingError(
                        f"the members' counts differ from those of job {earlier.job_id} by only "
                        f"{count} {name} rows ({join_names(names)}), which the difference of the "
                        f"results would reveal; use `fedauc job report {earlier.job_id}` until "
                        f"they differ by min_sum_rows={min_count}"
                    )

    def _complete_record(
        self, record: EvaluationCommitted, counts: CountSum, members: list[MemberCounts]
    ) -> Steps[EvaluationCommitted]:
        layout = self._layout
        sums = CountVectors(layout, counts.get_open_counts())
        is_opened = select_opened_counts(layout, sums, self._job.plan.settings.min_sum_rows)
        sums.values[is_opened.values] = yield from counts.open_withheld_counts(is_opened.values)
        result = self._create_result(members, sums, is_opened)
        if not layout.settings.measured_job_id:
            return replace(record, result=result)
        metrics = yield from run_task(
            self._environment, partial(estimate_metrics, layout, sums.histograms)
        )
        baseline = next(iter(result.segments.values())) if self._has_baseline else None
        promotion = decide_member_promotion(result, baseline)
        return replace(record, result=result, metrics=metrics, promotion=promotion)

    def _create_result(
        self, members: list[MemberCounts], sums: CountVectors, is_opened: CountVectors
    ) -> EvaluationResult:
        layout, job = self._layout, self._job
        figures = add_weighted_recalls(compute_figures(layout, sums.histograms), sums, is_opened)
        margin = describe_margin(members, has_ceilings := all(job.plan.row_ceilings))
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
                value: compute_figures(layout, sums.segments[:, index])
                for index, value in enumerate(layout.settings.segment_values)
            },
            drift=compute_drift(self._previous, figures) if self._previous else None,
            members=members,
            margin=margin,
        )
