"""An instant has one calendar day, that of UTC, whichever type, format and time zone hold it.

A timestamp without a zone has the day that it spells.
"""

import re
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch, convert_to_plain_type
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.features.split import DateOrder

MISSING_DAY = 0

_TIME_NAME = re.compile(r"time(stamp)?(_utc)?$|date$|(^|_)(ts|dt|at|epoch|booked|posted)$")
_MUTABLE_TIME_NAME = re.compile(
    r"updat|modif|export|extract|load|ingest|insert|etl|snapshot|label|last"
)
_YEAR, _MONTH, _DAY = r"(?P<year>\d{4})", r"(?P<month>\d\d?)", r"(?P<day>\d\d?)"
_SHORT_YEAR, _MONTH_NAME = r"(?:20)?(?P<year>\d\d)", r"(?P<month>[A-Za-z]{3})[A-Za-z]*"
# Each pattern, and the format of its joined groups.
_DATE_PATTERNS = {
    rf"{_YEAR}[-/.]{_MONTH}[-/.]{_DAY}": "%Y-%m-%d",
    rf"{_DAY}\.{_MONTH}\.{_YEAR}": "%Y-%m-%d",
    r"(?P<year>20\d\d)(?P<month>\d\d)(?P<day>\d\d)(?:\d{6})?": "%Y-%m-%d",
    rf"{_DAY}[- ]?{_MONTH_NAME}[- ]?{_SHORT_YEAR}": "%y-%b-%d",
    rf"{_MONTH_NAME} {_DAY},? {_SHORT_YEAR}": "%y-%b-%d",
}
_ORDERED_PATTERNS: dict[DateOrder | None, dict[str, str]] = {
    None: {},
    "day_first": {rf"{_DAY}[-/.]{_MONTH}[-/.]{_SHORT_YEAR}": "%y-%m-%d"},
    "month_first": {rf"{_MONTH}[-/.]{_DAY}[-/.]{_SHORT_YEAR}": "%y-%m-%d"},
}
# An offset or else a zone's name follows the time. A name after an offset adds nothing.
_ZONED_TIME = (
    r"[T :](?P<hour>\d\d?)[:.](?P<minute>\d\d)(?:[:.][\d.,]+)? ?(?P<half>[AaPp][Mm])? ?"
    r"(?:(?:GMT|UTC)?(?P<zone_hours>[+-]\d\d):?(?P<zone_minutes>\d\d)?(?:[ \[].*)?"
    r"|\[?(?P<zone_name>[A-Z][A-Za-z_]+/[\w/+-]+)\]?)\s*$"
)
# fedauc 0.5 read only an offset that ends the text.
_OFFSET_TIME = (
    r"[T ](?P<hour>\d\d?):(?P<minute>\d\d)(?::[\d.,]+)? ?(?P<half>)(?P<zone_name>)"
    r"(?P<zone_hours>[+-]\d\d):?(?P<zone_minutes>\d\d)?\s*$"
)
_UNIX_SECONDS_RANGE = 1e9, 4e9  # From 2001 to 2096.
_SECONDS_PER_DAY = 86_400
SERIAL_DAY_RANGE = 34_700, 54_800  # The day numbers of spreadsheets, from 1995 to 2050.
_SERIAL_DAY_OF_1970 = 25_569


def is_named_as_time(column: str) -> bool:
    return bool(_TIME_NAME.search(normalize_column_name(column)))


def is_named_as_mutable(column: str) -> bool:
    """Match `updated_at`, whose value may differ in a row's next export."""
    return bool(_MUTABLE_TIME_NAME.search(normalize_column_name(column)))


def read_days(
    batch: Batch, column: str, order: DateOrder | None = None, reads_zone_names: bool = True
) -> NDArray[np.int32]:
    """Return each row's day since 1970, or `MISSING_DAY` if its cell is not a date.

    Without `reads_zone_names`, a text's only zone is an offset that ends it, as in fedauc 0.5.
    """
    values = convert_to_plain_type(batch.get_column(column))
    if isinstance(values, pa.DictionaryArray):
        values = values.dictionary_decode()
    try:
        if isinstance(values, pa.TimestampArray):
            return _count_days(values.cast(pa.timestamp(values.type.unit)))
        if isinstance(values, pa.Date32Array | pa.Date64Array):
            return _count_days(values)
        texts = values.cast(pa.string())
    except pa.ArrowException:  # The type has no text form.
        return np.full(len(batch), MISSING_DAY, np.int32)
    days = np.full(len(batch), MISSING_DAY, np.int32)
    for pattern, date_format in (_DATE_PATTERNS | _ORDERED_PATTERNS[order]).items():
        rows = np.flatnonzero(days == MISSING_DAY)
        matches = pc.extract_regex(texts.take(rows), rf"^\s*{pattern}(?:\D|$)")
        fields = (pc.struct_field(matches, name) for name in ("year", "month", "day"))
        dates = pc.binary_join_element_wise(*fields, "-")
        days[rows] = _count_days(pc.strptime(dates, date_format, "s", error_is_null=True))
    time_pattern = _ZONED_TIME if reads_zone_names else _OFFSET_TIME
    days += _compute_zone_shifts(texts, days, time_pattern) * (days != MISSING_DAY)
    if len(rows := np.flatnonzero(days == MISSING_DAY)):
        numbers, (low, high) = batch.take_rows(rows).parse_numbers(column)[0], _UNIX_SECONDS_RANGE
        for unit in (1, 1e3, 1e6, 1e9):
            is_time = (low * unit <= numbers) & (numbers < high * unit)
            days[rows[is_time]] = numbers[is_time] // (unit * _SECONDS_PER_DAY)
        is_serial = (SERIAL_DAY_RANGE[0] <= numbers) & (numbers <= SERIAL_DAY_RANGE[1])
        days[rows[is_serial]] = numbers[is_serial] - _SERIAL_DAY_OF_1970
    return days


def _compute_zone_shifts(
    texts: pa.Array, days: NDArray[np.int32], time_pattern: str
) -> NDArray[np.int32]:
    """Return each text's day in UTC minus the day that it spells, which `days` has."""
    shifts, matches = np.zeros(len(texts), np.int32), pc.extract_regex(texts, time_pattern)
    is_zoned, matches = np.asarray(matches.is_valid()), matches.drop_null()
    hour, minute, zone_hours, zone_minutes = (
        np.asarray(pc.utf8_lpad(matches.field(name), 1, "0").cast(pa.float32()))
        for name in ("hour", "minute", "zone_hours", "zone_minutes")
    )
    halves = pc.ascii_lower(matches.field("half"))
    is_am, is_pm = (np.asarray(pc.equal(halves, half)) for half in ("am", "pm"))
    minutes = 60 * np.where(is_am | is_pm, hour % 12 + 12 * is_pm, hour) + minute
    offsets, names = (
        60 * zone_hours + np.copysign(zone_minutes, zone_hours),
        matches.field("zone_name"),
    )
    for name in filter(None, names.unique().to_pylist()):
        rows = np.asarray(pc.equal(names, name))
        seconds = days[is_zoned][rows] * np.int64(_SECONDS_PER_DAY) + 60 * minutes[rows].astype(int)
        with suppress(pa.ArrowInvalid):  # It is no zone's name.
            instants = pc.assume_timezone(
                seconds.astype("M8[s]"), name, ambiguous="earliest", nonexistent="earliest"
            )
            offsets[rows] = (seconds - np.asarray(instants.cast(pa.int64()))) / 60
    shifts[is_zoned] = (minutes - offsets) // (24 * 60)
    return shifts


def _count_days(times: pa.Array) -> NDArray[np.int32]:
    days = times.cast(pa.date32(), safe=False).cast(pa.int32())
    return np.asarray(days.fill_null(MISSING_DAY))
