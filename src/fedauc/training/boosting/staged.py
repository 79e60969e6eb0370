"""A `Trainer` whose network stage continues with boosting, in the version that would end it."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.summaries import Summaries
from fedauc.training.boosting.schedule import create_schedule
from fedauc.training.boosting.stages import Stages
from fedauc.training.boosting.trainer import StageInputs, start_boosting
from fedauc.training.contract.interface import (
    OpenedSum,
    PreparedVectors,
    ProposedModel,
    ScreeningPlan,
    Snapshot,
    Trainer,
)


class StagedTrainer:
    def __init__(
        self,
        network_trainer: Trainer,
        inputs: StageInputs,
        stages: Stages,
        version: int,
        pool: Mapping[int, bytes],
    ) -> None:
        self.stage, self._is_boosting = network_trainer, False
        self._inputs, self._stages, self._version, self._pool = inputs, stages, version, dict(pool)

    def create_reference_tasks(self, max_task_count: int) -> list[bytes]:
        return self.stage.create_reference_tasks(max_task_count)

    def create_candidate_request(self, worker_count: int) -> bytes:
        return self.stage.create_candidate_request(worker_count)

    def create_problem(self, candidate_results: Sequence[bytes] = ()) -> Any:
        return self.stage.create_problem(candidate_results)

    def prepare_round(
        self, problem: Any, generator: np.random.Generator, reference_results: Sequence[bytes] = ()
    ) -> PreparedVectors:
        return self.stage.prepare_round(problem, generator, reference_results)

    def prepare_step(self, problem: Any) -> Any:
        return self.stage.prepare_step(problem)

    def plan_sum(
        self,
        prepared: Any,
        summaries: Summaries,
        key_indexes: NDArray[np.int64],
        has_screener: bool,
        generator: np.random.Generator,
    ) -> ScreeningPlan:
        return self.stage.plan_sum(prepared, summaries, key_indexes, has_screener, generator)

    def apply_step(self, planned: Any, prepared_step: Any, opened: OpenedSum) -> ProposedModel:
        return self.stage.apply_step(planned, prepared_step, opened)

    def create_snapshot(self, step: Any) -> Snapshot:
        snapshot = self.stage.create_snapshot(step)
        if self._is_boosting or snapshot.is_repeated:
            return snapshot
        self._version += 1
        self._pool[self._version] = snapshot.pool_entries
        self._pool = {version: self._pool[version] for version in snapshot.pool_versions}
        if not snapshot.is_final:
            return snapshot
        plan, round_limit = self._inputs.plan, self._stages.max_boosting_rounds
        min_round_count = plan.settings.min_rounds - (self._version - plan.start_version)
        if self._stages.is_boosting_length_fixed:
            min_round_count = round_limit
        schedule = create_schedule(min_round_count, round_limit)
        arguments = self._inputs, self._version, snapshot, self._pool, schedule
        (self.stage, snapshot), self._is_boosting = start_boosting(*arguments), True
        return snapshot
