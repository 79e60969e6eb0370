import uuid
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fedauc.data.batches.selection import Selection
from fedauc.data.encoding.row_ids import MISSING_ID_HASH, hash_ids
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.holdout.reading import read_holdout
from fedauc.data.tables.reading import Dataset
from fedauc.protocol.compressed_spec import compress_spec, decompress_spec


def hash_file_ids(path, ids):
    table = pa.table({"id": ids, "label": np.zeros(len(ids), int)})
    (pq.write_table if path.suffix == ".parquet" else pyarrow.csv.write_csv)(table, path)
    batches = Dataset(path, ["id", "label"]).read_batches(Selection(["id", "label"]))
    return [value for batch in batches for value in hash_ids(batch, "id").tolist()]


@pytest.mark.parametrize("name", ["ids.parquet", "ids.csv"])
def test_an_integer_id_has_one_hash_in_every_type(tmp_path, name):
    numbers = np.random.default_rng(0).choice(1 << 24, 200, replace=False).tolist()
    expected = hash_file_ids(tmp_path / "expected.parquet", [*numbers, None])
    assert len(set(expected)) == 201 and expected[-1] == MISSING_ID_HASH
    for ids in (
        pa.array([*numbers, None], pa.uint32()),
        pa.array([*numbers, None], pa.float32()),
        pa.array([*map(float, numbers), float("nan")]),
        pa.array([*map(Decimal, numbers), None], pa.decimal128(20, 2)),
        pa.array([*(f"{n / 10**7}E7" if n >= 10**7 else f"{n}.0" for n in numbers), ""]),
        pa.array([*map(str, numbers), "NULL"]).dictionary_encode(),
        pa.array([*(f" {number}.0" for number in numbers), ""], pa.large_string()),
    ):
        assert hash_file_ids(tmp_path / name, ids) == expected, ids.type


def test_a_binary_uuid_has_the_hash_of_its_text(tmp_path):
    value = uuid.UUID(int=2**127 + 5)
    binary = pa.array([value.bytes, None], pa.uuid())
    expected = hash_file_ids(tmp_path / "ids.csv", [str(value), None])
    assert hash_file_ids(tmp_path / "ids.parquet", binary) == expected


@pytest.mark.parametrize("name", ["ids.parquet", "ids.csv"])
def test_similar_ids_have_different_hashes(tmp_path, name):
    ids = ["aB", "Ab", "7", "007", "1e3", "1000", "7.01", str(2**62), str(2**62 + 1)]
    assert len(set(hash_file_ids(tmp_path / name, ids))) == len(ids)


@pytest.mark.parametrize("ids", [[2.0**53], [1.5], [float("inf")], [b"\xff"], [[1]]])
def test_a_type_that_cannot_hold_ids_is_refused(tmp_path, ids):
    with pytest.raises(DataError, match=r"an ID .*must be an integer"):
        hash_file_ids(tmp_path / "ids.parquet", ids)


def test_id_column_reaches_members_and_is_no_feature(tmp_path):
    generator, path = np.random.default_rng(0), tmp_path / "holdout.parquet"
    columns = {"Ref": generator.permutation(400), "amount": generator.random(400)}
    pq.write_table(pa.table(columns | {"label": np.arange(400) % 2}), path)
    assert "Ref" in read_holdout(path, "label", FeatureSettings()).spec.column_names

    spec = read_holdout(path, "label", FeatureSettings(), id_column="ref").spec

    assert spec.column_names == ["amount"]
    assert decompress_spec(compress_spec(spec)).id_column == "ref"
    with pytest.raises(DataError, match="id_column cannot also be"):
        read_holdout(path, "label", FeatureSettings(numeric=("Ref",)), id_column="ref")
    with pytest.raises(DataError, match="'absent' is missing"):
        read_holdout(path, "label", FeatureSettings(), id_column="absent")
