"""A local worker's part of the held-out table, and the computations that the leader asks of it.

These run as tasks, one at a time and in order, while the worker sends models and receives uploads.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import cached_property

from fedauc.algorithms.model import ModelError
from fedauc.rounds.messages.worker_messages import (
    AddChunks,
    ComputeReference,
    Evaluate,
    ReferenceResult,
    ScoreCandidates,
    ShardScores,
)
from fedauc.training.contract.interface import Engine, Evaluator, TrainingPlan

HoldoutRequest = AddChunks | ComputeReference | ScoreCandidates | Evaluate


class HoldoutShard:
    """A worker host gets no requests, and may lack the module of the job's model."""

    def __init__(self, engine: Engine, plan: TrainingPlan) -> None:
        self._engine, self._plan = engine, plan
        self._chunk_batches: list[list[bytes]] = []
        self._evaluators: dict[int, Evaluator] = {}  # By batch index.

    def answer_request(self, message: HoldoutRequest) -> ReferenceResult | ShardScores | None:
        match message:
            case AddChunks():
                self._chunk_batches.append(message.chunks)
                # A follower needs no model. If it becomes the leader, this error fails the job.
                with suppress(ModelError):
                    _ = self._get_evaluator(len(self._chunk_batches) - 1), self._run_reference_task
                return None
            case ComputeReference(round_id, task):
                return ReferenceResult(round_id, self._run_reference_task(task))
            case ScoreCandidates(round_id, request):
                return ReferenceResult(round_id, self._score_candidates(request))
            case Evaluate():
                return ShardScores(message.round_id, self._score_holdout(message))

    def _get_evaluator(self, batch_index: int) -> Evaluator:
        if batch_index not in self._evaluators:
            chunks = self._chunk_batches[batch_index]
            self._evaluators[batch_index] = self._engine.create_evaluator(self._plan, chunks)
        return self._evaluators[batch_index]

    @cached_property
    def _run_reference_task(self) -> Callable[[bytes], bytes]:
        return self._engine.create_reference_runner(self._plan)

    @cached_property
    def _score_candidates(self) -> Callable[[bytes], bytes]:
        chunks = [chunk for batch in self._chunk_batches for chunk in batch]
        return self._engine.create_candidate_scorer(self._plan, chunks)

    def _score_holdout(self, message: Evaluate) -> bytes:
        evaluator = self._get_evaluator(message.batch_index)
        if message.increment_count:
            return evaluator.score_increments(message.increments, message.increment_count)
        return evaluator.score_holdout(message.weights)
