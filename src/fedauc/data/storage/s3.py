"""An S3 bucket as a store. A path is `/` and an object's key.

An object's revision comes from the listing, and its checksum is its ETag, so neither needs a
download. Downloads stay in memory, because they hold columns that may have no consent.
"""

import hashlib
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import lru_cache
from pathlib import Path
from tempfile import TemporaryDirectory

import pyarrow as pa
from pyarrow import fs
from xxhash import xxh32_intdigest

from fedauc.data.storage import base
from fedauc.data.storage.base import ListedTree, Revision, SourceFile, StorageError, Store, Tree
from fedauc.data.storage.s3_settings import (
    MAX_RETRY_COUNT,
    REQUEST_TIMEOUT_SECONDS,
    read_credentials,
    remove_credentials,
)

CONNECT_TIMEOUT_SECONDS = 10
DEFAULT_REGION = "us-east-1"


@dataclass(frozen=True)
class S3Store(Store):
    bucket: str
    endpoint: str | None = None
    region: str | None = None
    # The store of a source is created anew for each listing.
    creation_time: float = field(default_factory=time.time, compare=False)

    def format_name(self, path: Path) -> str:
        return f"s3://{self._format_key(path)}"

    def has_entry(self, path: Path) -> bool:
        with self.connect() as client:
            return bool(client.get_file_info(self._format_key(path)).type != fs.FileType.NotFound)

    def list_names(self, directory: Path) -> list[str] | None:
        selector = fs.FileSelector(self._format_key(directory), allow_not_found=True)
        with self.connect() as client:
            try:
                return [info.base_name for info in client.get_file_info(selector)] or None
            except OSError as error:
                if "ACCESS_DENIED" in str(error):  # A policy may allow only the source's prefix.
                    return None
                raise

    def read_tree(self, root: Path) -> Tree:
        key = self._format_key(root)
        with self.connect() as client:
            try:
                infos = client.get_file_info(fs.FileSelector(key, recursive=True))
            except FileNotFoundError:  # Also for status 404 on a later page.
                infos = [client.get_file_info(key)]
                if infos[0].type == fs.FileType.Directory:
                    raise OSError(f"the listing of {key!r} is incomplete") from None
        files = {
            Path(info.path[len(self.bucket) :]): self._create_object(
                info.path, info.size, info.mtime_ns
            )
            for info in infos
            if info.is_file
        }
        return ListedTree(root, files, self.list_names)

    def create_file(self, path: Path, size: int, mtime_ns: int) -> SourceFile:
        return self._create_object(self._format_key(path), size, mtime_ns)

    @contextmanager
    def replace_file(self, path: Path, is_durable: bool = True) -> Iterator[Path]:
        with TemporaryDirectory() as directory:
            yield (local_path := Path(directory, "upload"))
            with self.connect() as client:
                key, local = self._format_key(path), fs.LocalFileSystem()
                fs.copy_files(str(local_path), key, local, client)

    @contextmanager
    def fetch_file(self, path: Path) -> Iterator[Path]:
        with TemporaryDirectory() as directory:
            with self.connect() as client, client.open_input_file(self._format_key(path)) as file:
                content = file.read()
            (local_path := Path(directory, "download")).write_bytes(content)
            yield local_path

    def get_delta_options(self) -> dict[str, str]:
        options = {"region": self._get_region(), "allow_http": "true"} | read_credentials()
        options |= {"endpoint_url": self.endpoint} if self.endpoint else {}
        timeouts = {"timeout": f"{REQUEST_TIMEOUT_SECONDS}s", "max_retries": str(MAX_RETRY_COUNT)}
        return {f"aws_{key}": value for key, value in options.items()} | timeouts

    @contextmanager
    def connect(self) -> Iterator[fs.S3FileSystem]:
        """Convert each error but that of an absent object to `StorageError`."""
        try:
            yield _create_client(self.endpoint, self._get_region(), **read_credentials())
        except FileNotFoundError:
            raise
        except (OSError, pa.ArrowException) as error:
            detail = remove_credentials(error)[:400]
            reason = "a request to the store failed"
            raise StorageError(reason, f"s3://{self.bucket}", detail=detail) from None

    def _create_object(self, key: str, size: int, mtime_ns: int) -> "S3Object":
        revision = xxh32_intdigest((self.endpoint or "").encode()), size, mtime_ns, mtime_ns
        return S3Object(f"s3://{key}", self, key, revision)

    def _get_region(self) -> str:
        return self.region or os.environ.get("AWS_REGION") or DEFAULT_REGION

    def _format_key(self, path: Path) -> str:
        return f"{self.bucket}{path}".rstrip("/")


@dataclass(frozen=True)
class S3Object(SourceFile):
    buffer_bytes = 1 << 22

    store: S3Store
    key: str  # With the bucket.
    revision: Revision
    etag: str = ""  # That of `content`.
    content: pa.Buffer | None = field(default=None, compare=False, repr=False)

    def open(self) -> pa.NativeFile:
        if self.content is not None:
            return pa.BufferReader(self.content)
        with self.store.connect() as client:
            return client.open_input_file(self.key)

    def read_revision(self) -> Revision:
        return self.revision

    def compute_checksum(self) -> str:
        if self.etag:
            return self.etag
        with self.open() as file:
            return _get_etag(file)

    def read_change_token(self) -> str:
        return self.compute_checksum()

    def read_magic(self) -> bytes:
        return _read_magic(self) if self.content is None else super().read_magic()

    def count_download_bytes(self) -> int:
        """A larger object is read in ranges."""
        size = self.revision[1]
        return size if self.content is None and size <= base.MAX_DOWNLOAD_BYTES else 0

    def download(self) -> "S3Object":
        if not self.count_download_bytes():
            return self
        try:
            with self.store.connect() as client, client.open_input_file(self.key) as file:
                etag, content = _get_etag(file), file.read_buffer()
            # The size and the content come from two requests, so they may be of two versions.
            # Most ETags are the content's MD5, which saves a third request.
            is_whole = hashlib.md5(content, usedforsecurity=False).hexdigest() == etag
            if is_whole or self.compute_checksum() == etag:
                return replace(self, etag=etag, content=content)
        except FileNotFoundError:  # Reading the file reports the error.
            pass
        return self

    def _get_revision_time(self) -> float:
        return self.store.creation_time


@lru_cache(maxsize=16)
def _create_client(
    endpoint: str | None,
    region: str,
    access_key_id: str,
    secret_access_key: str,
    session_token: str | None = None,
) -> fs.S3FileSystem:
    return fs.S3FileSystem(
        access_key=access_key_id,
        secret_key=secret_access_key,
        session_token=session_token,
        region=region,
        endpoint_override=endpoint,
        request_timeout=REQUEST_TIMEOUT_SECONDS,
        connect_timeout=CONNECT_TIMEOUT_SECONDS,
        retry_strategy=fs.AwsDefaultS3RetryStrategy(max_attempts=MAX_RETRY_COUNT),
    )


@lru_cache(maxsize=1 << 16)
def _read_magic(item: S3Object) -> bytes:
    """Each listing needs the format of the objects that have no suffix."""
    with item.store.connect():
        return SourceFile.read_magic(item)


def _get_etag(file: pa.NativeFile) -> str:
    if not (etag := file.metadata().get("ETag")):
        raise OSError("the store sends no ETag")
    return str(etag.decode().strip('"'))
