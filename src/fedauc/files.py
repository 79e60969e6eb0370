"""Atomic replacement of files, and locks on directories.

A reader sees a file's old or new content, also after a failure.
"""

import ctypes
import errno
import fcntl
import os
import re
import secrets
import stat
from collections.abc import Collection, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from itertools import takewhile
from pathlib import Path

# `syncfs` also writes other programs' data, so it is only faster than this many calls of `fsync`.
MAX_FSYNC_COUNT = 256


def require_local_path(path: Path) -> None:
    """`Path` reads `s3://bucket/key` as a relative path in a directory `s3:`."""
    if re.match(r"[A-Za-z][A-Za-z0-9+.-]*:(/|$)", str(path)):
        reason = "Expected a local path, not a URL; write to a local file and copy it"
        raise OSError(errno.EINVAL, reason, str(path))


@contextmanager
def replace_file(path: Path, is_private: bool = False, is_durable: bool = True) -> Iterator[Path]:
    """Yield a temporary path, which replaces `path` if the block succeeds.

    `is_private` restricts the file to its owner; otherwise it keeps the permissions of the file
    that it replaces. `is_durable` syncs the file and its directory.
    """
    require_local_path(path)
    new_directories = list(takewhile(lambda parent: not parent.exists(), path.parents))
    path.parent.mkdir(mode=0o700 if is_private else 0o777, parents=True, exist_ok=True)
    old_status = path.stat() if path.exists() else None
    if old_status and not (stat.S_ISREG(old_status.st_mode) or stat.S_ISDIR(old_status.st_mode)):
        raise OSError(errno.EINVAL, "Not a regular file", str(path))  # Such as /dev/null.
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(4)}.tmp")
    temporary_path.touch(mode=0o600 if is_private or old_status else 0o666, exist_ok=False)
    try:
        yield temporary_path
        if old_status and not is_private:
            _copy_permissions(old_status, temporary_path)
        if is_durable:
            sync_path(temporary_path)
        temporary_path.replace(path)
        if is_durable:
            for entry in (path, *new_directories):
                sync_path(entry.parent)
    finally:
        temporary_path.unlink(missing_ok=True)


def is_temporary_file(path: Path) -> bool:
    """Return whether `replace_file` chose this name. A killed process leaves such a file."""
    return re.fullmatch(r"\..+\.[0-9a-f]{8}\.tmp", path.name) is not None


def _copy_permissions(status: os.stat_result, path: Path) -> None:
    mode = status.st_mode & 0o777
    try:
        os.chown(path, -1 if os.geteuid() else status.st_uid, status.st_gid)
    except OSError:  # The file has another group, which gets no more than all other users.
        mode &= ~stat.S_IRWXG | (mode & stat.S_IRWXO) << 3
    if mode != stat.S_IMODE(path.stat().st_mode):  # A file system with fixed modes refuses chmod.
        path.chmod(mode)


def write_private_file(path: Path, data: bytes, is_durable: bool = False) -> None:
    """`is_durable` adds fsync, for the files that cannot be issued again."""
    with replace_file(path, is_private=True, is_durable=is_durable) as temporary_path:
        temporary_path.write_bytes(data)


def write_private_files(contents: Mapping[Path, bytes]) -> None:
    """Write each file durably. They replace the old ones in any order."""
    directories = {path.parent for path in contents}
    for directory in list(directories):
        new_directories = takewhile(lambda path: not path.exists(), (directory, *directory.parents))
        directories.update(path.parent for path in new_directories)
    with ExitStack() as stack:
        temporary_paths = []
        for path, data in contents.items():
            replacement = replace_file(path, is_private=True, is_durable=False)
            temporary_paths.append(stack.enter_context(replacement))
            temporary_paths[-1].write_bytes(data)
        _sync_paths(temporary_paths)
    _sync_paths(directories)


def _sync_paths(paths: Collection[Path]) -> None:
    if len(paths) <= MAX_FSYNC_COUNT:
        for path in paths:
            sync_path(path)
        return
    for path in {path.stat().st_dev: path for path in paths}.values():
        _sync_file_system(path)


def _sync_file_system(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        if ctypes.CDLL(None, use_errno=True).syncfs(descriptor):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(path))
    finally:
        os.close(descriptor)


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def hold_directory_lock(directory: Path, conflict_error: Exception) -> Iterator[None]:
    """Hold an exclusive lock, or raise `conflict_error`. A process's exit releases its lock."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise conflict_error from None
        yield
    finally:
        os.close(descriptor)
