"""Stores whose responses violate the S3 specification, and keys that obstore refuses."""

from contextlib import suppress

import pyarrow as pa
import pytest

from fedauc.data.storage.base import StorageError
from fedauc.data.storage.sources import scan_source
from testing.stored_tables import ParquetDirectory


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other object shows the constant")
def test_only_object_gets_another_checksum_when_it_is_replaced_under_a_constant_etag(s3_url):
    directory, checksums = ParquetDirectory(s3_url.format(prefix="constant-etag/table")), set()
    for row_id in range(2):
        directory.write_day(0, pa.table({"id": [row_id], "label": [1]}))
        with directory.run_proxy() as proxy:
            proxy.change_headers = lambda headers: headers | {"etag": f'"{"0123456789abcdef" * 2}"'}
            checksums |= {file.compute_checksum() for file in scan_source(directory.source).files}
    assert len(checksums) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="obstore returns an empty listing")
def test_iceberg_partition_is_refused_if_only_its_metadata_listing_is_an_html_page(s3_url):
    directory = ParquetDirectory(s3_url.format(prefix="invalid-page/table"))
    directory.write_day(1, pa.table({"id": [1], "label": [1]}))
    directory.objects.put("metadata/v1.metadata.json", b"{}")
    with directory.run_proxy() as proxy:
        proxy.change_response = lambda item: (
            item._replace(body=b"<html></html>") if "metadata" in item.target else item
        )
        assert not scan_source(directory.format_source("day=1")).files


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="obstore refuses the whole page")
def test_key_with_an_empty_component_hides_no_other_object(s3_url):
    directory, files = ParquetDirectory(s3_url.format(prefix="double-slash/table")), []
    for name in "day=0/rows.parquet", "day=1/EMPTY/rows.parquet":  # SeaweedFS merges slashes.
        directory.write_file(name, pa.table({"id": [1], "label": [1]}))
    with directory.run_proxy() as proxy, suppress(StorageError):
        proxy.change_response = lambda item: item._replace(body=item.body.replace(b"EMPTY", b""))
        files = scan_source(directory.source).files
    assert files
