"""Daily exports with a burst of equal fraud rows, a `reference` table or new timestamp formats."""

from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.errors import DataError
from fedauc.data.holdout import read_holdout
from fedauc.data.spec import FeatureSettings
from fedauc.training.holdout import compute_report_mask, encode_table
from fedauc.training.holdout_chunks import Part, decode_part
from tests.data.support import replace_column, write_parquet
from tests.data.test_lineage import TABLE, create_table, list_report_rows, read_table
from tests.data.test_model_file_lineage import change_rows, create_day, try_count_excluded_rows
from tests.data.test_restarting_ids import create_daily_table


def create_burst_table(seed, burst_row_count=200):
    """One legitimate row and many fraud rows differ only in `x11` and their IDs."""
    table = create_table(seed)
    indexes = np.arange(len(table))
    is_in_burst = indexes < burst_row_count
    result = table.take(np.where(is_in_burst, 0, indexes))
    for column in ("x11", "transaction_id"):
        result = replace_column(result, column, table[column].to_numpy())
    labels = np.where(is_in_burst, indexes > 0, table["label"].to_numpy())
    return replace_column(result, "label", labels)


def read_with_optional_column(directory, table, **arguments):
    path = write_parquet(directory / "holdout.parquet", table)
    return read_holdout(path, "label", FeatureSettings(optional=("x11",)), **arguments)


def concatenate_tables(tables):
    return pa.concat_tables(tables, promote_options="default")


def clear_column(table, column):
    return replace_column(table, column, np.full(len(table), np.nan))


def test_filling_an_optional_column_after_a_burst_moves_no_row(tmp_path):
    old = concatenate_tables([create_burst_table(0), clear_column(create_table(1), "x11")])
    new = concatenate_tables([create_burst_table(0), create_table(1)])
    parent, report_rows = read_with_optional_column(tmp_path, old), None
    with suppress(DataError):
        holdout = read_with_optional_column(tmp_path, new, parent_spec=parent.spec)
        report_rows = list_report_rows(new, holdout)
    assert report_rows == list_report_rows(old, parent)


def test_report_has_half_of_a_window_after_a_burst_has_left_it(tmp_path):
    days = [create_burst_table(day) if day == 2 else create_table(day) for day in range(7)]
    spec = None
    for day in range(6):
        window = concatenate_tables(days[day : day + 2])
        holdout = read_with_optional_column(tmp_path, window, parent_spec=spec)
        spec = holdout.spec
    assert compute_report_mask(holdout, None, False).mean() > 0.45


def test_recurring_payments_in_reference_do_not_halve_later_reports(tmp_path):
    payments = replace_column(create_table(99)[:10], "label", np.zeros(10, bool))
    days = []
    for day in range(7):
        copies = replace_column(payments, "transaction_id", 10**6 + 10 * day + np.arange(10))
        days.append(concatenate_tables([create_table(day), copies]))
    spec = read_table(tmp_path, concatenate_tables(days[:2])).spec
    for day in range(1, 6):
        path = write_parquet(tmp_path / "reference.parquet", days[day - 1])
        window = concatenate_tables(days[day : day + 2])
        holdout = read_table(tmp_path, window, reference=path, parent_spec=spec)
        spec = holdout.spec
    assert compute_report_mask(holdout, None, True).mean() > 0.95


@pytest.mark.parametrize("remove_values", [clear_column, pa.Table.drop_columns])
def test_reference_file_without_ignored_values_trains_on_no_report_row(tmp_path, remove_values):
    table, directory, shared_rows = create_table(0), tmp_path / "reference", set()
    directory.mkdir()
    write_parquet(directory / "1.parquet", create_table(1))
    write_parquet(directory / "2.parquet", table[:750])
    spec = read_table(tmp_path, table, reference=directory).spec
    write_parquet(directory / "2.parquet", remove_values(table[:750], "x11"))
    with suppress(DataError):  # A refusal is correct too.
        holdout = read_table(tmp_path, table, ("x11",), reference=directory, promoted_spec=spec)
        chunks = list(encode_table(holdout, None).chunks)
        step_rows, report_rows = (
            {row.tobytes() for row in decode_part(chunks, part, holdout.spec.input_width)[0]}
            for part in (Part.STEP, Part.REPORT)
        )
        shared_rows = step_rows & report_rows
    assert len(shared_rows) == 0


def format_db2_timestamps(times):
    return np.array([f"{time:%Y-%m-%d-%H.%M.%S.%f}" for time in times.astype(object)])


def delay_every_tenth_timestamp(times):
    return times + np.timedelta64(4000, "s") * (np.arange(len(times)) % 10 == 0)


@pytest.mark.parametrize("convert_times", [format_db2_timestamps, delay_every_tenth_timestamp])
def test_changed_rows_with_random_permanent_ids_are_refused(tmp_path, convert_times):
    table = create_day(0, 0, 1, 10_000)
    table = replace_column(table, "id", np.random.default_rng(0).integers(2**50, size=len(table)))
    spec = read_table(tmp_path, table).spec
    table = replace_column(table, "created_at", convert_times(table["created_at"].to_numpy()))
    assert try_count_excluded_rows(spec, change_rows(table)) is None


def create_nightly_table(day):
    """The timestamps start at 02:00 and advance by about 10 milliseconds per row."""
    table = create_daily_table(day)
    offsets = np.random.default_rng(day).exponential(10_000, len(table)).cumsum().astype("m8[us]")
    start_time = np.datetime64("2026-01-01T02:00") + np.timedelta64(day, "D")
    return replace_column(table, "created_at", start_time + offsets)


def test_new_rows_with_restarting_ids_from_a_nightly_run_are_accepted(tmp_path):
    old, new = map(create_nightly_table, (0, 1))
    assert try_count_excluded_rows(read_table(tmp_path, old).spec, new) == 0


@pytest.mark.parametrize("has_trigger", [False, True])
def test_one_job_with_reference_does_not_halve_later_reports(tmp_path, has_trigger):
    path = write_parquet(tmp_path / "reference.parquet", create_table(77))
    spec = read_table(tmp_path, TABLE).spec
    holdout = read_table(tmp_path, TABLE, ("x11",), promoted_spec=spec)
    for reference in (path if has_trigger else None, None):
        spec = holdout.spec
        holdout = read_table(tmp_path, TABLE, ("x11",), reference=reference, parent_spec=spec)
    assert compute_report_mask(holdout, None, False).mean() > 0.45


@pytest.mark.parametrize("has_trigger", [False, True])
def test_own_table_is_accepted_if_its_copies_in_reference_lack_labels(tmp_path, has_trigger):
    copies = replace_column(TABLE, "label", np.zeros(len(TABLE), bool)) if has_trigger else TABLE
    reference = pa.concat_tables([create_table(77)[:1000], copies.cast(TABLE.schema)])
    path = write_parquet(tmp_path / "reference.parquet", reference)
    promoted = read_table(tmp_path, TABLE).spec
    spec = read_table(tmp_path, TABLE, reference=path, promoted_spec=promoted).spec
    assert try_count_excluded_rows(spec, TABLE) == try_count_excluded_rows(promoted, TABLE)


def test_copies_without_an_ignored_columns_values_match_with_a_positive_fraction(tmp_path):
    spec = read_table(tmp_path, TABLE).spec
    path = write_parquet(tmp_path / "reference.parquet", clear_column(TABLE, "x11"))
    holdout = read_table(
        tmp_path, TABLE, ("x11",), reference=path, reference_fraction=0.5, promoted_spec=spec
    )
    assert np.isin(holdout.reference.row_hashes, holdout.row_hashes).any()
