"""The leader's side of a job: it joins a `JobDriver` with one `SumRound` per version.

Only the version that lists an update accepts it.

While a version is evaluated and replicated, its round is prepared, and members compute on its
`Proposal`. That round opens only once the version has committed. If it does not, the epoch ends.
"""

import math
from collections.abc import Callable, Iterator
from functools import partial

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.codec import UpdateCodec
from fedauc.masking.leader import EpochMembers, LeaderAggregator
from fedauc.masking.plan import SumPlan
from fedauc.protocol.member_messages import RoundModel
from fedauc.rounds.leader.driver import (
    JobDriver,
    Steps,
    SumRequest,
    create_secret_generator,
    run_task,
)
from fedauc.rounds.leader.epoch_leader import EpochLeader
from fedauc.rounds.leader.epochs import Epochs
from fedauc.rounds.leader.masked_sum import MaskedSum
from fedauc.rounds.leader.sum_round import SumRound
from fedauc.rounds.leader.training_driver import CommittedVersion, TrainingDriver
from fedauc.rounds.messages.environment import Environment
from fedauc.rounds.messages.role_messages import RoleResult
from fedauc.rounds.messages.worker_messages import Propose, RoundMessage
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import (
    CountAnnounced,
    Record,
    RoundRepeated,
    UpdateRecord,
    VersionCommitted,
)
from fedauc.screening.interface import Finding
from fedauc.training.contract.interface import Snapshot

# After a longer collection, the link may be so slow that proposals delay the commit by seconds.
# Their packet losses would then fall in the time in which `Health` considers the job stalled.
MAX_PROPOSING_COLLECTION_SECONDS = 20.0


class JobLeader(EpochLeader):
    def __init__(
        self,
        environment: Environment,
        state: ModelState,
        reader: RecordReader,
        epochs: Epochs,
        round_ids: Iterator[int],
        propose_record: Callable[[Record], int],
        stage_updates: Callable[[list[UpdateRecord]], None],
        prepare_review: Callable[[VersionCommitted], Callable[[], VersionCommitted]],
    ) -> None:
        super().__init__(environment, state, reader, epochs, stage_updates)
        self._round_ids, job = round_ids, self._job
        self._propose_record, self._prepare_review = propose_record, prepare_review
        snapshot = reader.read_snapshot(
            state.job_state.repetition_index or state.job_state.snapshot_index
        )
        base = CommittedVersion(state.version, snapshot, dict(state.job_state.pool_indexes))

        self._driver: JobDriver = TrainingDriver(environment, reader, job, base, round_ids)
        self._members = EpochMembers(len(job.plan.row_ceilings))
        self._preparation: Steps[None] | None = None
        self._prepared: tuple[SumRequest, MaskedSum] | None = None  # The newest round.
        self._commit_seconds = 0.0
        self._round = self._open_round(snapshot, [])
        self._steps = self._run_rounds(base.version)

    def handle_message(self, worker_index: int, message: RoundMessage) -> None:
        super().handle_message(worker_index, message)
        self._driver.handle_message(worker_index, message)

    def handle_role_result(self, message: RoleResult) -> None:
        if self._prepared:
            self._prepared[1].handle_result(message)

    def advance_state(self) -> None:
        if self._preparation:
            next(self._preparation, None)
        super().advance_state()

    def close(self) -> None:
        super().close()
        if self._preparation:
            self._preparation.close()

    def _run_rounds(self, base_version: int) -> Steps[None]:
        yield from self._driver.load_state()
        while self._epochs.helper_id is None:
            yield math.inf
        self._prepare_round(base_version)
        while True:
            record = yield from self._run_round()
            if record.snapshot.is_repeated:
                self._propose_record(RoundRepeated(record))  # Its commit ends the epoch.
                return
            if record.promotion:
                record = yield from run_task(self._environment, self._prepare_review(record))
            self._propose_record(record)
            while self._state.version < record.version:
                yield math.inf
            self._commit_seconds = self._round.timer.measure_open_phase()
            snapshot = record.snapshot
            self._round = self._open_round(snapshot, snapshot.findings + record.refusals)

    def _open_round(self, snapshot: Snapshot, findings: list[Finding]) -> SumRound:
        self.participation.open_round(snapshot.is_waiting_round, findings)
        return SumRound(self._context, next(self._round_ids))

    def _prepare_round(self, base_version: int) -> None:
        self._prepared, self._preparation = None, self._run_preparation(base_version)
        next(self._preparation, None)

    def _run_preparation(self, base_version: int) -> Steps[None]:
        request = yield from self._driver.create_request()
        plan, vectors = self._job.plan, request.vectors
        codec = UpdateCodec(vectors.get_matrix().shape[1], request.gradient_norms)
        earlier = self._get_announcement(request.fold_index)
        aggregator = LeaderAggregator(
            self._members,
            base_version,
            codec,
            vectors,
            earlier.member_indexes,
            request.is_due,
            earlier.terms,
        )
        limits = len(plan.row_ceilings), plan.settings.min_sum_rows
        self._prepared = request, MaskedSum(self._epochs, aggregator, *limits)

    def _get_announcement(self, fold_index: int | None) -> CountAnnounced:
        """Return one without members and terms if no sum of `fold_index` has been opened."""
        announcements, empty = (
            self._state.job_state.count_announcements,
            CountAnnounced(0, 0, [], b""),
        )
        return empty if fold_index is None else announcements.get(fold_index, empty)

    def _announce_count(
        self, fold_index: int, plan: SumPlan, levels: NDArray[np.uint8]
    ) -> Steps[None]:
        """Commit the weights of a fold's sum, because its version may never commit."""
        if not levels.any():
            return
        terms = plan.describe_opening(levels, self._get_announcement(fold_index).terms)
        record = CountAnnounced(self._job.job_id, fold_index, plan.member_indexes.tolist(), terms)
        if self._get_announcement(fold_index) != record:
            self._propose_record(record)
        while self._get_announcement(fold_index) != record:
            yield math.inf

    def _propose_iterate(self, snapshot: Snapshot) -> None:
        state = self._state
        iterate = RoundModel(
            self._job.job_id,
            state.version + 1,
            b"",
            state.digest,
            snapshot.broadcast,
            snapshot.gradient_norms,
            snapshot.increment_count,
            snapshot.increments[-1:],
            len(state.jobs),
        )
        deferred_members = self.participation.list_deferred_members()
        self._environment.broadcast_message(Propose(iterate, deferred_members))

    def _run_round(self) -> Steps[VersionCommitted]:
        environment, timer = self._environment, self._round.timer
        generator = create_secret_generator(environment)
        while self._prepared is None:
            yield math.inf
        fold_index = self._prepared[0].fold_index
        announce = None if fold_index is None else partial(self._announce_count, fold_index)
        opened, updates, masking = yield from self._round.run(*self._prepared, generator, announce)
        snapshot = yield from self._driver.apply_sum(opened, timer)
        self.participation.select_deferred_members(snapshot.is_waiting_round)
        if not (snapshot.is_final or snapshot.is_repeated) and self._epochs.successor_id is None:
            if timer.phase_seconds["collect"] < MAX_PROPOSING_COLLECTION_SECONDS:
                self._propose_iterate(snapshot)
            self._prepare_round(self._state.version + 1)
        metrics, promotion = yield from self._driver.evaluate_version()
        timer.record_phase("evaluate")
        return VersionCommitted(
            version=self._state.version + 1,
            job_id=self._job.job_id,
            parent_digest=self._state.digest,
            leader=environment.replica_id,
            created_at=environment.get_wall_time(),
            member_count=self.participation.quorum.member_count,
            updates=updates,
            refusals=self.participation.list_refusals(),
            masking=masking,
            snapshot=snapshot,
            metrics=metrics,
            promotion=promotion,
            phase_seconds=timer.phase_seconds | {"parent_commit": self._commit_seconds},
        )
