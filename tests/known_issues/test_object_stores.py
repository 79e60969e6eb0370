"""Stores whose answers violate the S3 specification."""

from contextlib import suppress

import pyarrow as pa
import pytest

from fedauc.data.storage.base import StorageError
from fedauc.data.storage.sources import scan_source
from testing.stored_tables import ParquetDirectory

MAX_LISTING_COUNT = 50  # Later listings are valid, so that the test ends.


def create_two_day_directory(s3_url, prefix):
    directory = ParquetDirectory(s3_url.format(prefix=prefix))
    for day in range(2):
        directory.write_day(day, pa.table({"id": [day], "label": [day]}))
    return directory


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other object shows the constant")
def test_only_object_gets_another_checksum_when_it_is_replaced_under_a_constant_etag(s3_url):
    directory, checksums = ParquetDirectory(s3_url.format(prefix="constant-etag/table")), set()
    for row_id in range(2):
        directory.write_day(0, pa.table({"id": [row_id], "label": [1]}))
        with directory.run_proxy() as proxy:
            proxy.change_headers = lambda headers: headers | {"etag": f'"{"0123456789abcdef" * 2}"'}
            checksums |= {file.compute_checksum() for file in scan_source(directory.source).files}
    assert len(checksums) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Arrow repeats the first page")
def test_truncated_listing_without_a_continuation_token_ends(s3_url):
    def count_listings():
        return sum(exchange.is_listing for exchange in proxy.exchanges)

    def truncate_listing(exchange):
        if count_listings() >= MAX_LISTING_COUNT:
            return exchange
        body = exchange.body.replace(b"<IsTruncated>false", b"<IsTruncated>true")
        return exchange._replace(body=body)

    directory = create_two_day_directory(s3_url, "truncated-listing/table")
    with directory.run_proxy() as proxy, suppress(StorageError):
        proxy.change_response = truncate_listing
        scan_source(directory.source)
    assert count_listings() < MAX_LISTING_COUNT
