"""A worker's part of a round: it holds raw updates and reports only summaries and partial sums."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fedauc.rounds.records import StoredUpdate, UpdateRecord
from fedauc.rounds.worker_messages import (
    Arrivals,
    CoordinatorMessage,
    Evaluate,
    ExportedUpdates,
    ExportUpdates,
    LoadJob,
    OpenRound,
    PartialSum,
    Refusal,
    RestoreUpdates,
    ShardScores,
    SumUpdates,
    WorkerMessage,
)
from fedauc.training.interface import DecodedUpdate, Engine

MAX_EXPORT_BYTES = 2 << 20  # Bounds one log attachment, so that it does not delay heartbeats.


@dataclass(frozen=True, slots=True)
class HeldUpdate:
    job_id: int
    base_version: int
    digest: bytes
    payload: bytes


@dataclass(frozen=True, slots=True)
class _Offer:
    record: UpdateRecord
    payload: bytes
    decoded: DecodedUpdate


class Shard:
    def __init__(self, engine: Engine, job: LoadJob, send: Callable[[WorkerMessage], None]) -> None:
        self.job = job
        self.is_open = False
        self._send = send
        self._aggregator = engine.create_aggregator(job.plan)
        self._evaluator = engine.create_evaluator(job.plan, job.chunks)
        self._round_id = 0
        self._offers: dict[int, _Offer] = {}
        self._unreported: list[_Offer] = []

    def handle_message(self, message: CoordinatorMessage) -> None:
        match message:
            case OpenRound():
                self.end_round()
                self._aggregator.load_context(message.context)
                self._round_id, self.is_open = message.round_id, True
            case RestoreUpdates():
                for stored in message.updates:
                    record = stored.record
                    update = HeldUpdate(
                        record.job_id, record.base_version, record.digest, stored.payload
                    )
                    self.offer_update(record.member_index, update)
                self.report_arrivals()
            case ExportUpdates():
                self._export_updates(message.member_indexes)
            case SumUpdates():
                self._sum_updates(message)
            case Evaluate():
                self.is_open = False
                self._send(
                    ShardScores(message.round_id, self._evaluator.score_holdout(message.weights))
                )

    def end_round(self) -> None:
        self.is_open, self._offers, self._unreported = False, {}, []

    def offer_update(self, member_index: int, update: HeldUpdate) -> None:
        """Add `update` to the open round, unless the member already has one in it."""
        if member_index in self._offers:
            return
        decoded = self._aggregator.decode_update(member_index, update.base_version, update.payload)
        record = UpdateRecord(
            member_index, update.job_id, update.base_version, update.digest, decoded.row_counts
        )
        offer = self._offers[member_index] = _Offer(record, update.payload, decoded)
        self._unreported.append(offer)

    def report_arrivals(self) -> None:
        offers, self._unreported = self._unreported, []
        if offers:
            summaries = self._aggregator.summarize_updates([offer.decoded for offer in offers])
            self._send(Arrivals(self._round_id, [offer.record for offer in offers], summaries))

    def report_refusal(self, name: str, reason: str | None) -> None:
        if name in self.job.members:
            self._send(Refusal(self._round_id, self.job.members[name], reason))

    def _export_updates(self, member_indexes: list[int]) -> None:
        offers = [self._offers[member_index] for member_index in member_indexes]
        largest_bytes = max(len(offer.payload) for offer in offers)
        batch_size = max(1, MAX_EXPORT_BYTES // max(1, largest_bytes))
        for start in range(0, len(offers), batch_size):
            batch = offers[start : start + batch_size]
            updates = [StoredUpdate(offer.record, offer.payload) for offer in batch]
            self._send(ExportedUpdates(self._round_id, updates))

    def _sum_updates(self, message: SumUpdates) -> None:
        self.is_open = False
        updates = [self._offers[member_index].decoded for member_index in message.member_indexes]
        coefficients = np.frombuffer(message.coefficients, np.float32).reshape(len(updates), -1)
        self._send(PartialSum(self._round_id, self._aggregator.sum_updates(updates, coefficients)))
