"""Only one of a job's tables has transaction IDs."""

from contextlib import suppress

import pyarrow as pa
import pytest

from fedauc.data.errors import DataError
from fedauc.data.holdout import read_holdout
from fedauc.data.spec import FeatureSettings
from fedauc.training.holdout import encode_table
from fedauc.training.holdout_chunks import Part, decode_part
from tests.data.support import write_parquet
from tests.data.test_lineage import NUMBER_COLUMNS, TABLE, create_table


def read_with_optional_numbers(directory, table, **arguments):
    path = write_parquet(directory / "holdout.parquet", table)
    return read_holdout(path, "label", FeatureSettings(optional=tuple(NUMBER_COLUMNS)), **arguments)


def collect_rows(holdout, part):
    chunks = list(encode_table(holdout, None).chunks)
    return {row.tobytes() for row in decode_part(chunks, part, holdout.spec.input_width)[0]}


def drop_ids(table):
    return table.drop_columns("transaction_id")


@pytest.mark.parametrize("has_trigger", [False, True])
def test_reference_without_ids_trains_on_no_report_row(tmp_path, has_trigger):
    reference, shared_rows = pa.concat_tables([TABLE, create_table(77)]), set()
    reference = drop_ids(reference) if has_trigger else reference
    path = write_parquet(tmp_path / "reference.parquet", reference)
    with suppress(DataError):  # A refusal is correct too.
        holdout = read_with_optional_numbers(tmp_path, TABLE, reference=path)
        shared_rows = collect_rows(holdout, Part.STEP) & collect_rows(holdout, Part.REPORT)
    assert len(shared_rows) == 0


def test_ids_divide_rows_again_after_a_reference_without_them(tmp_path):
    reference, spec = pa.concat_tables([create_table(77), TABLE]), None
    for table in (drop_ids(create_table(77)), reference):
        path = write_parquet(tmp_path / "reference.parquet", table)
        holdout = read_with_optional_numbers(tmp_path, TABLE, reference=path, parent_spec=spec)
        spec = holdout.spec
    assert len(collect_rows(holdout, Part.STEP) & collect_rows(holdout, Part.REPORT)) == 0
