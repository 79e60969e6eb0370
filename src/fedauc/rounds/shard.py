"""A leader's worker in a round: it holds masked updates, and reports linear functions of them."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.plan import SumPlan
from fedauc.masking.shares import ShareReducer
from fedauc.masking.streams import Ring
from fedauc.rounds.records import UpdateRecord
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
from fedauc.training.interface import Engine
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
        self._evaluator = engine.create_evaluator(job.plan, job.chunks)
        self._run_reference_task = engine.create_reference_runner(job.plan)
        self._round_id = 0
        self._reducer = ShareReducer(self)
        self._updates: dict[int, MaskedUpdate] = {}
        self._unreported: list[UpdateRecord] = []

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
        self.is_open, self._updates, self._unreported = False, {}, []

    def offer_update(self, member_index: int, update: HeldUpdate) -> None:
        """Add `update` to the open round, unless the member already has one in it."""
        if member_index in self._updates or update.payload is None:
            return
        admitted = admit_masked_payload(update.payload, self._reducer.parameter_count)
        self._updates[member_index] = admitted
        update_id = member_index, update.job_id, update.base_version
        self._unreported.append(
            UpdateRecord(*update_id, update.digest, admitted.summary.row_counts)
        )

    def report_arrivals(self) -> None:
        records, self._unreported = self._unreported, []
        if records:
            member_indexes = [record.member_index for record in records]
            summaries = [self._updates[index].summary for index in member_indexes]
            term_kinds = [summary.term_kinds for summary in summaries]
            products = self._reducer.add_members(member_indexes, term_kinds)
            self._send(Arrivals(self._round_id, records, summaries, list(map(bytes, products))))

    def report_refusal(self, name: str, reason: str | None) -> None:
        if name in self.job.members:
            self._send(Refusal(self._round_id, self.job.members[name], reason))

    def get_gradient_share(self, member_index: int, class_index: int) -> Ring:
        return self._updates[member_index].gradients[class_index]

    def get_histogram_share(self, member_index: int, class_index: int) -> NDArray[np.uint8]:
        return self._updates[member_index].histograms[class_index]

    def _sum_updates(self, message: SumUpdates) -> None:
        self.is_open = False
        plan, levels = SumPlan(message.plan), np.frombuffer(message.levels, np.uint8)
        data = self._reducer.sum_shares(message.member_indexes, plan, levels)
        self._send(PartialSum(self._round_id, data))
