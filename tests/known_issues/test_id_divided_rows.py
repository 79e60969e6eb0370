"""See journal/split-moves-with-ids.md and journal/reference-job-changes-lineage.md."""

from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.errors import DataError
from fedauc.training.holdout import compute_report_mask
from fedauc.training.holdout_chunks import Part
from tests.data.support import replace_column, write_parquet
from tests.data.test_lineage import TABLE, create_table, read_table
from tests.data.test_model_file_lineage import try_count_excluded_rows
from tests.data.test_reference_ids import collect_rows, drop_ids, read_with_optional_numbers
from tests.data.test_unchanged_tables import create_card_table

EXPECTED_FAILURE = pytest.mark.xfail(strict=True, raises=AssertionError)
parametrize_trigger = pytest.mark.parametrize(
    "has_trigger", [False, pytest.param(True, marks=EXPECTED_FAILURE)]
)


def append_duplicates(table):
    return pa.concat_tables([table, table[: len(table) // 5]])


@parametrize_trigger
@pytest.mark.parametrize("change_table", [drop_ids, append_duplicates])
def test_warm_start_measures_no_trained_frequent_row(tmp_path, change_table, has_trigger):
    parent, measured_count = read_with_optional_numbers(tmp_path, TABLE), 0
    is_trained = ~compute_report_mask(parent, None, False)
    table = change_table(TABLE) if has_trigger else TABLE
    with suppress(DataError):  # A refusal is correct too.
        holdout = read_with_optional_numbers(tmp_path, table, parent_spec=parent.spec)
        measured_count = compute_report_mask(holdout, None, False)[: len(TABLE)][is_trained].sum()
    assert measured_count == 0


@parametrize_trigger
def test_one_job_with_reference_does_not_halve_later_reports(tmp_path, has_trigger):
    path = write_parquet(tmp_path / "reference.parquet", create_table(77))
    spec = read_table(tmp_path, TABLE).spec
    holdout = read_table(tmp_path, TABLE, ("x11",), promoted_spec=spec)
    for reference in (path if has_trigger else None, None):
        spec = holdout.spec
        holdout = read_table(tmp_path, TABLE, ("x11",), reference=reference, parent_spec=spec)
    assert compute_report_mask(holdout, None, False).mean() > 0.45


@parametrize_trigger
def test_own_table_is_accepted_if_its_copies_in_reference_lack_labels(tmp_path, has_trigger):
    copies = replace_column(TABLE, "label", np.zeros(len(TABLE), bool)) if has_trigger else TABLE
    reference = pa.concat_tables([create_table(77)[:1000], copies.cast(TABLE.schema)])
    path = write_parquet(tmp_path / "reference.parquet", reference)
    promoted = read_table(tmp_path, TABLE).spec
    spec = read_table(tmp_path, TABLE, reference=path, promoted_spec=promoted).spec
    assert try_count_excluded_rows(spec, TABLE) == try_count_excluded_rows(promoted, TABLE)


@parametrize_trigger
def test_longer_reference_trains_on_no_report_row(tmp_path, has_trigger):
    """The trigger: patterns have over 32 rows only in `reference`."""
    table = pa.concat_tables([TABLE, create_table(77)])
    regions = np.arange(len(table)) % (30 if has_trigger else 2)
    table = table.append_column("region", pa.array([f"region {index}" for index in regions]))
    path, shared_rows = write_parquet(tmp_path / "reference.parquet", table), set()
    with suppress(DataError):  # A refusal is correct too.
        holdout = read_with_optional_numbers(tmp_path, table[: len(TABLE)], reference=path)
        shared_rows = collect_rows(holdout, Part.STEP) & collect_rows(holdout, Part.REPORT)
    assert len(shared_rows) == 0


@parametrize_trigger
def test_new_rows_are_accepted_if_restarting_ids_have_a_gap(tmp_path, has_trigger):
    cards = np.repeat(np.arange(2000), 5)
    ids = np.array([f"TX{index + 1:05}" for index in range(len(cards))])
    old, new = (replace_column(create_card_table(day, cards, 5), "id", ids) for day in (0, 1))
    new = new.filter(ids != "TX00009") if has_trigger else new
    assert try_count_excluded_rows(read_table(tmp_path, old).spec, new) == 0
