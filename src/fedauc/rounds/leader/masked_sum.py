"""The leader's messages for one round's sum. Its `LeaderAggregator` does the arithmetic."""

from collections.abc import Sequence
from itertools import chain, repeat

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.helper import compute_plan_digest
from fedauc.masking.leader import LeaderAggregator, compute_slots
from fedauc.masking.plan import Integers, Route, SumPlan
from fedauc.masking.screener import ScreeningResult
from fedauc.masking.shares import SumShare, add_partial_sums
from fedauc.masking.summaries import HEADER_DTYPE
from fedauc.rounds.leader.epochs import Epochs
from fedauc.rounds.messages.role_messages import (
    AddKeys,
    GroupsScreened,
    MaskSum,
    NoisyProducts,
    OpenScores,
    OpenSum,
    RoleResult,
    ScreenGroups,
    StartRound,
)
from fedauc.rounds.messages.worker_messages import SumScores, UpdateBatch
from fedauc.rounds.state.records import Masking, UpdateRecord
from fedauc.training.contract.interface import OpenedSum


class MaskedSum:
    """Call `add_updates`, `request_screening` and `request_opening`, then `open_sum`."""

    def __init__(
        self,
        epochs: Epochs,
        aggregator: LeaderAggregator,
        min_sum_rows: int,
        open_length: int | None = None,
    ) -> None:
        self._epochs, self.aggregator, self._min_sum_rows = epochs, aggregator, min_sum_rows
        # By slot, for its first update:
        self._worker_indexes = np.full(len(Route) * len(aggregator.checked_slots), -1)
        self._digests = np.empty(len(self._worker_indexes), object)
        self.screening: ScreeningResult | None = None
        self._plan = SumPlan(b"")
        self._screener_id = 0
        self._helper_sums: dict[bool, SumShare] = {}  # By whether it holds the gradients.
        message = StartRound(
            epochs.epoch_id, aggregator.version, aggregator.vectors, min_sum_rows, open_length
        )
        epochs.send_request(epochs.helper_id, message)

    def add_updates(self, batches: Sequence[tuple[int, UpdateBatch]]) -> Integers:
        """Return the slots of the updates that are their members' first on their routes.

        Only those are taken. `batches` has worker indexes.
        """
        messages = [message for _, message in batches]
        senders = np.fromiter(chain(*(item.member_indexes for item in messages)), np.int64)
        headers = np.frombuffer(b"".join([item.headers for item in messages]), HEADER_DTYPE)
        slots, positions = np.unique(compute_slots(senders, headers["route"]), return_index=True)
        is_new = self._worker_indexes[slots] < 0
        slots, positions = slots[is_new], positions[is_new]
        counts = [len(message.member_indexes) for message in messages]
        worker_indexes = np.repeat([worker_index for worker_index, _ in batches], counts)
        self._worker_indexes[slots] = worker_indexes[positions]
        self._digests[slots] = _join_lists([item.digests for item in messages])[positions]
        products = np.frombuffer(b"".join([item.products for item in messages]), np.uint32)
        if keys := self.aggregator.add_updates(
            senders[positions],
            headers[positions],
            _join_lists([item.score_codes for item in messages])[positions],
            products.reshape(len(senders), 2, -1)[positions],
        ):
            self._epochs.send_request(self._epochs.helper_id, AddKeys(self._epochs.epoch_id, keys))
        return slots

    def locate_update(self, member_index: int) -> tuple[int, bytes]:
        """Return the worker index and the digest of the member's update that was checked."""
        slot = self.aggregator.checked_slots[member_index]
        return int(self._worker_indexes[slot]), self._digests[slot]

    def request_screening(self, plan: SumPlan, context: bytes, screener_id: int) -> None:
        epochs, self._plan = self._epochs, plan
        assert epochs.helper_id is not None
        request = self.aggregator.create_screening_request(plan, self._min_sum_rows, context)
        self._screener_id = epochs.awaited_screener_id = screener_id
        epochs.send_request(screener_id, ScreenGroups(epochs.epoch_id, epochs.helper_id, request))

    def request_opening(self) -> None:
        """The helper opens nothing before this, even if it has the screener's levels."""
        epochs = self._epochs
        opening = OpenScores(epochs.epoch_id, self.aggregator.version, self._plan.data)
        epochs.send_request(epochs.helper_id, opening)

    def list_updates(self) -> list[UpdateRecord]:
        """Return the log's record of each update in the plan."""
        indexes, aggregator = self._plan.member_indexes, self.aggregator
        row_counts = zip(*aggregator.get_row_counts(indexes).T.tolist(), strict=True)
        update_ids = indexes.tolist(), repeat(self._epochs.job_id), repeat(aggregator.version)
        digests = self._digests[aggregator.checked_slots[indexes]].tolist()
        return list(map(UpdateRecord, *update_ids, digests, row_counts))

    def handle_result(self, message: RoleResult) -> None:
        epochs = self._epochs
        if message.version != self.aggregator.version:
            return
        match message:
            case NoisyProducts():
                self.aggregator.add_helper_products(message.shares)
            case GroupsScreened(result=result):
                self.screening, epochs.awaited_screener_id = result, None
                plan_digest = compute_plan_digest(self._plan.data)
                opening = OpenSum(epochs.epoch_id, message.version, plan_digest, result.levels)
                epochs.send_request(epochs.helper_id, opening)
            case MaskSum():
                self._helper_sums[bool(message.partial_sum.gradients)] = message.partial_sum

    def create_sum_requests(self) -> dict[int, SumScores]:
        """Return the message for each worker that holds an update of the plan."""
        plan = self._plan
        workers = self._worker_indexes[self.aggregator.checked_slots[plan.member_indexes]]
        return {
            index: SumScores(set(plan.member_indexes[workers == index].tolist()), plan.data)
            for index in np.unique(workers).tolist()
        }

    def is_openable(self) -> bool:
        return self.screening is not None and len(self._helper_sums) == 2

    def open_sum(
        self, partial_sums: Sequence[SumShare], generator: np.random.Generator
    ) -> tuple[OpenedSum, Masking]:
        screening = self.screening
        assert screening is not None
        aggregate, summaries, has_wrapped = self.aggregator.open_sum(
            partial_sums, self.get_helper_sum(), self._plan, screening, generator
        )
        return OpenedSum(aggregate, summaries, screening.reply), self.describe_masking(has_wrapped)

    def get_helper_sum(self) -> SumShare:
        return add_partial_sums(list(self._helper_sums.values()))

    def describe_masking(self, has_wrapped: bool) -> Masking:
        screening, helper_id = self.screening, self._epochs.helper_id
        assert screening is not None and helper_id is not None
        levels = self._plan.get_term_levels(np.frombuffer(screening.levels, np.uint8))
        return Masking(helper_id, self._screener_id, levels.tobytes(), has_wrapped)


def _join_lists(lists: Sequence[list[bytes]]) -> NDArray[np.object_]:
    return np.fromiter(chain.from_iterable(lists), object)
