"""The revoked certificate serials that one party knows. The transport checks every connection.

A list only grows, so any two merge by their union. It is stored beside the party's certificate,
because a replica applies its log only after a recovery, in which its peers already vote.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec

from fedauc.files import write_private_file

REVOCATION_FILE = "revocations.json"
WRITE_RETRY_SECONDS = 1.0

logger = logging.getLogger(__name__)


def encode_serials(serials: Iterable[int]) -> bytes:
    return msgspec.json.encode(sorted(serials))


def decode_serials(data: bytes) -> frozenset[int]:
    return msgspec.json.decode(data, type=frozenset[int])


class RevocationList:
    def __init__(self, directory: Path) -> None:
        self.serials: frozenset[int] = frozenset()
        self.listeners: set[Callable[[], None]] = set()  # Called in the thread of `add_serials`.
        self._path = directory / REVOCATION_FILE
        self._write_lock = asyncio.Lock()
        try:
            self.serials = decode_serials(self._path.read_bytes())
        except FileNotFoundError:
            pass
        except (OSError, msgspec.DecodeError) as error:
            logger.warning("%s is damaged, and is rebuilt from the cluster: %s", self._path, error)
        self._stored_serials = self.serials

    def add_serials(self, serials: Iterable[int]) -> None:
        if new_serials := set(serials) - self.serials:
            self.serials |= new_serials
            for listener in list(self.listeners):
                listener()

    def write_file(self) -> None:
        if (serials := self.serials) != self._stored_serials:
            write_private_file(self._path, encode_serials(serials), is_durable=True)
            self._stored_serials = serials

    def merge_into_file(self) -> None:
        """Write a file that other processes also write. A failure is only logged."""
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
