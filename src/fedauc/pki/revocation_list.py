"""The revoked certificate serials that one party knows. The transport checks every connection.

A list only grows, so any two merge by their union. It is stored beside the party's certificate,
because a replica applies its log only after a recovery, in which its peers already vote.
Every writer reads, merges and replaces the file under one lock.
"""

import asyncio
import fcntl
import logging
import os
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from fedauc.errors import FedaucError
from fedauc.files import write_private_file

REVOCATION_FILE = "revocations.json"
# It exists only during a write. `is_temporary_file` matches it, because a kill can leave it.
LOCK_FILE = f".{REVOCATION_FILE}.00000000.tmp"
LOCK_TIMEOUT_SECONDS = 10.0
LOCK_RETRY_SECONDS = 0.01
WRITE_RETRY_SECONDS = 1.0

logger = logging.getLogger(__name__)


class RevocationFileError(FedaucError):
    """A stored revocation list is unreadable or damaged."""


class FetchedRevocations(msgspec.Struct, frozen=True):
    confirmed_serials: frozenset[int] = frozenset()  # Known before, or reported by a majority.
    reported_serials: frozenset[int] = frozenset()  # By any replica that is not revoked.


def encode_serials(serials: Iterable[int]) -> bytes:
    return msgspec.json.encode(sorted(serials))


def decode_serials(data: bytes) -> frozenset[int]:
    return msgspec.json.decode(data, type=frozenset[int])


def read_serials(directory: Path) -> frozenset[int]:
    """Return the stored serials, or none without a file. Raises `RevocationFileError`."""
    path = directory / REVOCATION_FILE
    try:
        return decode_serials(path.read_bytes())
    except FileNotFoundError:
        return frozenset()
    except (OSError, msgspec.DecodeError) as error:
        raise RevocationFileError(f"{path} is damaged or unreadable: {error}") from error


@contextmanager
def lock_revocation_file(directory: Path) -> Iterator[None]:
    """Exclude other writers, or raise `TimeoutError`. A member locks `directory` itself."""
    path, deadline = directory / LOCK_FILE, time.monotonic() + LOCK_TIMEOUT_SECONDS
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    while True:
        with open(_open_lock_file(path), "rb") as lock_file:
            is_locked = False
            with suppress(BlockingIOError, FileNotFoundError):
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                # The previous holder may have deleted the file since `open`.
                is_locked = os.path.samestat(os.fstat(lock_file.fileno()), path.stat())
            if is_locked:
                try:
                    yield
                finally:
                    path.unlink(missing_ok=True)
                return
        if time.monotonic() >= deadline:
            raise TimeoutError(f"another process has locked {path} for {LOCK_TIMEOUT_SECONDS:g} s")
        time.sleep(LOCK_RETRY_SECONDS)


def _open_lock_file(path: Path) -> int:
    """Return a descriptor, also of a file that another user's killed process has left."""
    flags = os.O_CREAT | os.O_NOFOLLOW
    try:
        descriptor = os.open(path, flags | os.O_RDWR, 0o644)  # `flock` on NFS needs write access.
    except PermissionError:
        descriptor = os.open(path, flags | os.O_RDONLY, 0o644)
    with suppress(OSError):  # Only the owner can override its umask.
        os.fchmod(descriptor, 0o644)
    return descriptor


class RevocationList:
    def __init__(self, directory: Path) -> None:
        self.serials: frozenset[int] = frozenset()
        self.listeners: set[Callable[[], None]] = set()  # Called in the thread of `add_serials`.
        self._path = directory / REVOCATION_FILE
        self._write_lock = asyncio.Lock()
        self.is_file_damaged = False
        try:
            self.serials = read_serials(directory)
        except RevocationFileError as error:
            self.is_file_damaged = True
            logger.warning("%s; it is rebuilt from the cluster", error)
        self._stored_serials = self.serials

    def add_serials(self, serials: Iterable[int]) -> None:
        if new_serials := set(serials) - self.serials:
            self.serials |= new_serials
            for listener in list(self.listeners):
                listener()

    def write_file(self) -> None:
        if (serials := self.serials) != self._stored_serials or self.is_file_damaged:
            with lock_revocation_file(self._path.parent):
                merged_serials = serials
                with suppress(RevocationFileError):
                    merged_serials |= read_serials(self._path.parent)
                write_private_file(self._path, encode_serials(merged_serials), is_durable=True)
            self._stored_serials, self.is_file_damaged = serials, False

    def merge_into_file(self) -> None:
        """Add the serials that other processes stored, and write. A failure is only logged."""
        self.add_serials(RevocationList(self._path.parent).serials)
        try:
            self.write_file()
        except OSError as error:
            logger.warning("cannot write %s: %s", self._path, error)

    async def flush_file(self) -> None:
        """Return once the current serials are durable. A failed write is repeated."""
        async with self._write_lock:
            is_logged = False
            while self.serials != self._stored_serials:
                try:
                    await asyncio.to_thread(self.write_file)
                except OSError as error:
                    if not is_logged:
                        logger.warning("cannot write %s, retrying: %s", self._path, error)
                    is_logged = True
                    await asyncio.sleep(WRITE_RETRY_SECONDS)

    async def maintain_file(self) -> None:
        """Store every change, until cancelled."""
        changed = asyncio.Event()
        self.listeners.add(changed.set)
        try:
            while True:
                changed.clear()
                await self.flush_file()
                await changed.wait()
        finally:
            self.listeners.remove(changed.set)


class RevocationReports:
    """Adds a serial to a client's list once a majority of the replicas has reported it.

    The holder of one stolen key therefore cannot make a client refuse the other replicas.
    """

    def __init__(self, revocations: RevocationList, replica_count: int) -> None:
        self._revocations, self._replica_count = revocations, replica_count
        self._reports: defaultdict[int, set[int]] = defaultdict(set)  # By replica ID.
        self._report_counts: Counter[int] = Counter()  # By serial.

    def add_report(self, replica_id: int, serials: Iterable[int]) -> None:
        new_serials = set(serials) - self._reports[replica_id]
        self._reports[replica_id] |= new_serials
        self._report_counts.update(new_serials)
        self._revocations.add_serials(
            item for item in new_serials if 2 * self._report_counts[item] > self._replica_count
        )
