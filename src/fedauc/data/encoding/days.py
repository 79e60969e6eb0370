"""An instant has one calendar day, that in `time_zone`, whichever type, format and zone hold it.

A timestamp without a zone has the day that it spells.
"""

import re
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch, convert_to_plain_type
from fedauc.data.errors import DataError
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.features.split import DateOrder

MISSING_DAY, UTC_ZONE = 0, "UTC"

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
_ZONE_NAME = r"(?P<zone_name>[A-Z][A-Za-z_]+/[\w/+-]+)"
# An offset or else a zone's name follows the time. A name after an offset adds nothing.
_ZONED_TIME = (
    r"[T :](?P<hour>\d\d?)[:.](?P<minute>\d\d)(?:[:.][\d.,]+)? ?(?P<half>[AaPp][Mm])? ?"
    r"(?:(?:GMT|UTC)?(?P<zone_hours>[+-]\d\d):?(?P<zone_minutes>\d\d)?(?:[ \[].*)?"
    rf"|\[?{_ZONE_NAME}\]?|(?:Z|UTC|GMT)(?:\[.*)?)\s*$"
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
    batch: Batch, column: str, order: DateOrder | None = None, time_zone: str | None = UTC_ZONE
) -> NDArray[np.int32]:
    """Return each row's day since 1970, or `MISSING_DAY` if its cell is not a date.

    With `time_zone=None`, days are those of UTC, and a text's only zone is an offset that ends it,
    as in fedauc 0.5.
    """
    values = _get_plain_values(batch, column)
    try:
        if isinstance(values, pa.TimestampArray):
            return _count_local_days(values, time_zone if values.type.tz else None)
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
    _convert_zoned_days(texts, days, time_zone)
    if len(rows := np.flatnonzero(days == MISSING_DAY)):
        numbers, (low, high) = batch.take_rows(rows).parse_numbers(column)[0], _UNIX_SECONDS_RANGE
        for unit in (1, 1e3, 1e6, 1e9):
            is_time = (low * unit <= numbers) & (numbers < high * unit)
            instants = pa.array((numbers[is_time] // unit).astype(np.int64).astype("M8[s]"))
            days[rows[is_time]] = _count_local_days(instants, time_zone)
        is_serial = (SERIAL_DAY_RANGE[0] <= numbers) & (numbers <= SERIAL_DAY_RANGE[1])
        days[rows[is_serial]] = numbers[is_serial] - _SERIAL_DAY_OF_1970
    return days


def find_zone_name(batch: Batch, column: str) -> str | None:
    """Return the first known zone, such as `America/New_York`, that ends one of the texts."""
    with suppress(pa.ArrowException):  # The type has no text form.
        texts = _get_plain_values(batch, column).cast(pa.string())
        matches = pc.extract_regex(texts, rf"{_ZONE_NAME}\]?\s*$").drop_null()
        for name in matches.field("zone_name").unique().to_pylist():
            with suppress(DataError):
                _count_local_days(pa.array([0], pa.timestamp("s")), name)
                return str(name)
    return None


def _get_plain_values(batch: Batch, column: str) -> pa.Array:
    values = convert_to_plain_type(batch.get_column(column))
    return values.dictionary_decode() if isinstance(values, pa.DictionaryArray) else values


def _convert_zoned_days(texts: pa.Array, days: NDArray[np.int32], time_zone: str | None) -> None:
    """Replace in `days` the day that each text with a zone spells by its day in `time_zone`."""
    matches = pc.extract_regex(texts, _ZONED_TIME if time_zone else _OFFSET_TIME)
    is_zoned = np.asarray(matches.is_valid()) & (days != MISSING_DAY)
    matches = matches.filter(is_zoned)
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
    local_seconds = days[is_zoned] * np.int64(_SECONDS_PER_DAY) + 60 * minutes.astype(int)
    for name in filter(None, names.unique().to_pylist()):
        rows = np.asarray(pc.equal(names, name))
        seconds = local_seconds[rows]
        with suppress(pa.ArrowInvalid):  # It is no zone's name.
            instants = pc.assume_timezone(
                seconds.astype("M8[s]"), name, ambiguous="earliest", nonexistent="earliest"
            )
            offsets[rows] = (seconds - np.asarray(instants.cast(pa.int64()))) / 60
    instants = pa.array((local_seconds - 60 * offsets.astype(int)).astype("M8[s]"))
    days[is_zoned] = _count_local_days(instants, time_zone)


def _count_local_days(instants: pa.TimestampArray, time_zone: str | None) -> NDArray[np.int32]:
    """`instants` without a zone are in UTC."""
    unit = instants.type.unit
    if time_zone in (None, UTC_ZONE):  # That needs no time zone database.
        return _count_days(instants.cast(pa.timestamp(unit)))
    try:
        return _count_days(pc.local_timestamp(instants.cast(pa.timestamp(unit, time_zone))))
    except pa.ArrowInvalid as error:
        raise DataError(
            f"the job's days are those of the time zone {time_zone!r}, which this machine does not "
            "know; install the system's tzdata package"
        ) from error


def _count_days(times: pa.Array) -> NDArray[np.int32]:
    days = times.cast(pa.date32(), safe=False).cast(pa.int32())
    return np.asarray(days.fill_null(MISSING_DAY))
