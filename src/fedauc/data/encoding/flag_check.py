"""Finds -1 in a column of 0 and 1, where it would score as 0.

Access and VBA write true as -1, and other exports write an unknown value so.
"""

import logging

from fedauc.data.batches.batch import Batch
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSpec, NumericFeature, normalize_column_name

logger = logging.getLogger(__name__)

AMBIGUOUS_FLAG_REASON = (
    "the model has learned only 0 and 1 in this column; if -1 means true, export it as 1, and "
    "if it means unknown, as an empty cell"
)


def list_flag_columns(spec: FeatureSpec) -> list[str]:
    """Return the numeric features in which the held-out table has only 0 and 1."""
    statistics = spec.statistics.columns if spec.statistics else {}
    return [
        feature.column
        for feature in spec.features
        if isinstance(feature, NumericFeature)
        and feature.knots == (0, 1)
        and any(feature.outputs)
        and -1 not in feature.levels  # Warm starts up to 0.6.0 added levels.
        and (column := statistics.get(normalize_column_name(feature.column)))
        and column.distinct_count <= 2
    ]


class FlagCheck:
    """Call `report_ambiguous_cells` after a table's last batch."""

    def __init__(self, columns: list[str]) -> None:
        """`columns` is the result of `list_flag_columns`."""
        self._columns = columns
        self._columns_with_one: set[str] = set()
        self._errors: dict[str, DataError] = {}  # Each names its column's first -1.

    def add_batch(self, batch: Batch) -> None:
        for column in self._columns:
            numbers = batch.read_numbers(column)
            if (numbers == 1).any():
                self._columns_with_one.add(column)
            if column not in self._errors and (is_ambiguous := numbers == -1).any():
                index = int(is_ambiguous.argmax())
                self._errors[column] = batch.create_cell_error(AMBIGUOUS_FLAG_REASON, column, index)

    def report_ambiguous_cells(self) -> None:
        """Beside 1, -1 is not the table's spelling of true, so it gives only a warning."""
        for column, error in self._errors.items():
            if column not in self._columns_with_one:
                raise error
            logger.warning("%s; it scores as 0", error)
