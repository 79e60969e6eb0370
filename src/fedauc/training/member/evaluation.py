"""A member's update in an evaluation: exact counts, which it masks like a gradient."""

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedauc.evaluation.counts import ScoredRows, split_limbs
from fedauc.evaluation.holders import mark_absences
from fedauc.evaluation.layout import (
    CountVectors,
    EvaluationTask,
    Layout,
)
from fedauc.masking.codec import UpdateCodec
from fedauc.training.contract.payload import MAX_BATCH_ROWS, LocalUpdate
from fedauc.training.contract.volumes import scale_count
from fedauc.training.member.batches import must_withhold_rows
from fedauc.training.member.data import MemberData


@dataclass(slots=True)
class CountUpdate(LocalUpdate):
    """Its `gradients` are int32 counts."""

    def encode_gradients(self, codec: UpdateCodec, rounding_seed: int) -> NDArray[np.int32]:
        return self.gradients.view(np.int32).copy()  # The caller masks it in place.


class RowCounter:
    """Keeps the scores, because a layout can be refined."""

    def __init__(self, data: MemberData) -> None:
        self._data = data
        self._newest: tuple[Layout, CountUpdate] | None = None

    def compute_update(
        self,
        task: EvaluationTask,
        increments: list[memoryview],
        generator: np.random.Generator,
        row_share: float,
    ) -> CountUpdate:
        if self._newest is None or self._newest[0] != task.layout:
            data = self._data
            limits = data.plan.row_ceilings, data.min_class_rows, min(data.volume_factor, 1)
            self._newest = (
                task.layout,
                count_row_parts(task.layout, data.scored_rows, *limits),
            )
        return self._newest[1]


def count_rows(
    layout: Layout, rows: ScoredRows, row_ceilings: tuple[int, int] | None, min_class_rows: int = 1
) -> CountUpdate:
    return count_row_parts(layout, [rows], row_ceilings, min_class_rows)


def count_row_parts(
    layout: Layout,
    parts: Iterable[ScoredRows],
    row_ceilings: tuple[int, int] | None,
    min_class_rows: int,
    legitimate_share: float = 1,
) -> CountUpdate:
    """Count a sample of `legitimate_share` of that class, and of a class above its ceiling.

    `parts` is read twice, one part at a time.
    """
    counts = CountVectors(layout, np.zeros((2, layout.length), np.int32))
    sizes = _select_part_sizes(parts, row_ceilings, min_class_rows, legitimate_share)
    generator, amounts = np.random.default_rng(0), np.zeros(layout.amount_count)
    for rows, part_sizes in zip(parts, sizes, strict=True):
        for class_index, indexes in enumerate(rows.split_classes()):
            if (size := part_sizes[class_index]) < len(indexes):
                indexes = generator.choice(indexes, size, replace=False)
            bins, segments = layout.find_bins(rows.scores[indexes]), rows.segment_indexes[indexes]
            counts.histograms[class_index] += np.bincount(bins, minlength=layout.bin_count)
            for index, own_layout in enumerate(layout.segment_layouts):
                own_bins = bins[is_selected := segments == index]
                if layout.segment_edges:
                    own_bins = own_layout.find_bins(rows.scores[indexes[is_selected]])
                cells = np.bincount(own_bins, minlength=layout.bin_count)
                counts.segments[class_index, index] += cells
            if class_index == 0:
                for index, first_bin in enumerate([*layout.first_alert_bins, 0]):
                    values = rows.amounts[indexes[bins >= first_bin]]
                    amounts[index] += values.sum()
                    counts.amount_row_counts[0, index] += np.count_nonzero(values)
    counts.segment_totals[:] = counts.segments.sum(axis=2)
    if layout.has_absence_bin:
        mark_absences(counts)
    counts.amounts[0] = list(map(split_limbs, amounts))
    positive, negative = sizes.sum(axis=0).tolist()
    return CountUpdate(
        (positive, negative),
        (min(positive, MAX_BATCH_ROWS), min(negative, MAX_BATCH_ROWS)),
        counts.values.view(np.float32),
        # The payload's format requires one score per class. This one is a constant.
        (np.zeros(min(positive, 1), np.int16), np.zeros(min(negative, 1), np.int16)),
    )


def _select_part_sizes(
    parts: Iterable[ScoredRows],
    row_ceilings: tuple[int, int] | None,
    min_class_rows: int,
    legitimate_share: float,
) -> NDArray[np.int64]:
    """Return how many rows to count, as [part_count, 2]. Rows with one score count as copies."""
    sizes, scores = [[0, 0]], [np.empty(0, np.float32)] * 2
    for rows in parts:
        sizes.append(list(map(len, classes := rows.split_classes())))
        for index, indexes in enumerate(classes):
            if len(scores[index]) < min_class_rows:
                scores[index] = np.union1d(scores[index], rows.scores[indexes])
    ends = np.cumsum(sizes, axis=0)
    row_counts = np.array([ends[-1, 0], scale_count(ends[-1, 1], legitimate_share, min_class_rows)])
    row_counts = row_counts.clip(max=row_ceilings) if row_ceilings else row_counts
    if must_withhold_rows(np.minimum(list(map(len, scores)), row_counts), min_class_rows):
        row_counts = np.zeros(2, np.int64)
    return np.asarray(np.diff(ends * row_counts // ends[-1].clip(1), axis=0))
