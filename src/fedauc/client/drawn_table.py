"""Draws the table of a job with `holdout_source = "members"` from the members' profile.

Each cell is drawn by itself, so the table holds no member's row. It gives the features, the
curvature and the rules' bins. No gradient, validation or promotion uses its labels.
"""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedauc.data.categories import MIN_LISTED_ROWS
from fedauc.data.inference import MIN_CATEGORY_ROWS
from fedauc.evaluation.profile import MISSING_BIN, OTHER_BIN, ColumnSummary, Profile, ProfileTask

ROW_COUNTS = 3000, 57_000


def draw_table(task: ProfileTask, profile: Profile, seed: int) -> pa.Table:
    generator = np.random.default_rng(seed)
    counts = np.frombuffer(profile.counts, np.int64).reshape(2, *task.shape)
    order, columns = generator.permutation(sum(ROW_COUNTS)), {}
    for column, histograms in zip(task.columns, counts.swapaxes(0, 1), strict=True):
        bins = [
            generator.choice(len(histogram), size, p=histogram / histogram.sum())
            for histogram, size in zip(histograms, ROW_COUNTS, strict=True)
        ]
        draw_cells = _draw_texts if column.kind == "text" else _draw_numbers
        columns[column.name] = draw_cells(column, np.concatenate(bins)[order], generator)
    positive, negative, _ = task.features.labels.list_groups()
    columns[task.label] = pa.array(np.where(order < ROW_COUNTS[0], positive[0], negative[0]))
    columns[task.id_column] = pa.array(np.char.add("drawn-", order.astype(str)))
    return pa.table(columns)


def _draw_numbers(
    column: ColumnSummary, bins: NDArray[np.intp], generator: np.random.Generator
) -> pa.Array:
    lows, highs = (column.edges.take(bins - offset, mode="clip") for offset in (2, 1))
    numbers = generator.uniform(lows, np.where(lows == 0, 0, highs))
    numbers = np.floor(numbers) if column.kind == "integer" else numbers
    return pa.array(numbers, mask=bins == MISSING_BIN)


def _draw_texts(
    column: ColumnSummary, bins: NDArray[np.intp], generator: np.random.Generator
) -> pa.Array:
    """The unlisted values are placeholders: frequent enough to get buckets, and never listed."""
    texts = np.array([None, None, *column.values], object).take(bins, mode="clip")
    count = np.count_nonzero(is_other := bins == OTHER_BIN)
    limits = 1 + count // (MIN_LISTED_ROWS - 1), 1 + count // (MIN_CATEGORY_ROWS + 1)
    indexes = generator.permutation(count) % np.clip(column.value_count, *limits)
    texts[is_other] = [f"unlisted value {index}" for index in indexes]
    return pa.array(texts, pa.string())
