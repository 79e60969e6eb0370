"""The interfaces behind which the readers see no difference between stores.

A listing is complete, or it raises `StorageError`. It never returns a part of the files.
"""

import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path
from typing import ClassVar, Literal, NamedTuple, TypeVar

import pyarrow as pa
from xxhash import xxh3_128

from fedauc.data.errors import DataError
from fedauc.data.threads import open_generator_executor

# A store may give two writes within this time the same timestamps.
TIMESTAMP_RESOLUTION_SECONDS = 2.0
MAX_DOWNLOAD_BYTES = 1 << 27  # Of the files that `download_files` holds at once.
MAX_DOWNLOAD_FILE_COUNT = 256
DOWNLOAD_THREAD_COUNT = 16
CHANGED_FILE_REASON = "the file changed while it was read"

Result = TypeVar("Result")
Revision = tuple[int, int, int, int]  # An identifier, the size, the mtime and the ctime.


class StorageError(DataError):
    """The store has failed, so nothing is known about its files."""


@dataclass(frozen=True)
class SourceFile(ABC):
    """Its methods raise `OSError` for a fault of this file, and `StorageError` for the store's."""

    buffer_bytes: ClassVar[int]  # A good size of one read.
    # If False, the checksum is the store's claim, which a changed revision overrules.
    has_computed_checksum: ClassVar[bool]

    name: str  # A path or a URL. It identifies the file, and holds its partition values.

    @abstractmethod
    def open(self) -> pa.NativeFile: ...

    def count_read_streams(self) -> int:
        """Return how many handles should read at once. Arrow serializes those of a Python file."""
        return 1

    @abstractmethod
    def read_revision(self) -> Revision:
        """Costs no request. Two writes in quick succession may give one revision."""

    @abstractmethod
    def pin_version(self) -> "SourceFile":
        """Return this file, bound to its current version unless it is bound already."""

    @abstractmethod
    def has_pinned_version(self) -> bool:
        """Whether all that `open` has returned since `pin_version` belongs to one version."""

    def check_version(self) -> None:
        if not self.has_pinned_version():
            raise DataError(CHANGED_FILE_REASON, self.name)

    def compute_checksum(self) -> str:
        """Files with one checksum have the same content."""
        checksum = xxh3_128()
        with self.open() as file:
            while block := file.read(self.buffer_bytes):
                checksum.update(block)
        return checksum.hexdigest()

    def is_settled(self, revision: Revision) -> bool:
        """Return False for a file so new that another write may not change `revision`."""
        return abs(self._get_revision_time() - revision[-1] / 1e9) > TIMESTAMP_RESOLUTION_SECONDS

    def read_magic(self) -> bytes:
        with self.open() as file:
            return bytes(file.read(4))

    def count_download_bytes(self) -> int:
        """Return the memory that `download` would take."""
        return 0

    def download(self) -> "SourceFile":
        """Return this file in a form that is quick to open many times."""
        return self

    def _get_revision_time(self) -> float:
        return time.time()


class Child(NamedTuple):
    name: str
    is_directory: bool
    link_target: str = ""  # Absolute, and without links.
    error: str = ""


class Tree(ABC):
    """The directories and files at and below a root."""

    @abstractmethod
    def get_kind(self, path: Path) -> Literal["directory", "file"] | None: ...

    @abstractmethod
    def list_children(self, directory: Path) -> list[Child]:
        """Raise `OSError` if only this directory is unreadable."""

    @abstractmethod
    def list_names(self, directory: Path) -> list[str] | None:
        """`directory` may be outside the root. See `Store.list_metadata_names`."""

    @abstractmethod
    def get_file(self, path: Path) -> SourceFile: ...

    def get_shared_id(self, path: Path) -> tuple[int, int] | None:
        """Return one value for all hard links to a file that has several."""
        return None


class Store(ABC):
    @abstractmethod
    def format_name(self, path: Path) -> str: ...

    @abstractmethod
    def has_entry(self, path: Path) -> bool: ...

    @abstractmethod
    def list_metadata_names(self, directory: Path, source: Path) -> list[str] | None:
        """List a directory such as `_delta_log`, beside `source` or one of its ancestors.

        Return None if it is absent. If it is forbidden, raise `StorageError` unless `source` cannot
        be a partition of the table that `directory` would describe.
        """

    @abstractmethod
    def read_tree(self, root: Path) -> Tree: ...

    @abstractmethod
    def create_file(self, path: Path, size: int, mtime_ns: int) -> SourceFile:
        """Return the file that a listing describes."""

    @abstractmethod
    def replace_file(self, path: Path, is_durable: bool = True) -> AbstractContextManager[Path]:
        """Yield a temporary local path, whose content replaces `path` if the block succeeds."""

    @abstractmethod
    def fetch_file(self, path: Path) -> AbstractContextManager[Path]:
        """Yield a local path with the content of `path`."""

    def register_source(self, files: Sequence[SourceFile]) -> None:  # noqa: B027
        """Called with the files that a source has selected from this store's listing."""

    def resolve_links(self, path: Path) -> Path:
        return path

    @abstractmethod
    def format_uri(self, path: Path) -> str:
        """Return the percent-encoded form of an absolute `path`."""

    def get_delta_options(self) -> dict[str, str]:
        return {}


class ListedTree(Tree):
    """The files of one listing. `list_outer_names` serves the directories outside `root`."""

    def __init__(
        self,
        root: Path,
        files: Mapping[Path, SourceFile],
        list_outer_names: Callable[[Path], list[str] | None] = lambda _: None,
    ) -> None:
        self._root, self._files, self._list_outer_names = root, files, list_outer_names
        self._children: dict[Path, list[Child]] = {}
        for path in files:
            child = Child(path.name, False)
            while (path := path.parent) not in self._children:
                self._children[path], child = [child], Child(path.name, True)
            if child.name:
                self._children[path].append(child)

    def get_kind(self, path: Path) -> Literal["directory", "file"] | None:
        return "directory" if path in self._children else "file" if path in self._files else None

    def list_children(self, directory: Path) -> list[Child]:
        return self._children[directory]

    def list_names(self, directory: Path) -> list[str] | None:
        if not directory.is_relative_to(self._root):
            return self._list_outer_names(directory)
        return [child.name for child in self._children.get(directory, ())] or None

    def get_file(self, path: Path) -> SourceFile:
        return self._files[path]


def download_files(files: Sequence[SourceFile]) -> Iterator[SourceFile]:
    """Yield `download()` of each file in order, with bounded memory."""
    for group in split_download_groups(files):
        yield from map_files(lambda file: file.download(), group)


def map_files(
    function: Callable[[SourceFile], Result], files: Sequence[SourceFile]
) -> Iterator[Result]:
    """Like `map`. If the files need requests, threads hide their latency."""
    if not any(file.count_download_bytes() for file in files):
        yield from map(function, files)
        return
    with open_generator_executor(DOWNLOAD_THREAD_COUNT, "download") as executor:
        yield from executor.map(function, files)


def split_download_groups(
    files: Sequence[SourceFile], max_file_count: int = MAX_DOWNLOAD_FILE_COUNT
) -> Iterator[Sequence[SourceFile]]:
    start = byte_count = 0
    for index, file in enumerate(files):
        byte_count += file.count_download_bytes()
        if byte_count > MAX_DOWNLOAD_BYTES or index - start == max_file_count:
            yield files[start:index]
            start, byte_count = index, file.count_download_bytes()
    yield files[start:]
