"""The input and the output of the data checks: partitions under one job's spec, and findings."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.data.column_statistics import UNKNOWN, Profile, Values
from fedauc.data.partition_summary import PartitionSummary
from fedauc.data.partitions import Partition, RowCounts, sum_row_counts
from fedauc.data.profiling import measure_unknown_shares
from fedauc.data.spec import CategoricalFeature, FeatureSpec
from fedauc.protocol.data_report import DataFinding

# The operator chooses the categories, so an exact share of unknown values would answer any count
# query. It is rounded to a multiple of this before any check uses it.
UNKNOWN_SHARE_STEP = 1 / 8

FindingKey = tuple[str, str]  # The kind and the column.
# By class: the size of a shift from the held-out table times its direction, or 0 without a shift.
ShiftSizes = tuple[float, float]


class CheckState(NamedTuple):
    """The results of earlier jobs for a partition's content. A withheld column counts as passed."""

    is_accepted: bool = False  # Whether a job with this label has used it.
    main_class_columns: frozenset[str] = frozenset()  # Those that passed under any label.
    label_columns: frozenset[str] = frozenset()  # Those that passed under this label.
    faults: frozenset[FindingKey] = frozenset()
    inherited_faults: frozenset[str] = frozenset()  # The kinds, of the labels of earlier versions.


@dataclass(frozen=True, eq=False)
class PartitionProfile:
    """Describes one partition, or several that are too small to be checked alone."""

    row_counts: RowCounts
    classes: tuple[Profile, Profile]  # Their columns are the features of the job.
    class_differences: Values  # See `PartitionSummary`.
    # A profile from the history has none of the following.
    legitimate_moments: NDArray[np.float16] | None = None
    partitions: Sequence[Partition] = field(default_factory=list)
    state: CheckState = field(default_factory=CheckState)

    @property
    def main_class(self) -> int:
        """The index of the larger class: fraud at an investigation unit."""
        return int(self.row_counts[1] >= self.row_counts[0])

    def get_passed_columns(self, class_index: int) -> frozenset[str]:
        state = self.state
        return state.main_class_columns if class_index == self.main_class else state.label_columns

    def remove_labels(self) -> "PartitionProfile":
        """Return the profile of the larger class alone, as legitimate rows."""
        main = self.classes[self.main_class]
        classes = Profile(0, np.full_like(main.values, np.nan)), main
        differences = np.zeros_like(self.class_differences)
        return PartitionProfile((0, max(self.row_counts)), classes, differences)


class PartitionWindow(NamedTuple):
    """Each list is sorted from old to new, as far as the paths show that."""

    changed: list[PartitionProfile]  # No earlier job with this label has used these files.
    accepted: list[PartitionProfile]  # The other files of the source.
    historical: list[PartitionProfile]  # The last changed partition of each recent job.
    replaced: list[PartitionProfile]  # The kinds of partitions that recent jobs had, if gone.
    # For the column checks only: of jobs with another label, or before jobs with fewer columns.
    column_baselines: Sequence[PartitionProfile] = ()
    holdout_magnitudes: Sequence[Mapping[str, float]] = ()  # Of each recent job.
    # Of the stored column faults, by the partition's checksum and the fault's key.
    fault_sizes: Mapping[tuple[str, FindingKey], Sequence[ShiftSizes]] = {}

    @property
    def present(self) -> list[PartitionProfile]:
        return self.accepted + self.changed

    @property
    def baselines(self) -> list[PartitionProfile]:
        return list(dict.fromkeys(self.historical + self.replaced + self.accepted))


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
