"""Consecutive rows of a table, and the conversion of their cells to numbers and text.

- Conversion depends on the cell, not on the file format, so CSV and Parquet give equal results.
- A cell with two readings (`1,234`) is converted only if its file shows the decimal mark.
- Each error names the file, the row and the column.
"""

from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Literal, Self

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedauc.data.errors import DataError
from fedauc.data.features.spellings import (
    FALSE_SPELLINGS,
    MISSING_SPELLINGS,
    TRUE_SPELLINGS,
)

DecimalMark = Literal[".", ","]
ParsedNumbers = tuple[NDArray[np.floating], NDArray[np.bool_] | None]

AMBIGUOUS_NUMBER = r"^[+-]?[1-9]\d{0,2}[.,]\d{3}$"
_PLAIN_NUMBER = r"^[+-]?((\d+\.?\d*|\.\d+)(e[+-]?\d+)?|inf|infinity)$"
POINT_GROUPED_CODE = r"^-?[1-9]\d{0,2}(\.\d{3}){1,2}$"  # An IPv4 address has three points.
_TEXT_TYPES = pa.string(), pa.large_string(), pa.string_view()
_SMALL_DICTIONARY_SIZE = 64
_BOOLEAN_CELLS = ("false", "true", "False", "True", "FALSE", "TRUE")
_GROUP_SEPARATORS = " '\u00a0\u202f\u2019"
# The first `pa.array` call imports pandas if it is installed, which takes 0.5 s. At import time,
# that delays a member's start and not its first job.
_COMMON_MISSING_CELLS = pa.array([*MISSING_SPELLINGS, *map(str.upper, MISSING_SPELLINGS), "None"])
_EMPTY_TEXT = pa.array([""])
# No other text that starts with a letter is a number or a missing value.
_VALID_WORDS = pa.array([*MISSING_SPELLINGS, *TRUE_SPELLINGS, *FALSE_SPELLINGS, "inf", "infinity"])


@dataclass(frozen=True)
class Batch:
    path: str
    cells: pa.RecordBatch | pa.Table  # Columns have the names under which they were requested.
    row_numbers: NDArray[np.int64]  # From 1. In a CSV file, the row that a spreadsheet shows.
    decimal_mark: DecimalMark | None = "."  # None if the file does not show it.
    # CSV and partition columns: their text declares no type, and spaces around it are layout.
    untyped_columns: Collection[str] = ()
    row_paths: NDArray[np.object_] | None = None  # Set if the rows come from several files.
    _parsed_numbers: dict[str, ParsedNumbers] = field(default_factory=dict, init=False)

    def __len__(self) -> int:
        return len(self.row_numbers)

    def take_rows(self, rows: NDArray[np.intp] | slice) -> Self:
        return replace(
            self,
            cells=self.cells[rows] if isinstance(rows, slice) else self.cells.take(rows),
            row_numbers=self.row_numbers[rows],
            row_paths=None if self.row_paths is None else self.row_paths[rows],
        )

    def select_columns(self, columns: Sequence[str]) -> Self:
        return replace(self, cells=self.cells.select(columns))

    def decode_dictionaries(self) -> Self:
        """A dictionary would keep the values of rows that `take_rows` has left out."""
        cells = self.cells
        for index, data_type in enumerate(cells.schema.types):
            if isinstance(data_type, pa.DictionaryType):
                values = cells.column(index).cast(data_type.value_type)
                cells = cells.set_column(index, cells.field(index).with_type(values.type), values)
        return replace(self, cells=cells)

    def round_numbers(self, columns: Collection[str]) -> Self:
        """Replace the cells of `columns` by their `read_numbers`, where that is smaller."""
        if not columns:
            return self
        names, arrays = self.cells.column_names, self.cells.columns
        for index, (name, values) in enumerate(zip(names, arrays, strict=True)):
            is_small = pa.types.is_primitive(values.type) and values.type.bit_width <= 32
            if name in columns and not is_small:
                arrays[index] = pa.array(self.read_numbers(name))
        return replace(self, cells=pa.RecordBatch.from_arrays(arrays, names))

    def convert_numbers(self, columns: Collection[str]) -> Self:
        """Replace the cells of those `columns` that are valid text by float64."""
        cells = self.cells
        for column in self.list_text_columns(columns):
            numbers = pa.array(self.parse_numbers(column)[0], pa.float64())
            cells = cells.set_column(cells.schema.get_field_index(column), column, numbers)
        return replace(self, cells=cells)

    def list_text_columns(self, columns: Collection[str]) -> list[str]:
        """Omit those that a CSV parser has converted."""
        schema = self.cells.schema
        return [name for name in columns if not pa.types.is_float64(schema.field(name).type)]

    def validate_text(self) -> Self:
        """Raise for a string that is not UTF-8, which Arrow's Parquet reader does not check."""
        cells = self.cells
        for index, (column, values) in enumerate(
            zip(cells.column_names, cells.columns, strict=True)
        ):
            if getattr(values.type, "value_type", values.type) in _TEXT_TYPES:
                try:
                    values.validate(full=True)
                except pa.ArrowInvalid:  # A dictionary's invalid value may be another batch's.
                    text = self._cast_to_text(column, self.get_column(column).cast(pa.binary()))
                    cells = cells.set_column(index, column, text)
        return replace(self, cells=cells)

    def get_column(self, column: str) -> pa.Array:
        values = self.cells.column(column)
        return values.combine_chunks() if isinstance(values, pa.ChunkedArray) else values

    def is_text(self, column: str) -> bool:
        data_type = self.cells.column(column).type
        data_type = data_type.value_type if pa.types.is_dictionary(data_type) else data_type
        return not (pa.types.is_primitive(data_type) or pa.types.is_decimal(data_type))

    def read_numbers(self, column: str) -> NDArray[np.float32]:
        """Return the cells rounded to float32, with NaN for a missing value."""
        numbers, is_invalid = self.parse_numbers(column)
        if is_invalid is not None:
            raise self.create_number_error(column, int(is_invalid.argmax()))
        with np.errstate(over="ignore"):
            return numbers.astype(np.float32, copy=False)

    def read_categories(
        self, column: str, keeps_point: Callable[[str], bool] | None = None
    ) -> tuple[list[str], NDArray[np.int32]]:
        """Return `read_dictionary` with Python strings."""
        spellings, indexes = self.read_dictionary(column, keeps_point)
        return spellings.to_pylist(), indexes

    def read_dictionary(
        self, column: str, keeps_point: Callable[[str], bool] | None = None
    ) -> tuple[pa.Array, NDArray[np.int32]]:
        """Return the text of the values and each row's index into it. Missing is empty text.

        `keeps_point` returns whether a cell such as `5.012` is a code that has this point.
        """
        spellings, indexes = self._encode_dictionary(column)
        if column in self.untyped_columns:
            spellings = pc.utf8_trim_whitespace(spellings)
            if self.decimal_mark == ",":  # A spreadsheet writes the code 5012 as `5.012`.
                is_grouped = pc.match_substring_regex(spellings, POINT_GROUPED_CODE)
                digits = pc.replace_substring(spellings, ".", "")
                cells, spellings = spellings, pc.if_else(is_grouped, digits, spellings)
                if keeps_point:
                    pairs = zip(cells.to_pylist(), spellings.to_pylist(), strict=True)
                    texts = [
                        cell if cell == code or keeps_point(cell) else code for cell, code in pairs
                    ]
                    return pa.array(texts, pa.string()), indexes
        return spellings, indexes

    def parse_numbers(self, column: str) -> ParsedNumbers:
        """Return the numbers, and a mask of the invalid cells (NaN) if there are any."""
        if column not in self._parsed_numbers:  # A held-out batch is fitted, encoded and hashed.
            self._parsed_numbers[column] = self._parse_column(column)
        return self._parsed_numbers[column]

    def parse_together(self, columns: Sequence[str]) -> None:
        """Prepare `parse_numbers` of text columns. It has no effect unless all cells are plain.

        A few long calls of Arrow let several threads work, where one call per column does not.
        """
        arrays = list(map(self.get_column, columns))
        if arrays and all(isinstance(values, pa.StringArray) for values in arrays):
            numbers = _parse_plain_numbers(pa.concat_arrays(arrays), self.decimal_mark)
            if numbers is not None:
                for column, part in zip(columns, np.split(numbers, len(columns)), strict=True):
                    self._parsed_numbers[column] = part, None

    def has_plain_numbers(self, column: str) -> bool:
        """Whether `column` is text of only plain numbers and missing values, and no booleans."""
        values = self.get_column(column)
        if not isinstance(values, pa.StringArray):
            return False
        return _parse_plain_numbers(values, self.decimal_mark) is not None

    def _parse_column(self, column: str) -> ParsedNumbers:
        values = convert_to_plain_type(self.get_column(column))
        if isinstance(values, pa.BooleanArray | pa.NullArray) and values.null_count:
            values = values.cast(pa.float32())
        if isinstance(values, pa.FloatingPointArray | pa.IntegerArray | pa.BooleanArray):
            array = values.to_numpy(zero_copy_only=False)
            return array.astype(np.result_type(array, np.float32), copy=False), None
        if pa.types.is_decimal(values.type):
            values = values.cast(pa.string())  # A direct cast is not correctly rounded.
        if pa.types.is_duration(values.type):
            return values.to_numpy(zero_copy_only=False) / np.timedelta64(1, "s"), None
        if pa.types.is_string(values.type):
            plain_numbers = _parse_plain_text(values, self.decimal_mark)
            if plain_numbers is not None:
                return plain_numbers, None
        # The general parser is slow, so it sees each distinct value once.
        spellings, indexes = self._encode_dictionary(column)
        numbers, is_invalid = _parse_text(spellings, self.decimal_mark)
        is_invalid = is_invalid[indexes]
        return numbers[indexes], is_invalid if is_invalid.any() else None

    def create_number_error(self, column: str, index: int, remedy: str = "") -> DataError:
        text = pc.utf8_trim_whitespace(self.get_column(column).slice(index, 1).cast(pa.string()))
        if (
            self.decimal_mark is None
            and pc.match_substring_regex(text, AMBIGUOUS_NUMBER)[0].as_py()
        ):
            reason = (
                "the separator could be a decimal mark or a thousands separator, and no other "
                "number in the file shows which; set csv.decimal_mark"
            )
        else:
            reason = f"expected a number with the decimal mark {self.decimal_mark or '.'!r}"
        return self.create_cell_error(reason + remedy, column, index)

    def _encode_dictionary(self, column: str) -> tuple[pa.Array, NDArray[np.int32]]:
        values = convert_to_plain_type(self.get_column(column))
        if not pa.types.is_dictionary(values.type):
            values = self._cast_to_text(column, values).dictionary_encode()
        spellings, indexes = values.dictionary, values.indices
        if indexes.type != pa.int32() or len(spellings) > max(
            len(indexes) // 2, _SMALL_DICTIONARY_SIZE
        ):
            # A sample of a Parquet row group uses few of the values in the group's dictionary.
            encoded_indexes = indexes.dictionary_encode()
            spellings, indexes = spellings.take(encoded_indexes.dictionary), encoded_indexes.indices
        spellings = self._cast_to_text(column, spellings)
        if indexes.null_count:
            indexes = indexes.fill_null(len(spellings))
            spellings = pa.concat_arrays([spellings, _EMPTY_TEXT])
        return spellings.fill_null("") if spellings.null_count else spellings, indexes.to_numpy()

    def create_cell_error(self, reason: str, column: str, index: int) -> DataError:
        try:
            value = self.get_column(column)[index].as_py()
        except UnicodeDecodeError as error:
            value = error.object
        except (OverflowError, ValueError):  # Python's types hold fewer dates than Arrow's.
            value = self.get_column(column).type
        detail = "the cell is empty" if value is None else f"found {value!r:.80}"
        row = int(self.row_numbers[index])
        path = self.path if self.row_paths is None else self.row_paths[index]
        return DataError(reason, path, row=row, column=column, detail=detail)

    def _cast_to_text(self, column: str, values: pa.Array) -> pa.Array:
        try:
            return values if isinstance(values, pa.StringArray) else values.cast(pa.string())
        except pa.ArrowException as error:
            reason = f"type {values.type} is neither numeric nor UTF-8 text"
            if (index := _find_invalid_text(self.get_column(column))) is not None:
                raise self.create_cell_error("the text is not UTF-8", column, index) from error
            path = self.path if self.row_paths is None or not len(self) else self.row_paths[0]
            raise DataError(reason, path, column=column) from error


def _find_invalid_text(values: pa.Array) -> int | None:
    """Return the index of the first cell of bytes that is not UTF-8."""
    with suppress(pa.ArrowException):  # The type holds no bytes.
        for index, cell in enumerate(convert_to_plain_type(values).cast(pa.binary())):
            try:
                (cell.as_py() or b"").decode()
            except UnicodeDecodeError:
                return index
    return None


def convert_to_plain_type(values: pa.Array) -> pa.Array:
    """Convert the layouts that Arrow's selection and text functions do not all support."""
    if isinstance(values, pa.ExtensionArray):
        return convert_to_plain_type(values.storage)
    if isinstance(values, pa.RunEndEncodedArray):
        return convert_to_plain_type(pc.run_end_decode(values))
    if isinstance(values, pa.DictionaryArray):
        dictionary = convert_to_plain_type(values.dictionary)
        if dictionary.type != values.dictionary.type:
            return pa.DictionaryArray.from_arrays(values.indices, dictionary)
    if isinstance(values, pa.StringViewArray | pa.LargeStringArray):
        return values.cast(pa.string())
    return values.cast(pa.binary()) if isinstance(values, pa.BinaryViewArray) else values


def _parse_text(
    text: pa.Array, decimal_mark: DecimalMark | None
) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
    """Return the numbers and the mask of invalid cells."""
    text = pc.utf8_lower(pc.utf8_trim_whitespace(text))
    is_word = pc.and_not(pc.match_substring_regex(text, "^[a-z]"), pc.is_in(text, _VALID_WORDS))
    numbers, is_invalid = np.full(len(text), np.nan), np.array(is_word)
    if len(rows := np.flatnonzero(~is_invalid)):
        numbers[rows], is_invalid[rows] = _parse_lowercase_text(text.take(rows), decimal_mark)
    return numbers, is_invalid


def _parse_lowercase_text(
    text: pa.Array, decimal_mark: DecimalMark | None
) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
    text = pc.replace_substring(text, "\u2212", "-")
    is_missing = pc.is_in(text, pa.array(MISSING_SPELLINGS))
    # Accounting exports write a negative amount as `(12.50)` or `12.50-`.
    text = pc.replace_substring_regex(text, r"^(?:\((\d.*)\)|(\d.*)-)$", r"-\1\2")
    if decimal_mark is None:
        text = pc.if_else(pc.match_substring_regex(text, AMBIGUOUS_NUMBER), "", text)
    mark, separator = (",", ".") if decimal_mark == "," else (".", ",")
    separators = f"[{separator}{_GROUP_SEPARATORS}]"
    grouped_number = (
        rf"^[+-]?[1-9]\d{{0,2}}({separators}\d{{2,3}})*{separators}\d{{3}}([{mark}]\d*)?$"
    )
    is_grouped = pc.match_substring_regex(text, grouped_number)
    text = pc.if_else(is_grouped, pc.replace_substring_regex(text, separators, ""), text)
    if mark == ",":
        text = pc.replace_substring(pc.replace_substring(text, ".", "!"), ",", ".")
    text = pc.if_else(pc.is_in(text, pa.array(TRUE_SPELLINGS)), "1", text)
    text = pc.if_else(pc.is_in(text, pa.array(FALSE_SPELLINGS)), "0", text)
    is_number = pc.match_substring_regex(text, _PLAIN_NUMBER)
    numbers = pc.if_else(is_number, text, None).cast(pa.float64()).to_numpy(zero_copy_only=False)
    is_invalid = pc.invert(pc.or_(is_number, is_missing)).to_numpy(zero_copy_only=False)
    return numbers, is_invalid


def _parse_plain_text(
    text: pa.Array, decimal_mark: DecimalMark | None
) -> NDArray[np.float64] | None:
    """Return None unless every cell is a plain number or boolean, or missing. Uses no regex."""
    if len(text) and text[0].as_py() in _BOOLEAN_CELLS:
        indexes = pc.index_in(text, pa.array(_BOOLEAN_CELLS))
        if indexes.null_count == text.null_count:
            return np.asarray(pc.bit_wise_and(indexes, 1).cast(pa.float64()))
    return _parse_plain_numbers(text, decimal_mark)


def _parse_plain_numbers(
    text: pa.Array, decimal_mark: DecimalMark | None
) -> NDArray[np.float64] | None:
    if decimal_mark != ".":
        # One pass over the array's buffer is ten times faster than Arrow's per-cell kernels.
        validity, offsets, data = text.buffers()
        characters = np.frombuffer(data or b"", np.uint8)
        if (characters == ord(".")).any():
            return None
        if decimal_mark == ",":
            characters = characters + (characters == ord(",")) * np.uint8(ord(".") - ord(","))
            buffers = [validity, offsets, pa.py_buffer(characters)]
            text = pa.Array.from_buffers(text.type, len(text), buffers, offset=text.offset)
    if (numbers := _cast_to_numbers(text)) is not None:
        return numbers
    is_missing = pc.is_in(text, _COMMON_MISSING_CELLS)
    return _cast_to_numbers(pc.if_else(is_missing, None, text)) if is_missing.true_count else None


def _cast_to_numbers(text: pa.Array) -> NDArray[np.float64] | None:
    try:
        text.slice(0, 16).cast(pa.float64())  # A failing cast is slow: it visits every cell.
        numbers: NDArray[np.float64] = text.cast(pa.float64()).to_numpy(zero_copy_only=False)
    except pa.ArrowInvalid:
        return None
    return numbers
