"""Decides whether a held-out column is numeric, categorical or not a feature.

The result depends on the column's name and values. The file format matters in one case only: a
Parquet file that stores integers as text declares them to be codes.
"""

import re
from collections import Counter
from collections.abc import Sequence
from functools import cached_property

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch
from fedauc.data.encoding.days import SERIAL_DAY_RANGE
from fedauc.data.errors import DataError
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.features.spellings import MISSING_CATEGORY, MISSING_SPELLINGS, merge_spellings
from fedauc.data.fitting.number_text import are_annotated_numbers

MIN_CATEGORY_ROWS = 5
MAX_CATEGORIES = 384  # Text is categorical if this many values cover half of the rows.
MAX_CODE_COUNT = 32  # A column named like an identifier is a code up to this many values.
_TYPE_REMEDY = "; if the column is not numeric, list it in features.categorical or features.ignore"
_IDENTIFIER_NAME = re.compile(
    r"(^|_)(id|uuid|guid|iban|pan|(account|acct|card|cc|customer|reference)_?(number|num|no))$"
    r"|^(index|unnamed:_\d+)$"
)
# These name a person only if the column is text: `same_address` may be a flag or a count.
_PERSONAL_NAME = re.compile(
    r"(^|_)((first|last|full|given|family|sur|customer|client|user|(card)?holder|payer|payee"
    r"|sender|recipient|beneficiary)_?name|e_?mail|phone(_number)?|street|address|ip|ssn)$"
    r"|^(first|last|name|card|account|customer|client|user|card_?holder)$"
)
_CODE_NAME = re.compile(r"(^|_)(code|mcc)$")
# Businesses and places are not people, so thousands of them may each have a trained weight.
_BUSINESS_NAME = re.compile(
    r"(^|_)(merchant|terminal|store|shop|vendor|acquirer|issuer|atm|branch|bank|product|zip|post"
    r"|postal|sort)_?(id|name|code|number|num|no)$"
    r"|(^|_)(mcc|zip|card_bin)$|^(merchant|terminal|store|shop|vendor|acquirer|issuer)$"
)
_AGGREGATE_NAME = re.compile(
    r"(^|_)(count|cnt|num|n|sum|days|since|per|by|same|distance|distinct|nunique|median|mean|avg"
    r"|average|min|max|std|total)_"
)
_TIME_NAME = re.compile(
    r"(^|_)(timestamp|datetime|date|time|ts|dt|at|epoch|booked|posted|created)(_|$)"
)
_DAY, _MONTH = r"(0?[1-9]|[12]\d|3[01])", r"(0?[1-9]|1[0-2])"
_MONTH_NAME = (
    r"(jan|ene|gen|f[eé][bv]|m[aä]r|mr[tz]|a[pvb]r|ma[yig]|mei|ju[nil]|giu|lug|aug|aoû|ago|se[pt]"
    r"|o[cktu]t|nov|d[eéi][cz])[^\W\d]*"
)
_WEEKDAY = (  # Only before a date: `Mon 09:00` is a category.
    r"((mon|tues?|wed(nes)?|thu(rs?)?|fri|sat(ur)?|sun)(day)?\.?|[^\W\d]+\.?,) +(?!\d\d?:)"
)
_TIME_TEXT = re.compile(
    rf"({_WEEKDAY})?(\d{{4}}[-/.]({_MONTH}|{_MONTH_NAME})[-/.]{_DAY}|0000-00-00"
    rf"|([01]?\d|2[0-4]):[0-5]\d|(19|20)\d\d[01]\d[0-3]\d(?=T\d{{4}})"
    rf"|{_DAY}(?=[^\W\d]{{3}}\d){_MONTH_NAME}(19|20)?\d\d"  # DATE7 and DATE9 of SAS.
    rf"|({_DAY}[-/. ]+({_MONTH}|{_MONTH_NAME})|({_MONTH}|{_MONTH_NAME})[-/. ]+{_DAY},?)"
    r"[-/. ]+(\d\d){1,2})([ T,:+Z_]|[ap]m|$)",
    re.IGNORECASE,
)
_ISO_TIME = rf"\d{{4}}-{_MONTH}-{_DAY}[ T][-+:.\d]*[\dZ]"  # Each such text matches `_TIME_TEXT`.

# The values of a numeric column, or the row count of each category.
ColumnValues = NDArray[np.floating] | Counter[str]


class UnusableColumnError(Exception):
    """The column is ignored. The message is the reason."""


class TableBatches(list[Batch]):
    """All batches of a table. Several passes need each column's categories, which this caches."""

    @cached_property
    def category_counts(self) -> dict[str, Counter[str]]:
        return {}


class Column:
    """One column of all batches, which may come from files of different types."""

    def __init__(self, batches: Sequence[Batch], name: str) -> None:
        self.name = name
        self.batches = batches
        self._numbers: NDArray[np.floating] | None = None
        self._spelling_counts: Counter[str] | None = None
        self._category_counts = batches.category_counts if isinstance(batches, TableBatches) else {}

    @property  # In Python 3.11, `cached_property` would let only one thread parse at a time.
    def numbers(self) -> NDArray[np.floating]:
        """NaN for a cell that is missing or not a number."""
        if self._numbers is None:
            parts = [batch.parse_numbers(self.name)[0] for batch in self.batches]
            self._numbers = np.concatenate(parts)
        return self._numbers

    @property
    def spelling_counts(self) -> Counter[str]:
        if self._spelling_counts is None:
            self._spelling_counts = _count_spellings(self.batches, self.name)
        return self._spelling_counts

    @property
    def merged_counts(self) -> Counter[str]:
        """The result of `merge_spellings`. The caller must not modify it."""
        if self.name not in self._category_counts:
            self._category_counts[self.name] = merge_spellings(self.spelling_counts)
        return self._category_counts[self.name]

    def count_categories(self) -> Counter[str]:
        counts = self.merged_counts
        if len(counts) < 2:
            raise UnusableColumnError("no values" if MISSING_CATEGORY in counts else "constant")
        return counts

    def count_text_cells(self) -> int:
        masks = (batch.parse_numbers(self.name)[1] for batch in self.batches)
        return sum(int(mask.sum()) for mask in masks if mask is not None)

    def count_distinct_numbers(self) -> int:
        return len(np.unique(self.numbers[~np.isnan(self.numbers)]))

    def require_numbers(self, remedy: str = "") -> NDArray[np.floating]:
        for batch in self.batches:
            if (is_invalid := batch.parse_numbers(self.name)[1]) is not None:
                raise batch.create_number_error(self.name, int(is_invalid.argmax()), remedy)
        return self.numbers


def _count_spellings(batches: Sequence[Batch], column: str) -> Counter[str]:
    """The texts are in the order of their first occurrence in the batches' dictionaries."""
    texts, counts = [], [np.empty(0, np.intp)]
    for batch in batches:
        spellings, indexes = batch.read_dictionary(column)
        texts.append(spellings.cast(pa.large_string()))
        counts.append(np.bincount(indexes, minlength=len(spellings)))
    encoded = pa.chunked_array(texts, pa.large_string()).combine_chunks().dictionary_encode()
    totals = np.bincount(encoded.indices.to_numpy(), np.concatenate(counts)).astype(np.intp)
    rows = np.flatnonzero(totals)
    pairs = zip(encoded.dictionary.take(rows).to_pylist(), totals[rows].tolist(), strict=True)
    return Counter(dict(pairs))


def is_named_as_code(column: str) -> bool:
    """Return whether the name alone shows that the column holds no quantities."""
    name = _split_words(column)
    return bool(_IDENTIFIER_NAME.search(name)) or _is_code_name(name)


def is_named_as_business(column: str) -> bool:
    return bool(_BUSINESS_NAME.search(_split_words(column)))


def may_be_quantity(column: Column) -> bool:
    """Return whether only its Parquet type, or the name of many integers, makes them codes."""
    if column.count_text_cells() or (value_count := column.count_distinct_numbers()) <= 2:
        return False
    if is_named_as_code(column.name):
        return value_count > MAX_CODE_COUNT
    return not any(re.fullmatch(r"0\d+", text.strip()) for text in column.spelling_counts)


def infer_column(column: Column) -> ColumnValues:
    for data_type in {batch.get_column(column.name).type for batch in column.batches}:
        if pa.types.is_temporal(data_type) and not pa.types.is_duration(data_type):
            raise UnusableColumnError("timestamp")
    name = _split_words(column.name)
    try:
        present = column.numbers[~np.isnan(column.numbers)]
    except DataError as error:
        reason = "identifier" if _IDENTIFIER_NAME.search(name) else "neither numbers nor text"
        raise UnusableColumnError(reason) from error
    text_count = column.count_text_cells()
    is_integer = bool(np.all(present == np.round(present)))
    is_discrete = is_integer or text_count > len(present)
    is_code = (
        _is_code_name(name)
        and is_discrete
        and (text_count or (present.clip(0, 1) != present).any())
    )
    if is_code and _BUSINESS_NAME.search(name):
        return column.count_categories()
    is_personal = _PERSONAL_NAME.search(name) and text_count > len(present)
    is_aggregate = _AGGREGATE_NAME.search(name) and not text_count
    if is_personal or (_IDENTIFIER_NAME.search(name) and is_discrete and not is_aggregate):
        return _infer_identifier_column(column)
    if is_code:
        return _require_concentration(column.count_categories())
    is_time = (
        len(present) and _TIME_NAME.search(name) and _is_date_range(present.min(), present.max())
    )
    if text_count > len(present) and not name.endswith("version") and _has_iso_times(column):
        raise UnusableColumnError("timestamp")  # `_infer_text_column` would count them first.
    if text_count:
        # A few bad cells in a numeric column are an error, not a reason to make it categorical.
        if len(present) > text_count and (not is_integer or len(np.unique(present)) > 128):
            column.require_numbers(_TYPE_REMEDY)
        if not is_time and are_annotated_numbers(column.spelling_counts):
            remedy = "; write numbers without units, and a missing value as an empty cell"
            column.require_numbers(remedy + _TYPE_REMEDY)
        return _infer_text_column(column, name)
    if is_time:
        raise UnusableColumnError("timestamp")
    if len(present) and is_integer:
        if len(present) >= 100 and (_is_serial_number(present) or present.min() >= 1e9):
            raise UnusableColumnError("identifier or timestamp")
        if _is_spelled_as_code(column, present):
            return column.count_categories()
    return column.numbers


def _split_words(column: str) -> str:
    return normalize_column_name(re.sub(r"(?<=[a-z])(?=[A-Z])", "_", column))


def _is_code_name(name: str) -> bool:
    """Match `mcc`, but not `count_same_mcc`."""
    return bool(
        _CODE_NAME.search(name) or _BUSINESS_NAME.search(name)
    ) and not _AGGREGATE_NAME.search(name)


def _is_date_range(minimum: float, maximum: float) -> bool:
    """Match YYYYMMDD, Unix time, and the day numbers of spreadsheets."""
    return minimum >= 19_000_101 or SERIAL_DAY_RANGE[0] <= minimum <= maximum <= SERIAL_DAY_RANGE[1]


def _is_serial_number(values: NDArray[np.floating]) -> bool:
    """In a partitioned table, a serial number increases within each file only."""
    return bool(np.mean(values[1:] > values[:-1]) >= 0.75) and len(np.unique(values)) == len(values)


def _has_many_spellings(column: Column) -> bool:
    """Only the first batch counts."""
    spellings, indexes = column.batches[0].read_dictionary(column.name)
    return len(spellings.take(np.flatnonzero(np.bincount(indexes))).unique()) > MAX_CATEGORIES


def _has_iso_times(column: Column) -> bool:
    """Return whether the column has many values, and all match `_ISO_TIME` or are empty."""
    dictionaries = (batch.read_dictionary(column.name)[0] for batch in column.batches)
    return _has_many_spellings(column) and not any(
        pc.match_substring_regex(texts, f"^({_ISO_TIME})?$").false_count for texts in dictionaries
    )


def _infer_identifier_column(column: Column) -> Counter[str]:
    if not _has_many_spellings(column):  # Counting a million values is slow.
        counts = column.count_categories()
        if len(counts) <= min(MAX_CODE_COUNT, counts.total() / MIN_CATEGORY_ROWS):
            return counts
    raise UnusableColumnError("identifier")


def _is_spelled_as_code(column: Column, present: NDArray[np.floating]) -> bool:
    """Return whether cells that all parse as integers are categories nevertheless."""
    text_batches = [batch for batch in column.batches if batch.is_text(column.name)]
    if not text_batches:
        return False
    value_count = len(np.unique(present))
    values = {value.strip().lower() for value in column.spelling_counts} - set(MISSING_SPELLINGS)
    if words := [value for value in values if value.isalpha()]:
        # `F` and `N` in one column are not both false, but `false` and `no` are.
        # `Y` beside `1` and `2` is not true.
        is_boolean = bool((present.clip(0, 1) == present).all())
        return sum(len(word) == 1 for word in words) > (value_count if is_boolean else 0)
    is_declared = any(column.name not in batch.untyped_columns for batch in text_batches)
    is_padded = any(re.fullmatch(r"0\d+", value) for value in values)
    is_code = (is_declared or is_padded) and value_count > 2
    return is_code and _is_concentrated(column.count_categories())


def _infer_text_column(column: Column, name: str) -> Counter[str]:
    counts = column.count_categories()
    values = [value for value, _ in counts.most_common(20) if value != MISSING_CATEGORY]
    other_values = [value for value in values if not _TIME_TEXT.match(value)]
    # Some sort codes and version numbers are valid dates, but not all of a column's are.
    has_invalid_date = any(re.fullmatch(r"\d+([-/. ]\d+){2}", value) for value in other_values)
    is_code = (has_invalid_date and not _TIME_NAME.search(name)) or name.endswith("version")
    if 2 * len(other_values) < len(values) and not is_code:
        raise UnusableColumnError("timestamp")
    # Ignoring amounts like `$12.50` or `1,234` as free text would silently lose a feature.
    pattern = r"[-+(]?[$€£¥]? ?-?\d+([.,' ]\d{3})*[.,]\d+ ?([$€£¥%]|[A-Z]{3})?\)?|[$€£¥]\d+|\d+ ?%"
    is_amount = all(re.fullmatch(pattern, value) and value.count(".") < 3 for value in values)
    if is_amount and (len(counts) > 128 or not _is_concentrated(counts)):
        column.require_numbers(_TYPE_REMEDY)
    return _require_concentration(counts)


def _require_concentration(counts: Counter[str]) -> Counter[str]:
    if _is_concentrated(counts):
        return counts
    raise UnusableColumnError("identifier or free text")


def _is_concentrated(counts: Counter[str]) -> bool:
    """Return whether the most frequent categories cover half of the non-missing rows."""
    row_counts = [count for value, count in counts.most_common() if value != MISSING_CATEGORY]
    kept = [count for count in row_counts[:MAX_CATEGORIES] if count >= MIN_CATEGORY_ROWS]
    return 2 * sum(kept) >= sum(row_counts)
