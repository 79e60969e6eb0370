"""The input and the output of the data checks: partitions under one job's spec, and findings."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.data.column_statistics import QUANTILES, UNKNOWN, Profile, Values
from fedauc.data.partition_summary import PartitionSummary
from fedauc.data.partitions import Partition, RowCounts, sum_row_counts
from fedauc.data.profiling import measure_unknown_shares
from fedauc.data.spec import CategoricalFeature, FeatureSpec
from fedauc.protocol.data_report import DataFinding

# The operator chooses the categories, so an exact share of unknown values would answer any count
# query. It is rounded to a multiple of this before any check uses it.
UNKNOWN_SHARE_STEP = 1 / 8


@dataclass(frozen=True, eq=False)
class PartitionProfile:
    """Describes one partition, or several that are too small to be checked alone."""

    row_counts: RowCounts
    classes: tuple[Profile, Profile]  # Their columns are the features of the job.
    class_differences: Values  # See `PartitionSummary`.
    # A profile from the history has none of the following.
    legitimate_moments: NDArray[np.float16] | None = None
    partitions: Sequence[Partition] = field(default_factory=list)

    @property
    def main_class(self) -> int:
        """The index of the larger class: fraud at an investigation unit."""
        return int(self.row_counts[1] >= self.row_counts[0])

    @cached_property
    def has_quantiles(self) -> bool:
        """False for a profile that fedauc 0.2 stored."""
        return not all(np.isnan(item.values[:, QUANTILES]).all() for item in self.classes)


class PartitionWindow(NamedTuple):
    """Each list is sorted from old to new, as far as the paths show that."""

    changed: list[PartitionProfile]  # No earlier job has used these files.
    accepted: list[PartitionProfile]  # The other files of the source.
    historical: list[PartitionProfile]  # The last changed partition of each recent job.
    replaced: list[PartitionProfile]  # The kinds of partitions that the last job had, if gone.

    @property
    def present(self) -> list[PartitionProfile]:
        return self.accepted + self.changed

    @property
    def baselines(self) -> list[PartitionProfile]:
        return self.historical + self.replaced + self.accepted


class PartitionFinding(NamedTuple):
    message: DataFinding
    profiles: Sequence[PartitionProfile] = ()  # The affected partitions. They stay at the member.


def create_profiles(
    groups: Sequence[Sequence[Partition]], summaries: Sequence[PartitionSummary], spec: FeatureSpec
) -> list[PartitionProfile]:
    if not groups:
        return []
    values = np.stack([summary.values for summary in summaries])
    for index, feature in enumerate(spec.features):
        if isinstance(feature, CategoricalFeature):
            samples: list[Counter[str]] = []
            for summary in summaries:
                samples += summary.category_counts[index] or ()
            shares = np.reshape(measure_unknown_shares(samples, feature), (-1, 2))
            values[:, index, :, UNKNOWN] = shares
    values[..., UNKNOWN] = np.rint(values[..., UNKNOWN] / UNKNOWN_SHARE_STEP) * UNKNOWN_SHARE_STEP
    return [
        PartitionProfile(
            sum_row_counts(group),
            (
                Profile(summary.row_counts[0], part[:, 0]),
                Profile(summary.row_counts[1], part[:, 1]),
            ),
            summary.class_differences,
            summary.legitimate_moments,
            group,
        )
        for group, summary, part in zip(groups, summaries, values, strict=True)
    ]
