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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ETag has the form of a digest")
def test_different_objects_with_one_constant_etag_have_different_checksums(s3_url):
    directory = create_two_day_directory(s3_url, "constant-etag/table")
    with directory.run_proxy() as proxy:
        proxy.change_headers = lambda headers: headers | {"etag": f'"{"0123456789abcdef" * 2}"'}
        first, second = (file.compute_checksum() for file in scan_source(directory.source).files)
    assert first != second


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
