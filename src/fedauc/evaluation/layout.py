"""What an evaluation counts, and the index of each count in a class's vector.

    | score histogram | segments' row counts | amount sums | segments' score histograms |
    |<-------------- always opened -------->|<------- opened as `disclosure` allows --->|

Each amount sum is followed by the count of its rows that have an amount.
Each exported threshold is a bin edge, so the counts of its alerts are exact.
"""

import math
from functools import cached_property
from typing import Annotated, Any, ClassVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.metrics import Metrics
from fedauc.algorithms.thresholds import Threshold
from fedauc.data.features.reference_filters import ReferenceFilter
from fedauc.wire import decode_strictly

SPACED_EDGE_COUNT = 4096  # Ordinary scores then need no `refinement`.
RANGE_MARGIN = 0.5  # Of the held-out scores' range, on each side.
MAX_SEGMENT_COUNT = 32
# An amount sum is a fixed-point number in several limbs, so that no coordinate's sum wraps around.
AMOUNT_LIMB_COUNT, AMOUNT_LIMB_BITS, AMOUNT_UNIT = 4, 16, 1e-6
MAX_LAST_LIMB = 2**20  # It limits one member's sum to 2.9e14.

Text = Annotated[str, msgspec.Meta(max_length=256)]


class EvaluationSettings(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    segment_column: Text | None = None
    segment_values: Annotated[tuple[Text, ...], msgspec.Meta(max_length=MAX_SEGMENT_COUNT)] = ()
    weight_column: Text | None = None  # The amount of a fraud row.

    def list_columns(self) -> list[str]:
        return list(filter(None, [self.segment_column, self.weight_column]))


class Layout(msgspec.Struct, frozen=True, dict=True, omit_defaults=True):
    """Bin i has the scores above edge i - 1, up to edge i."""

    settings: EvaluationSettings
    edges: bytes  # Ascending float32 values.
    thresholds: list[Threshold]
    segment_edges: tuple[bytes, ...] = ()  # If set, each segment has its own, as many as `edges`.
    has_absence_bin: bool = False  # See `holders.py`.

    @property
    def bin_count(self) -> int:
        return len(self.edges) // 4 + 1

    @property
    def segment_count(self) -> int:
        return len(self.settings.segment_values)

    @cached_property
    def segment_layouts(self) -> list["Layout"]:
        """Each has the bins of one segment's histograms."""
        all_edges = self.segment_edges or [self.edges] * self.segment_count
        return [Layout(self.settings, edges, self.thresholds) for edges in all_edges]

    @cached_property
    def edge_ranks(self) -> NDArray[np.int64]:
        """The edges, between -inf and inf. Consecutive float32 values have consecutive ranks."""
        edges = np.array([-np.inf, *np.frombuffer(self.edges, np.float32), np.inf], np.float32)
        return np.abs(edges).view(np.int32).astype(np.int64) * np.sign(edges).astype(np.int64)

    @cached_property
    def first_alert_bins(self) -> NDArray[np.intp]:
        """By threshold."""
        return self.find_bins(np.array([item.score for item in self.thresholds], np.float32)) + 1

    @property
    def open_length(self) -> int:
        return self.bin_count + self.segment_count

    @property
    def amount_count(self) -> int:
        """The amount of each threshold's alerts, and then that of all rows."""
        return len(self.thresholds) + 1

    @property
    def length(self) -> int:
        amount_length = self.amount_count * (AMOUNT_LIMB_COUNT + 1)
        return self.open_length + amount_length + self.segment_count * self.bin_count

    def find_bins(self, scores: NDArray[np.float32]) -> NDArray[np.intp]:
        return np.frombuffer(self.edges, np.float32).searchsorted(scores)


class CountVectors:
    """Views into `values`, which is [vector_count, layout.length]."""

    def __init__(self, layout: Layout, values: NDArray[Any]) -> None:
        segments_start = layout.length - layout.segment_count * layout.bin_count
        parts = np.split(values, [layout.bin_count, layout.open_length, segments_start], axis=1)
        self.values = values
        self.histograms, self.segment_totals = parts[:2]
        amounts = parts[2].reshape(len(values), layout.amount_count, AMOUNT_LIMB_COUNT + 1)
        self.amounts, self.amount_row_counts = amounts[..., :-1], amounts[..., -1]
        self.segments = parts[3].reshape(len(values), layout.segment_count, layout.bin_count)


def create_layout(settings: EvaluationSettings, metrics: Metrics) -> Layout:
    """The bins widen away from the usual scores, so an outlier costs little resolution."""
    (low, high), scores = metrics.score_range, [item.score for item in metrics.thresholds]
    center = min(scores, default=(low + high) / 2)  # The median legitimate score.
    scale = (max(scores[-3:], default=high) - center) or (high - low) or 1
    limits = np.array([low, high]) + RANGE_MARGIN * (high - low) * np.array([-1, 1])
    first, last = np.arcsinh((limits - center) / scale)
    steps = np.linspace(first, last, SPACED_EDGE_COUNT)
    edges = [*(center + scale * np.sinh(steps)), *scores]
    return Layout(settings, np.unique(np.array(edges, np.float32)).tobytes(), metrics.thresholds)


def convert_from_ranks(ranks: NDArray[np.int64]) -> NDArray[np.float32]:
    """The inverse of `Layout.edge_ranks`."""
    return np.abs(ranks).astype(np.int32).view(np.float32) * np.sign(ranks).astype(np.float32)


class EvaluationTask(
    msgspec.Struct, frozen=True, omit_defaults=True, tag_field="kind", tag="evaluation"
):
    """The broadcast of an evaluation's only round. Each refinement repeats that round."""

    layout: Layout
    model: bytes = b""  # An encoded `StoredModel`. Members keep their scores for a refinement.
    trained_job_ids: tuple[int, ...] = ()  # The version's job and its ancestors, from the newest.
    reference_filters: tuple[ReferenceFilter, ...] = ()
    round_index: ClassVar[int] = 0
    max_scores: ClassVar[tuple[float, float]] = 0.0, 0.0  # No score is shared.
    share_check: ClassVar[None] = None

    @property
    def row_sensitivities(self) -> tuple[float, float]:
        """A row changes a bin, its segment's bin and total, and each part's mark of absence."""
        segment_count = self.layout.segment_count
        norm = math.sqrt(3 + segment_count if segment_count else 1)
        return math.inf if self.layout.settings.weight_column else norm, norm


def decode_task(data: bytes) -> EvaluationTask:
    return decode_strictly(data, EvaluationTask)
