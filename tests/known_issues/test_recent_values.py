"""See journal/bugs/client/steady-values-look-recent.md."""

import numpy as np
import pytest

from fedauc.client.jobs.recent_values import list_recent_findings
from testing.split_tables import FIRST_DAY, create_window, read_table, set_column


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the newest rows include a full day")
def test_hours_of_three_small_incomplete_days_are_not_recent(tmp_path):
    table = create_window(0, 45, 250)
    hours = (table["event_time"].to_numpy() - FIRST_DAY) // np.timedelta64(1, "h")
    table = set_column(table, "night", np.where(hours % 24 < 7, table["x0"], np.nan))
    is_kept = (hours < 42 * 24) | (hours % 24 < 7)
    assert not list_recent_findings(read_table(tmp_path, table.filter(is_kept)), None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is periodic, as a weekday is")
def test_day_of_the_month_is_measured_in_a_table_of_five_weeks(tmp_path):
    table = create_window(0, 35, 400)
    days = table["event_time"].to_numpy().astype("M8[D]")
    table = set_column(table, "day_of_month", (days - days.astype("M8[M]")).astype(int) + 1)
    assert list_recent_findings(read_table(tmp_path, table), None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="those dates count as usual days")
def test_two_dates_with_most_rows_hide_no_release(tmp_path):
    table = create_window(0, 40, 400)
    days = (table["event_time"].to_numpy() - FIRST_DAY) // np.timedelta64(1, "D")
    times = FIRST_DAY + np.where(days < 30, days % 2, days - 28).astype("timedelta64[D]")
    table = set_column(table, "event_time", times.astype("datetime64[ms]"))
    table = set_column(table, "app", np.where(days >= 36, "v9", "v8"))
    assert list_recent_findings(read_table(tmp_path, table), None)
