"""A job publishes no cell of a valid data row as a column name.

The header holds the label column's name. A data row can do so only if that name is also a label, as
`fraud` can be. Then the job file or an earlier model must confirm the header.
"""

from collections.abc import Collection, Sequence

from fedauc.data.batches.batch import Batch
from fedauc.data.encoding.labels import list_label_spellings
from fedauc.data.errors import DataError
from fedauc.data.features.spec import LabelValues, normalize_column_name
from fedauc.data.features.spellings import compute_key
from fedauc.data.tables.reading import CsvTable, Dataset


def confirm_header(
    dataset: Dataset,
    batches: Sequence[Batch],
    label: str,
    label_values: LabelValues,
    known_columns: Collection[str],
) -> None:
    """`known_columns` come from the job file and from earlier models."""
    if dataset.csv.header_row:
        return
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
    reason = (
        "the CSV header cannot be told from a data row, because the label column's name is also a "
        f"label; add the header if it is missing, or else set csv.header_row = {table.header_row}"
    )
    raise DataError(reason, table.path, row=table.header_row, column=label)
