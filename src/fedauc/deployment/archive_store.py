"""An archive's objects are created once, and read as absent only from an initialized archive.

    identity                 the cluster ID and a random token, written by `initialize`
    entries/0000000000000001 one object for each log index. Only an erasure replaces it
    entries/0000000000000000 how far the erasure has got

The token shows that all replicas reach the same store, and its absence shows a wrong URL or a
missing mount. A URL becomes part of a generation's record, so credentials come only from the
environment, and are removed from every error.
"""

import re
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Protocol
from urllib.parse import unquote, urlsplit

from fedauc.data.storage import s3_client, s3_settings
from fedauc.errors import FedaucError
from fedauc.files import sync_path
from fedauc.replication.contract.archive import find_last_index

IDENTITY_NAME, ENTRY_DIRECTORY = "identity", "entries"
MAX_ERROR_LENGTH = 400


class ArchiveStoreError(FedaucError):
    """The archive's URL is invalid, or its store has failed."""


class _Backend(Protocol):
    def create_layout(self) -> None: ...

    def create_object(self, name: str, content: bytes) -> bool: ...

    def replace_objects(self, contents: dict[str, bytes]) -> None: ...

    def read_object(self, name: str) -> bytes:
        """Raise `FileNotFoundError` if the object is absent, as does `stat_object`."""

    def stat_object(self, name: str) -> object: ...

    def list_entry_names(self) -> Iterator[list[str]]: ...


class ArchiveStore:
    """All calls block."""

    def __init__(self, url: str) -> None:
        self.url = normalize_archive_url(url)
        parts = urlsplit(self.url)
        self._backend: _Backend
        if parts.scheme == "file":
            self._backend = _DirectoryBackend(Path(unquote(parts.path)))
        else:
            with self._convert_errors():
                self._backend = _S3Backend(self.url)

    def initialize(self, cluster_id: str) -> str:
        """Create the archive unless it exists, and return `read_token`."""
        with self._convert_errors():
            self._backend.create_layout()
            identity = f"{cluster_id} {secrets.token_hex(16)}\n".encode()
            self._backend.create_object(IDENTITY_NAME, identity)
            if self._backend.create_object(IDENTITY_NAME, identity):
                raise OSError("the store ignores If-None-Match, so it would overwrite entries")
        return self.read_token(cluster_id)

    def read_token(self, cluster_id: str) -> str:
        """Return the archive's random token, or raise unless it belongs to `cluster_id`."""
        owner_id, _, token = self._read_identity().decode(errors="replace").strip().partition(" ")
        if owner_id != cluster_id:
            raise ArchiveStoreError(
                f"archive {self.url} belongs to cluster {owner_id[:32]!r}, not to {cluster_id!r}"
            )
        return token

    def create_object(self, index: int, content: bytes) -> bool:
        """Store `content` atomically and durably. Return False if `index` has an object."""
        with self._convert_errors():
            return self._backend.create_object(_format_name(index), content)

    def replace_objects(self, contents: dict[int, bytes]) -> None:
        """Write each object atomically and durably, in order, and keep no earlier copy of it."""
        with self._convert_errors():
            self._read_identity()
            self._backend.replace_objects(
                {_format_name(key): item for key, item in contents.items()}
            )

    def read_object(self, index: int) -> bytes | None:
        with self._convert_errors():
            try:
                return self._backend.read_object(_format_name(index))
            except FileNotFoundError:
                self._read_identity()
                return None

    def has_object(self, index: int) -> bool:
        with self._convert_errors():
            try:
                self._backend.stat_object(_format_name(index))
            except FileNotFoundError:
                self._read_identity()
                return False
        return True

    def check_completeness(self) -> None:
        """Raise if an entry is missing before the last one. A search would take it for the end."""
        indexes = self._list_indexes()
        last_index = max(indexes, default=0)
        for index in range(1, last_index):
            # A listing can omit an object that is created meanwhile.
            if index not in indexes and not self.has_object(index):
                raise ArchiveStoreError(
                    f"archive {self.url} has entries up to {last_index}, but lacks "
                    f"{_format_name(index)}. Restore each missing object, or give up the later "
                    "entries by naming a copy of the archive without them"
                )

    def find_listed_end(self) -> int:
        """Return the highest index that has an object, whatever precedes it."""
        self._read_identity()
        return max(self._list_indexes(), default=0)

    def _list_indexes(self) -> set[int]:
        """A leader may keep writing, so the listing also ends at an entry newer than this call."""
        names, newer_name = set[str](), ""
        with self._convert_errors():
            for new_names in self._backend.list_entry_names():
                if names and not newer_name:
                    newer_name = _format_name(find_last_index(self) + 1).rpartition("/")[2]
                names.update(new_names)
                if newer_name in names:
                    break
        return {int(name) for name in names if re.fullmatch("[0-9]{16}", name)}

    def _read_identity(self) -> bytes:
        with self._convert_errors():
            try:
                return self._backend.read_object(IDENTITY_NAME)
            except FileNotFoundError:
                raise OSError(
                    f"it has no object {IDENTITY_NAME!r}; check the URL and any mount"
                ) from None

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except ArchiveStoreError:
            raise
        except Exception as error:  # obstore raises both built-in exceptions and its own.
            text = s3_settings.remove_credentials(error)
            raise ArchiveStoreError(f"archive {self.url}: {text[:MAX_ERROR_LENGTH]}") from None


def normalize_archive_url(text: str) -> str:
    """Return the URL of `text`, which may be an absolute path. No error repeats `text`."""
    if text.startswith("/"):
        return Path(text).as_uri()
    if match := re.fullmatch(r"file:(?://)?(/(?!/)[^?#]*)", text):
        return Path(unquote(match[1])).as_uri()
    try:
        if "?" in s3_settings.parse_s3_url(text).key or "#" in text:
            raise ValueError(f"must have the form {s3_settings.URL_FORM}")
    except ValueError as error:
        reason = str(error).replace("the form", "the form file:///DIRECTORY or")
        raise ArchiveStoreError(f"the archive URL {reason}") from None
    return text


def _format_name(index: int) -> str:
    return f"{ENTRY_DIRECTORY}/{index:016d}"


@contextmanager
def _write_temporary_file(path: Path, content: bytes) -> Iterator[Path]:
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(8)}.tmp")
    try:
        temporary_path.write_bytes(content)
        sync_path(temporary_path)
        yield temporary_path
    finally:
        temporary_path.unlink(missing_ok=True)
        sync_path(path.parent)  # Also for an object whose creator failed before this step.


class _DirectoryBackend:
    """obstore's `LocalStore` is not used, because it does not sync its files."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def create_layout(self) -> None:
        for path in (self._directory, self._directory / ENTRY_DIRECTORY):
            path.mkdir(mode=0o770, exist_ok=True)
            sync_path(path.parent)

    def create_object(self, name: str, content: bytes) -> bool:
        path = self._directory / name
        try:
            with _write_temporary_file(path, content) as temporary_path:
                path.hardlink_to(temporary_path)
            return True
        except FileExistsError:
            return False

    def replace_objects(self, contents: dict[str, bytes]) -> None:
        for path in (self._directory / ENTRY_DIRECTORY).glob(".*.tmp"):  # Of a crashed writer.
            if not self._is_next_entry(path.name.split(".")[1]):
                path.unlink(missing_ok=True)
        for name, content in contents.items():
            with _write_temporary_file(self._directory / name, content) as temporary_path:
                temporary_path.replace(self._directory / name)

    def read_object(self, name: str) -> bytes:
        return (self._directory / name).read_bytes()

    def stat_object(self, name: str) -> object:
        return (self._directory / name).stat()

    def list_entry_names(self) -> Iterator[list[str]]:
        yield [path.name for path in (self._directory / ENTRY_DIRECTORY).iterdir()]

    def _is_next_entry(self, name: str) -> bool:
        """Return whether the leader may be creating this entry. It creates them in order."""
        if not name.isdecimal() or (self._directory / _format_name(int(name))).exists():
            return False
        return (self._directory / _format_name(int(name) - 1)).exists()


class _S3Backend:
    def __init__(self, url: str) -> None:
        bucket, key, url_options = s3_settings.parse_s3_url(url)
        settings, prefix = s3_settings.read_s3_settings(url_options), unquote(key).strip("/")
        timeout_seconds = s3_settings.REQUEST_TIMEOUT_SECONDS
        self._store = s3_client.create_client(settings, bucket, prefix or None, timeout_seconds)

    def create_layout(self) -> None:
        """A prefix needs no creation."""

    def create_object(self, name: str, content: bytes) -> bool:
        from obstore.exceptions import AlreadyExistsError

        def put_object() -> bool:
            try:
                self._store.put(name, content, mode="create")
            except AlreadyExistsError:  # Also for status 409, with which nothing is stored.
                try:
                    self._store.head(name)
                except FileNotFoundError:
                    raise BlockingIOError(f"the store refuses {name} with status 409") from None
                return False
            return True

        return s3_settings.retry_request(put_object)

    def replace_objects(self, contents: dict[str, bytes]) -> None:
        for name, content in contents.items():
            self._store.put(name, content, mode="overwrite")

    def read_object(self, name: str) -> bytes:
        return self._store.get(name).bytes().to_bytes()

    def stat_object(self, name: str) -> object:
        return self._store.head(name)

    def list_entry_names(self) -> Iterator[list[str]]:
        for objects in s3_client.list_objects(self._store, ENTRY_DIRECTORY):
            yield [key.rpartition("/")[2] for key in objects]
