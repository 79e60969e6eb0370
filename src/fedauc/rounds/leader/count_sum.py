"""An evaluation's sum of exact counts, which is opened in several parts."""

import math
from collections.abc import Sequence

import numpy as np

from fedauc.evaluation.disclosure import Openings, select_opened_counts
from fedauc.evaluation.holders import find_shared_parts, take_absences, write_absences
from fedauc.evaluation.layout import CountVectors, Layout
from fedauc.evaluation.validity import UNIT_NORMS
from fedauc.masking.codec import UpdateCodec
from fedauc.masking.leader import LeaderAggregator
from fedauc.masking.plan import Integers
from fedauc.masking.shares import SumShare, add_partial_sums
from fedauc.rounds.leader.driver import Steps
from fedauc.rounds.leader.epochs import Epochs
from fedauc.rounds.leader.masked_sum import MaskedSum
from fedauc.rounds.messages.role_messages import OpenWithheld, RoleResult, WithheldShare
from fedauc.rounds.state.records import Masking
from fedauc.training.contract.interface import OpenedSum


class CountSum(MaskedSum):
    """The helper withholds a part of its share until the leader has seen the segments' sizes."""

    def __init__(
        self, epochs: Epochs, aggregator: LeaderAggregator, min_sum_rows: int, layout: Layout
    ) -> None:
        super().__init__(epochs, aggregator, min_sum_rows, layout.open_length)
        self._layout, self._codec = layout, UpdateCodec(layout.length, UNIT_NORMS)
        self._own_share = np.zeros((2, layout.length), np.uint32)
        self._withheld_share: bytes | None = None

    def handle_result(self, message: RoleResult) -> None:
        if isinstance(message, WithheldShare):
            self._withheld_share = message.values
        super().handle_result(message)

    def open_sum(
        self, partial_sums: Sequence[SumShare], generator: np.random.Generator
    ) -> tuple[OpenedSum, Masking]:
        """The result has no aggregate, because `select_parts` returns the sum."""
        self._own_share = add_partial_sums(partial_sums).get_gradients()
        summaries, _ = self.aggregator.summarize_updates()
        assert self.screening
        opened = OpenedSum(self._codec.create_empty_aggregate(0), summaries, self.screening.reply)
        return opened, self.describe_masking(has_wrapped=False)

    def select_parts(
        self, openings: Openings, holder_counts: Integers
    ) -> Steps[tuple[CountVectors, CountVectors]]:
        """Return the sum without its segments and amounts, and which of its counts may be opened.

        `holder_counts` has the number of members in each class's sum.
        """
        layout, length = self._layout, self._layout.open_length
        sums = CountVectors(layout, np.zeros((2, layout.length), np.int64))
        difference = self._own_share[:, :length] - self.get_helper_sum().get_gradients()
        sums.values[:, :length] = difference.view(np.int32)
        if layout.settings.weight_column:
            # If few rows have an amount, even their counts by threshold would reveal their scores.
            is_opened = CountVectors(layout, np.zeros((2, layout.length), np.bool_))
            is_opened.amount_row_counts[0, -1] = True
            yield from self._open_withheld_counts(sums, is_opened)
            if sums.amount_row_counts[0, -1] >= self._min_sum_rows:
                is_opened.amount_row_counts[0] = True
                yield from self._open_withheld_counts(sums, is_opened)
        is_shared = None
        if layout.has_absence_bin:
            is_opened = CountVectors(layout, np.zeros((2, layout.length), np.bool_))
            write_absences(is_opened, 1)
            yield from self._open_withheld_counts(sums, is_opened)
            is_shared = find_shared_parts(take_absences(sums), holder_counts)
        return sums, select_opened_counts(layout, sums, self._min_sum_rows, openings, is_shared)

    def open_parts(self, sums: CountVectors, is_opened: CountVectors) -> Steps[None]:
        """Complete `sums`. The arguments are the results of `select_parts`."""
        yield from self._open_withheld_counts(sums, is_opened)
        if self._layout.has_absence_bin:
            write_absences(sums, 0)

    def _open_withheld_counts(self, sums: CountVectors, is_opened: CountVectors) -> Steps[None]:
        epochs, selection = self._epochs, np.packbits(is_opened.values).tobytes()
        self._withheld_share = None
        request = OpenWithheld(epochs.epoch_id, self.aggregator.version, selection)
        epochs.send_request(epochs.helper_id, request)
        while self._withheld_share is None:
            yield math.inf
        helper_share = np.frombuffer(self._withheld_share, np.uint32)
        difference = self._own_share[is_opened.values] - helper_share
        sums.values[is_opened.values] = difference.view(np.int32)
