"""A local copy of the revoked certificate serials.

A replica applies its log only after recovery, in which its peers vote. So it must know before then
which peers to refuse.
"""

import logging
from pathlib import Path

import msgspec

from fedauc.files import write_private_file

logger = logging.getLogger(__name__)


class RevocationFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        self.serials: set[int] = set()
        try:
            self.serials = msgspec.json.decode(path.read_bytes(), type=set[int])
        except FileNotFoundError:
            pass
        except msgspec.DecodeError as error:
            logger.warning("%s is damaged, and is rebuilt from the log: %s", path, error)

    def add_serials(self, serials: set[int]) -> None:
        if serials <= self.serials:
            return
        self.serials |= serials
        data = msgspec.json.encode(sorted(self.serials))
        try:
            write_private_file(self._path, data, is_durable=True)
        except OSError as error:
            # If the disk is full, the log's next write stops the replica.
            logger.warning("cannot write %s: %s", self._path, error)
