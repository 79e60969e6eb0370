"""An invalid cell or footer is an error that names its own file."""

import subprocess
import sys

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.data.batches.selection import Selection
from fedauc.data.errors import DataError
from fedauc.data.tables.reading import Dataset

READ_DAMAGED_FOOTERS = """
import sys
from contextlib import suppress
from pathlib import Path
from fedauc.data.storage.local import LocalFile
from fedauc.data.tables.reading import DataError, Selection, open_table

path = Path(sys.argv[1])
content = path.read_bytes()
for index in range(len(content) - 8 - int.from_bytes(content[-8:-4], "little"), len(content)):
    for mask in 2, 4:
        path.write_bytes(content[:index] + bytes([content[index] ^ mask]) + content[index + 1 :])
        with suppress(DataError):
            batches = open_table(LocalFile.from_path(path), []).read_batches(Selection(["channel"]))
            assert sum(len(batch.read_categories("channel")[1]) for batch in batches) == 5000
"""


def read_texts(source):
    batches = Dataset(source, []).read_batches(Selection(["channel"]))
    parts = (batch.read_categories("channel") for batch in batches)
    return [texts[index] for texts, indexes in parts for index in indexes]


@pytest.mark.parametrize("data_type", [pa.string(), pa.binary()])
@pytest.mark.parametrize("row_count", [10, 5000, 70_000])
def test_text_that_is_not_utf8_is_located(tmp_path, data_type, row_count):
    for name, last_cell in ("a", b"atm"), ("b", b"caf\xe9"), ("c", b"atm"):
        cells = pa.array([b"chip"] * (row_count - 1) + [last_cell]).view(data_type)
        pq.write_table(pa.table({"channel": cells}), tmp_path / f"{name}.parquet")
    with pytest.raises(
        Exception, match=rf"b\.parquet, row {row_count}, column 'channel'"
    ) as caught:
        read_texts(tmp_path)
    assert caught.type is DataError


def test_date_beyond_pythons_range_is_an_invalid_number(tmp_path):
    pq.write_table(pa.table({"x": pa.array([10**8], pa.date32())}), tmp_path / "a.parquet")
    (batch,) = Dataset(tmp_path, []).read_batches(Selection(["x"]))
    with pytest.raises(Exception, match="row 1, column 'x': expected a number"):
        batch.read_numbers("x")


def test_damaged_footer_neither_ends_the_process_nor_loses_rows(tmp_path):
    table = pa.table({"channel": ["chip", "online"] * 2500})
    pq.write_table(table, tmp_path / "a.parquet", store_schema=False)
    command = [sys.executable, "-c", READ_DAMAGED_FOOTERS, tmp_path / "a.parquet"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stderr


def test_rows_are_not_repeated_if_a_later_page_cannot_be_a_dictionary(tmp_path, monkeypatch):
    expected = [str(index % 977) for index in range(150_000)]
    pq.write_table(pa.table({"channel": expected}), tmp_path / "a.parquet", row_group_size=40_000)
    iterate_batches = pq.ParquetFile.iter_batches

    def fail_at_third_dictionary(*arguments, **options):
        for index, cells in enumerate(iterate_batches(*arguments, **options)):
            if index == 2 and pa.types.is_dictionary(cells[0].type):
                raise OSError("Not yet implemented: DecodeArrow for DeltaByteArrayDecoder")
            yield cells

    monkeypatch.setattr(pq.ParquetFile, "iter_batches", fail_at_third_dictionary)
    assert read_texts(tmp_path) == expected
