"""Confirms the header of a held-out CSV table, whose names a job publishes.

`csv_header.py` selects the likeliest row, which must hold the label's name above valid labels. A
data row can do so only if that name is also a label, as `fraud` can be. Then the header needs
evidence that no valid data row can give.
"""

import re
from collections.abc import Collection, Sequence

import numpy as np

from fedauc.data.batch import Batch
from fedauc.data.errors import DataError
from fedauc.data.inference import Column
from fedauc.data.labels import list_label_spellings
from fedauc.data.spec import LabelValues, normalize_column_name
from fedauc.data.spellings import FALSE_SPELLINGS, MISSING_SPELLINGS, TRUE_SPELLINGS, compute_key
from fedauc.data.tables import CsvTable, Dataset

_WORD = re.compile(r"[^\W\d](?!.*\d[.,]\d).*", re.DOTALL)  # `EUR 12.50` is an amount.
_NUMERIC_WORDS = {*MISSING_SPELLINGS, *TRUE_SPELLINGS, *FALSE_SPELLINGS, "inf", "infinity"}


def confirm_header(
    dataset: Dataset,
    batches: Sequence[Batch],
    label: str,
    label_values: LabelValues,
    known_columns: Collection[str],
) -> None:
    """`known_columns` come from the job file and from earlier models."""
    if not all(isinstance(table, CsvTable) for table in dataset.tables):
        return  # A Parquet schema confirms the names, because all files must have the same ones.
    table, label_key = dataset.tables[0], normalize_column_name(label)
    names = {normalize_column_name(name): name for name in table.column_names}
    listed_values = *label_values.positive, *label_values.negative, *label_values.skip
    value_keys = {compute_key(str(value)) for value in listed_values}
    value_keys.update(*(list_label_spellings(batch, label) for batch in batches))
    # If a directory gives the label, the other class has a second file with the same header.
    if label_key not in names or compute_key(names.pop(label_key)) not in value_keys:
        return
    if not names.keys().isdisjoint(map(normalize_column_name, known_columns)):
        return
    columns = (Column(batches, name) for name in names.values() if _is_word(name))
    if not any(map(_has_decimals, columns)):
        reason = (
            "the CSV header cannot be told from a data row, because the label column's name is "
            "also a label; add the header if it is missing, or else name another of its columns "
            "in the job file, under features.numeric, categorical or ignore"
        )
        raise DataError(reason, table.path, row=table.header_row, column=label)


def _is_word(cell: str) -> bool:
    return bool(_WORD.fullmatch(cell)) and cell.lower() not in _NUMERIC_WORDS


def _has_decimals(column: Column) -> bool:
    """Return whether a word in `column` would be an error."""
    return not column.count_text_cells() and bool((np.nan_to_num(column.numbers) % 1).any())
