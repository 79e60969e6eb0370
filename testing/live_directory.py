"""Copies the directory of a running process, which renames and deletes files meanwhile."""

import shutil
from contextlib import suppress
from pathlib import Path


def copy_live_directory(source: Path, destination: Path) -> Path:
    """Omit the files that the process removes during the copy, and return `destination`."""
    return shutil.copytree(source, destination, copy_function=_copy_existing_file)


def _copy_existing_file(source: str, destination: str) -> None:
    with suppress(FileNotFoundError):
        shutil.copy2(source, destination)
