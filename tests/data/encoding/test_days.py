from datetime import datetime, timedelta, timezone
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.batches.batch import Batch
from fedauc.data.encoding.days import MISSING_DAY, read_days
from fedauc.data.errors import DataError

SECONDS = np.random.default_rng(0).integers(1_600_000_000, 1_900_000_000, 300)
FORMATS = ["%Y-%m-%d", "%Y-%m-%dT%H:%M:%SZ", "%Y/%m/%d %H:%M", "%d.%m.%Y %H:%M", "%Y%m%d"]
FORMATS += ["%-d %b %Y %H:%M", "%d-%b-%y", "%d%b%Y:%H:%M", "%B %-d, %Y %I:%M %p"]


def read_column(values, **options):
    batch = Batch("table", pa.table({"time": values}), np.arange(len(values)))
    return read_days(batch, "time", **options)


def format_times(pattern, offset_minutes=0):
    zone = timezone(timedelta(minutes=offset_minutes))
    return [datetime.fromtimestamp(value, zone).strftime(pattern) for value in SECONDS.tolist()]


@pytest.mark.parametrize(
    "values",
    [
        SECONDS.astype("M8[s]"),
        SECONDS.astype("M8[s]").astype("M8[D]"),
        pa.array(SECONDS * 10**9, pa.timestamp("ns", "UTC")),
        pa.array(SECONDS, pa.timestamp("s", "+02:00")),
        pa.array(SECONDS * 1000, pa.timestamp("ms", "Asia/Tokyo")),
        format_times("%Y-%m-%dT%H:%M:%S+02:00", 120),
        format_times("%Y-%m-%d %H:%M:%S.%f%z", -210),
        format_times("%d.%m.%Y %H:%M +05:45", 345),
        format_times("%Y-%m-%d %H:%M:%S-08", -480),
        format_times("%Y-%m-%dT%H:%M:%S+09:00[Asia/Tokyo]", 540),
        format_times("%Y-%m-%d %H:%M:%S.000 Asia/Kolkata", 330),
        format_times("%Y-%m-%d %I:%M %p America/Phoenix", -420),
        format_times("%Y-%m-%d %H:%M:%S %z EST", -300),
        format_times("%d-%b-%y %I.%M.%S.000000 %p -05:00", -300),
        format_times("%b %d %Y %H:%M:%S GMT%z (Japan Standard Time)", 540),
        format_times("%Y-%m-%d %H:%M Unknown/Zone"),
        *map(format_times, FORMATS),
        pa.array(format_times("%Y-%m-%d")).dictionary_encode(),
        list(map(int, format_times("%Y%m%d%H%M%S"))),
        SECONDS,
        SECONDS + 0.5,
        (25_569 + SECONDS / 86_400).astype(str),  # A spreadsheet's day numbers.
        (SECONDS * 1000).astype(str),
    ],
)
def test_every_spelling_gives_the_same_day(values):
    assert read_column(values).tolist() == (SECONDS // 86_400).tolist()


@pytest.mark.parametrize("time_zone", ["America/New_York", "Asia/Kathmandu", "Pacific/Auckland"])
@pytest.mark.parametrize(
    "values",
    [
        pa.array(SECONDS * 10**9, pa.timestamp("ns", "UTC")),
        pa.array(SECONDS, pa.timestamp("s", "Asia/Tokyo")),
        *(format_times(f"%Y-%m-%dT%H:%M:%S{end}") for end in ("Z", " UTC", "Z[UTC]", "+00")),
        format_times("%Y-%m-%d %H:%M:%S.%f%z", -210),
        format_times("%Y-%m-%d %H:%M:%S.000 Asia/Kolkata", 330),
        SECONDS + 0.5,
        (SECONDS * 1000).astype(str),
    ],
)
def test_every_instant_has_its_day_in_the_time_zone(values, time_zone):
    dates = [datetime.fromtimestamp(value, ZoneInfo(time_zone)).date() for value in SECONDS]
    days = read_column(values, time_zone=time_zone)
    assert days.astype("M8[D]").tolist() == dates


@pytest.mark.parametrize("values", [SECONDS.astype("M8[s]"), format_times("%Y-%m-%d %H:%M")])
def test_timestamp_without_a_zone_has_the_day_that_it_spells_in_any_time_zone(values):
    assert read_column(values, time_zone="Asia/Tokyo").tolist() == (SECONDS // 86_400).tolist()


def test_unknown_time_zone_is_an_error():
    with pytest.raises(DataError, match="Unknown/Zone"):
        read_column(pa.array(SECONDS, pa.timestamp("s", "UTC")), time_zone="Unknown/Zone")


@pytest.mark.parametrize(
    "values", [[None], ["", "03/04/2026", "2026-13-01", "12:30"], [17], [[1]], [b"\xff"], [True]]
)
def test_other_cells_have_no_day(values):
    assert set(read_column(values)) == {MISSING_DAY}
