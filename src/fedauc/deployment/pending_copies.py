"""A copy of the log that the generation does not name is on record before it gets an entry.

`fedauc reconfigure` copies the log ahead to a new replica or archive. If it then fails, no erasure
reaches that copy. So `fedauc erase` names it, until it is part of a generation or was deleted.
The replicas' records serve every operator, and the authority's own outlasts a restore.
"""

from collections.abc import Callable
from pathlib import Path

import msgspec

from fedauc.files import write_private_file
from fedauc.replication.contract.generation import Generation

PENDING_COPIES_FILE = "pending-copies-1.json"  # The name has the format version.


class _Copy(msgspec.Struct, frozen=True):
    name: str
    log_index: int  # Of this replica's last entry when the copying began.
    generation_number: int = 0  # Of the log that `log_index` refers to.


def _rebase_copy(copy: _Copy, generation: Generation) -> _Copy:
    """A forced generation reuses the indexes after its base, also for a declaration of deletion."""
    if generation.base is None or copy.generation_number >= generation.number:
        return copy
    return msgspec.structs.replace(copy, log_index=min(copy.log_index, generation.base.last_index))


class PendingCopies:
    """Each is identified by an archive's URL, or by the digest of a replica's key."""

    def __init__(
        self,
        directory: Path,
        generation: Generation,
        get_deletion_index: Callable[[], int] = lambda: 0,
    ) -> None:
        """`get_deletion_index` returns where the log last declares the copies deleted."""
        self._path, self._get_deletion_index = directory / PENDING_COPIES_FILE, get_deletion_index
        self._named_keys = {generation.archive_url, *(v.key_digest for v in generation.voters)}
        try:
            copies = msgspec.json.decode(self._path.read_bytes(), type=dict[str, _Copy])
        except FileNotFoundError:
            copies = {}
        except (OSError, ValueError):
            copies = {str(self._path): _Copy(f"any copy that the damaged {self._path} named", 0)}
        self._copies, self._generation_number = copies, generation.number
        keys = copies.keys() - self._named_keys
        if (pending := {key: _rebase_copy(copies[key], generation) for key in keys}) != copies:
            self._save_copies(pending)

    def add_copy(self, key: str, name: str, log_index: int = 0) -> None:
        """Raises `OSError`."""
        if key and key not in self._named_keys and key not in (copies := self._list_copies()):
            self._save_copies(copies | {key: _Copy(name, log_index, self._generation_number)})

    def forget_copies(self) -> None:
        if self._copies:
            self._save_copies({})

    def describe_copies(self) -> str:
        """Return "" if there is none."""
        if not (names := sorted({item.name for item in self._list_copies().values()})):
            return ""
        return (
            f"an unfinished `fedauc reconfigure` has copied the log to {' and '.join(names)}; "
            "finish that change, or delete each copy and erase with --copies-deleted"
        )

    def _list_copies(self) -> dict[str, _Copy]:
        index = self._get_deletion_index()
        return {key: item for key, item in self._copies.items() if item.log_index >= index}

    def _save_copies(self, copies: dict[str, _Copy]) -> None:
        write_private_file(self._path, msgspec.json.encode(copies), is_durable=True)
        self._copies = copies
