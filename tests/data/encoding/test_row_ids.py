"""The hashes of row IDs, and the counts of rows that share one."""

import uuid
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedauc.api import extend_consent
from fedauc.data.batches.selection import Selection
from fedauc.data.encoding import distinct_ids
from fedauc.data.encoding.distinct_ids import SketchBuilder, count_distinct_ids
from fedauc.data.encoding.row_ids import MISSING_ID_HASH, hash_ids
from fedauc.data.errors import DataError
from fedauc.data.features.hash_filter import create_hash_filter
from fedauc.data.features.spec import FeatureSettings, FeatureSpec, NumericFeature
from fedauc.data.holdout.reading import read_holdout
from fedauc.data.partitions.loading import count_member_rows, load_member_rows
from fedauc.data.tables.reading import Dataset, MemoryTable
from fedauc.member import partition_cache
from fedauc.member.consent import ConsentError
from fedauc.protocol.compressed_spec import compress_spec, decompress_spec
from testing.window_bank import WindowBank

# Rows with one ID count once, in a member's loader and in `load_member_rows` alike.


SCALE = 1 << 20
FEATURES = tuple(NumericFeature(name, (0, SCALE), (0, 1)) for name in ("number", "position"))
SPEC = FeatureSpec(FEATURES, id_column="id")


@pytest.fixture
def bank(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    bank.spec = SPEC
    (tmp_path / "data").mkdir()
    return bank


def write_file(bank, name, ids, labels, first_position=0):
    positions = first_position + np.arange(len(ids))
    table = pa.table({"id": ids, "number": ids, "position": positions, "label": labels})
    write_table = pq.write_table if name.endswith(".parquet") else pyarrow.csv.write_csv
    write_table(table, bank.directory / "data" / name)


def hash_numbers(ids):
    (batch,) = MemoryTable(pa.table({"id": ids})).read_batches(Selection(["id"]))
    return hash_ids(batch, "id")


def decode_rows(features):
    return sorted(map(tuple, (features * SCALE).astype(int).tolist()))


@pytest.mark.parametrize("seed", range(20))
def test_job_gets_the_last_row_of_each_id_with_the_lowest_hashes(bank, seed):
    generator, last_positions, position = np.random.default_rng(seed), ({}, {}), 0
    id_count = generator.choice([40, 3000, 50_000])
    for index in range(5):
        ids = generator.integers(id_count, size=generator.choice([3, 900, 8000]))
        labels = generator.random(len(ids)) < generator.choice([0, 0.02, 0.8])
        write_file(bank, f"{index}.{generator.choice(['csv', 'parquet'])}", ids, labels, position)
        for number, label in zip(ids.tolist(), labels.tolist(), strict=True):
            last_positions[not label][number], position = position, position + 1
        fraud = last_positions[0]
        legitimate = {key: value for key, value in last_positions[1].items() if key not in fraud}
        bank.loader.prepare_partitions()
        if generator.random() < 0.5:
            bank.restart()
        bank.row_limits = tuple(generator.choice([20, 700, 10**5], 2).tolist())

        bank.run_job()

        source = bank.directory / "data"
        assert count_member_rows(source, "label", id_column="id") == (len(fraud), len(legitimate))
        for rows in bank.checked.rows, load_member_rows(source, SPEC, "label", bank.row_limits, 0):
            assert rows.row_counts == (len(fraud), len(legitimate))
            for sample, known, limit in zip(
                rows[:2], (fraud, legitimate), bank.row_limits, strict=True
            ):
                items, order = list(known.items()), hash_numbers([*known, 0])[:-1].argsort()
                assert decode_rows(sample) == sorted(items[row] for row in order[:limit])


def create_sketch(keys):
    builder = SketchBuilder()
    for part in np.array_split(keys, 9):
        builder.add_keys(part, np.zeros(len(part), bool))
    return builder.build_sketch()


def test_counts_of_large_files_need_bounded_memory():
    keys = np.random.default_rng(0).random(600_000)
    first, overlapping, second = (create_sketch(keys[i : i + 300_000]) for i in (0, 10**5, 300_000))
    assert len(first.legitimate_keys) == distinct_ids.MAX_SKETCH_SIZE
    assert count_distinct_ids([first, second]) == (0, 600_000)
    assert count_distinct_ids([first, first]) == (0, 300_000)
    assert count_distinct_ids([first, overlapping])[1] == pytest.approx(400_000, rel=0.01)
    for shared_key in 0.0, 0.9:  # Half of the rows have one placeholder as their ID.
        sketch = create_sketch(np.r_[keys[:300_000], np.full(300_000, shared_key)])
        assert count_distinct_ids([sketch])[1] == pytest.approx(300_000, rel=0.03)


def test_sample_of_every_row_corrects_an_estimated_count(bank, monkeypatch):
    monkeypatch.setattr(distinct_ids, "MAX_SKETCH_SIZE", 64)
    ids = np.random.default_rng(0).integers(3000, size=6000)
    write_file(bank, "rows.parquet", ids, ids < 0)
    rows = load_member_rows(bank.directory / "data", SPEC, "label", (10**5, 10**5), 0)
    assert rows.row_counts[1] == len(rows.negative) == len(set(ids))


def test_overlapping_exports_are_not_read_again(bank, monkeypatch):
    names, read_partition = [], partition_cache.read_partition
    monkeypatch.setattr(
        partition_cache,
        "read_partition",
        lambda file, *arguments: names.append(file.path.name) or read_partition(file, *arguments),
    )
    for day in range(8):  # Each file holds the last seven days.
        ids = np.arange(2000 * day, 2000 * (day + 7))
        write_file(bank, f"{day}.parquet", ids, ids % 100 == 0)
        bank.run_job()
        bank.loader.prepare_partitions()
        bank.restart()
        assert bank.row_count == 2000 * (day + 7)
    assert names == [f"{day}.parquet" for day in range(8)]
    assert "84,000 of 112,000 rows repeat" in bank.report.findings[0].text


def test_rows_without_an_id_each_count_but_a_file_needs_the_column(bank):
    write_file(bank, "0.parquet", [None, None, 1, 1, 2], [False] * 5)
    table = pa.table({"number": [1], "position": [1], "label": [0]})
    pq.write_table(table, bank.directory / "data" / "1.parquet")
    assert bank.run_job() == {"unreadable": True, "copies": False} and bank.row_count == 4
    assert "column 'id' is missing" in bank.report.findings[0].text


def test_report_rows_do_not_train_but_count_in_the_data_report(bank):
    write_file(bank, "0.parquet", np.arange(900), np.arange(900) < 600)
    bank.spec = spec = replace(SPEC, report_filter=create_hash_filter(hash_numbers(range(200))))
    bank.run_job()
    other_rows = load_member_rows(bank.directory / "data", spec, "label", bank.row_limits, 0)
    for rows in bank.checked.rows, other_rows:
        assert 385 < len(rows.positive) == rows.row_counts[0] <= 400
        assert decode_rows(rows.positive)[0][0] >= 200
    assert bank.report.row_counts == (600, 300)


def test_first_job_with_an_id_column_pins_it(bank):
    write_file(bank, "0.parquet", [1, 2], [True, False])
    for id_column in "id", None, "id":
        bank.spec = FeatureSpec(FEATURES[:1], id_column=id_column)
        bank.run_job()
    bank.restart()
    bank.spec = replace(bank.spec, id_column="position")
    with pytest.raises(ConsentError, match="no consent to id_column 'position'"):
        bank.run_job()
    extend_consent(bank.directory, columns=["position"])
    bank.run_job()
    assert bank.row_count == 2


def test_unequally_repeated_rows_give_the_sample_of_the_original_file(bank):
    ids, path = np.arange(5000), bank.directory / "data" / "rows.parquet"
    write_file(bank, path.name, ids, ids % 10 == 0)
    expected = load_member_rows(path, SPEC, "label", (300, 2000), 0)
    pq.write_table(pq.read_table(path).take(ids.repeat(1 + ids % 13)), path)
    actual = load_member_rows(path, SPEC, "label", (300, 2000), 0)
    np.testing.assert_equal(tuple(actual), tuple(expected))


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
