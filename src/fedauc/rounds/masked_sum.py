"""The leader's side of one round's masked sum: the range check, screening, and the opening."""

from collections.abc import Sequence

import numpy as np

from fedauc.masking.helper import MemberKey
from fedauc.masking.opening import (
    RangeCheck,
    compute_aggregate,
    compute_product_units,
    create_empty_aggregate,
    has_sum_wrapped,
)
from fedauc.masking.plan import SumPlan
from fedauc.masking.shares import ProductShares, add_partial_sums
from fedauc.rounds.epochs import Epochs
from fedauc.rounds.records import Masking
from fedauc.rounds.role_messages import (
    AddKeys,
    GroupsScreened,
    MaskSum,
    NoisyProducts,
    OpenSum,
    RoleResult,
    ScreenGroups,
    StartRound,
)
from fedauc.training.interface import OpenedSum, Snapshot, Trainer, TrainingPlan
from fedauc.training.planner import PlannedSum, PreparedRound
from fedauc.training.summaries import Summary, add_group_scores, combine_summaries


class MemberKeys:
    """The newest key of each member that the helper has received in this epoch."""

    def __init__(self) -> None:
        self._keys: dict[int, MemberKey] = {}
        self._key_count = 0

    def add_keys(self, summaries: dict[int, Summary]) -> list[MemberKey]:
        """Return the keys that are new."""
        new_keys = []
        for member_index, summary in summaries.items():
            fields = summary.public_key, summary.term_kinds
            key = self._keys.get(member_index)
            if key is None or (key.public_key, key.term_kinds) != fields:
                key = self._keys[member_index] = MemberKey(member_index, self._key_count, *fields)
                self._key_count += 1
                new_keys.append(key)
        return new_keys

    def list_key_indexes(self, member_indexes: list[int]) -> list[int]:
        return [self._keys[member_index].key_index for member_index in member_indexes]


class MaskedSum:
    """Call `add_updates` and `request_screening`, then `open_sum` once `is_openable`."""

    def __init__(
        self,
        epochs: Epochs,
        keys: MemberKeys,
        training_plan: TrainingPlan,
        version: int,
        snapshot: Snapshot,
        prepared: PreparedRound,
    ) -> None:
        """`snapshot` is that of `version`, the base version of the round's updates."""
        self._prepared, vectors = prepared, prepared.vectors
        self._epochs, self._keys, self._version, self.vectors = epochs, keys, version, vectors
        self._min_sum_rows = training_plan.settings.min_sum_rows
        self._gradient_norms = snapshot.gradient_norms
        self.range_check = RangeCheck(len(training_plan.row_ceilings), vectors)
        self.plan = SumPlan(b"")
        self.screening: GroupsScreened | None = None
        self._screener_id = 0
        self._mask_sum: bytes | None = None
        message = StartRound(epochs.epoch_id, version, vectors, self._min_sum_rows)
        epochs.send_request(epochs.helper_id, message)

    def add_updates(self, summaries: dict[int, Summary], products: bytes) -> None:
        """Each member may be added once. `products` is as in `ProductShares`."""
        if keys := self._keys.add_keys(summaries):
            self._epochs.send_request(self._epochs.helper_id, AddKeys(self._epochs.epoch_id, keys))
        member_indexes = list(summaries)
        key_indexes = self._keys.list_key_indexes(member_indexes)
        self.range_check.add_leader_shares(ProductShares(member_indexes, key_indexes, products))

    def request_screening(
        self,
        trainer: Trainer,
        summaries: dict[int, Summary],
        screener_id: int,
        generator: np.random.Generator,
    ) -> PlannedSum:
        """`summaries` is by ascending member index, for the updates that passed the check."""
        epochs, member_indexes = self._epochs, list(summaries)
        planned = trainer.plan_sum(
            self._prepared,
            combine_summaries(summaries),
            np.array(self._keys.list_key_indexes(member_indexes)),
            epochs.can_screen_small_groups(screener_id),
            generator,
        )
        self.plan = planned.plan
        products = self.range_check.get_noisy_products(self.plan.member_indexes)
        assert epochs.helper_id is not None
        message = ScreenGroups(
            epochs.epoch_id,
            self._version,
            epochs.helper_id,
            self._min_sum_rows,
            self.plan.data,
            self.plan.sum_groups(products).tobytes(),
            compute_product_units(self.vectors, self._gradient_norms).tobytes(),
            planned.screening_request,
        )
        self._screener_id = epochs.awaited_screener_id = screener_id
        epochs.send_request(screener_id, message)
        return planned

    def handle_result(self, message: RoleResult) -> None:
        epochs = self._epochs
        if message.version != self._version:
            return
        match message:
            case NoisyProducts():
                self.range_check.add_helper_shares(message.shares)
            case GroupsScreened():
                self.screening, epochs.awaited_screener_id = message, None
                opening = OpenSum(epochs.epoch_id, self._version, self.plan.data, message.levels)
                epochs.send_request(epochs.helper_id, opening)
            case MaskSum():
                self._mask_sum = message.partial_sum

    def is_openable(self) -> bool:
        return self.screening is not None and self._mask_sum is not None

    def open_sum(
        self,
        partial_sums: Sequence[bytes],
        summaries: dict[int, Summary],
        generator: np.random.Generator,
    ) -> tuple[OpenedSum, Masking]:
        assert self.screening is not None and self._mask_sum is not None
        plan, parameter_count = self.plan, self.vectors.get_matrix().shape[1]
        sums, histograms = add_partial_sums(partial_sums, plan, parameter_count)
        masks, histogram_masks = add_partial_sums([self._mask_sum], plan, parameter_count)
        values = (sums - masks).view(np.int32)
        levels = np.frombuffer(self.screening.levels, np.uint8)
        weights = plan.compute_weights(levels)
        aggregate = compute_aggregate(values, plan, weights, self._gradient_norms)
        checksums = np.frombuffer(self.screening.checksums, np.int64).reshape(2, -1)
        if has_wrapped := has_sum_wrapped(values, checksums, self.vectors, weights):
            aggregate = create_empty_aggregate(aggregate, self._gradient_norms)
        assert self._epochs.helper_id is not None
        masking = Masking(
            self._epochs.helper_id,
            self._screener_id,
            plan.get_term_levels(levels).tobytes(),
            has_wrapped,
        )
        scores = add_group_scores(summaries, plan, histograms - histogram_masks, generator)
        return OpenedSum(aggregate, scores, self.screening.reply), masking
