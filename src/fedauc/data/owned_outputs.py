"""Lets a command replace its earlier outputs in a directory, and no other file.

A hidden marker file maps the relative path of each output to a digest of its content, as JSON. A
file that is not listed with its present digest belongs to the user. A lock on the marker excludes
a second command.
"""

import fcntl
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from hashlib import file_digest
from pathlib import Path

import msgspec
from xxhash import xxh3_128

from fedauc.errors import FedaucError
from fedauc.files import require_local_path


@dataclass(frozen=True)
class OwnedOutputs:
    directory: Path
    marker_name: str
    patterns: Sequence[str]  # Globs of the outputs. A directory stands for all files below it.
    command: str
    error_type: type[FedaucError]

    @contextmanager
    def lock_directory(self) -> Iterator[None]:
        require_local_path(self.directory)
        if not self._marker_path.exists():
            self.check_ownership()  # A refused directory gets no marker.
        self.directory.mkdir(parents=True, exist_ok=True)
        with self._marker_path.open("a") as marker:
            try:
                fcntl.flock(marker, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                message = f"another {self.command} command is writing to {self.directory}"
                raise self.error_type(message) from None
            yield

    def check_ownership(self) -> list[Path]:
        """Return the outputs in the order of `patterns`, each directory after its content."""
        try:
            digests = msgspec.json.decode(self._marker_path.read_bytes(), type=dict[str, str])
        except (FileNotFoundError, msgspec.DecodeError):
            digests = {}
        paths = self._list_paths(self.directory)
        # An earlier run may have had other `patterns`.
        earlier_names = {name.partition("/")[0] for name in digests}
        earlier_paths = {path for path in self.directory.glob("*") if path.name in earlier_names}
        paths += [path for root in sorted(earlier_paths - set(paths)) for path in _walk_tree(root)]
        for path in filter(_is_file, paths):
            digest = digests.get(str(path.relative_to(self.directory)))
            if digest is None or digest != _compute_digest(path):
                raise self.error_type(
                    f"{path} was not written by {self.command}, or has changed since, according "
                    f"to {self.marker_name}; move or delete it, or use another directory: a file "
                    f"that {self.command} did not write is never replaced"
                )
        return paths

    def delete_outputs(self) -> None:
        """Delete nothing if `check_ownership` fails."""
        for path in self.check_ownership():
            if _is_file(path):
                path.unlink()
            else:
                path.rmdir()

    def record_outputs(self, source_directory: Path) -> None:
        """`source_directory` is `directory`, or holds the files that will be moved there."""
        digests = {
            str(path.relative_to(source_directory)): _compute_digest(path)
            for path in filter(_is_file, self._list_paths(source_directory))
        }
        self._marker_path.write_bytes(msgspec.json.encode(digests))  # In place, to keep the lock.

    @property
    def _marker_path(self) -> Path:
        return self.directory / self.marker_name

    def _list_paths(self, root: Path) -> list[Path]:
        matches = (path for pattern in self.patterns for path in sorted(root.glob(pattern)))
        return [path for match in matches for path in _walk_tree(match)]


def _walk_tree(path: Path) -> Iterator[Path]:
    for child in () if _is_file(path) else sorted(path.iterdir()):
        yield from _walk_tree(child)
    yield path


def _is_file(path: Path) -> bool:
    return path.is_symlink() or not path.is_dir()


def _compute_digest(path: Path) -> str:
    if path.is_symlink() or not path.is_file():
        return ""
    with path.open("rb") as file:
        return file_digest(file, xxh3_128).hexdigest()
