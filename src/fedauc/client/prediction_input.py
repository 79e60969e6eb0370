"""Reads and encodes the table that a model scores."""

import logging
from collections.abc import Iterator, Sequence
from pathlib import Path

import pyarrow as pa

from fedauc.algorithms.model import FloatArray
from fedauc.data.batch import Batch
from fedauc.data.encoding import Encoder
from fedauc.data.spec import FeatureSpec, NumericFeature, normalize_column_name
from fedauc.data.tables import MemoryTable, Table, open_table

logger = logging.getLogger(__name__)

# More threads were slower; see journal/new-user-check.md.
MAX_THREAD_COUNT = 2


class PredictionInput:
    """Batches hold the feature columns and `kept_columns`."""

    def __init__(
        self, table: str | Path | pa.Table, spec: FeatureSpec, kept_columns: Sequence[str] = ()
    ) -> None:
        self.thread_count = int(min(pa.cpu_count(), MAX_THREAD_COUNT))
        self._spec = spec
        self._kept_columns = kept_columns
        self._encoder = Encoder(spec)
        self._table = MemoryTable(table) if isinstance(table, pa.Table) else self._open_file(table)
        self.path = self._table.path

    def read_batches(self) -> Iterator[Batch]:
        """Log a warning if the batches do not correspond to the file's rows one to one."""
        columns = list(dict.fromkeys([*self._spec.column_names, *self._kept_columns]))
        row_count, last_row = 0, self._table.header_row
        for batch in self._table.read_batches(columns):
            row_count, last_row = row_count + len(batch), int(batch.row_numbers[-1])
            yield batch
        if not row_count:
            logger.warning("%s: the table has no rows", self.path)
        if empty_row_count := last_row - self._table.header_row - row_count:
            logger.warning(
                "%s: no score was written for %d empty rows, so later scores are offset from the "
                "file's rows; --keep-column copies a key to the output",
                *(self.path, empty_row_count),
            )

    def encode_batch(self, batch: Batch) -> FloatArray:
        """Threads may call this concurrently."""
        return self._encoder.encode_batch(batch)

    def _open_file(self, path: str | Path) -> Table:
        kept_keys = set(map(normalize_column_name, self._kept_columns))  # These are copied as text.
        number_columns = [
            feature.column
            for feature in self._spec.features
            if isinstance(feature, NumericFeature)
            and normalize_column_name(feature.column) not in kept_keys
        ]
        return open_table(Path(path), self._spec.column_names, self.thread_count, number_columns)
