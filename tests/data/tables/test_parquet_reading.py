"""Parquet files from writers other than Arrow, and damaged ones."""

import subprocess
import sys
import uuid
from datetime import datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.client.prediction import Predictor, predict_table
from fedauc.data.batches.selection import Selection
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import read_holdout
from fedauc.data.tables.reading import Dataset
from tests.data.models import create_trained_model
from tests.data.support import create_table, fit_holdout, replace_column, write_parquet

# Parquet features of writers other than Arrow.


TABLE = create_table()


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return create_trained_model(fit_holdout(tmp_path_factory.mktemp("holdout"), TABLE).spec)


@pytest.mark.parametrize("encoding", ["DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"])
def test_delta_encoded_text_is_read(tmp_path, model, encoding):
    path = tmp_path / "rows.parquet"
    pq.write_table(TABLE, path, use_dictionary=False, column_encoding={"city": encoding})
    np.testing.assert_allclose(predict_table(model, path), predict_table(model, TABLE), atol=1e-5)


def test_binary_text_is_a_feature(tmp_path, model):
    table = replace_column(TABLE, "city", TABLE["city"].cast(pa.binary()))
    table = replace_column(table, "mcc", TABLE["mcc"].cast(pa.binary(4)))
    assert fit_holdout(tmp_path, table).spec.features == model.feature_spec.features


@pytest.mark.parametrize("name", ["transaction_id", "trace"])
@pytest.mark.parametrize("data_type", [pa.uuid(), pa.binary(16), pa.large_binary()])
def test_column_of_bytes_is_ignored(tmp_path, model, name, data_type):
    values = [uuid.uuid5(uuid.NAMESPACE_OID, str(index)).bytes for index in range(len(TABLE))]
    spec = fit_holdout(tmp_path, TABLE.append_column(name, pa.array(values, data_type))).spec
    assert spec.features == model.feature_spec.features
    assert name in spec.ignored_columns


def test_decimal_code_matches_its_category(model):
    codes = pa.array(map(Decimal, TABLE["mcc"].to_pylist()), pa.decimal128(38, 10))
    actual = predict_table(model, replace_column(TABLE, "mcc", codes))
    np.testing.assert_array_equal(actual, predict_table(model, TABLE))


def test_int96_timestamps_are_copied_exactly(tmp_path, model):
    expected = {
        "expires": pa.array([datetime(9999, 12, 31), datetime(1, 1, 1), None], pa.timestamp("us")),
        "booked": pa.array([1_700_000_000_123_456_789, None, 0], pa.timestamp("ns")),
    }
    path, output = tmp_path / "rows.parquet", tmp_path / "scores.parquet"
    table = pa.table(TABLE[:3].to_pydict() | expected)
    pq.write_table(table, path, use_deprecated_int96_timestamps=True, store_schema=False)
    Predictor(model).write_scores(path, output, kept_columns=list(expected))
    assert pq.read_table(output, columns=list(expected)) == pa.table(expected)


def test_page_checksum_is_verified(tmp_path, model):
    path = tmp_path / "rows.parquet"
    pq.write_table(TABLE, path, compression="none", write_page_checksum=True)
    content = bytearray(path.read_bytes())
    content[content.index(TABLE["amount"].to_numpy()[:2].tobytes()) + 6] ^= 0x10
    path.write_bytes(content)
    with pytest.raises(DataError, match="checksum"):
        predict_table(model, path)


def test_holdout_above_the_row_limit_is_refused(tmp_path):
    path = tmp_path / "holdout.parquet"
    pq.write_table(pa.table(dict.fromkeys(["x", "label"], pa.nulls(2**24 + 1))), path)
    with pytest.raises(DataError, match="16,777,217 rows; the limit is 16,777,216"):
        read_holdout(path, "label", FeatureSettings())


def test_uuid_is_copied_to_csv_as_text(tmp_path, model):
    keys = [uuid.UUID(int=2**127 + 1), None]
    path = write_parquet(
        tmp_path / "rows.parquet",
        TABLE[:2].append_column("id", pa.array([key and key.bytes for key in keys], pa.uuid())),
    )
    Predictor(model).write_scores(path, tmp_path / "scores.csv", ["id"])
    lines = (tmp_path / "scores.csv").read_text().splitlines()
    assert [line.split(",")[0] for line in lines[1:]] == [f'"{keys[0]}"', ""]


def test_string_view_is_copied_from_a_table_larger_than_its_profile(model):
    table = pa.concat_tables([TABLE] * 5)
    keys = list(map("{:020}".format, range(len(table))))
    table = table.append_column("key", pa.array(keys, pa.string_view()))
    assert Predictor(model).score_table(table, ["key"])["key"].to_pylist() == keys


# An invalid cell or footer is an error that names its own file.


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
