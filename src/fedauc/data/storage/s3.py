"""An S3 bucket as a store. A path is `/` and an object's key.

An object's revision comes from the listing, and its checksum is its ETag, so neither needs a
download. Downloads stay in memory, because they hold columns that may have no consent.
"""

import errno
import hashlib
import io
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from functools import cached_property, lru_cache, partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TYPE_CHECKING, NamedTuple
from urllib.parse import quote, urlsplit

import obstore
import pyarrow as pa
from obstore.exceptions import BaseError
from xxhash import xxh32_intdigest

from fedauc.data.storage import base
from fedauc.data.storage.base import ListedTree, Revision, SourceFile, StorageError, Store, Tree
from fedauc.data.storage.s3_client import check_process, create_client, list_objects
from fedauc.data.storage.s3_settings import (
    S3Settings,
    read_s3_settings,
    remove_credentials,
    retry_request,
)

if TYPE_CHECKING:
    from obstore import ObjectMeta

_TRANSFER_TIMEOUT_SECONDS = 3600
_UPLOAD_STREAM_COUNT = 4  # Each part of 5 MiB must arrive within the request timeout.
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
        return f"s3://{self.bucket}{path}".rstrip("/")

    def format_uri(self, path: Path) -> str:
        return quote(self.format_name(path), safe=":/")

    def has_entry(self, path: Path) -> bool:
        return bool(self._find_object(path) or self._list_names(path))

    def list_metadata_names(self, directory: Path, source: Path) -> list[str] | None:
        try:
            return self._list_names(directory) or None
        except StorageError as error:
            if "<Code>AccessDenied<" not in str(error.__context__):
                raise
            # A policy may allow only the source's prefix.
            if not all("=" in name for name in source.relative_to(directory.parent).parts):
                return None
            reason = (
                f"the credentials may not list `{directory.name}`, so the source may be part "
                "of a table that keeps the files of deleted rows; allow that listing"
            )
            detail = f"{self.format_name(directory)}/: AccessDenied"
            raise StorageError(reason, f"s3://{self.bucket}", detail=detail) from None

    def read_tree(self, root: Path) -> Tree:
        with self.use_client() as client:
            batches = retry_request(lambda: list(list_objects(client, _format_key(root))))
        objects = {Path("/", key): item for batch in batches for key, item in batch.items()}
        if not objects and (found := self._find_object(root)):
            objects = {root: found}
        # obstore removes the slash that ends the key of a directory marker.
        directories = {path.parent for path in objects}
        directories.update(*(path.parents for path in set(directories)))
        files = {
            path: self.create_file(path, item["size"], _Version.from_metadata(item).mtime_ns)
            for path, item in objects.items()
            if item["size"] or (path.suffix and path not in directories)
        }
        return ListedTree(root, files, partial(self.list_metadata_names, source=root))

    def create_file(self, path: Path, size: int, mtime_ns: int) -> SourceFile:
        endpoint, key = dict(self.url_options).get("endpoint", ""), _format_key(path)
        revision = xxh32_intdigest(endpoint.encode()), size, mtime_ns, mtime_ns
        if len(self._sampled_keys) < _SAMPLED_ETAG_COUNT:
            self._sampled_keys.append(key)
        return S3Object(self.format_name(path), self, key, revision)

    @contextmanager
    def replace_file(self, path: Path, is_durable: bool = True) -> Iterator[Path]:
        with TemporaryDirectory() as directory:
            yield (local_path := Path(directory, "upload"))
            with self.use_client() as client:
                client.put(_format_key(path), local_path, max_concurrency=_UPLOAD_STREAM_COUNT)

    @contextmanager
    def fetch_file(self, path: Path) -> Iterator[Path]:
        with self.use_client() as client:
            content = client.get(_format_key(path)).bytes()
        with TemporaryDirectory() as directory:
            (local_path := Path(directory, "download")).write_bytes(content)
            yield local_path

    def get_delta_options(self) -> dict[str, str]:
        return self._settings.format_delta_options()

    @contextmanager
    def use_client(self) -> Iterator["obstore.store.S3Store"]:
        """Convert each error but that of an absent object to `StorageError`."""
        proxy_url = None
        try:
            check_process()
            proxy_url = self._settings.proxy_url
            yield create_client(self._settings, self.bucket, None, _TRANSFER_TIMEOUT_SECONDS)
        except FileNotFoundError:
            raise FileNotFoundError(errno.ENOENT, "the object does not exist") from None
        except (OSError, ValueError, BaseError) as error:
            detail = remove_credentials(error)[:400]
            if proxy_url:
                detail += f"; the request went to the proxy {urlsplit(proxy_url).hostname}"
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

    @cached_property
    def _settings(self) -> S3Settings:
        return read_s3_settings(dict(self.url_options))

    def _find_object(self, path: Path) -> "ObjectMeta | None":
        with suppress(FileNotFoundError), self.use_client() as client:
            return client.head(_format_key(path)) if path.name else None
        return None

    def _list_names(self, directory: Path) -> list[str]:
        with self.use_client() as client:
            listing = client.list_with_delimiter(_format_key(directory))
        keys = [*listing["common_prefixes"], *(item["path"] for item in listing["objects"])]
        return [key.rpartition("/")[2] for key in keys if key != _format_key(directory)]


class _Version(NamedTuple):
    etag: str
    size: int
    mtime_ns: int

    @classmethod
    def from_metadata(cls, item: "ObjectMeta") -> "_Version":
        mtime_ns = round(item["last_modified"].timestamp() * 1e6) * 1000
        return cls((item["e_tag"] or "").strip('"'), item["size"], mtime_ns)

    @property
    def has_digest(self) -> bool:
        """Gateways to file systems send no ETag, or one placeholder for all objects."""
        return len(set(self.etag)) >= _MIN_DIGEST_CHARACTER_COUNT and self.etag != _EMPTY_MD5


@dataclass(frozen=True)
class S3Object(SourceFile):
    buffer_bytes = 1 << 22
    has_computed_checksum = False

    store: S3Store
    key: str
    revision: Revision
    version: _Version | None = None  # The pinned one.
    content: pa.Buffer | None = field(default=None, compare=False, repr=False)  # Of `version`.

    def open(self) -> pa.NativeFile:
        if self.content is not None:
            return pa.BufferReader(self.content)
        return pa.PythonFile(_RangeReader(self, (self.version or self.read_version()).size), "r")

    def count_read_streams(self) -> int:
        return base.DOWNLOAD_THREAD_COUNT if self.content is None else 1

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
        size = self.version.size if self.version else self.revision[1]
        return size if self.content is None and size <= base.MAX_DOWNLOAD_BYTES else 0

    def download(self) -> "S3Object":
        """An object that is not the pinned version, or exceeds its listed size, gets no content."""
        with suppress(OSError):  # Reading the file reports the error.
            if size := self.count_download_bytes():
                version, content = self.read_range(0, size)
                if self.version in (None, version) and len(content) == version.size:
                    return replace(self, version=version, content=content)
        return self

    def read_range(self, start: int, end: int) -> tuple[_Version, pa.Buffer]:
        """obstore requires status 206 for a range, so a gateway's error page is no content."""
        with self.store.use_client() as client:
            response = client.get(self.key, options={"range": (start, end)})
            return _Version.from_metadata(response.meta), pa.py_buffer(response.bytes())

    def read_version(self) -> _Version:
        with self.store.use_client() as client:
            return _Version.from_metadata(client.head(self.key))

    def _get_revision_time(self) -> float:
        return self.store.creation_time


class _RangeReader(io.RawIOBase):
    def __init__(self, item: S3Object, size: int) -> None:
        self._item, self._size, self._position = item, size, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self._size)[whence]
        return self._position

    def read(self, size: int = -1) -> bytes:
        return bytes(self.read_buffer(size))

    def read_buffer(self, size: int) -> pa.Buffer:
        start, end = self._position, self._size
        end = min(start + size, end) if size >= 0 else end
        content = self._item.read_range(start, end)[1] if start < end else pa.py_buffer(b"")
        self._position += len(content)
        return content


@lru_cache(maxsize=1 << 16)
def _read_magic(item: S3Object) -> bytes:
    """Each listing needs the format of the objects that have no suffix."""
    return SourceFile.read_magic(item)


def _format_key(path: Path) -> str:
    return str(path).lstrip("/")
