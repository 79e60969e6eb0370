"""A bank's labelled table, with each row's score and day, for an adaptation or a model card."""

from collections.abc import Collection, Iterator
from datetime import date, timedelta
from pathlib import Path

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedauc.client.model_file import TrainedModel
from fedauc.client.scoring.evaluated_columns import EvaluatedColumns
from fedauc.client.scoring.member_notes import MemberNotes
from fedauc.client.scoring.scored_rows import merge_ids, score_rows, select_untrained_rows
from fedauc.client.scoring.scorer import Scorer
from fedauc.data.batches.batch import Batch
from fedauc.data.batches.selection import Selection
from fedauc.data.csv.settings import CsvSettings
from fedauc.data.encoding.days import MISSING_DAY
from fedauc.data.encoding.labels import LabelReader
from fedauc.data.errors import DataError
from fedauc.data.splitting.hashed_table import HashedTable
from fedauc.data.splitting.row_hashes import Mask, decode_days
from fedauc.data.splitting.split_rules import find_transaction_days, list_time_columns
from fedauc.data.tables.reading import Dataset, MemoryTable

MIN_NEW_SHARE = 0.25  # Of each class. Fewer new rows would cost more precision than they gain.


class DatedTable:
    """Each mask and array has one entry for each of `rows`, which count an ID once."""

    def __init__(
        self,
        model: TrainedModel,
        table: str | Path | pa.Table,
        allowed_modules: Collection[str],
        label: str | None,
        csv: CsvSettings,
        time_column: str | None,
        amount_column: str | None,
        may_fork: bool,
        notes: MemberNotes | None,
    ) -> None:
        self.label, spec = label or model.label, model.feature_spec
        self._spec, self.scorer = spec, Scorer(model, allowed_modules, may_fork)
        source = table if isinstance(table, pa.Table) else Dataset(table, spec.column_names, csv)
        self._source = source if isinstance(source, Dataset) else MemoryTable(source)
        self.path = source.source if isinstance(source, Dataset) else "table"
        self.column_names = (
            source.list_columns() if isinstance(source, Dataset) else source.column_names
        )
        columns = EvaluatedColumns(spec, amount_column=amount_column)
        rows = score_rows(model, self.scorer, source, csv, self.label, spec.labels, columns, notes)
        (self.rows,) = merge_ids([rows], columns)
        self.all_rows = np.ones_like(self.rows.labels)
        if not all(counts := self.count_rows(self.all_rows)):
            reason = "the table has {:,} fraud and {:,} legitimate rows; both classes are needed"
            raise DataError(reason.format(*counts), self.path)
        # Without a member rule, the split rule says nothing about a member's rows.
        is_reserved = select_untrained_rows([self.rows])[0] if spec.member_rule else None
        self._is_new = ~self.rows.is_noted if is_reserved is None else is_reserved
        self.time_column, self.days = self._read_days(time_column)

    def count_rows(self, mask: Mask) -> tuple[int, int]:
        """Return the counts of fraud and legitimate rows."""
        return int((mask & self.rows.labels).sum()), int((mask & ~self.rows.labels).sum())

    def select_new_rows(self, mask: Mask) -> tuple[Mask, str]:
        """Omit the rows that trained the shared model, if enough remain. Also return a sentence."""
        counts, new_counts = np.array([self.count_rows(x) for x in (mask, mask & self._is_new)])
        if not (count := (counts - new_counts).sum()):
            return mask, "If these rows trained the shared model, its figures are optimistic."
        if (new_counts >= MIN_NEW_SHARE * counts).all():
            return mask & self._is_new, f"{count:,} rows trained the shared model, and are omitted."
        return mask, f"{count:,} of these rows trained the shared model, which favors it."

    def read_batches(self, selection: Selection, mask: Mask) -> Iterator[Batch]:
        """Read the table again. `selection` must have the label."""
        reader = LabelReader(self.label, self._spec.labels)
        indexes, start = self.rows.indexes[mask], 0
        for batch, _ in map(reader.select_rows, self._source.read_batches(selection)):
            rows = indexes[slice(*indexes.searchsorted([start, start + len(batch)]))] - start
            start += len(batch)
            if len(rows):
                yield batch if len(rows) == len(batch) else batch.take_rows(rows)

    def _read_days(self, column: str | None) -> tuple[str | None, NDArray[np.int32]]:
        """Every day is `MISSING_DAY` if no column has the dates of several days."""
        names = [column] if column else list_time_columns(self.column_names, self._spec)
        selection = Selection([self.label, *names], optional_columns=() if column else names)
        batches = list(self.read_batches(selection, self.all_rows))
        table = HashedTable(batches, self.rows.labels, [self.label, *names])
        if (rule := find_transaction_days(table, names)) is not None:
            return rule.time_column, decode_days(table.hash_rows(rule))
        if column:
            reason = "--time-column needs the dates of several days, such as 2026-03-31"
            raise DataError(reason, self.path, column=column)
        return None, np.full(len(self.all_rows), MISSING_DAY, np.int32)


def convert_day(day: int) -> date:
    return date(1970, 1, 1) + timedelta(int(day))
