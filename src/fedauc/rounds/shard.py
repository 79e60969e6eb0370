"""A leader's worker in a round: it holds masked updates, and reports linear functions of them."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fedauc.masking.plan import SumPlan
from fedauc.masking.shares import ShareReducer
from fedauc.rounds.worker_messages import (
    Arrivals,
    ComputeReference,
    CoordinatorMessage,
    Evaluate,
    LoadJob,
    OpenRound,
    PartialSum,
    ReferenceResult,
    Refusal,
    ShardScores,
    SumUpdates,
    WorkerMessage,
)
from fedauc.training.interface import Engine, Evaluator
from fedauc.training.masked_payload import MaskedUpdate, admit_masked_payload


@dataclass(frozen=True, slots=True)
class HeldUpdate:
    job_id: int
    base_version: int
    digest: bytes
    helper_key: bytes = b""  # Empty if the sender names no epoch. The range check then decides.
    payload: bytes | None = None  # None if the member only asks for an earlier update's receipt.


class Shard:
    def __init__(self, engine: Engine, job: LoadJob, send: Callable[[WorkerMessage], None]) -> None:
        self.job = job
        self.is_open = False
        self._send = send
        self._engine = engine
        self._round_id = 0
        self._reducer = ShareReducer()
        self._unreported: dict[int, tuple[bytes, MaskedUpdate]] = {}  # With digests, by member.
        # A worker host gets no chunks and no tasks, and may lack the module of the job's model.
        if job.chunks:
            _ = self._evaluator, self._run_reference_task

    @cached_property
    def _evaluator(self) -> Evaluator:
        return self._engine.create_evaluator(self.job.plan, self.job.chunks)

    @cached_property
    def _run_reference_task(self) -> Callable[[bytes], bytes]:
        return self._engine.create_reference_runner(self.job.plan)

    def handle_message(self, message: CoordinatorMessage) -> None:
        match message:
            case OpenRound():
                self.end_round()
                self._reducer.open_round(message.vectors)
                self._round_id, self.is_open = message.round_id, True
            case SumUpdates():
                self._sum_updates(message)
            case ComputeReference(round_id, task):
                self._send(ReferenceResult(round_id, self._run_reference_task(task)))
            case Evaluate():
                self.end_round()
                self._send(
                    ShardScores(message.round_id, self._evaluator.score_holdout(message.weights))
                )

    def end_round(self) -> None:
        self.is_open, self._unreported = False, {}
        self._reducer.end_round()

    def offer_update(self, member_index: int, update: HeldUpdate) -> None:
        """Add `update` to the open round, unless the member already has one in it."""
        is_repeated = member_index in self._reducer.shares or member_index in self._unreported
        if not is_repeated and update.payload is not None:
            admitted = admit_masked_payload(update.payload, self._reducer.encoded_length)
            self._unreported[member_index] = update.digest, admitted

    def report_arrivals(self) -> None:
        unreported, self._unreported = self._unreported, {}
        if updates := {index: update for index, (_, update) in unreported.items()}:
            arrivals = Arrivals(
                self._round_id,
                list(updates),
                [digest for digest, _ in unreported.values()],
                b"".join([update.header for update in updates.values()]),
                [update.score_codes for update in updates.values()],
                self._reducer.add_shares(updates).tobytes(),
            )
            self._send(arrivals)

    def report_refusal(self, name: str, reason: str | None) -> None:
        if name in self.job.members:
            self._send(Refusal(self._round_id, self.job.members[name], reason))

    def _sum_updates(self, message: SumUpdates) -> None:
        self.is_open = False
        plan, levels = SumPlan(message.plan), np.frombuffer(message.levels, np.uint8)
        data = self._reducer.sum_shares(message.member_indexes, plan, levels)
        self._send(PartialSum(self._round_id, data))
