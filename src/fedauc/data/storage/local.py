"""The local file system as a store."""

import os
import stat
from contextlib import AbstractContextManager, nullcontext, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal

import pyarrow as pa

from fedauc.data.errors import DataError
from fedauc.data.storage.base import Child, Revision, SourceFile, Store, Tree
from fedauc.files import replace_file


@dataclass(frozen=True)
class LocalFile(SourceFile):
    buffer_bytes = 1 << 18
    has_computed_checksum = True

    path: Path
    pinned_revision: Revision | None = None

    @classmethod
    def from_path(cls, path: Path) -> "LocalFile":
        return cls(str(path), path)

    def open(self) -> pa.NativeFile:
        if not stat.S_ISREG(self.path.stat().st_mode):
            raise DataError("a table must be a regular file, not a pipe or a device", self.name)
        return pa.OSFile(bytes(self.path))  # Arrow accepts a name that is not UTF-8 only as bytes.

    def read_revision(self) -> Revision:
        status = self.path.stat()
        return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns

    def pin_version(self) -> "LocalFile":
        return replace(self, pinned_revision=self.pinned_revision or self.read_revision())

    def has_pinned_version(self) -> bool:
        return self.read_revision() == self.pinned_revision

    def read_magic(self) -> bytes:
        if not self.path.is_file():
            return b""
        with self.path.open("rb") as file:
            return file.read(4)


class LocalStore(Store, Tree):
    """It is its own tree, because each directory is read when it is needed."""

    def format_name(self, path: Path) -> str:
        return str(path)

    def format_uri(self, path: Path) -> str:
        return path.as_uri()

    def has_entry(self, path: Path) -> bool:
        return path.exists()

    def list_names(self, directory: Path) -> list[str] | None:
        if not os.access(directory, os.F_OK):
            return None
        with suppress(OSError):
            return [path.name for path in directory.iterdir()]
        return []

    def list_metadata_names(self, directory: Path, source: Path) -> list[str] | None:
        return self.list_names(directory)

    def read_tree(self, root: Path) -> Tree:
        return self

    def create_file(self, path: Path, size: int, mtime_ns: int) -> SourceFile:
        return self.get_file(path)

    def replace_file(self, path: Path, is_durable: bool = True) -> AbstractContextManager[Path]:
        return replace_file(path, is_durable=is_durable)

    def fetch_file(self, path: Path) -> AbstractContextManager[Path]:
        return nullcontext(path)

    def resolve_links(self, path: Path) -> Path:
        return Path(os.path.realpath(path))

    def get_kind(self, path: Path) -> Literal["directory", "file"] | None:
        return "directory" if path.is_dir() else "file" if path.exists() else None

    def list_children(self, directory: Path) -> list[Child]:
        with os.scandir(directory) as items:
            return list(map(_describe_child, items))

    def get_file(self, path: Path) -> SourceFile:
        return LocalFile.from_path(path)

    def get_shared_id(self, path: Path) -> tuple[int, int] | None:
        with suppress(OSError):  # Reading the file reports the error.
            if (status := path.stat()).st_nlink > 1:
                return status.st_dev, status.st_ino
        return None


def _describe_child(item: os.DirEntry[str]) -> Child:
    if not item.is_symlink():
        return Child(item.name, item.is_dir())
    if not os.access(item, os.F_OK):
        reason = "the target of the link does not exist or is not accessible"
        return Child(item.name, False, os.path.realpath(item), reason)
    return Child(item.name, item.is_dir(), os.path.realpath(item))
