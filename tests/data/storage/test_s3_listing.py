"""A source has all its files or raises an error, whichever response of the store is invalid."""

import itertools
import random
import re

import pyarrow as pa
import pytest

from fedauc.data.batches.selection import Selection
from fedauc.data.errors import DataError
from fedauc.data.storage.base import StorageError
from fedauc.data.storage.sources import scan_source
from fedauc.data.tables.reading import Dataset
from testing.stored_tables import DeltaDirectory, ParquetDirectory

INVALID_PAGE = b"<html><body>Scheduled maintenance</body></html>"
DAY_COUNT = 5
pytestmark = pytest.mark.usefixtures("quick_s3_retries")


def write_days(s3_url, directory_type, prefix):
    directory = directory_type(s3_url.format(prefix=f"{prefix}/{directory_type.__name__}"))
    for day in range(DAY_COUNT):
        directory.write_day(day, pa.table({"id": [day]}))
    return directory


def truncate_page(exchange, key_count):
    """obstore ends a listing here, as it does if the next page is invalid."""
    body = exchange.body
    for item in re.findall(b"<Contents>.*?</Contents>", body)[key_count:]:
        body = body.replace(item, b"").replace(b"<IsTruncated>false", b"<IsTruncated>true")
    return exchange._replace(body=body)


@pytest.mark.parametrize("directory_type", [ParquetDirectory, DeltaDirectory])
@pytest.mark.parametrize("key_count", [1, 2, 4])
def test_listing_that_ends_early_loses_no_file(s3_url, directory_type, key_count):
    directory = write_days(s3_url, directory_type, f"truncated-{key_count}")
    with directory.run_proxy() as proxy:
        proxy.change_response = lambda item: truncate_page(item, key_count)
        if directory_type is DeltaDirectory:
            with pytest.raises(StorageError, match=f"ends at version {key_count - 1} of 4"):
                scan_source(directory.source)
        else:
            assert len(scan_source(directory.source).files) == DAY_COUNT


@pytest.mark.parametrize("invalid_count", [1, 2, 1000])
def test_invalid_pages_from_any_request_on_lose_no_row(s3_url, invalid_count):
    directory, outcomes = write_days(s3_url, ParquetDirectory, f"invalid-{invalid_count}"), set()
    with directory.run_proxy() as proxy:
        for first_index in itertools.count():
            proxy.exchanges.clear()
            proxy.change_response = lambda item, first_index=first_index: (
                item._replace(status=200, body=INVALID_PAGE)
                if item.method == "GET" and 0 <= len(proxy.exchanges) - first_index < invalid_count
                else truncate_page(item, 2)
            )
            try:
                batches = Dataset(directory.source, ["id"]).read_batches(Selection(["id"]))
                outcomes.add(sum(map(len, batches)))
            except DataError as error:
                assert isinstance(error, StorageError) or "no Parquet or CSV file" in str(error)
                outcomes.add(None)
            if len(proxy.exchanges) <= first_index:
                break
    assert outcomes == {DAY_COUNT, None}


@pytest.mark.parametrize("seed", range(4))
def test_listing_of_any_tree_passes_its_verification(s3_url, seed):
    """These characters sort on either side of `/`, and some need an encoding in a query."""
    generator = random.Random(seed)
    directory, names = ParquetDirectory(s3_url.format(prefix=f"tree-{seed}")), set()
    for _ in range(12):
        parts = ["k=" + generator.choice(["", "-", " +", "0", "ü%", "z"]) for _ in range(3)]
        names.add(name := "/".join(parts[: generator.randint(1, 3)]) + ".csv")
        directory.objects.put(name, b"id\n1\n")
        files = scan_source(directory.source).files
        assert {file.name.split("/", 4)[4] for file in files} == names
