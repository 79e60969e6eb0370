"""The leader's side of a job's rounds: collect, sum, evaluate, commit.

A `JobLeader` is built from committed state alone, and is discarded when leadership changes, a
worker dies or the job ends. Two rules give exactly-once updates:

- A round takes the first update of each member, and its version lists them.
- A receipt is proposed only for an update of the open round, and before that round's version. Log
  order therefore puts every receipt into the next version, whichever leader computes it.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Literal

import msgspec
import numpy as np

from fedauc.protocol.member_messages import Decline
from fedauc.protocol.operator_messages import Job, JobStatus
from fedauc.rounds.archive import Archive
from fedauc.rounds.environment import Environment
from fedauc.rounds.promotion import decide_promotion
from fedauc.rounds.quorum import Quorum
from fedauc.rounds.records import Record, UpdateRecord, UpdatesAccepted, VersionCommitted
from fedauc.rounds.state import ReplicatedState
from fedauc.rounds.timing import RoundTimer
from fedauc.rounds.worker_messages import (
    Arrivals,
    Evaluate,
    ExportedUpdates,
    ExportUpdates,
    InviteMembers,
    OpenRound,
    PartialSum,
    Refusal,
    RestoreUpdates,
    RoundMessage,
    ShardScores,
    SumUpdates,
)
from fedauc.screening.interface import Finding
from fedauc.training.interface import Snapshot, TrainingError

EXPORT_INTERVAL_SECONDS = 0.1  # Groups a slow round's arrivals into few log entries.
MAX_NAMED_MEMBERS = 10
OVERDUE_SECONDS = 1.0  # The status explains a round that has been open for longer.


@dataclass
class _Round:
    round_id: int
    has_reported: np.typing.NDArray[np.bool_]
    phase_start_time: float
    phase: Literal["collect", "sum", "evaluate", "commit"] = "collect"
    phase_seconds: dict[str, float] = field(default_factory=dict)
    # The worker, record and summary of each member's update.
    updates: dict[int, tuple[int, UpdateRecord, bytes]] = field(default_factory=dict)
    refusals: dict[int, str] = field(default_factory=dict)
    unreceipted_members: list[int] = field(default_factory=list)
    restoring_members: set[int] = field(default_factory=set)
    exporting_count: int = 0
    export_time: float = -math.inf
    results: dict[int, bytes | None] = field(default_factory=dict)  # By worker, in this phase.
    snapshot: Snapshot | None = None


class JobLeader:
    def __init__(
        self,
        environment: Environment,
        state: ReplicatedState,
        archive: Archive,
        round_ids: Iterator[int],
        propose_record: Callable[[Record, bytes | None], int],
    ) -> None:
        self._environment = environment
        self._state = state
        self._archive = archive
        self._round_ids = round_ids
        self._propose_record = propose_record
        self._job = job = archive.read_job(state.jobs[-1])
        snapshot = archive.read_snapshot(state.snapshot_index)
        pool = {
            version: archive.read_snapshot(index).pool_entries
            for version, index in state.pool_indexes.items()
        }
        stored_updates = [archive.read_stored_updates(index) for index in state.receipts]
        chunks = (archive.read_chunk(job.chunk_indexes[digest]) for digest in job.chunk_digests)
        self._trainer = environment.engine.create_trainer(
            job.plan, state.version, snapshot, pool, chunks
        )

        member_count = len(job.plan.row_ceilings)
        now = environment.get_monotonic_time()
        self._quorum = Quorum(job.spec, job.plan.row_ceilings, job.members, state.usual_row_counts)
        is_job_start = state.version == job.plan.start_version
        self._timer = RoundTimer(job.spec, self._quorum, is_job_start, now)
        self._row_counts: dict[int, tuple[int, int]] = {}
        self._is_connected = np.zeros(member_count, np.bool_)
        self._is_excluded = np.zeros(member_count, np.bool_)
        self._declines: dict[int, str] = {}
        self._commit_seconds = 0.0
        self.deadline = math.inf  # When `advance_state` must be called next, at the latest.
        self.update_members()
        for update in state.accepted.values():
            if update.job_id == job.job_id:
                self._declare_row_counts(update)

        environment.broadcast_message(InviteMembers())  # A previous leader may have deferred some.
        self._round = self._open_round(snapshot, now)
        self._round.restoring_members = {update.member_index for update in state.list_receipts()}
        for position, updates in enumerate(stored_updates):
            environment.send([position % environment.worker_count], RestoreUpdates(updates))

    def list_deferred_members(self) -> set[int]:
        """Return the slow members that must not receive the newest model."""
        return set(np.flatnonzero(self._timer.is_deferred).tolist())

    def update_members(self) -> None:
        active_members = self._state.list_active_members()
        members = self._job.members
        self._quorum.set_members([members[name] for name in members if name in active_members])

    def set_presence(self, name: str, is_connected: bool, decline: Decline | None) -> None:
        member_index = self._job.members.get(name)
        if member_index is None:
            return
        if is_connected and not self._is_connected[member_index]:
            self._timer.record_model_request(member_index, self._environment.get_monotonic_time())
        self._is_connected[member_index] = is_connected
        if decline and decline.job_id == self._job.job_id:
            self._declines[member_index] = decline.reason
        elif is_connected:
            self._declines.pop(member_index, None)

    def record_rows_loaded(self, name: str, job_id: int) -> None:
        if job_id == self._job.job_id and name in self._job.members:
            now = self._environment.get_monotonic_time()
            self._timer.record_rows_loaded(self._job.members[name], now)

    def handle_message(self, worker_index: int, message: RoundMessage) -> None:
        current = self._round
        if isinstance(message, Refusal):  # An update expires after its round has ended.
            now = self._environment.get_monotonic_time()
            self._timer.record_answers([message.member_index], now)
            if message.reason is None:
                self._timer.record_model_request(message.member_index, now)
        if message.round_id != current.round_id:
            return
        match message, current.phase:
            case Arrivals(), "collect":
                self._add_updates(worker_index, message)
            case Refusal(reason=str(reason)), _:
                current.refusals[message.member_index] = reason
            case ExportedUpdates(), "collect":
                current.exporting_count -= len(message.updates)
                record = UpdatesAccepted([update.record for update in message.updates])
                self._propose_record(record, msgspec.msgpack.encode(message.updates))
            case (PartialSum(data=data), "sum") | (ShardScores(data=data), "evaluate"):
                current.results[worker_index] = data

    def handle_commit(self, record: VersionCommitted) -> None:
        """Open the next round on the version that this leader proposed."""
        now = self._environment.get_monotonic_time()
        self._commit_seconds = now - self._round.phase_start_time
        self._is_excluded[:] = False
        for finding in record.snapshot.findings + record.refusals:
            self._is_excluded[finding.member_index] |= finding.action == "excluded"
        self._round = self._open_round(record.snapshot, now)

    def advance_state(self) -> None:
        """Do what is due. Raises `TrainingError` if the job cannot continue."""
        self.deadline = math.inf
        if self._round.phase == "collect":
            self._collect_updates()
        elif self._round.phase != "commit" and None not in self._round.results.values():
            results = [result for result in self._round.results.values() if result is not None]
            if self._round.phase == "sum":
                self._apply_step(results)
            else:
                self._propose_version(results)

    def get_status(self, job: Job) -> JobStatus:
        roster = self._state.roster
        declines = {roster[index].name: reason for index, reason in self._declines.items()}
        open_seconds = self._environment.get_monotonic_time() - self._timer.open_time
        missing_indexes = np.flatnonzero(self._quorum.is_member & ~self._round.has_reported)
        is_overdue = self._round.phase == "collect" and open_seconds >= OVERDUE_SECONDS
        if not (is_overdue and missing_indexes.size):
            return JobStatus(job, declined_members=declines)
        shortfall = self._quorum.find_shortfall(self._round.has_reported)
        reason = f"no quorum: updates from {shortfall}" if shortfall else "waiting for slow members"
        return JobStatus(job, reason, [roster[index].name for index in missing_indexes], declines)

    def _open_round(self, snapshot: Snapshot, now: float) -> _Round:
        round_id = next(self._round_ids)
        self._timer.open_round(snapshot.is_waiting_round, now)
        self._environment.broadcast_message(OpenRound(round_id, snapshot.context))
        return _Round(round_id, np.zeros_like(self._is_connected), now)

    def _declare_row_counts(self, update: UpdateRecord) -> None:
        self._row_counts[update.member_index] = update.row_counts
        self._quorum.declare_row_counts(update.member_index, update.row_counts)

    def _add_updates(self, worker_index: int, message: Arrivals) -> None:
        current, member_indexes = self._round, []
        for update, summary in zip(message.updates, message.summaries, strict=True):
            member_index = update.member_index
            if member_index in current.updates:
                continue
            current.updates[member_index] = worker_index, update, summary
            member_indexes.append(member_index)
            if self._row_counts.get(member_index) != update.row_counts:
                self._declare_row_counts(update)
            if member_index in current.restoring_members:
                current.restoring_members.remove(member_index)
            else:
                current.unreceipted_members.append(member_index)
        if member_indexes:
            current.has_reported[member_indexes] = True
            self._timer.record_answers(member_indexes, self._environment.get_monotonic_time())

    def _collect_updates(self) -> None:
        current, now = self._round, self._environment.get_monotonic_time()
        delay = self._job.spec.receipt_delay_seconds
        receipt_time = max(
            self._timer.open_time + delay, current.export_time + min(delay, EXPORT_INTERVAL_SECONDS)
        )
        if current.exporting_count or current.restoring_members:
            return
        if current.unreceipted_members and now >= receipt_time:
            self._export_updates()
            return
        close_time = self._compute_close_time(now)
        if close_time <= now:
            self._close_round()
            return
        self.deadline = min(close_time, receipt_time if now < receipt_time else math.inf)
        if close_time == math.inf:  # The quorum may need the slow members.
            if self._timer.get_invitation_time() <= now:
                self._timer.invite_deferred_members(now)
                self._environment.broadcast_message(InviteMembers())
            self.deadline = min(self.deadline, self._timer.get_invitation_time())

    def _compute_close_time(self, now: float) -> float:
        current, quorum = self._round, self._quorum
        if (
            len(current.updates) + len(self._declines)
            < quorum.required_count
            <= quorum.member_count
        ):
            return math.inf
        is_awaited = quorum.is_member & ~current.has_reported
        is_awaited[list(self._declines)] = False
        if quorum.find_shortfall(current.has_reported):
            if not is_awaited.any():
                raise TrainingError(self._explain_failure())
            return math.inf
        is_awaited &= ~self._is_excluded
        is_awaited[list(current.refusals)] = False
        return self._timer.compute_close_time(is_awaited, self._is_connected, now)

    def _explain_failure(self) -> str:
        shortfall = self._quorum.find_shortfall(self._round.has_reported)
        message = f"every member has answered, but there are updates from {shortfall}"
        if self._declines:
            names = [self._state.roster[index].name for index in sorted(self._declines)]
            message += (
                f". {len(names)} declined the job, among them "
                f"{', '.join(names[:MAX_NAMED_MEMBERS])}; "
                f"{names[0]} reports: {self._declines[min(self._declines)]}"
            )
        return message

    def _group_by_worker(self, member_indexes: list[int]) -> dict[int, list[int]]:
        """Return the positions in `member_indexes` of the updates that each worker holds."""
        positions = defaultdict(list)
        for position, member_index in enumerate(member_indexes):
            positions[self._round.updates[member_index][0]].append(position)
        return dict(sorted(positions.items()))

    def _export_updates(self) -> None:
        current = self._round
        member_indexes, current.unreceipted_members = current.unreceipted_members, []
        current.exporting_count = len(member_indexes)
        current.export_time = self._environment.get_monotonic_time()
        for worker_index, positions in self._group_by_worker(member_indexes).items():
            message = ExportUpdates([member_indexes[position] for position in positions])
            self._environment.send([worker_index], message)

    def _record_phase(self, name: str) -> None:
        now = self._environment.get_monotonic_time()
        self._round.phase_seconds[name] = now - self._round.phase_start_time
        self._round.phase_start_time = now

    def _close_round(self) -> None:
        current = self._round
        self._record_phase("collect")
        current.updates = {index: current.updates[index] for index in sorted(current.updates)}
        member_indexes = list(current.updates)
        index_array = np.array(member_indexes)
        coefficients = self._trainer.compute_coefficients(
            index_array,
            np.array([update.base_version for _, update, _ in current.updates.values()]),
            [summary for _, _, summary in current.updates.values()],
        )
        groups = self._group_by_worker(member_indexes)
        current.phase, current.results = "sum", dict.fromkeys(groups)
        for worker_index, positions in groups.items():
            rows = np.array(positions)
            message = SumUpdates(index_array[rows].tolist(), coefficients[rows].tobytes())
            self._environment.send([worker_index], message)
        self._record_phase("decide")

    def _apply_step(self, partial_sums: list[bytes]) -> None:
        current, environment = self._round, self._environment
        self._record_phase("sum")
        weights = self._trainer.apply_step(partial_sums)
        current.phase, current.results = "evaluate", dict.fromkeys(range(environment.worker_count))
        environment.broadcast_message(Evaluate(current.round_id, weights))
        self._record_phase("step")
        current.snapshot = self._trainer.create_snapshot()
        self._record_phase("snapshot")

    def _propose_version(self, shard_scores: list[bytes]) -> None:
        current, environment = self._round, self._environment
        assert current.snapshot is not None
        self._record_phase("evaluate")
        metrics = environment.engine.compute_metrics(shard_scores)
        promotion = None
        if current.snapshot.is_final:
            promotion = decide_promotion(
                self._job, self._archive, self._state.promoted_version, shard_scores, metrics.auc
            )
        self._record_phase("metrics")
        current.phase = "commit"
        self._timer.select_deferred_members(
            current.snapshot.is_waiting_round, self._is_connected, environment.get_monotonic_time()
        )
        record = VersionCommitted(
            version=self._state.version + 1,
            job_id=self._job.job_id,
            parent_digest=self._state.digest,
            leader=environment.replica_id,
            created_at=environment.get_wall_time(),
            member_count=self._quorum.member_count,
            updates=[update for _, update, _ in current.updates.values()],
            refusals=[
                Finding(member_index, "excluded", f"malformed update: {reason}")
                for member_index, reason in current.refusals.items()
                if member_index not in current.updates
            ],
            snapshot=current.snapshot,
            metrics=metrics,
            promotion=promotion,
            phase_seconds=current.phase_seconds | {"parent_commit": self._commit_seconds},
        )
        self._propose_record(record, None)
