"""Tells a corrected excess of fraud labels from an attack that has lost its labels.

Wrong labels that follow a column remove a range of it from the legitimate rows, and the correction
restores that range. An attack leaves those rows as usual. See journal/excess-of-fraud-labels.md.
"""

import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedauc.data.column_statistics import MIN_STANDARD_ERRORS, MISSING, QUANTILES
from fedauc.member.baselines import Baselines
from fedauc.member.partition_profiles import PartitionProfile, PartitionWindow


def list_corrected_paths(window: PartitionWindow, baselines: Baselines) -> Iterator[str]:
    """Yield the files whose legitimate rows became like the baselines' as they lost labels."""
    replaced = {checksum: profile for profile, (checksum, _) in baselines.replaced.items()}
    for new in window.changed:
        record = baselines.get_previous_record(new.partitions[0])
        old = replaced.get(record.checksum) if record else None
        if old is None or not old.main_class or new.row_counts[0] >= old.row_counts[0]:
            continue
        variance = sum(0.25 / max(item.classes[1].row_count, 1) for item in (old, new))
        min_decrease = MIN_STANDARD_ERRORS * math.sqrt(variance)
        if old.row_counts[0] < min_decrease * sum(old.row_counts):
            continue  # The relabelled rows cannot change a distance by more than their share.
        others = [item for item in window.baselines if item is not old and item.main_class]
        if not others:
            continue
        decreases = _measure_distances(old, others) - _measure_distances(new, others)
        present_shares = 1 - old.classes[1].values[:, MISSING]
        if (decreases * present_shares >= min_decrease).any():
            yield new.partitions[0].path


def _measure_distances(
    profile: PartitionProfile, others: list[PartitionProfile]
) -> NDArray[np.float64]:
    """Return each column's median Kolmogorov-Smirnov distance between the legitimate rows."""
    first, distances = profile.classes[1].values[:, QUANTILES, None], []
    for other in others:
        second = other.classes[1].values[:, QUANTILES, None]
        points = np.hstack([first, second]).swapaxes(1, 2)
        differences = (first <= points).mean(axis=1) - (second <= points).mean(axis=1)
        distances.append(np.abs(differences).max(axis=1))
    return np.asarray(np.median(distances, axis=0))
