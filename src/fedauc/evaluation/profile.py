"""A profile is each column's histogram per class, over all members' training rows.

It takes two jobs. In the first, members report coarse `ColumnSummary`s, whose majority gives the
columns and their bins. In the second, they send masked counts. Every opened count is then rounded,
so that the log holds no bin of fewer than `min_sum_rows` rows.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from functools import cached_property
from typing import Annotated, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.data.spec import FeatureSettings, normalize_column_name

MAX_COLUMN_COUNT, MAX_VALUE_COUNT, BIN_COUNT = 128, 64, 512
MISSING_BIN, OTHER_BIN, FIRST_VALUE_BIN = 0, 1, 2  # The last two are those of a text column.
# Most edges are spaced around the column's center. The others are geometric, for values near zero.
_CENTERED_STEPS, _MAGNITUDES = np.sinh(np.linspace(-9, 9, 380)), np.geomspace(1e-3, 1e7, 64)

Text = Annotated[str, msgspec.Meta(max_length=256)]
Number = Annotated[float, msgspec.Meta(ge=-1e30, le=1e30)]
ColumnKind = Literal["number", "integer", "text", "unusable"]


class ColumnSummary(msgspec.Struct, frozen=True, omit_defaults=True, dict=True):
    name: Text
    kind: ColumnKind
    center: Number = 0.0  # The median, rounded to a quarter of `scale`.
    scale: Annotated[float, msgspec.Meta(ge=0, le=1e30)] = 0.0  # A power of two, or 0 if unknown.
    values: Annotated[tuple[Text, ...], msgspec.Meta(max_length=MAX_VALUE_COUNT)] = ()  # Frequent.
    value_count: Annotated[int, msgspec.Meta(ge=0, le=1 << 30)] = 0  # Rounded up to a power of two.

    @cached_property
    def edges(self) -> NDArray[np.float64]:
        """Bin i has the numbers from edge i - 2 to below edge i - 1. One bin has only 0."""
        centered = self.center + (self.scale or 1) * _CENTERED_STEPS
        edges = np.concatenate([centered, _MAGNITUDES, -_MAGNITUDES, [0, np.finfo("f4").tiny]])
        return np.unique(np.ceil(edges) if self.kind == "integer" else edges)


Summaries = Annotated[tuple[ColumnSummary, ...], msgspec.Meta(max_length=MAX_COLUMN_COUNT)]


class ProfileTask(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """The broadcast of a profile's only round."""

    label: Text
    id_column: Text
    training_fraction: float  # Members reserve the other rows, and do not count them.
    features: FeatureSettings
    columns: Summaries = ()  # Empty in the first job, which counts only rows.

    @property
    def shape(self) -> tuple[int, int]:
        """Of a class's counts."""
        return (len(self.columns), BIN_COUNT) if self.columns else (1, BIN_COUNT)


class Profile(msgspec.Struct, frozen=True):
    columns: tuple[ColumnSummary, ...]  # From the members' reports in this job.
    counts: bytes  # int64 [2, *task.shape]
    row_counts: tuple[int, int]


def round_counts(counts: NDArray[np.int64], min_sum_rows: int) -> NDArray[np.int64]:
    """Round each histogram's running total down to a multiple of `min_sum_rows`."""
    totals = counts.clip(0).cumsum(axis=-1) // min_sum_rows * min_sum_rows
    return np.asarray(np.diff(totals, prepend=0))


def merge_summaries(reports: Iterable[tuple[float, Summaries]]) -> tuple[ColumnSummary, ...]:
    """`reports` have the members' weights. A column needs to be usable at most of the weight."""
    groups: defaultdict[str, list[tuple[float, ColumnSummary]]] = defaultdict(list)
    total_weight = 0.0
    for weight, summaries in reports:
        total_weight += weight
        for key, item in {normalize_column_name(item.name): item for item in summaries}.items():
            groups[key] += [(weight, item)] if weight and item.kind != "unusable" else []
    usable = (groups[key] for key in sorted(groups))
    return tuple(
        _merge_column(group)
        for group in usable
        if 2 * sum(weight for weight, _ in group) > total_weight
    )[:MAX_COLUMN_COUNT]


def _merge_column(group: list[tuple[float, ColumnSummary]]) -> ColumnSummary:
    def find_median(values: list[tuple[float, float]]) -> float:
        weights, numbers = np.array(values or [(1, 0)]).T
        return float(np.quantile(numbers, 0.5, weights=weights, method="inverted_cdf"))

    names, kinds, values = (defaultdict[str, float](float) for _ in range(3))
    for weight, item in group:
        names[item.name] += weight
        kinds[item.kind] += weight
        for value in set(item.values):
            values[value] += weight
    name = max(sorted(names), key=names.__getitem__)
    if kinds["text"] > kinds["number"] + kinds["integer"]:
        listed = [value for value, _ in Counter(dict(sorted(values.items()))).most_common()]
        count = int(find_median([(weight, item.value_count) for weight, item in group]))
        return ColumnSummary(
            name, "text", values=tuple(listed[:MAX_VALUE_COUNT]), value_count=count
        )
    scaled = [(weight, item) for weight, item in group if item.scale]
    return ColumnSummary(
        name,
        "integer" if kinds["integer"] > kinds["number"] else "number",
        find_median([(weight, item.center) for weight, item in scaled]),
        find_median([(weight, item.scale) for weight, item in scaled]),
    )
