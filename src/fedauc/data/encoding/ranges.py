"""Every labelled row of a file that trains is within the job's `features.ranges`."""

import numpy as np
from msgspec.structs import replace

from fedauc.data.batches.batch import Batch
from fedauc.data.features.column_statistics import find_shifts
from fedauc.data.features.spec import MAX_MAGNITUDE, FeatureSpec, Ranges, normalize_column_name


def check_ranges(batch: Batch, ranges: Ranges) -> None:
    """Raise `DataError` for a cell outside its column's range. A missing value is within it."""
    for column, (low, high) in ranges.items():
        numbers = batch.read_numbers(column).clip(-MAX_MAGNITUDE, MAX_MAGNITUDE)
        if (is_outside := (numbers < np.float32(low)) | (numbers > np.float32(high))).any():
            bounds = (np.inf * x if abs(x) == MAX_MAGNITUDE else x for x in (low, high))
            reason = "outside features.ranges [{:.15g}, {:.15g}]".format(*bounds)
            raise batch.create_cell_error(reason, column, int(is_outside.argmax()))


def waive_changed_units(spec: FeatureSpec, promoted: FeatureSpec | None) -> FeatureSpec:
    """Give an unbounded range to each column whose scale differs from the promoted model's table.

    Members take the held-out table's unit as the right one, unless a column has a range. A table
    that has just changed its unit may be wrong, and must not make them all leave out their files.
    """
    if not (promoted and spec.statistics):
        return spec
    shifts = find_shifts(spec.statistics, promoted.statistics)
    keys = {key for (kind, key), shift in shifts.items() if kind == "scale" and shift.is_gross}
    columns = [name for name in spec.column_names if normalize_column_name(name) in keys]
    return replace(
        spec, ranges=dict.fromkeys(columns, (-MAX_MAGNITUDE, MAX_MAGNITUDE)) | spec.ranges
    )
