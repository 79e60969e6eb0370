"""A local copy of the committed allowlist, which applies from a restart until the log is applied.

It is only a cache. Until then a replica sends no job, model or secret, and answers only a status.
"""

import asyncio
import logging
from pathlib import Path

import msgspec

from fedauc.files import write_private_file
from fedauc.pki.allowlist import Allowlist

ALLOWLIST_FILE = "allowlist-1.json"  # The name has the format version.

logger = logging.getLogger(__name__)


class AllowlistFile:
    def __init__(self, directory: Path) -> None:
        self._path, self._changed = directory / ALLOWLIST_FILE, asyncio.Event()
        try:
            self.allowlist = msgspec.json.decode(self._path.read_bytes(), type=Allowlist)
        except (OSError, ValueError, msgspec.DecodeError):
            self.allowlist = Allowlist()

    def set_allowlist(self, allowlist: Allowlist) -> None:
        if allowlist is not self.allowlist and allowlist != self.allowlist:
            self._changed.set()
        self.allowlist = allowlist

    async def run(self) -> None:
        """Store every change until cancelled, in a thread, because the disk may be slow."""
        while await self._changed.wait():
            self._changed.clear()
            data = msgspec.json.encode(self.allowlist)
            try:
                await asyncio.to_thread(write_private_file, self._path, data, is_durable=True)
            except OSError as error:
                logger.warning("cannot write %s: %s", self._path, error)
