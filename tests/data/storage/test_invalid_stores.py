"""Stores whose answers violate the S3 specification, and the client that lists objects."""

import hashlib
import re
from datetime import UTC, datetime

import pyarrow as pa
import pytest

from fedauc.data.storage import s3_settings
from fedauc.data.storage.base import StorageError
from fedauc.data.storage.s3_listing import _sign_request
from fedauc.data.storage.sources import scan_source
from fedauc.deployment.archive_store import ArchiveStore, ArchiveStoreError
from testing.s3_proxy import run_s3_proxy
from testing.stored_tables import DeltaDirectory, ParquetDirectory

MAX_LISTING_COUNT = 50  # Later listings are valid, so that a test ends.
DIGEST = "0123456789abcdef" * 2


def write_days(directory, day_count, first_id=0):
    for day in range(day_count):
        directory.write_day(day, pa.table({"id": [first_id + day], "label": [1]}))
    return directory


def compute_checksums(directory):
    return [file.compute_checksum() for file in scan_source(directory.source).files]


@pytest.mark.parametrize("directory_type", [ParquetDirectory, DeltaDirectory])
@pytest.mark.parametrize(("etag", "day_count"), [(DIGEST, 1), (DIGEST, 10), (f"{DIGEST}-1", 2)])
def test_different_objects_with_one_etag_have_different_checksums(
    s3_url, directory_type, etag, day_count
):
    prefix = f"constant-etag/{directory_type.__name__}-{day_count}"
    directory, checksums = directory_type(s3_url.format(prefix=prefix)), []
    for first_id in 0, 100:
        write_days(directory, day_count, first_id)
        with directory.run_proxy() as proxy:
            proxy.change_headers = lambda headers: headers | {"etag": f'"{etag}"'}
            checksums += compute_checksums(directory)[-day_count:]
    assert len(set(checksums)) >= day_count + 1 and etag not in checksums


def test_valid_etags_are_the_checksums_without_a_download(s3_url):
    directory = write_days(ParquetDirectory(s3_url.format(prefix="valid-etag/table")), 1)
    first = compute_checksums(directory)
    write_days(directory, 3)
    contents = [file.open().read() for file in scan_source(directory.source).files]
    with directory.run_proxy() as proxy:
        assert compute_checksums(directory) == [hashlib.md5(x).hexdigest() for x in contents]
    assert first == compute_checksums(directory)[:1]
    assert not any(exchange.is_download for exchange in proxy.exchanges)


def truncate_listings(proxy, token=b""):
    def truncate_listing(exchange):
        if sum(item.is_listing for item in proxy.exchanges) >= MAX_LISTING_COUNT:
            return exchange
        body = re.sub(b"<NextContinuationToken>.*?</NextContinuationToken>", b"", exchange.body)
        marker = b"<NextContinuationToken>%s</NextContinuationToken><IsTruncated>true" % token
        return exchange._replace(body=body.replace(b"<IsTruncated>false", marker))

    proxy.change_response = truncate_listing


@pytest.mark.parametrize("token", [b"", b"repeated"])
def test_truncated_listing_without_a_new_continuation_token_is_an_error(s3_url, token):
    directory = write_days(ParquetDirectory(s3_url.format(prefix="truncated-listing/table")), 2)
    with directory.run_proxy() as proxy, pytest.raises(StorageError, match="ContinuationToken"):
        truncate_listings(proxy, token)
        scan_source(directory.source)


def test_truncated_listing_of_an_archive_is_an_error(s3_url):
    url = s3_url.format(prefix="truncated-archive")
    endpoint = s3_settings.parse_s3_url(url).options["endpoint"]
    with run_s3_proxy(endpoint) as proxy:
        (store := ArchiveStore(url.replace(endpoint, proxy.endpoint))).initialize("cluster")
        store.create_object(1, b"entry")
        assert store.find_listed_end() == 1
        truncate_listings(proxy)
        with pytest.raises(ArchiveStoreError, match="ContinuationToken"):
            store.find_listed_end()


def test_prefix_with_reserved_characters_is_listed(s3_url):
    directory = write_days(ParquetDirectory(s3_url.format(prefix="listing/a b+c&d=é%20~")), 2)
    assert len(scan_source(directory.source).files) == 2


def test_signature_is_that_of_the_example_in_the_documentation_of_s3():
    credentials = {
        "access_key_id": "AKIAIOSFODNN7EXAMPLE",
        "secret_access_key": "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY",
    }
    settings = s3_settings.S3Settings(None, "us-east-1", None, None, tuple(credentials.items()))
    url = "https://examplebucket.s3.amazonaws.com/?max-keys=2&prefix=J"
    header = _sign_request(settings, url, datetime(2013, 5, 24, tzinfo=UTC))["authorization"]
    assert header.endswith("34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7")
