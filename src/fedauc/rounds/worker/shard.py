"""A leader's worker in a round: it holds shares of updates, and reports their linear functions."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fedauc.masking.plan import Route, SumPlan
from fedauc.masking.shares import ShareReducer, add_partial_sums
from fedauc.rounds.messages.worker_messages import (
    CoordinatorMessage,
    LoadJob,
    OpenRound,
    PartialSum,
    Refusal,
    SumGradients,
    SumScores,
    UpdateBatch,
    WorkerMessage,
)
from fedauc.training.contract.masked_payload import LeaderPayload, admit_leader_payload


@dataclass(frozen=True, slots=True)
class HeldUpdate:
    job_id: int
    base_version: int
    digest: bytes
    helper_key: bytes = b""  # Empty if the sender names no epoch. The range check then decides.
    payload: bytes | None = None  # None if the member only asks for an earlier update's receipt.


class Shard:
    def __init__(self, job: LoadJob, send: Callable[[WorkerMessage], None]) -> None:
        self.job = job
        self.is_open = False
        self._send = send
        self._round_id = 0
        # By route. The payloads are by member index, and have their digests.
        self._reducers = [ShareReducer() for _ in Route]
        self._unreported: list[dict[int, tuple[bytes, LeaderPayload]]] = [{} for _ in Route]

    def handle_message(self, message: CoordinatorMessage) -> None:
        match message:
            case OpenRound():
                self.end_round()
                for reducer in self._reducers:
                    reducer.open_round(message.vectors)
                self._round_id, self.is_open = message.round_id, True
            case SumScores():
                self._sum_scores(message)
            case SumGradients():
                levels = np.frombuffer(message.levels, np.uint8)
                sums = [reducer.sum_gradients(levels) for reducer in self._reducers]
                self._send(PartialSum(self._round_id, add_partial_sums(sums)))

    def end_round(self) -> None:
        self.is_open, self._unreported = False, [{} for _ in Route]
        for reducer in self._reducers:
            reducer.end_round()

    def offer_update(self, member_index: int, update: HeldUpdate, helper_key: bytes) -> None:
        """Add `update` to the open round, unless the member already has one on the same route."""
        if update.payload is None:
            return
        length = self._reducers[0].encoded_length
        payload = admit_leader_payload(update.payload, update.base_version, length, helper_key)
        if member_index not in self._reducers[payload.route].shares:
            self._unreported[payload.route].setdefault(member_index, (update.digest, payload))

    def report_updates(self) -> None:
        entries = [entry for unreported in self._unreported for entry in unreported.values()]
        if not entries:
            return
        routes, self._unreported = self._unreported, [{} for _ in Route]
        products = [
            reducer.add_shares({index: payload.share for index, (_, payload) in route.items()})
            for reducer, route in zip(self._reducers, routes, strict=True)
            if route
        ]
        batch = UpdateBatch(
            self._round_id,
            [member_index for route in routes for member_index in route],
            [digest for digest, _ in entries],
            b"".join([payload.header for _, payload in entries]),
            [payload.score_codes for _, payload in entries],
            b"".join([values.tobytes() for values in products]),
        )
        self._send(batch)

    def report_refusal(self, name: str, reason: str | None, is_answered: bool = True) -> None:
        if name in self.job.members:
            self._send(Refusal(self._round_id, self.job.members[name], reason, is_answered))

    def _sum_scores(self, message: SumScores) -> None:
        self.is_open = False
        plan = SumPlan(message.plan)
        is_held = np.isin(plan.member_indexes, list(message.member_indexes))
        sums = [
            reducer.sum_histograms(plan, is_held & (plan.routes == route))
            for route, reducer in enumerate(self._reducers)
        ]
        self._send(PartialSum(self._round_id, add_partial_sums(sums)))
