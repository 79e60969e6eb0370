"""The leader's side of a job that counts: one `SumRound`, whose result ends the job.

Like a `JobLeader`, it serves one epoch and is built from committed state alone. It adds no version.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from fedauc.evaluation.result import MemberCounts
from fedauc.evaluation.validity import UNIT_NORMS, CountPlan, plan_counts
from fedauc.masking.codec import UpdateCodec
from fedauc.masking.leader import EpochMembers, LeaderAggregator
from fedauc.masking.plan import Integers
from fedauc.masking.quantization import Vectors
from fedauc.masking.shares import SumShare, add_partial_sums
from fedauc.masking.summaries import Summaries
from fedauc.protocol.operator_messages import Job, JobStatus
from fedauc.rounds.archive import Archive
from fedauc.rounds.driver import Steps, SumRequest, create_secret_generator, run_task
from fedauc.rounds.environment import Environment
from fedauc.rounds.epochs import Epochs
from fedauc.rounds.masked_sum import MaskedSum
from fedauc.rounds.model_state import ModelState
from fedauc.rounds.participation_tracker import ParticipationTracker
from fedauc.rounds.quorum import join_names
from fedauc.rounds.records import EvaluationCommitted, Masking, Record, UpdateRecord
from fedauc.rounds.role_messages import OpenWithheld, RoleResult, WithheldShare
from fedauc.rounds.sum_round import SumContext, SumRound
from fedauc.rounds.worker_messages import OpenRound, RoundMessage, SetHelperKey
from fedauc.training.interface import OpenedSum, TrainingError, TrainingPlan

MAX_TOTAL_ROWS = 2**31 - 1  # Of a class. The sum of more could wrap around.


class CountSum(MaskedSum):
    """The helper withholds its share after `open_length` until the leader has seen the rest."""

    def __init__(
        self, epochs: Epochs, version: int, vectors: Vectors, plan: TrainingPlan, open_length: int
    ) -> None:
        member_count, length = len(plan.row_ceilings), vectors.get_matrix().shape[1]
        self._codec = UpdateCodec(length, UNIT_NORMS)
        aggregator = LeaderAggregator(EpochMembers(member_count), version, self._codec, vectors)
        super().__init__(epochs, aggregator, member_count, plan.settings.min_sum_rows, open_length)
        self._own_share = np.zeros((2, length), np.uint32)
        self._withheld_share: bytes | None = None

    def handle_result(self, message: RoleResult) -> None:
        if isinstance(message, WithheldShare):
            self._withheld_share = message.values
        super().handle_result(message)

    def open_sum(
        self, partial_sums: Sequence[SumShare], generator: np.random.Generator
    ) -> tuple[OpenedSum, Masking]:
        """The result has no aggregate, because `get_open_counts` returns the sum."""
        self._own_share = add_partial_sums(partial_sums).get_gradients()
        summaries, _ = self.aggregator.summarize_updates()
        opened = OpenedSum(self._codec.create_empty_aggregate(0), summaries, b"")
        return opened, self.describe_masking(has_wrapped=False)

    def get_open_counts(self) -> Integers:
        """Return the sum, with zeros after `open_length`."""
        helper_share, sums = (
            self.get_helper_sum().get_gradients(),
            np.zeros(self._own_share.shape, np.int64),
        )
        length = helper_share.shape[1]
        sums[:, :length] = (self._own_share[:, :length] - helper_share).view(np.int32)
        return sums

    def open_withheld_counts(self, is_opened: NDArray[np.bool_]) -> Steps[NDArray[np.int32]]:
        epochs, selection = self._epochs, np.packbits(is_opened).tobytes()
        request = OpenWithheld(epochs.epoch_id, self.aggregator.version, selection)
        epochs.send_request(epochs.helper_id, request)
        while self._withheld_share is None:
            yield math.inf
        helper_share = np.frombuffer(self._withheld_share, np.uint32)
        return (self._own_share[is_opened] - helper_share).view(np.int32)


class CountLeader(ABC):
    def __init__(
        self,
        environment: Environment,
        state: ModelState,
        archive: Archive,
        epochs: Epochs,
        round_ids: Iterator[int],
        propose_record: Callable[[Record], int],
    ) -> None:
        self._environment, self._state, self._epochs = environment, state, epochs
        self._propose_record = propose_record
        self._job = job = archive.read_job(state.jobs[-1])
        self._load_task(archive)
        self._names = {index: name for name, index in job.members.items()}
        self.participation = ParticipationTracker(environment, state, job)
        self.participation.open_round(is_waiting_round=True, previous_findings=[])
        context = SumContext(environment, epochs, self.participation, self._names, lambda _: None)
        self._round = SumRound(context, next(round_ids))
        self._sum: CountSum | None = None
        self._planned: CountPlan
        self.deadline = math.inf  # When `advance_state` must be called next, at the latest.
        self._steps = self._run_round()

    def handle_message(self, worker_index: int, message: RoundMessage) -> None:
        self._round.handle_message(worker_index, message)

    def handle_role_result(self, message: RoleResult) -> None:
        if self._sum:
            self._sum.handle_result(message)

    def advance_state(self) -> None:
        """Do what is due. Raises `TrainingError` if the job cannot continue."""
        self.deadline = next(self._steps, math.inf)

    def close(self) -> None:
        self._steps.close()

    def list_epoch_messages(self) -> list[SetHelperKey | OpenRound]:
        announcement = self._round.announcement if self._round.is_collecting else None
        return [message for message in (self._epochs.key_message, announcement) if message]

    def get_status(self, job: Job) -> JobStatus:
        return self.participation.get_status(job, self._round.is_collecting)

    @abstractmethod
    def _load_task(self, archive: Archive) -> None: ...

    @abstractmethod
    def _create_vectors(self, generator: np.random.Generator) -> tuple[Vectors, int]:
        """Also return the `open_length`."""

    @abstractmethod
    def _check_members(self, members: list[MemberCounts]) -> None:
        """Raise `TrainingError` if the sum of these members' rows must stay closed."""

    @abstractmethod
    def _describe_shortage(self, row_counts: str) -> str: ...

    @abstractmethod
    def _complete_record(
        self, record: EvaluationCommitted, counts: CountSum, members: list[MemberCounts]
    ) -> Steps[EvaluationCommitted]: ...

    def _run_round(self) -> Steps[None]:
        environment, generator = self._environment, create_secret_generator(self._environment)
        vectors, length = yield from run_task(environment, lambda: self._create_vectors(generator))
        while self._epochs.helper_id is None:
            yield math.inf
        self._sum = CountSum(self._epochs, self._state.version, vectors, self._job.plan, length)
        request = SumRequest(vectors, UNIT_NORMS, self._plan_sum)
        _, updates, masking = yield from self._round.run(request, self._sum, generator)
        is_counted = np.frombuffer(masking.levels, np.uint8).reshape(-1, 2) > 0
        members = self._list_members(updates, self._planned.row_counts * is_counted)
        self._require_rows(members)
        record = EvaluationCommitted(self._job.job_id, environment.replica_id, updates, masking)
        self._propose_record((yield from self._complete_record(record, self._sum, members)))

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
        self._require_rows(members, summaries.row_counts.sum(axis=0))
        self._check_members(members)
        return self._planned

    def _require_rows(self, members: list[MemberCounts], declared: Integers | None = None) -> None:
        totals = np.sum([member.row_counts for member in members], axis=0)
        min_count = self._job.plan.settings.min_sum_rows
        if totals.max() > MAX_TOTAL_ROWS:
            raise TrainingError(f"an evaluation counts at most {MAX_TOTAL_ROWS:,} rows of a class")
        if totals.min() >= min_count:
            return
        positive, negative = totals if declared is None else declared
        reason = self._describe_shortage(f"{positive:,} fraud and {negative:,} legitimate rows")
        reason += f"; each class needs min_sum_rows={min_count} valid rows"
        for status in ("declined", "excluded"):
            if others := [member for member in members if member.status == status]:
                names = join_names([member.name for member in others])
                reason += f"; {status}: {names} ({others[0].name}: {others[0].detail})"
        raise TrainingError(reason)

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
            members[name] = _describe_member(name, update.row_counts, tuple(row_counts), limits)
        return list(members.values())


def _describe_member(
    name: str, declared: tuple[int, int], counted: tuple[int, int], ceilings: tuple[int, int] | None
) -> MemberCounts:
    if not any(declared):
        detail = "has no row that did not train this version, or fewer than its min_class_rows"
        return MemberCounts(name, "empty", detail=detail)
    if ceilings and (declared[0] > ceilings[0] or declared[1] > ceilings[1]):
        return MemberCounts(name, "excluded", detail="declared more rows than its ceilings")
    if any(count and not kept for count, kept in zip(declared, counted, strict=True)):
        detail = "a class was left out, because it or its group had invalid counts"
        return MemberCounts(name, "excluded", counted, detail)
    is_limited = ceilings and any(0 < a == b for a, b in zip(declared, ceilings, strict=True))
    detail = "counted a sample of the size of its ceiling" if is_limited else ""
    return MemberCounts(name, "counted", counted, detail)
