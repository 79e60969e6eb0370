"""The split finds trained rows with optional or ignored columns, and with `reference`."""

from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.holdout import read_holdout
from fedauc.data.spec import FeatureSettings
from fedauc.errors import FedaucError
from fedauc.training.holdout import encode_table
from fedauc.training.holdout_chunks import Part, decode_part
from tests.data.support import write_parquet
from tests.data.test_lineage import (
    NUMBER_COLUMNS,
    TABLE,
    create_table,
    list_report_rows,
    read_table,
)

REFERENCE_TABLE = pa.concat_tables([create_table(1), TABLE[:750]])


@pytest.mark.parametrize("key", ["optional", "ignore"])
def test_reordering_moves_no_row_if_the_hashed_columns_have_few_values(tmp_path, key):
    path = write_parquet(tmp_path / "first.parquet", TABLE)
    first = read_holdout(path, "label", FeatureSettings(**{key: tuple(NUMBER_COLUMNS)}))
    second = read_table(tmp_path, TABLE, promoted_spec=first.spec)
    reversed_table = TABLE.take(np.arange(len(TABLE))[::-1])
    third = read_table(tmp_path, reversed_table, promoted_spec=second.spec)
    moved_rows = list_report_rows(reversed_table, third) - list_report_rows(TABLE, second)
    assert third.baseline_error or not moved_rows


def test_reference_table_without_a_hashed_column_trains_on_no_report_row(tmp_path):
    path = write_parquet(tmp_path / "reference.parquet", REFERENCE_TABLE)
    spec = read_table(tmp_path, TABLE, reference=path).spec
    write_parquet(path, REFERENCE_TABLE.drop_columns("x11"))
    with suppress(FedaucError):  # A refusal is correct too.
        holdout = read_table(tmp_path, TABLE, ("x11",), reference=path, promoted_spec=spec)
        chunks = list(encode_table(holdout, None).chunks)
        step_rows, report_rows = (
            {row.tobytes() for row in decode_part(chunks, part, holdout.spec.input_width)[0]}
            for part in (Part.STEP, Part.REPORT)
        )
        assert len(step_rows & report_rows) == 0


def test_job_with_an_overlapping_reference_table_can_be_repeated(tmp_path):
    path = write_parquet(tmp_path / "reference.parquet", REFERENCE_TABLE)
    holdout = read_table(tmp_path, TABLE)
    for _ in range(2):
        holdout = read_table(tmp_path, TABLE, reference=path, promoted_spec=holdout.spec)
    assert not holdout.baseline_error
