"""Writers of one table of daily partitions, in each kind of source."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from obstore.store import LocalStore, S3Store

from fedauc.data.storage.locations import parse_location
from fedauc.data.storage.s3_settings import parse_s3_url, read_credentials
from testing.s3_proxy import S3Proxy, run_s3_proxy


class ParquetDirectory:
    """`location` is a local directory or an s3:// URL. Readers use `source`."""

    def __init__(self, location: str) -> None:
        self.source = self._location = location
        self.objects: LocalStore | S3Store
        if location.startswith("s3://"):
            bucket, key, url_options = parse_s3_url(location)
            options: dict[str, Any] = url_options | read_credentials()
            self.objects = S3Store(
                bucket, prefix=key, client_options={"allow_http": True}, **options
            )
        else:
            self.objects = LocalStore(Path(location), mkdir=True)

    def format_source(self, suffix: str) -> str:
        name, separator, options = self.source.partition("?")
        return f"{name}/{suffix}{separator}{options}"

    def write_file(self, name: str, table: pa.Table) -> None:
        pq.write_table(table, stream := pa.BufferOutputStream())
        self.objects.put(name, stream.getvalue().to_pybytes())

    def write_day(self, day: int, table: pa.Table) -> None:
        self.write_file(f"day={day}/rows.parquet", table)

    def delete_day(self, day: int) -> None:
        self.objects.delete(f"day={day}/rows.parquet")

    @contextmanager
    def run_proxy(self) -> Iterator[S3Proxy]:
        """Meanwhile, `source` names the proxy."""
        endpoint = parse_s3_url(self._location).options["endpoint"]
        with run_s3_proxy(endpoint) as proxy:
            self.source = self._location.replace(endpoint, proxy.endpoint)
            yield proxy
        self.source = self._location


class DeltaDirectory(ParquetDirectory):
    def write_day(self, day: int, table: pa.Table, **options: Any) -> None:
        from deltalake import write_deltalake

        location = parse_location(self._location)
        write_deltalake(
            location.store.format_uri(location.path),
            table.append_column("day", pa.repeat(day, len(table))),
            partition_by="day",
            mode="overwrite",
            predicate=f"day = {day}",
            storage_options=location.store.get_delta_options(),
            **options,
        )

    def delete_day(self, day: int) -> None:
        self.open_table().delete(f"day = {day}")

    def open_table(self) -> Any:
        from deltalake import DeltaTable

        location = parse_location(self._location)
        uri = location.store.format_uri(location.path)
        return DeltaTable(uri, storage_options=location.store.get_delta_options())
