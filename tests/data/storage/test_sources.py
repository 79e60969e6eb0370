"""Every row of a directory or glob is read once, or its file is named."""

import gzip
import os

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import (
    count_member_rows,
    find_holdout,
    list_member_files,
    read_holdout,
)
from fedauc.data.storage.sources import scan_source
from fedauc.data.tables import reading as tables
from tests.data.support import create_table, fit_holdout, load_unfiltered_rows, write_parquet

TABLE = create_table()
TWO_ROWS = {"x": [1, 2], "label": [0, 1]}


def write_files(directory, *names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        write_parquet(directory / name, TWO_ROWS)


def test_member_may_be_a_compressed_file_or_a_directory(tmp_path):
    write_files(tmp_path / "members", "a.parquet", "c/day=1/0.parquet", "bank=d/0.parquet")
    write_files(tmp_path, "holdout/0.parquet")
    (tmp_path / "members/b.csv.gz").write_bytes(gzip.compress(b"x,label\n1,0\n2,1\n"))
    sources = list_member_files(tmp_path)
    assert list(sources) == ["a", "b", "c", "d"]
    assert {count_member_rows(source, "label") for source in sources.values()} == {(1, 1)}
    assert find_holdout(tmp_path) == tmp_path / "holdout"


def test_member_file_of_another_format_is_refused(tmp_path):
    write_files(tmp_path / "members", "a.parquet", "b.xlsx")
    with pytest.raises(DataError, match=r"b\.xlsx: expected one"):
        list_member_files(tmp_path)


def test_partition_columns_are_features(tmp_path):
    expected = fit_holdout(tmp_path, TABLE)
    pq.write_to_dataset(TABLE, tmp_path / "rows", partition_cols=["city", "weekday"])
    actual = read_holdout(tmp_path / "rows", "label", FeatureSettings())
    assert actual.spec.features == expected.spec.features
    np.testing.assert_array_equal(*(np.unique(h.features, axis=0) for h in (actual, expected)))
    # The directory of one partition still has that partition's column.
    rows = load_unfiltered_rows(tmp_path / "rows/city=Oslo", expected.spec, "label", (999, 999), 0)
    is_selected = expected.labels & (TABLE["city"].to_numpy() == "Oslo")
    assert sorted(rows.positive.tolist()) == sorted(expected.features[is_selected].tolist())


@pytest.mark.parametrize("pattern", ["", "*", "**", "**/*.parquet", "*/*"])
def test_temporary_files_and_links_do_not_repeat_rows(tmp_path, pattern):
    directory = tmp_path / "_exports"
    write_files(directory, "day=1/0.parquet", "_day=2/0.parquet", ".staging/0.parquet")
    write_files(directory, "_temporary/0.parquet", "day=1/_temporary/0/0.parquet", "_metadata")
    (directory / "latest").symlink_to("day=1")
    assert count_member_rows(directory / pattern, "label") == (2, 2)


def test_parquet_files_are_found_under_each_writers_name(tmp_path):
    write_files(tmp_path, "000000_0", "a.0.parq", "b.snappy.parquet", "c.parquet.gzip")
    assert count_member_rows(tmp_path, "label") == (4, 4)


def get_refusal(marker, source=""):
    """A Delta table is read through its log, and these tests write an invalid one."""
    is_log_read = marker.startswith("_delta_log") and source != "links"
    return "Delta log cannot be read" if is_log_read else "keeps the files of deleted rows"


@pytest.mark.parametrize("name", ["_delta_log/0.json", "metadata/v1.metadata.json", ".hoodie/a"])
def test_table_format_that_keeps_deleted_rows_is_refused(tmp_path, name):
    write_files(tmp_path, "0.parquet", name)
    with pytest.raises(DataError, match=get_refusal(name)):
        count_member_rows(tmp_path, "label")


def test_skipped_file_of_the_holdout_is_named(tmp_path, caplog):
    write_files(tmp_path, "0.parquet", "1.orc")
    read_holdout(tmp_path, "label", FeatureSettings())
    assert "1.orc" in caplog.text


@pytest.mark.parametrize("codec", ["gz", "bz2", "zst", "lz4"])
def test_truncated_compressed_file_is_refused(tmp_path, codec):
    path = tmp_path / f"rows.csv.{codec}"
    with pa.output_stream(path) as stream:
        pyarrow.csv.write_csv(TABLE, stream)
    assert sum(count_member_rows(path, "label")) == len(TABLE)
    path.write_bytes(path.read_bytes()[:-3])
    with pytest.raises(DataError, match="cannot be read"):
        count_member_rows(path, "label")


def test_small_files_and_row_groups_form_one_batch_that_names_each_file(tmp_path):
    for index, values in enumerate([["1", "2", "3"], ["4", "five", "6"]]):
        table = pa.table({"x": values, "label": [0, 1, 0]})
        pq.write_table(table, tmp_path / f"{index}.parquet", row_group_size=1)
    (batch,) = tables.Dataset(tmp_path, ["x"]).read_batches(tables.Selection(["x"]))
    with pytest.raises(DataError, match=r"1\.parquet, row 2, column 'x'"):
        batch.take_rows(np.array([0, 4])).read_numbers("x")


def test_file_beside_its_compressed_copy_is_refused(tmp_path):
    (tmp_path / "day.csv").write_bytes(content := b"x,label\n1,0\n")
    (tmp_path / "day.csv.gz").write_bytes(gzip.compress(content))
    with pytest.raises(DataError, match=r"day\.csv: a compressed file of the same name"):
        count_member_rows(tmp_path, "label")


@pytest.mark.parametrize(
    "marker", ["_delta_log/0.json", "metadata/00001-ab.metadata.json", ".hoodie/a"]
)
@pytest.mark.parametrize(
    "source",
    ["table/data", "table/data/day=1", "table/data/*/*", "table/data/day=1/0.parquet", "links"],
)
def test_part_of_a_table_that_keeps_deleted_rows_is_refused(tmp_path, marker, source):
    write_files(tmp_path / "table", "data/day=1/0.parquet", marker)
    (tmp_path / "links").mkdir()
    (tmp_path / "links/day=1").symlink_to(tmp_path / "table/data/day=1")
    with pytest.raises(DataError, match=get_refusal(marker, source)):
        count_member_rows(tmp_path / source, "label")


@pytest.mark.parametrize(
    ("names", "error_count", "skipped_count"),
    [
        (["day-3.metadata.json"], 0, 1),
        (["day-1.csv", "day-1.csv.gz"], 1, 0),
        (["day=1/0.parquet", "day=1/_delta_log/0.json"], 1, 0),
    ],
)
def test_extra_entry_leaves_the_other_files_readable(tmp_path, names, error_count, skipped_count):
    write_files(tmp_path, "day-3.parquet", *names)
    try:
        files = scan_source(tmp_path)
    except DataError as error:
        pytest.fail(f"the whole source is refused: {error}")
    assert [file.path for file in files.files] == [tmp_path / "day-3.parquet"]
    assert (len(files.errors), len(files.skipped_paths)) == (error_count, skipped_count)


@pytest.mark.parametrize("name", ["current.parquet", "latest.parquet"])
def test_hard_link_does_not_repeat_rows(tmp_path, name):
    write_files(tmp_path, "day-3.parquet")
    (tmp_path / name).hardlink_to(tmp_path / "day-3.parquet")
    assert [file.path for file in scan_source(tmp_path).files] == [tmp_path / "day-3.parquet"]


@pytest.mark.parametrize("name", ["1.parquet", "1.csv.gz"])
def test_file_that_was_truncated_to_nothing_is_refused(tmp_path, name):
    write_files(tmp_path, "0.parquet")
    (tmp_path / name).touch()
    with pytest.raises(DataError, match=f"{name}: the file has 0 bytes"):
        count_member_rows(tmp_path, "label")


def test_named_pipe_is_refused(tmp_path):
    os.mkfifo(tmp_path / "rows.csv")
    with pytest.raises(DataError, match="regular file"):
        count_member_rows(tmp_path / "rows.csv", "label")


def test_codec_suffix_may_be_upper_case(tmp_path):
    write_files(tmp_path, "0.parquet")
    (tmp_path / "DAY.CSV.GZ").write_bytes(gzip.compress(b"x,label\n1,0\n"))
    assert count_member_rows(tmp_path, "label") == (1, 2)
