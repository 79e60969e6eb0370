"""Every kind of source gives the same rows, and a failed store gives none."""

import gzip
import itertools
import json
import os
import re
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from urllib.parse import quote, unquote

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fedauc.data.batches.selection import Selection
from fedauc.data.errors import DataError
from fedauc.data.partitions.loading import count_member_rows
from fedauc.data.storage import base
from fedauc.data.storage.base import StorageError
from fedauc.data.storage.sources import scan_source
from fedauc.data.tables import parquet_reading, reading
from fedauc.data.tables.parquet_reading import ParquetReader
from fedauc.data.tables.reading import Dataset
from fedauc.errors import describe_error
from fedauc.member import partition_cache
from fedauc.member.consent import CONSENT_FILE
from testing.s3_server import ENVIRONMENT
from testing.stored_tables import DeltaDirectory, ParquetDirectory
from testing.window_bank import ROW_COUNT, WindowBank

KINDS = ["local", "s3", "local-delta", "s3-delta"]
PLAIN_KINDS, DELTA_KINDS, S3_KINDS = KINDS[:2], KINDS[2:], KINDS[1::2]
PREFIX_NUMBERS = itertools.count()
pytestmark = pytest.mark.usefixtures("quick_s3_retries")


def for_kinds(kinds):
    return pytest.mark.parametrize("directory", kinds, indirect=True)


@pytest.fixture
def directory(request, tmp_path):
    location = str(tmp_path / "table")
    if "s3" in request.param:
        location = request.getfixturevalue("s3_url").format(prefix=f"{next(PREFIX_NUMBERS)}/table")
    if "delta" in request.param:
        return DeltaDirectory(location)
    return ParquetDirectory(location)


@pytest.fixture
def proxy(directory):
    with directory.run_proxy() as proxy:
        yield proxy


def create_rows(*ids):
    return pa.table({"id": ids, "label": [index % 2 for index in ids]})


def read_rows(source, *columns):
    columns = ["id", *columns]
    batches = Dataset(source, columns).read_batches(Selection(columns))
    rows = [tuple(row.values()) for batch in batches for row in batch.cells.to_pylist()]
    return sorted((int(row[0]), *row[1:]) if row[1:] else int(row[0]) for row in rows)


def create_bank(tmp_path, directory, day_count=3):
    (tmp_path / "member").mkdir()
    bank = WindowBank(tmp_path / "member", day_count=0, data=directory.source)
    for day in range(day_count):
        directory.write_day(day, bank.draw_table())
    return bank


def list_data_downloads(proxy):
    return [
        item for item in proxy.exchanges if item.is_download and "_delta_log" not in item.target
    ]


def fail_requests(is_failed, status=500):
    body = f"<Error><Code>Failed</Code><Message>{' '.join(ENVIRONMENT.values())}</Message></Error>"
    return lambda item: (
        item._replace(status=status, body=body.encode()) if is_failed(item) else item
    )


@for_kinds(KINDS)
@pytest.mark.parametrize("max_download_bytes", [0, 1000, base.MAX_DOWNLOAD_BYTES])
def test_source_has_exactly_its_current_rows(directory, monkeypatch, max_download_bytes):
    monkeypatch.setattr(base, "MAX_DOWNLOAD_BYTES", max_download_bytes)
    generator, days = np.random.default_rng(max_download_bytes), {}
    for step in range(10):
        day = int(generator.integers(4))
        if day in days and len(days) > 1 and generator.random() < 0.5:
            directory.delete_day(day)
            del days[day]
        else:
            days[day] = [2 * step, 2 * step + 1]
            directory.write_day(day, create_rows(*days[day]))
        expected = sorted((index, str(day)) for day in days for index in days[day])
        assert read_rows(directory.source, "day") == expected
        assert count_member_rows(directory.source, "label", id_column="id") == (len(days),) * 2


@for_kinds(KINDS)
def test_partition_or_glob_selects_a_window(directory):
    for day in (1, 10, 11, 20):
        directory.write_day(day, create_rows(day))
    assert read_rows(directory.format_source("day=1")) == [1]
    assert read_rows(directory.format_source("day=1?")) == [10, 11]
    assert read_rows(directory.format_source("day=[12]0/*.parquet")) == [10, 20]
    with pytest.raises(DataError, match=r"table/day=3: no Parquet or CSV file was found"):
        read_rows(directory.format_source("day=3"))
    directory.delete_day(1)
    assert not scan_source(directory.format_source("day=1")).files


@for_kinds(PLAIN_KINDS)
def test_files_are_selected_by_the_same_rules(directory):
    for index, name in enumerate(
        ["a b+ü.parquet", "000_0", "old/c.parquet", "_temporary/d.parquet"]
    ):
        directory.write_file(name, create_rows(index))
    directory.objects.put("e.csv.gz", gzip.compress(b"id;label\n7;1\n"))
    for name in ("_SUCCESS", "README", "notes.txt"):
        directory.objects.put(name, b"text")
    assert read_rows(directory.source) == [0, 1, 7]
    assert read_rows(directory.format_source("e.csv.gz")) == [7]
    skipped_names = [path.name for path in scan_source(directory.source).skipped_paths]
    assert skipped_names == ["README", "notes.txt", "c.parquet"]
    with pytest.raises(DataError, match=r"table/e\.csv: the file does not exist"):
        read_rows(directory.format_source("e.csv"))


@for_kinds(PLAIN_KINDS)
@pytest.mark.parametrize("marker", ["metadata/v1.metadata.json", ".hoodie/a"])
def test_iceberg_and_hudi_tables_are_refused(directory, marker):
    directory.write_day(1, create_rows(1))
    directory.objects.put(marker, b"{}")
    for suffix in ("", "day=1", "day=1/rows.parquet"):
        with pytest.raises(DataError, match="keeps the files of deleted rows"):
            read_rows(directory.format_source(suffix))


@for_kinds(KINDS)
def test_member_reads_only_changed_files(directory, tmp_path, monkeypatch):
    names, read_partition = [], partition_cache.read_partition
    monkeypatch.setattr(
        partition_cache,
        "read_partition",
        lambda file, *arguments: names.append(file.name) or read_partition(file, *arguments),
    )
    bank = create_bank(tmp_path, directory)
    assert not any(bank.run_job().values()) and bank.row_count == 3 * ROW_COUNT
    bank.loader.prepare_partitions()
    bank.restart()
    names.clear()
    directory.delete_day(0)
    directory.write_day(1, bank.draw_table(row_count=500))
    directory.write_day(3, bank.draw_table())
    assert not any(bank.run_job().values()) and bank.row_count == 2 * ROW_COUNT + 500
    assert [re.findall(r"/day=(\d)/", name) for name in names] == [["1"], ["3"]]
    assert bank.loader.is_current(bank.checked)
    directory.delete_day(3)
    assert not bank.loader.is_current(bank.checked)


@for_kinds(PLAIN_KINDS)
def test_rewrite_of_the_same_size_is_noticed_at_once(directory, tmp_path, monkeypatch):
    monkeypatch.setattr(base, "TIMESTAMP_RESOLUTION_SECONDS", 1e9)
    bank = create_bank(tmp_path, directory, day_count=0)
    header = ",".join(bank.draw_table().column_names)
    for fraud_count in (1, 2, 3):
        rows = [f"{index},1,1,0.5,chip,DE,1,{index < fraud_count:d}" for index in range(9)]
        directory.objects.put("rows.csv", "\n".join([header, *rows]).encode())
        bank.run_job()
        assert bank.report.row_counts[0] == fraud_count


@for_kinds(KINDS)
def test_damaged_file_is_left_out_with_a_fault(directory, tmp_path):
    bank = create_bank(tmp_path, directory)
    (item,) = directory.objects.list("day=1").collect()
    directory.objects.put(item["path"], b"PAR1 damaged")
    assert bank.run_job()["unreadable"] and bank.row_count == 2 * ROW_COUNT


@for_kinds(S3_KINDS)
@pytest.mark.parametrize("resolution_seconds", [0, 1e9])
def test_unchanged_object_is_downloaded_once(
    directory, proxy, tmp_path, monkeypatch, resolution_seconds
):
    monkeypatch.setattr(base, "TIMESTAMP_RESOLUTION_SECONDS", resolution_seconds)
    bank = create_bank(tmp_path, directory)
    bank.run_job()
    bank.loader.prepare_partitions()
    proxy.change_response = fail_requests(lambda _: True, 400)
    for _ in range(2):  # An outage while the member runs, and one at its start.
        bank.loader.prepare_partitions()
        bank.restart()
    proxy.change_response = fail_requests(lambda _: False)
    bank.run_job()
    assert bank.row_count == 3 * ROW_COUNT and len(list_data_downloads(proxy)) == 3


@for_kinds(["s3"])
def test_object_that_is_replaced_after_the_listing_is_not_truncated(directory):
    for old_count, new_count in itertools.product([0, 1, 3], [1, 2, 4]):
        directory.objects.put("rows.csv", b"1\n" * old_count)
        (file,) = scan_source(directory.source).files
        directory.objects.put("rows.csv", b"2\n" * new_count)
        assert file.download().open().read() == b"2\n" * new_count


@for_kinds(["s3"])
@pytest.mark.parametrize("is_parquet", [False, True])
def test_failed_range_is_a_failure_of_the_store(directory, proxy, monkeypatch, is_parquet):
    monkeypatch.setattr(base, "MAX_DOWNLOAD_BYTES", 0)
    write_version(directory, "rows", is_parquet, 1)
    expected, download_count = read_rows(directory.source), len(list_data_downloads(proxy))
    assert expected == [1] * 1000
    for index in range(download_count):
        proxy.exchanges.clear()
        proxy.change_response = fail_requests(
            lambda item, index=index: item.is_download and len(list_data_downloads(proxy)) >= index,
            403,
        )
        with pytest.raises(StorageError):
            read_rows(directory.source)


@for_kinds(["s3"])
def test_columns_of_a_large_object_are_read_concurrently(directory, proxy, monkeypatch):
    monkeypatch.setattr(base, "MAX_DOWNLOAD_BYTES", 0)
    monkeypatch.setattr(parquet_reading, "_MIN_THREADED_ROWS", 0)
    directory.write_file("rows.parquet", create_rows(*range(100)))
    (table,), barrier = Dataset(directory.source, []).tables, threading.Barrier(2, timeout=30)

    def wait_for_other_column(request):
        with suppress(threading.BrokenBarrierError):
            if request.method == "GET":
                barrier.wait()

    proxy.refuse_request = wait_for_other_column
    assert sum(map(len, table.read_batches(Selection(["id", "label"])))) == 100
    assert not barrier.broken


@for_kinds(["s3"])
@pytest.mark.parametrize("column_count", [2, 17, 40])
def test_concurrent_columns_give_the_batches_of_a_download(directory, monkeypatch, column_count):
    """A text column ends its batches with each row group, and a numeric one does not."""
    monkeypatch.setattr(parquet_reading, "_MIN_THREADED_ROWS", 0)
    generator = np.random.default_rng(column_count)
    columns = list(map(pa.array, generator.integers(50, size=(column_count, 15_000))))
    columns[::5] = [column.cast(pa.string()) for column in columns[::5]]
    table = pa.table(columns, [f"c{index}" for index in range(column_count)])
    pq.write_table(table, stream := pa.BufferOutputStream(), row_group_size=5000)
    directory.objects.put("rows.parquet", stream.getvalue().to_pybytes())
    (file,) = scan_source(directory.source).files
    selection = Selection(generator.permutation(table.column_names).tolist())
    actual, expected = (
        [cells.to_pydict() for cells in ParquetReader(item).read_cells(selection, 1400)]
        for item in (file, file.download())
    )
    assert actual == expected and list(actual[0]) == list(expected[0])


@for_kinds(["s3"])
@pytest.mark.parametrize("row_group_size", [1500, 5000])  # Only the latter is read as a dictionary.
def test_read_resumes_at_the_row_of_a_failed_range(directory, proxy, monkeypatch, row_group_size):
    monkeypatch.setattr(base, "MAX_DOWNLOAD_BYTES", 0)
    monkeypatch.setattr(reading, "BATCH_ROW_COUNT", 700)
    table = pa.table({"id": pa.array(range(10_000)).cast(pa.string())})
    pq.write_table(table, stream := pa.BufferOutputStream(), row_group_size=row_group_size)
    directory.objects.put("rows.parquet", stream.getvalue().to_pybytes())
    assert read_rows(directory.source) == list(range(10_000))
    for index in range(len(list_data_downloads(proxy))):
        proxy.exchanges.clear()
        proxy.change_response = fail_requests(
            lambda item, index=index: (
                item.is_download and index <= len(list_data_downloads(proxy)) < index + 4
            )
        )
        assert read_rows(directory.source) == list(range(10_000))


def write_version(directory, name, is_parquet, version):
    """All versions have the same size."""
    table = pa.table({"id": [version] * 1000})
    if is_parquet:
        directory.write_file(f"{name}.parquet", table)
    else:
        pyarrow.csv.write_csv(table, stream := pa.BufferOutputStream())
        directory.objects.put(f"{name}.csv", stream.getvalue().to_pybytes())


@for_kinds(PLAIN_KINDS)
@pytest.mark.parametrize("is_parquet", [False, True])
@pytest.mark.parametrize("max_download_bytes", [0, 3000, base.MAX_DOWNLOAD_BYTES])
def test_all_reads_of_a_dataset_give_one_version_or_an_error(
    directory, monkeypatch, is_parquet, max_download_bytes
):
    monkeypatch.setattr(base, "MAX_DOWNLOAD_BYTES", max_download_bytes)
    monkeypatch.setattr(reading, "BATCH_ROW_COUNT", 500)
    for replacement_step in range(4):
        for name in "ab":
            write_version(directory, name, is_parquet, 1)
        dataset, versions = Dataset(directory.source, ["id"]), set()
        tables = (table for _ in range(2) for table in dataset.read_tables())
        batches = (batch for table in tables for batch in table.read_batches(Selection(["id"])))
        try:
            for step, batch in enumerate(batches):
                versions.update(map(int, batch.cells["id"].to_pylist()))
                if step == replacement_step:
                    write_version(directory, "b", is_parquet, 2)
        except DataError as error:
            assert base.CHANGED_FILE_REASON in str(error)
        else:
            assert versions == {1}


@for_kinds(["s3"])
@pytest.mark.parametrize("etag", [None, "0" * 32 + "-1", "0123456789abcdef" * 2])
@pytest.mark.parametrize("resolution_seconds", [0, 1e9])
def test_replaced_object_is_read_again_whatever_its_etag(
    directory, proxy, tmp_path, monkeypatch, etag, resolution_seconds
):
    monkeypatch.setattr(base, "TIMESTAMP_RESOLUTION_SECONDS", resolution_seconds)
    proxy.change_headers = lambda headers: {
        name: f'"{etag}"' if name == "etag" else value
        for name, value in headers.items()
        if etag or name != "etag"
    }
    bank = create_bank(tmp_path, directory, day_count=0)
    for row_count in (500, 700, 600):
        directory.write_day(0, bank.draw_table(row_count=row_count))
        bank.run_job()
        assert bank.row_count == row_count
        bank.loader.prepare_partitions()
        if row_count == 700:
            bank.restart()


@for_kinds(["s3"])
@pytest.mark.parametrize("etag", ["0" * 32 + "-1", "d41d8cd98f00b204e9800998ecf8427e", "-"])
def test_checksum_identifies_the_content_despite_a_placeholder_etag(directory, proxy, etag):
    proxy.change_headers = lambda headers: headers | {"etag": f'"{etag}"'}
    for name, version in ("a", 1), ("b", 1), ("c", 2):
        write_version(directory, name, False, version)
    files = scan_source(directory.source).files
    checksums = [file.compute_checksum() for file in files]
    assert checksums[0] == checksums[1] != checksums[2]
    assert checksums == [file.download().compute_checksum() for file in files]


@for_kinds(["s3"])
@pytest.mark.parametrize("name", ["rows.parquet", "000_0"])
def test_key_with_an_empty_component_is_named_in_an_error(directory, proxy, tmp_path, name):
    bank = create_bank(tmp_path, directory, day_count=1)
    for key in (f"day=1/{name}", f"day=1/EMPTY/{name}"):  # SeaweedFS merges slashes.
        directory.write_file(key, bank.draw_table())
    proxy.change_response = lambda item: item._replace(body=item.body.replace(b"/EMPTY/", b"//"))
    with pytest.raises(StorageError, match=f"day=1//{name}"):
        bank.run_job()


@for_kinds(["s3"])
def test_directory_marker_is_no_file(directory, proxy):
    directory.write_file("day=1/a.parquet/part.parquet", create_rows(1))
    for name in "", "day=1/", "day=1/a.parquet/", "day=2/":
        directory.objects.put(f"{name}MARKER", b"")
    proxy.change_response = lambda item: item._replace(body=item.body.replace(b"MARKER<", b"<"))
    files = scan_source(directory.source)
    assert (len(files.files), files.skipped_paths, files.errors) == (1, [], [])


def allow_prefix(proxy, pattern):
    def refuse_request(request):
        return None if re.search(pattern, unquote(request.target)) else (403, "AccessDenied")

    proxy.refuse_request = refuse_request


@for_kinds(S3_KINDS)
@pytest.mark.parametrize("suffix", ["day=1", "day=1/*.parquet"])
def test_partition_is_refused_if_the_table_metadata_is_forbidden(directory, proxy, suffix):
    for index in (1, 2):
        directory.write_day(1, create_rows(index))
    allow_prefix(proxy, "/table/day=1")
    with pytest.raises(StorageError, match="may not list `_delta_log`"):
        read_rows(directory.format_source(suffix))
    allow_prefix(proxy, "/table/")
    assert read_rows(directory.source) == read_rows(directory.format_source(suffix)) == [2]


@for_kinds(["s3"])
def test_withdrawn_consent_deletes_samples_during_an_outage(directory, proxy, tmp_path):
    bank = create_bank(tmp_path, directory)
    bank.run_job()
    bank.loader.prepare_partitions()
    assert list(bank.directory.glob("cache/*.partition"))
    proxy.change_response = fail_requests(lambda _: True, 400)
    (bank.directory / CONSENT_FILE).write_text('label = "label"\ncolumns = ["amount"]\n')
    bank.loader.prepare_partitions()
    assert not list(bank.directory.glob("cache/*.partition"))


@for_kinds(S3_KINDS)
@pytest.mark.parametrize(
    ("status", "max_download_bytes"), [(403, 1 << 27), (500, 1 << 27), (403, 0), (429, 0)]
)
def test_failure_of_any_request_gives_all_rows_or_an_error(
    directory, proxy, tmp_path, caplog, monkeypatch, status, max_download_bytes
):
    monkeypatch.setattr(base, "MAX_DOWNLOAD_BYTES", max_download_bytes)
    bank = create_bank(tmp_path, directory, day_count=2)
    bank.run_job()
    error_count, requests = 0, sorted({item[:2] for item in proxy.exchanges})
    for request in requests:
        proxy.change_response = fail_requests(lambda item, key=request: item[:2] == key, status)
        bank.restart()
        try:
            bank.run_job()
        except StorageError as error:
            error_count += 1
            assert "test-" not in describe_error(error).replace("pytest-", "") + caplog.text
            assert "table" not in bank.loader.summarize_error(error)
        else:
            assert bank.row_count == 2 * ROW_COUNT
    assert error_count >= 5


@for_kinds(["s3"])
def test_listing_has_all_pages_or_fails(directory, proxy):
    names = [f"{index:04}.csv" for index in range(1050)]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda name: directory.objects.put(name, b""), names))
    assert [file.name[-8:] for file in scan_source(directory.source).files] == names

    def is_second_page(exchange):
        return "continuation-token" in exchange.target

    assert any(map(is_second_page, proxy.exchanges))
    for change_response in (
        *(fail_requests(is_second_page, status) for status in (403, 404, 503)),
        lambda item: item._replace(status=404, body=b"") if is_second_page(item) else item,
        lambda item: item._replace(body=item.body[:-99]) if is_second_page(item) else item,
    ):
        proxy.change_response = change_response
        with pytest.raises(StorageError):
            scan_source(directory.source)


@for_kinds(S3_KINDS)
@pytest.mark.parametrize("secret", ["", "wrong-secret"])
def test_missing_or_wrong_credentials_are_an_error(directory, monkeypatch, secret):
    directory.write_day(1, create_rows(1))
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", secret)
    with pytest.raises(StorageError, match="403 Forbidden" if secret else "ACCESS_KEY is not set"):
        scan_source(directory.source)


@pytest.mark.parametrize(
    "url",
    [
        "s3://key:SECRET@bucket/a?endpoint=http://127.0.0.1:1",
        "s3://key:SECRET/SECRET@bucket/a?endpoint=http://127.0.0.1:1",
        "s3://bucket/a?endpoint=http://key:SECRET@127.0.0.1:1",
        "s3://bucket/a?endpoint=http://127.0.0.1:1&secret_key=SECRET",
        "https://127.0.0.1:1/a.parquet?signature=SECRET",
    ],
)
def test_url_with_credentials_is_refused_and_not_repeated(url):
    with pytest.raises(DataError, match="the URL of a file or a table") as error:
        scan_source(url)
    assert "SECRET" not in str(error.value).replace("AWS_SECRET", "")


@for_kinds(DELTA_KINDS)
def test_delta_table_keeps_its_rows_through_maintenance(directory):
    for day in range(3):
        directory.write_day(day, create_rows(2 * day, 2 * day + 1))
    directory.write_file("day=0/uncommitted.parquet", create_rows(99))
    table = directory.open_table()
    table.delete("id = 2")
    table.update(new_values={"id": 7}, predicate="id = 4")
    table.optimize.z_order(["id"])
    table.create_checkpoint()
    table.delete("id = 0")
    assert read_rows(directory.source) == [1, 3, 5, 7]
    with pytest.raises(DataError, match="name a Delta table's own directory"):
        read_rows(re.sub(r"/table(?=\?|$)", "", directory.source))


@for_kinds(DELTA_KINDS)
@pytest.mark.parametrize(
    ("key", "value", "feature"),
    [
        ("delta.enableDeletionVectors", "true", "deletionVectors"),
        ("delta.columnMapping.mode", "name", "columnMapping"),
    ],
)
def test_delta_feature_that_changes_rows_is_refused_by_name(directory, key, value, feature):
    directory.write_day(1, create_rows(1), configuration={key: value})
    with pytest.raises(DataError, match=f"the Delta table uses {feature}"):
        read_rows(directory.source)


@for_kinds(DELTA_KINDS)
def test_delta_log_that_lacks_a_version_is_refused(directory):
    for day in range(3):
        directory.write_day(day, create_rows(day))
    directory.objects.delete(f"_delta_log/{1:020}.json")
    with pytest.raises(StorageError, match="the Delta log cannot be read"):
        read_rows(directory.source)


@for_kinds(["local-delta"])
@pytest.mark.parametrize("has_random_prefixes", [False, True])
def test_delta_partition_values_come_from_the_log(directory, tmp_path, has_random_prefixes):
    from deltalake import write_deltalake

    cities = ["New York", "a/b=c", "100%", "%20", "Köln", None]
    rows = create_rows(*range(len(cities))).append_column("city", [cities])
    write_deltalake(directory.source, rows, partition_by="city")
    if has_random_prefixes:
        log_path = tmp_path / "table/_delta_log" / f"{0:020}.json"
        actions = list(map(json.loads, log_path.read_text().splitlines()))
        paths = {file.path.name: file.path for file in scan_source(directory.source).files}
        for index, action in enumerate(item["add"] for item in actions if "add" in item):
            old_path, action["path"] = action["path"], f"_{index}/rows.parquet"
            os.renames(paths[old_path.rpartition("/")[2]], tmp_path / "table" / action["path"])
        log_path.write_text("\n".join(map(json.dumps, actions)))
    assert read_rows(directory.source, "city") == list(enumerate(cities))


@for_kinds(["local-delta"])
@pytest.mark.parametrize("columns", list(itertools.permutations(["txn_day", "txn day"])))
def test_delta_partition_filter_prefers_the_exact_column_name(directory, columns):
    from deltalake import write_deltalake

    rows = create_rows(0, 1).append_column("txn_day", [[1, 2]]).append_column("txn day", [[2, 1]])
    write_deltalake(directory.source, rows, partition_by=list(columns))
    assert read_rows(directory.format_source("txn_day=1")) == [0]
    assert read_rows(directory.format_source("txn day=1")) == [1]


PARTITION_VALUES = {
    "city": ["New York", "a/b=c", "100%", "%20", "*", None],
    "time": [datetime(2026, 3, 1, tzinfo=UTC), datetime(2026, 3, 1, 0, 0, 0, 5000, tzinfo=UTC)],
    "day": [date(2026, 3, 1), date(2026, 4, 1)],
    "rate": [1.0, 0.25],
    "fee": [Decimal("1.50"), Decimal("10.00")],
    "month": [1, 10],
    "is_new": [False, True],
}


@for_kinds(["local-delta"])
@pytest.mark.parametrize("column", PARTITION_VALUES)
def test_delta_partition_values_alone_select_the_rows(directory, tmp_path, column):
    from deltalake import write_deltalake

    values, root = PARTITION_VALUES[column], tmp_path / "table"
    pairs = list(itertools.product(range(len(values)), "xy"))
    rows = pa.table({column: [values[i] for i, _ in pairs], "zone": [zone for _, zone in pairs]})
    for index in range(4):  # Each commit's files get another layout.
        ids = range(index * len(pairs), (index + 1) * len(pairs))
        table = rows.append_column("id", [list(ids)])
        write_deltalake(root, table, partition_by=[column, "zone"], mode="append")
    names = {
        pairs[pq.read_table(path, partitioning=None)["id"][0].as_py() % len(pairs)][0]: path.parts[
            -3
        ]
        for path in root.glob("*/*/*.parquet")
    }
    layouts = [
        lambda first, second: f"{first}/{second}",
        lambda first, second: f"{second}/{first}",
        lambda first, second: f"{first.replace('%20', ' ')}/{second}",
        lambda first, second: f"{column}=other/{quote(first)}",
    ]
    for index, format_directory in enumerate(layouts):
        log_path = root / "_delta_log" / f"{index:020}.json"
        actions = list(map(json.loads, log_path.read_text().splitlines()))
        for number, action in enumerate(item["add"] for item in actions if "add" in item):
            old_path = Path(unquote(action["path"]))
            path = f"{format_directory(*old_path.parts[:2])}/{index}-{number}.parquet"
            os.renames(root / old_path, root / path)
            action["path"] = quote(path, safe="/=")
        log_path.write_text("\n".join(map(json.dumps, actions)))
    for index, name in names.items():
        ids = [row for row in range(4 * len(pairs)) if pairs[row % len(pairs)][0] == index]
        for suffix in (name, name.replace("%20", " "), f"*/{name}", f"{name}/**/*.parquet"):
            assert read_rows(f"{root}/{suffix}") == ids
        for suffix in (f"{name}/zone=x", f"zone=x/{name}", f"{name}/zone=[a-x]/*.parquet"):
            assert read_rows(f"{root}/{suffix}") == ids[::2]
        assert Dataset(f"{root}/{name}", ["id"]).list_columns() == ["id", "zone"]
    assert read_rows(f"{root}/{column}=*/zone=y") == list(range(1, 4 * len(pairs), 2))


@for_kinds(["local-delta"])
@pytest.mark.parametrize(
    "value", ["2026-03-01 00%3A00%3A00", "2026-03-01%2000:00:00.000000", "2026-03-* 00:00:00"]
)
def test_delta_timestamp_partition_has_every_writers_spelling(directory, value):
    from deltalake import write_deltalake

    rows = create_rows(0, 1).append_column("time", [PARTITION_VALUES["time"]])
    write_deltalake(directory.source, rows, partition_by="time")
    assert read_rows(directory.format_source(f"time={value}")) == [0]


@for_kinds(DELTA_KINDS)
def test_delta_table_may_have_no_rows(directory):
    directory.write_day(1, create_rows(1))
    directory.delete_day(1)
    assert read_rows(directory.source) == read_rows(directory.format_source("day=*")) == []


@for_kinds(PLAIN_KINDS)
@pytest.mark.parametrize("name", ["run=10%3A30", "team#1", "a b+ü", "100%"])
def test_name_of_a_delta_table_is_not_percent_encoded(directory, tmp_path, name):
    (table := DeltaDirectory(str(tmp_path / "original"))).write_day(1, create_rows(1))
    for item in table.objects.list().collect():
        content = table.objects.get(item["path"]).bytes()
        if directory.source.startswith("s3"):
            directory.objects.put(f"{name}/{item['path']}", content)
        else:
            (path := Path(directory.source, name, item["path"])).parent.mkdir(0o700, True, True)
            path.write_bytes(content)
    assert read_rows(directory.format_source(name)) == [1]


@for_kinds(["local-delta"])
def test_shallow_clone_is_refused(directory, tmp_path):
    directory.write_day(1, create_rows(1))
    log_path = tmp_path / "table/_delta_log" / f"{0:020}.json"
    log_path.write_text(log_path.read_text().replace('"path":"', f'"path":"{tmp_path.as_uri()}/'))
    with pytest.raises(DataError, match="shallow clone"):
        read_rows(directory.source)


@for_kinds(["local-delta"])
def test_delta_table_names_its_missing_library(directory, monkeypatch):
    directory.write_day(1, create_rows(1))
    monkeypatch.setitem(sys.modules, "deltalake", None)
    with pytest.raises(DataError, match=r"fedauc\[delta\]"):
        read_rows(directory.source)
