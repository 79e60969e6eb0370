"""See journal/bugs/client/steady-values-look-recent.md."""

import pytest

from fedauc.client.jobs.recent_values import list_recent_findings
from testing.split_tables import create_window, read_table, set_column


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is periodic, as a weekday is")
def test_day_of_the_month_is_measured_in_a_table_of_five_weeks(tmp_path):
    table = create_window(0, 35, 400)
    days = table["event_time"].to_numpy().astype("M8[D]")
    table = set_column(table, "day_of_month", (days - days.astype("M8[M]")).astype(int) + 1)
    assert list_recent_findings(read_table(tmp_path, table), None)
