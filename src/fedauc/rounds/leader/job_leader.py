"""The leader's side of a job: it joins a `JobDriver` with one `SumRound` per round.

A `JobLeader` serves one epoch. It is built from committed state alone, and is discarded when
leadership changes, a worker, the helper or the screener fails, or the job ends.

Only the record that lists an update accepts it.

While a version is evaluated and replicated, its round is prepared, and members compute on its
`Proposal`. That round opens only once the version has committed. If it does not, the epoch ends.
"""

import math

from fedauc.masking.codec import UpdateCodec
from fedauc.masking.leader import EpochMembers, LeaderAggregator
from fedauc.protocol.member_messages import RoundModel
from fedauc.protocol.operator_messages import Job, JobStatus
from fedauc.rounds.leader.driver import (
    Steps,
    create_secret_generator,
)
from fedauc.rounds.leader.job_driver import JobDriver
from fedauc.rounds.leader.masked_sum import MaskedSum
from fedauc.rounds.leader.sum_round import EpochContext, SumRequest, SumRound
from fedauc.rounds.messages.role_messages import RoleResult
from fedauc.rounds.messages.worker_messages import OpenRound, RoundMessage, SetHelperKey
from fedauc.rounds.state.records import (
    Record,
    VersionCommitted,
)
from fedauc.screening.interface import Finding
from fedauc.training.contract.interface import Snapshot, TrainingError

# After a longer collection, the link may be so slow that proposals delay the commit by seconds.
# Their packet losses would then fall in the time in which `Health` considers the job stalled.
MAX_PROPOSING_COLLECTION_SECONDS = 20.0


class JobLeader:
    def __init__(self, context: EpochContext, driver: JobDriver) -> None:
        self.participation = context.participation
        self.deadline = math.inf  # When `advance_state` must be called next, at the latest.
        self._context, self._driver = context, driver
        self._members = EpochMembers(len(context.job.plan.row_ceilings))
        self._preparation: Steps[None] | None = None
        self._prepared: tuple[SumRequest, MaskedSum] | None = None  # The newest round.
        job_state = context.state.job_state
        index = job_state.repetition_index or job_state.snapshot_index
        snapshot = context.reader.read_snapshot(index)
        self._round = self._open_round(snapshot, [])
        self._steps = self._run_rounds(snapshot)

    def handle_message(self, worker_index: int, message: RoundMessage) -> None:
        self._round.handle_message(worker_index, message)
        self._driver.handle_message(worker_index, message)

    def handle_role_result(self, message: RoleResult) -> None:
        if self._prepared:
            self._prepared[1].handle_result(message)

    def advance_state(self) -> None:
        """Do what is due. Raises `TrainingError` if the job cannot continue."""
        if self._preparation:
            next(self._preparation, None)
        self.deadline = next(self._steps, math.inf)

    def close(self) -> None:
        """End the generators, whose frames would keep this epoch's memory in a reference cycle."""
        self._steps.close()
        if self._preparation:
            self._preparation.close()

    def list_epoch_messages(self) -> list[SetHelperKey | OpenRound]:
        """Return what a new worker host needs to join the epoch."""
        announcement = self._round.announcement if self._round.is_collecting else None
        return [message for message in (self._context.epochs.key_message, announcement) if message]

    def get_status(self, job: Job) -> JobStatus:
        return self.participation.get_status(job, self._round.is_collecting)

    def _run_rounds(self, snapshot: Snapshot) -> Steps[None]:
        context = self._context
        yield from self._driver.load_state(snapshot)
        while context.epochs.helper_id is None:
            yield math.inf
        self._prepare_round(context.state.version)
        while True:
            try:
                record = yield from self._run_round()
            except TrainingError:
                if not (record := self._driver.get_fallback_record()):
                    raise
            if record:
                context.propose_record(record)
            if not isinstance(record, VersionCommitted):
                return
            while context.state.version < record.version:
                yield math.inf
            commit_seconds, snapshot = self._round.timer.measure_open_phase(), record.snapshot
            self._round = self._open_round(snapshot, snapshot.findings + record.refusals)
            self._round.timer.commit_seconds = commit_seconds

    def _open_round(self, snapshot: Snapshot, findings: list[Finding]) -> SumRound:
        self.participation.open_round(snapshot.is_waiting_round, findings)
        return SumRound(self._context)

    def _prepare_round(self, base_version: int) -> None:
        self._prepared, self._preparation = None, self._run_preparation(base_version)
        next(self._preparation, None)

    def _run_preparation(self, base_version: int) -> Steps[None]:
        request = yield from self._driver.create_request()
        context, vectors = self._context, request.vectors
        codec = UpdateCodec(vectors.get_matrix().shape[1], request.gradient_norms)
        earlier = context.get_announcement(request.subject)
        aggregator = LeaderAggregator(
            self._members,
            base_version,
            codec,
            vectors,
            earlier.member_indexes,
            request.is_due,
            earlier.terms,
        )
        min_sum_rows = context.job.plan.settings.min_sum_rows
        self._prepared = request, request.create_sum(context.epochs, aggregator, min_sum_rows)

    def _propose_iterate(self, snapshot: Snapshot) -> None:
        state = self._context.state
        iterate = RoundModel(
            self._context.job.job_id,
            state.version + 1,
            b"",
            state.digest,
            snapshot.broadcast,
            snapshot.gradient_norms,
            snapshot.increment_count,
            snapshot.increments[-1:],
            len(state.jobs),
        )
        self._context.environment.broadcast_message(self.participation.create_proposal(iterate))

    def _run_round(self) -> Steps[Record | None]:
        context, timer = self._context, self._round.timer
        generator = create_secret_generator(context.environment)
        while self._prepared is None:
            yield math.inf
        result = yield from self._round.run(*self._prepared, generator)
        if snapshot := (yield from self._driver.apply_sum(result, timer)):
            self.participation.select_deferred_members(snapshot.is_waiting_round)
            is_epoch_ending = snapshot.is_repeated or context.epochs.successor_id is not None
            if not (snapshot.is_final or is_epoch_ending):
                if timer.phase_seconds["collect"] < MAX_PROPOSING_COLLECTION_SECONDS:
                    self._propose_iterate(snapshot)
                self._prepare_round(context.state.version + 1)
        return (yield from self._driver.create_record(result, timer))
