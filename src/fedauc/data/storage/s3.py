"""An S3 bucket as a store. A path is `/` and an object's key.

An object's revision comes from the listing, and its checksum is its ETag, so neither needs a
download. Downloads stay in memory, because they hold columns that may have no consent.
"""

import errno
import hashlib
import io
import re
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from functools import cached_property, lru_cache, partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple
from urllib.parse import quote, urlsplit

import pyarrow as pa
from pyarrow import fs
from xxhash import xxh32_hexdigest, xxh32_intdigest

from fedauc.data.storage import base, s3_settings
from fedauc.data.storage.base import (
    ListedTree,
    Result,
    Revision,
    SourceFile,
    StorageError,
    Store,
    Tree,
)
from fedauc.data.storage.s3_settings import S3Settings, remove_credentials

# Arrow retries some of these failures, but only for 0.15 s. Its errors have no status code.
_TRANSIENT_FAILURE = re.compile(
    r"AWS Error (SLOW_DOWN|THROTTLING|NETWORK_CONNECTION|INTERNAL_FAILURE|SERVICE_UNAVAILABLE"
    r"|REQUEST_TIMEOUT|UNKNOWN \(HTTP status (408|429|5\d\d)\))"
)
_ARROW_RETRY_COUNT = 2  # For each request. `send_requests` repeats a whole listing or upload.
_MIN_DIGEST_CHARACTER_COUNT = 6  # An MD5 has fewer distinct ones with a probability of 3e-13.
_SAMPLED_ETAG_COUNT = 8
_EMPTY_MD5 = hashlib.md5(usedforsecurity=False).hexdigest()


@dataclass(frozen=True)
class S3Store(Store):
    bucket: str
    url_options: tuple[tuple[str, str], ...] = ()
    # The store of a source is created anew for each listing.
    creation_time: float = field(default_factory=time.time, compare=False)
    _sampled_keys: list[str] = field(default_factory=list, compare=False, repr=False)

    def format_name(self, path: Path) -> str:
        return f"s3://{self._format_key(path)}"

    def format_uri(self, path: Path) -> str:
        return f"s3://{quote(self._format_key(path))}"

    def has_entry(self, path: Path) -> bool:
        info = self.send_requests(lambda client: client.get_file_info(self._format_key(path)))
        return bool(info.type != fs.FileType.NotFound)

    def list_metadata_names(self, directory: Path, source: Path) -> list[str] | None:
        selector = fs.FileSelector(self._format_key(directory), allow_not_found=True)

        def list_names(client: fs.S3FileSystem) -> list[str] | None:
            try:
                return [info.base_name for info in client.get_file_info(selector)] or None
            except OSError as error:
                if "ACCESS_DENIED" not in str(error):
                    raise
                # A policy may allow only the source's prefix.
                if not all("=" in name for name in source.relative_to(directory.parent).parts):
                    return None
                reason = (
                    f"the credentials may not list `{directory.name}`, so the source may be part "
                    "of a table that keeps the files of deleted rows; allow that listing"
                )
                detail = f"{self.format_name(directory)}/: {remove_credentials(error)[:200]}"
                raise StorageError(reason, f"s3://{self.bucket}", detail=detail) from None

        return self.send_requests(list_names)

    def read_tree(self, root: Path) -> Tree:
        key = self._format_key(root)

        def list_objects(client: fs.S3FileSystem) -> list[fs.FileInfo]:
            try:
                return list(client.get_file_info(fs.FileSelector(key, recursive=True)))
            except FileNotFoundError:  # Also for status 404 on a later page.
                if (info := client.get_file_info(key)).type == fs.FileType.Directory:
                    raise OSError(f"the listing of {key!r} is incomplete") from None
                return [info]

        files = {
            _convert_to_path(info.path): self._create_object(info.path, info.size, info.mtime_ns)
            for info in self.send_requests(list_objects)
            if info.is_file
        }
        return ListedTree(root, files, partial(self.list_metadata_names, source=root))

    def create_file(self, path: Path, size: int, mtime_ns: int) -> SourceFile:
        return self._create_object(self._format_key(path), size, mtime_ns)

    @contextmanager
    def replace_file(self, path: Path, is_durable: bool = True) -> Iterator[Path]:
        def upload_content(client: fs.S3FileSystem) -> None:
            # `fs.copy_files` drops the error of `close`. That completes the upload also after an
            # exception, so one call writes the whole content.
            with client.open_output_stream(self._format_key(path), compression=None) as stream:
                stream.write(content)

        with TemporaryDirectory() as directory:
            yield (local_path := Path(directory, "upload"))
            with pa.memory_map(str(local_path)) as file:
                content = file.read_buffer()
                self.send_requests(upload_content)

    @contextmanager
    def fetch_file(self, path: Path) -> Iterator[Path]:
        item = self._create_object(self._format_key(path), 0, 0).read_content()
        item.check_version()
        with TemporaryDirectory() as directory:
            (local_path := Path(directory, "download")).write_bytes(item.open().read())
            yield local_path

    def get_delta_options(self) -> dict[str, str]:
        settings = s3_settings.read_s3_settings(dict(self.url_options))
        retry_options = {
            "max_retries": str(s3_settings.MAX_RETRY_COUNT),
            "retry_timeout": f"{s3_settings.REQUEST_TIMEOUT_SECONDS}s",
            "backoff_config.init_backoff": f"{s3_settings.MIN_BACKOFF_MILLISECONDS}ms",
            "backoff_config.max_backoff": f"{s3_settings.MAX_BACKOFF_MILLISECONDS}ms",
        }
        return settings.format_store_options() | settings.format_client_options() | retry_options

    def send_requests(self, send: Callable[[fs.S3FileSystem], Result]) -> Result:
        """Retry `send`, and convert each error but that of an absent object to `StorageError`."""
        settings = None
        try:
            settings = s3_settings.read_s3_settings(dict(self.url_options))
            return s3_settings.retry_request(
                partial(send, _create_client(settings)),
                lambda error: bool(_TRANSIENT_FAILURE.search(str(error))),
            )
        except FileNotFoundError:
            raise
        except (OSError, pa.ArrowException) as error:
            detail = remove_credentials(error)[:400]
            if settings and settings.proxy_url:
                detail += f"; the request went to the proxy {urlsplit(settings.proxy_url).hostname}"
            reason = "a request to the store failed"
            raise StorageError(reason, f"s3://{self.bucket}", detail=detail) from None

    def register_source(self, files: Sequence[SourceFile]) -> None:
        """Sample the source's own objects, and first those of different sizes, which are no copies.

        A source of one object keeps the listing's first objects as its sample.
        """
        items = [file for file in files if isinstance(file, S3Object)]
        if len(items) > 1:
            by_size = {item.revision[1]: item for item in items}
            keys = dict.fromkeys(item.key for item in [*by_size.values(), *items])
            self._sampled_keys[:] = list(keys)[:_SAMPLED_ETAG_COUNT]

    @cached_property
    def constant_etag(self) -> str | None:
        """The ETag that all sampled objects have, although their contents differ.

        The sample skips unreadable objects, because they may be outside the source.
        """
        items, etags, checksums = [], set(), set()
        for key in self._sampled_keys if len(self._sampled_keys) > 1 else ():
            with suppress(OSError, StorageError):
                etags.add((item := S3Object(key, self, key, (0, 0, 0, 0))).read_version().etag)
                items.append(item)
            if len(etags) > 1:
                return None
        for item in items if len(items) > 1 else ():
            with suppress(OSError, StorageError):
                checksums.add(SourceFile.compute_checksum(item))
            if len(checksums) > 1:
                return etags.pop()
        return None

    def _create_object(self, key: str, size: int, mtime_ns: int) -> "S3Object":
        endpoint = dict(self.url_options).get("endpoint", "")
        revision = xxh32_intdigest(endpoint.encode()), size, mtime_ns, mtime_ns
        if len(self._sampled_keys) < _SAMPLED_ETAG_COUNT:
            self._sampled_keys.append(key)
        return S3Object(f"s3://{key}", self, key, revision)

    def _format_key(self, path: Path) -> str:
        return f"{self.bucket}{path}".rstrip("/")


class _Version(NamedTuple):
    etag: str
    size: int
    modification_time: bytes | None

    @classmethod
    def from_file(cls, file: pa.NativeFile) -> "_Version":
        headers = file.metadata()
        etag = headers.get("ETag", b"").decode().strip('"')
        return cls(etag, file.size(), headers.get("Last-Modified"))

    @property
    def has_digest(self) -> bool:
        """Gateways to file systems send no ETag, or one placeholder for all objects."""
        return len(set(self.etag)) >= _MIN_DIGEST_CHARACTER_COUNT and self.etag != _EMPTY_MD5


@dataclass(frozen=True)
class S3Object(SourceFile):
    buffer_bytes = 1 << 22
    has_computed_checksum = False

    store: S3Store
    key: str  # With the bucket.
    revision: Revision
    version: _Version | None = None  # The pinned one.
    content: pa.Buffer | None = field(default=None, compare=False, repr=False)  # Of `version`.

    def open(self) -> pa.NativeFile:
        if self.content is not None:
            return pa.BufferReader(self.content)
        return pa.PythonFile(_RangeReader(self.store, self._open_object()), "r")

    def open_concurrent(self) -> pa.NativeFile:
        """Arrow serializes the reads of a `PythonFile`."""
        return self._open_object() if self.content is None else self.open()

    def read_revision(self) -> Revision:
        return self.revision

    def pin_version(self) -> "S3Object":
        return self if self.version else replace(self, version=self.read_version())

    def has_pinned_version(self) -> bool:
        return self.content is not None or self.read_version() == self.version

    def compute_checksum(self) -> str:
        version = self.version or self.read_version()
        if version.has_digest and version.etag != self.store.constant_etag:
            return version.etag
        return super().compute_checksum()

    def read_magic(self) -> bytes:
        return _read_magic(self) if self.content is None else super().read_magic()

    def count_download_bytes(self) -> int:
        """A larger object is read in ranges."""
        size = self.revision[1]
        return size if self.content is None and size <= base.MAX_DOWNLOAD_BYTES else 0

    def download(self) -> "S3Object":
        with suppress(OSError):  # Reading the file reports the error.
            if self.count_download_bytes() and (item := self.read_content()).content is not None:
                return item
        return self

    def read_content(self) -> "S3Object":
        """Return this object pinned, and with its content unless it has changed since."""
        with self._open_object() as file:
            item = replace(self, version=self.version or _Version.from_file(file))
            if item.version != (version := _Version.from_file(file)):
                return item
            content = _RangeReader(self.store, file).read_buffer(version.size)
        # The size and the content come from two requests, so they may be of two versions.
        # Most ETags are the content's MD5, which saves a third request.
        is_whole = hashlib.md5(content, usedforsecurity=False).hexdigest() == version.etag
        return replace(item, content=content) if is_whole or item.has_pinned_version() else item

    def _open_object(self) -> pa.NativeFile:
        if "//" in self.key:  # Arrow cannot name such an object.
            raise OSError(errno.EINVAL, "its key has `//`; copy it to a key with single slashes")
        return self.store.send_requests(lambda client: client.open_input_file(self.key))

    def read_version(self) -> _Version:
        with self._open_object() as file:
            return _Version.from_file(file)

    def _get_revision_time(self) -> float:
        return self.store.creation_time


class _RangeReader(io.RawIOBase):
    """Retries each range, and keeps a failure of the store apart from a fault of the file."""

    def __init__(self, store: S3Store, file: pa.NativeFile) -> None:
        self._store, self._file = store, file

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        return int(self._file.seek(offset, whence))

    def read(self, size: int = -1) -> bytes:
        return bytes(self.read_buffer(size if size >= 0 else None))

    def read_buffer(self, size: int | None) -> pa.Buffer:
        return self._store.send_requests(lambda _: self._file.read_buffer(size))


@lru_cache(maxsize=16)
def _create_client(settings: S3Settings) -> fs.S3FileSystem:
    credentials = dict(settings.credentials)
    return fs.S3FileSystem(
        access_key=credentials["access_key_id"],
        secret_key=credentials["secret_access_key"],
        session_token=credentials.get("session_token"),
        region=settings.region,
        endpoint_override=settings.endpoint,
        proxy_options=settings.proxy_url,
        tls_ca_file_path=settings.authority_path,
        request_timeout=s3_settings.REQUEST_TIMEOUT_SECONDS,
        connect_timeout=s3_settings.CONNECT_TIMEOUT_SECONDS,
        retry_strategy=fs.AwsDefaultS3RetryStrategy(max_attempts=_ARROW_RETRY_COUNT),
    )


@lru_cache(maxsize=1 << 16)
def _read_magic(item: S3Object) -> bytes:
    """Each listing needs the format of the objects that have no suffix."""
    return SourceFile.read_magic(item)


def _convert_to_path(key: str) -> Path:
    """`key` starts with the bucket. `Path` drops empty components, which two keys may differ in."""
    path = Path("/", *(names := key.split("/")[1:]))
    if path.parts[1:] == tuple(names):
        return path
    stem, dot, suffixes = path.name.partition(".")
    return path.with_name(f"{stem and f'{stem}-{xxh32_hexdigest(key.encode())}'}{dot}{suffixes}")
