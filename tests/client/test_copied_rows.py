"""A held-out table of repeated rows is at fault, even without a promoted model."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.client.job_check import check_job
from fedauc.protocol.job import JobSpec


@pytest.mark.parametrize(
    ("value_counts", "copy_count", "has_fault"),
    [
        ((10**6, 10**6, 3), 1, False),
        ((10**6, 10**6, 3), 2, True),
        ((10**6, 10**6, 3), 3, True),
        ((10**6, 10**6, 3), 4, True),
        ((10**6, 10**6, 3), 10, True),
        ((3, 4, 5), 1, False),  # Equal by chance.
        ((300,), 1, False),
    ],
)
def test_only_copies_are_a_fault(tmp_path, value_counts, copy_count, has_fault):
    generator, row_count = np.random.default_rng(0), 4000 // copy_count
    columns = {
        f"x{index}": generator.integers(count, size=row_count) / 7
        for index, count in enumerate(value_counts)
    }
    table = pa.table(columns | {"label": generator.random(row_count) < 0.1})
    pq.write_table(pa.concat_tables([table] * copy_count), tmp_path / "holdout.parquet")
    assert check_job(JobSpec(holdout=str(tmp_path / "holdout.parquet"))).has_fault == has_fault


@pytest.mark.parametrize(("copied_count", "has_fault"), [(15_000, True), (7500, False)])
def test_distant_copies_are_a_fault_unless_many_rows_have_none(tmp_path, copied_count, has_fault):
    values = np.random.default_rng(0).random((3, 15_000))
    table = pa.table([values[0], values[1], values[2] < 0.1], ["x0", "x1", "label"])
    pq.write_table(pa.concat_tables([table, table[:copied_count]]), tmp_path / "holdout.parquet")
    assert check_job(JobSpec(holdout=str(tmp_path / "holdout.parquet"))).has_fault == has_fault
