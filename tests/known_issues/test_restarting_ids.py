"""Tables in card order that share no row. `has_restarting_ids=False` is the control."""

import numpy as np
import pytest

from tests.data.support import replace_column
from tests.data.test_lineage import read_table
from tests.data.test_model_file_lineage import try_count_excluded_rows
from tests.data.test_unchanged_tables import create_card_table

CARDS = np.repeat(np.arange(2000), 5)


def parametrize_restarting_ids(reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.mark.parametrize("has_restarting_ids", [False, pytest.param(True, marks=mark)])


def create_daily_tables(has_restarting_ids, format_id=int):
    tables = []
    for day in range(2):
        numbers = 1 + np.arange(len(CARDS)) + (0 if has_restarting_ids else day * 10**6)
        ids = np.array([format_id(number) for number in numbers])
        tables.append(replace_column(create_card_table(day, CARDS, 5), "id", ids))
    return tables


def split_timestamp(table):
    texts = table["created_at"].to_numpy().astype(str)
    table = table.append_column("transaction_date", [[text[:10] for text in texts]])
    table = table.append_column("transaction_time", [[text[11:19] for text in texts]])
    return table.drop_columns("created_at")


@parametrize_restarting_ids("`_has_new_timestamps` does not allow for recurrence by chance")
def test_version_accepts_new_rows_with_a_time_of_day(tmp_path, has_restarting_ids):
    old, new = map(split_timestamp, create_daily_tables(has_restarting_ids))
    assert try_count_excluded_rows(read_table(tmp_path, old).spec, new) == 0


@parametrize_restarting_ids("`_has_new_timestamps` does not allow for recurrence by chance")
def test_version_accepts_new_rows_of_the_same_period(tmp_path, has_restarting_ids):
    old, new = create_daily_tables(has_restarting_ids)
    new = replace_column(new, "created_at", new["created_at"].to_numpy() - np.timedelta64(1, "D"))
    assert try_count_excluded_rows(read_table(tmp_path, old).spec, new) == 0


@parametrize_restarting_ids("`has_row_numbers` recognizes only the integers 1 to 16")
@pytest.mark.parametrize(
    "format_id", ["TX{:08d}".format, lambda number: 1000 + number], ids=["prefix", "offset"]
)
def test_version_accepts_new_rows_with_formatted_ids(tmp_path, has_restarting_ids, format_id):
    old, new = create_daily_tables(has_restarting_ids, format_id)
    assert try_count_excluded_rows(read_table(tmp_path, old).spec, new) == 0
