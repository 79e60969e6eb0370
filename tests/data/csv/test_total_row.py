import numpy as np
import pytest

from fedauc.data.batches.selection import Selection
from fedauc.data.csv import parsing
from fedauc.data.csv.settings import CsvSettings
from fedauc.data.errors import DataError
from fedauc.data.tables.reading import Dataset

COLUMNS = ["amount", "count", "is_new"]


def count_rows(path, rows, **settings):
    lines = (",".join(["shop", *map(str, row)]) for row in rows)
    path.write_text("\n".join([",".join(["name", *COLUMNS]), *lines]))
    selection = Selection(COLUMNS, COLUMNS, converts_all_rows=True)
    try:
        return sum(
            map(len, Dataset(path, COLUMNS, CsvSettings(**settings)).read_batches(selection))
        )
    except DataError as error:
        return error.summary


@pytest.mark.parametrize("seed", range(20))
def test_last_row_of_sums_must_be_declared(tmp_path, monkeypatch, seed):
    generator, path = np.random.default_rng(seed), tmp_path / "rows.csv"
    monkeypatch.setattr(parsing, "CHUNK_BYTES", int(generator.integers(50, 5000)))
    size = int(generator.integers(12, 300))
    amounts = (generator.lognormal(3, 2, size) * generator.choice([-1, 1, 1], size)).round(2)
    rows = np.c_[amounts, generator.poisson(9, size), generator.integers(2, size=size)].tolist()
    assert count_rows(path, rows) == size
    sums = np.sum(rows, axis=0).round(2).tolist()
    for total in sums, [sums[0], "", ""], [sums[0], size, ""]:
        assert f"row {size + 2}: the last row may be a total" in str(
            count_rows(path, [*rows, total])
        )
    assert count_rows(path, [*rows, sums], footer_row_count=1) == size
    assert count_rows(path, [*rows, sums], footer_row_count=0) == size + 1


def test_sum_of_few_rows_is_data(tmp_path):
    assert count_rows(tmp_path / "rows.csv", [[1, 1, 0], [2, 1, 1], [3, 2, 1]]) == 3


@pytest.mark.parametrize("chunk_bytes", [50, 1 << 20])
@pytest.mark.parametrize("max_magnitude", [1, 5])
def test_signed_integer_that_is_a_sum_by_chance_is_data(
    tmp_path, monkeypatch, chunk_bytes, max_magnitude
):
    monkeypatch.setattr(parsing, "CHUNK_BYTES", chunk_bytes)
    generator = np.random.default_rng(0)
    values = generator.integers(1, max_magnitude + 1, 50)
    values = [*generator.permutation(np.r_[values, -values, values[0]]), values[0]]
    rows = [[generator.lognormal(3), value, 0] for value in values]
    assert count_rows(tmp_path / "rows.csv", rows) == len(rows)
