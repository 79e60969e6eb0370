"""Stores whose ETags are not the MD5 of the content."""

import hashlib
from contextlib import suppress

import pyarrow as pa
import pytest

from fedauc.data.storage.base import StorageError
from fedauc.data.storage.sources import scan_source
from testing.stored_tables import DeltaDirectory, ParquetDirectory

DIGEST = "0123456789abcdef" * 2


def write_days(directory, day_count, first_id=0):
    for day in range(day_count):
        directory.write_day(day, pa.table({"id": [first_id + day], "label": [1]}))
    return directory


def compute_checksums(directory):
    return [file.compute_checksum() for file in scan_source(directory.source).files]


@pytest.mark.parametrize("directory_type", [ParquetDirectory, DeltaDirectory])
@pytest.mark.parametrize(("etag", "day_count"), [(DIGEST, 2), (DIGEST, 10), (f"{DIGEST}-1", 2)])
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


@pytest.mark.parametrize("directory_type", [ParquetDirectory, DeltaDirectory])
def test_encrypted_object_keeps_its_checksum_when_another_is_added(s3_url, directory_type):
    """With SSE-KMS, an ETag is no MD5 of the content. A member's notes have the first checksum."""

    def replace_etag(headers):
        return headers | {"etag": f'"{hashlib.md5(headers.get("etag", "").encode()).hexdigest()}"'}

    directory = directory_type(s3_url.format(prefix=f"encrypted/{directory_type.__name__}"))
    checksums = []
    for day in range(2):
        directory.write_day(day, pa.table({"id": [day], "label": [1]}))
        with directory.run_proxy() as proxy:
            proxy.change_headers = replace_etag
            checksums.append(compute_checksums(directory))
    assert set(checksums[0]) < set(checksums[1])


@pytest.mark.parametrize("status", [200, 400, 403])
def test_copy_outside_the_source_changes_no_checksum(s3_url, status):
    """Equal multipart uploads have one ETag, and the credentials may not read the copy."""
    prefix = f"copy-{status}/table"
    directory = write_days(ParquetDirectory(s3_url.format(prefix=prefix)), 1)
    write_days(ParquetDirectory(s3_url.format(prefix=f"{prefix}/_backup")), 1)
    checksums = []
    with directory.run_proxy() as proxy, suppress(StorageError):
        proxy.change_headers = lambda headers: headers | {"etag": f'"{DIGEST}-2"'}
        proxy.refuse_request = lambda request: (
            (status, "AccessDenied") if status != 200 and "/_backup/" in request.target else None
        )
        checksums = compute_checksums(directory)
    assert checksums == [f"{DIGEST}-2"]


@pytest.mark.parametrize("case", ["outside", "forbidden", "inside"])
def test_equal_objects_at_the_start_of_a_listing_hide_no_constant_etag(s3_url, case):
    """Marker objects, or the files of days without a case, can precede the other objects."""
    prefix = f"equal-{case}/table"
    copies = ParquetDirectory(s3_url.format(prefix=prefix + "/_ready" * (case != "inside")))
    for day in range(9):
        copies.write_day(day, pa.table({"id": [0], "label": [1]}))
    directory = ParquetDirectory(s3_url.format(prefix=prefix))
    for day in 90, 91:
        directory.write_day(day, pa.table({"id": range(day), "label": [1] * day}))
    with directory.run_proxy() as proxy:
        proxy.change_headers = lambda headers: headers | {"etag": f'"{DIGEST}"'}
        proxy.refuse_request = lambda request: (
            (403, "AccessDenied") if case == "forbidden" and "/_ready/" in request.target else None
        )
        checksums = compute_checksums(directory)
    assert len(set(checksums)) == 2 + (case == "inside")
    assert not any("/_ready/" in exchange.target for exchange in proxy.exchanges)


def test_prefix_with_reserved_characters_is_listed(s3_url):
    directory = write_days(ParquetDirectory(s3_url.format(prefix="listing/a b+c&d=é%20~")), 2)
    assert len(scan_source(directory.source).files) == 2
