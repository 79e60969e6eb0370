"""Selects the store of a path or a URL."""

import re
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from fedauc.data.errors import DataError
from fedauc.data.storage.s3_settings import parse_s3_url

if TYPE_CHECKING:
    from fedauc.data.storage.base import Store


class Location(NamedTuple):
    store: "Store"
    path: Path

    @property
    def name(self) -> str:
        """The path, or the URL without its options."""
        return self.store.format_name(self.path)

    def is_same_file(self, name: str) -> bool:
        with suppress(OSError):
            return self.name == name or Path(self.name).samefile(name)
        return False

    def replace_file(self, is_durable: bool = True) -> AbstractContextManager[Path]:
        return self.store.replace_file(self.path, is_durable)

    def fetch_file(self) -> AbstractContextManager[Path]:
        return self.store.fetch_file(self.path)


def is_url(text: str | Path) -> bool:
    return re.match(r"[A-Za-z][A-Za-z0-9+.-]*://", str(text)) is not None


def join_location(directory: Path, text: str) -> str:
    """Return `text`, with a relative path resolved against `directory`."""
    return text if is_url(text) else str(directory / text)


def parse_location(text: str | Path) -> Location:
    """The stores are imported here, because commands that only join locations need no Arrow."""
    if not is_url(text):
        from fedauc.data.storage.local import LocalStore

        return Location(LocalStore(), Path(text))
    from fedauc.data.storage.s3 import S3Store

    try:
        bucket, key, options = parse_s3_url(str(text))
    except ValueError as error:
        raise DataError(f"the URL of a file or a table {error}") from None
    store = S3Store(bucket, tuple(options.items()))
    return Location(store, Path("/", key))
