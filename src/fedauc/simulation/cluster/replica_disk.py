"""Backs up, restores and erases what a replica has stored. Its credentials are not touched."""

import shutil
from contextlib import suppress
from pathlib import Path


class ReplicaDisk:
    def __init__(self, directory: Path, backup_directory: Path) -> None:
        self._directory = directory
        self._backup_directory = backup_directory

    def back_up(self) -> None:
        """Copy the directory while the replica runs, as an operator's backup tool would."""
        mirror_directory(self._directory, self._backup_directory)

    def roll_back(self) -> None:
        mirror_directory(self._backup_directory, self._directory)

    def wipe(self) -> None:
        shutil.rmtree(self._directory / "log")
        (self._directory / "checkpoint").unlink(missing_ok=True)


def mirror_directory(source: Path, destination: Path) -> None:
    """Make `destination` equal to `source`. Only files that differ in size or time are copied."""
    source_files, destination_files = _list_files(source), _list_files(destination)
    for name in destination_files.keys() - source_files.keys():
        (destination / name).unlink()
    for name, stamp in sorted(source_files.items()):
        if destination_files.get(name) != stamp:
            (destination / name).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            with suppress(FileNotFoundError):  # A running replica deletes and renames files.
                shutil.copy2(source / name, destination / name)


def _list_files(directory: Path) -> dict[Path, tuple[int, int]]:
    stamps = {}
    for path in filter(Path.is_file, directory.rglob("*")):
        with suppress(FileNotFoundError):
            status = path.stat()
            stamps[path.relative_to(directory)] = status.st_size, status.st_mtime_ns
    return stamps
