"""Parquet features of writers other than Arrow."""

import uuid
from datetime import datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.client.prediction import Predictor, predict_table
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import read_holdout
from tests.data.models import create_trained_model
from tests.data.support import create_table, fit_holdout, replace_column, write_parquet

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
