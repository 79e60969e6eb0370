"""The `JobDriver` of a training job: it runs a `Trainer`'s phases as tasks and on the workers."""

import math
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.metrics import Metrics
from fedauc.masking.plan import SumPlan
from fedauc.protocol.operator_messages import Promotion
from fedauc.rounds.leader.driver import (
    PhaseTimer,
    Steps,
    create_secret_generator,
    run_task,
    wait_for_task,
)
from fedauc.rounds.leader.job_driver import JobDriver
from fedauc.rounds.leader.sum_round import EpochContext, SumRequest, SumResult
from fedauc.rounds.messages.worker_messages import (
    ComputeReference,
    Evaluate,
    ReferenceResult,
    RoundMessage,
    ScoreCandidates,
    ShardScores,
)
from fedauc.rounds.policy.model_comparison import (
    decide_promotion,
    has_same_interface,
    list_promotion_chunks,
)
from fedauc.rounds.state.records import (
    Record,
    RoundRepeated,
    SumAnnounced,
    VersionCommitted,
)
from fedauc.training.contract.increments import Increments, group_increments
from fedauc.training.contract.interface import (
    ProposedModel,
    Snapshot,
    Trainer,
)
from fedauc.training.holdout.chunks import Part, get_chunk_part

# About 2,000 rules. A step with all rules of a job could make a worker seem to hang.
MAX_STEP_INCREMENT_BYTES = 32 << 10
# More workers would take the cores from a network's validation, for which the members wait. They
# score the held-out table afterwards, and still finish before the next round closes.
MAX_OVERLAPPING_WORKER_COUNT = 3


class TrainingDriver(JobDriver):
    def __init__(
        self,
        context: EpochContext,
        prepare_review: Callable[[VersionCommitted], Callable[[], VersionCommitted]],
    ) -> None:
        self._context, self._prepare_review = context, prepare_review
        self._environment, self._reader, self._job = (
            context.environment,
            context.reader,
            context.job,
        )
        self._snapshot: Snapshot  # The newest.
        self._results: dict[int, dict[int, bytes]] = {}  # By open request ID, then by worker index.
        self._scored_increments: Increments = ()  # Those that the workers' evaluators have.
        self._scored_weights: bytes | None = None  # None until the version's evaluation starts.
        self._trainer: Trainer
        # These belong to the open round.
        self._solver_task: Future[None]
        self._step: ProposedModel  # Of `_snapshot`.
        self._score_request_ids: list[int] = []  # Of the newest evaluation, by batch.

    def handle_message(self, worker_index: int, message: RoundMessage) -> None:
        if isinstance(message, ReferenceResult | ShardScores) and message.round_id in self._results:
            self._results[message.round_id][worker_index] = message.data

    def load_state(self, snapshot: Snapshot) -> Steps[None]:
        environment, job, reader = self._environment, self._job, self._reader
        self._snapshot, state = snapshot, self._context.state
        if increments := reader.read_increments(state.version, snapshot):
            self._request_scores(b"", increments)  # The workers catch up during the first round.
        pool = {
            version: reader.read_snapshot(index).pool_entries
            for version, index in state.job_state.pool_indexes.items()
        }
        chunks = yield from reader.read_chunks(
            (job.chunk_indexes[digest] for digest in job.chunk_digests),
            lambda chunk: get_chunk_part(chunk) != Part.REPORT,
        )
        plan = reader.add_parent_rules(job.plan, state.jobs[-1].parent_version)
        arguments = plan, state.version, snapshot, pool, chunks, increments
        task = partial(environment.engine.create_trainer, *arguments)
        self._trainer = yield from run_task(environment, task)

    def create_request(self) -> Steps[SumRequest]:
        environment, trainer = self._environment, self._trainer
        reference_id, scoring_id = self._open_request(), self._open_request()
        if request := trainer.create_candidate_request(environment.worker_count):
            environment.send_to_local_workers(ScoreCandidates(scoring_id, request))
        tasks = trainer.create_reference_tasks(environment.worker_count)
        for worker_index, task in enumerate(tasks):
            environment.send([worker_index], ComputeReference(reference_id, task))
        scores = yield from self._gather_results(
            scoring_id, environment.worker_count * bool(request)
        )
        yield from run_task(environment, partial(trainer.start_round, scores))
        results = yield from self._gather_results(reference_id, len(tasks))
        generator = create_secret_generator(environment)
        prepared = yield from run_task(
            environment, partial(trainer.prepare_round, generator, results)
        )
        self._solver_task = environment.start_task(trainer.prepare_step)
        snapshot, is_due = self._snapshot, prepared.weight_factors > 0
        arguments = trainer.plan_sum, _describe_weights, snapshot.sum_subject, is_due
        return SumRequest(prepared.vectors, snapshot.gradient_norms, *arguments)

    def apply_sum(self, result: SumResult, timer: PhaseTimer) -> Steps[Snapshot]:
        environment, trainer = self._environment, self._trainer
        yield from wait_for_task(self._solver_task)
        self._step = yield from run_task(environment, partial(trainer.apply_step, result.opened))
        timer.record_phase("step")
        self._scored_weights = None
        if self._step.increments or environment.worker_count <= MAX_OVERLAPPING_WORKER_COUNT:
            self._request_scores(self._step.weights, self._step.increments)
        self._snapshot, self._trainer = yield from run_task(environment, trainer.finish_round)
        timer.record_phase("snapshot")
        return self._snapshot

    def create_record(self, result: SumResult, timer: PhaseTimer) -> Steps[Record]:
        metrics, promotion = yield from self._evaluate_version()
        timer.record_phase("evaluate")
        state, participation = self._context.state, self._context.participation
        record = VersionCommitted(
            version=state.version + 1,
            job_id=self._job.job_id,
            parent_digest=state.digest,
            leader=self._environment.replica_id,
            created_at=self._environment.get_wall_time(),
            member_count=participation.quorum.member_count,
            updates=result.updates,
            refusals=participation.list_refusals(),
            masking=result.masking,
            snapshot=self._snapshot,
            metrics=metrics,
            promotion=promotion,
            phase_seconds=timer.phase_seconds | {"parent_commit": timer.commit_seconds},
        )
        if self._snapshot.is_repeated:
            return RoundRepeated(record)
        if promotion:
            return (yield from run_task(self._environment, self._prepare_review(record)))
        return record

    def _evaluate_version(self) -> Steps[tuple[Metrics, Promotion | None]]:
        snapshot, environment, promotion = self._snapshot, self._environment, None
        weights = snapshot.weights or self._step.weights  # Validation may have selected others.
        if weights != self._scored_weights:
            self._request_scores(weights, ())
        shard_scores = []
        for request_id in self._score_request_ids:
            shard_scores += yield from self._gather_results(request_id, environment.worker_count)
        if snapshot.increments and not self._scored_increments:  # The boosting stage begins.
            self._request_scores(b"", snapshot.increments)  # The workers catch up during its round.
        keeps_threshold = self._job.baseline is not None and self._job.baseline.has_alert_threshold
        task = partial(environment.engine.compute_metrics, shard_scores, keeps_threshold)
        metrics = yield from wait_for_task(environment.start_evaluation_task(task))
        if snapshot.is_final:
            promotion = yield from self._decide_promotion(snapshot, shard_scores, metrics.auc)
        return metrics, promotion

    def _decide_promotion(
        self, snapshot: Snapshot, shard_scores: list[bytes], auc: float
    ) -> Steps[Promotion]:
        job, reader, digests = self._job, self._reader, list_promotion_chunks(self._job)
        chunks = yield from reader.read_chunks(job.chunk_indexes[digest] for digest in digests)
        stored = dict(zip(digests, chunks, strict=True)), has_same_interface(job, reader)
        task = partial(decide_promotion, job, *stored, snapshot, shard_scores, auc)
        return (yield from run_task(self._environment, task))

    def _request_scores(self, weights: bytes, increments: Increments) -> None:
        """Start an evaluation, which replaces the previous one."""
        previous, self._scored_increments = self._scored_increments, increments
        self._scored_weights = weights
        if not increments:
            self._request_batches(weights, 0, ())
        start = len(previous) if increments[:-1] == previous else 0
        for group in group_increments(increments[start:], MAX_STEP_INCREMENT_BYTES):
            start += len(group)
            self._request_batches(b"", start, group)

    def _request_batches(self, weights: bytes, count: int, increments: Increments) -> None:
        for request_id in self._score_request_ids:
            self._results.pop(request_id, None)
        batch_count = self._environment.count_chunk_batches(len(self._job.chunk_digests))
        self._score_request_ids = [self._open_request() for _ in range(batch_count)]
        for batch_index, request_id in enumerate(self._score_request_ids):
            message = Evaluate(request_id, weights, batch_index, count, increments)
            self._environment.send_to_local_workers(message)

    def _open_request(self) -> int:
        self._results[request_id := next(self._context.round_ids)] = {}
        return request_id

    def _gather_results(self, request_id: int, worker_count: int) -> Steps[list[bytes]]:
        """Return the results of the first `worker_count` workers, and close the request."""
        while len(self._results[request_id]) < worker_count:
            yield math.inf
        results = self._results.pop(request_id)
        return [results[index] for index in range(worker_count)]


def _describe_weights(
    earlier: SumAnnounced, plan: SumPlan, levels: NDArray[np.uint8]
) -> SumAnnounced:
    """A sum that stays closed needs no announcement."""
    if not levels.any():
        return earlier
    terms = plan.describe_opening(levels, earlier.terms)
    return SumAnnounced(earlier.job_id, earlier.subject, plan.member_indexes.tolist(), terms)
