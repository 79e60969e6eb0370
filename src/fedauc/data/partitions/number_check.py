"""An invalid number leaves its file out, whether or not its row is sampled."""

from collections.abc import Collection, Iterator
from itertools import chain, islice

from fedauc.data.batches.batch import Batch
from fedauc.data.batches.selection import Selection
from fedauc.data.errors import DataError
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.tables.reading import Table
from fedauc.data.threads import COLUMN_THREAD_COUNT, map_on_threads

_FIRST_ROW_COUNT = 16  # These show most columns of categories, whose parsing is slow.


class NumberCheck:
    def __init__(
        self, table: Table, selection: Selection, read_columns: Collection[str], is_strict: bool
    ) -> None:
        """The batches have `read_columns`. Unless `is_strict`, the number columns are a guess."""
        columns = [name for name in selection.columns if name not in selection.withheld_columns]
        self._typed_columns = set(filter(table.has_number_type, columns))
        text_columns = (
            set(selection.number_columns).intersection(read_columns) - self._typed_columns
        )
        self._text_columns = [name for name in columns if name in text_columns]
        self._is_strict = is_strict

    def parse_ahead(self, batches: Iterator[Batch]) -> Iterator[Batch]:
        """Yield `batches`, whose numbers threads have parsed for `add_batch`."""

        def parse_columns(batch: Batch) -> None:
            batch.parse_together(plain_columns)
            for column in batch.list_text_columns(self._text_columns):
                _has_numbers(batch, column)

        yield from islice(batches, 1)  # It is all of a small file.
        if not self._text_columns or (second := next(batches, None)) is None:
            yield from batches
            return
        plain_columns = list(filter(second.has_plain_numbers, self._text_columns))
        batches = chain([second], batches)
        for batch, _ in map_on_threads(parse_columns, batches, COLUMN_THREAD_COUNT):
            yield batch

    def add_batch(self, batch: Batch) -> None:
        if self._is_strict:
            for column in batch.list_text_columns(self._text_columns):
                if (is_invalid := batch.parse_numbers(column)[1]) is not None:
                    raise batch.create_number_error(column, int(is_invalid.argmax()))
        elif self._text_columns:
            for rows in batch.take_rows(slice(_FIRST_ROW_COUNT)), batch:
                self._text_columns = [c for c in self._text_columns if _has_numbers(rows, c)]

    def list_valid_keys(self) -> frozenset[str]:
        return frozenset(map(normalize_column_name, [*self._typed_columns, *self._text_columns]))


def _has_numbers(batch: Batch, column: str) -> bool:
    try:
        return batch.parse_numbers(column)[1] is None
    except DataError:  # The type is neither numeric nor text.
        return False
