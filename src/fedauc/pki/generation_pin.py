"""A party's pin moves only to a generation that the authority signed, and that supersedes it.

`generation.json` holds the pin, so it survives a restart. Without that file, the pin is generation
0. Several processes and threads may share one directory.
"""

import asyncio
import fcntl
import logging
import os
import threading
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from cryptography import x509

from fedauc.errors import FedaucError
from fedauc.files import replace_file
from fedauc.pki.authority_signatures import verify_generation
from fedauc.pki.identity import Identity
from fedauc.replication.contract.generation import INITIAL_DIGEST, Generation, GenerationError

PIN_FILE, LOCK_FILE = "generation.json", "generation.lock"
_FILE_MODE = 0o644  # The service must read a pin that root has stored with `member --check`.

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class _StoredPin(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    digest: str
    generation: Generation


class GenerationPin:
    def __init__(
        self,
        directory: Path,
        get_authority: Callable[[], x509.Certificate],
        read_only_directory: Path | None = None,
    ) -> None:
        """`read_only_directory` may also hold a pin, but only `directory` receives a newer one."""
        self._directories = list(dict.fromkeys([directory, read_only_directory or directory]))
        # None in generation 0.
        self.generation = next(filter(None, map(read_pin, self._directories)), None)
        # By digest: the generations that neither supersede the pin nor are superseded by it.
        self.conflicts: dict[str, Generation] = {}
        self._directory, self._get_authority = directory, get_authority
        self._listeners: set[Callable[[], object]] = set()
        self._lock = threading.Lock()

    @property
    def digest(self) -> str:
        return self.generation.digest if self.generation else INITIAL_DIGEST

    def describe_refusal(self, identity: Identity) -> str:
        """Return why `identity` is a replica that the generation does not name, or ""."""
        if identity.role != "replica" or not (generation := self.generation):
            return ""
        voter = generation.get_voter(int(identity.name))
        if voter and voter.key_digest == format_key_digest(identity):
            return ""
        return f"generation {generation.number} does not name this key of replica {identity.name}"

    def verify_generation(self, generation: Generation) -> None:
        verify_generation(self._get_authority(), generation)

    def observe_generation(self, generation: Generation) -> None:
        """Move to `generation` if it is newer. Raises `GenerationError` for a bad signature."""
        with self._lock:
            pinned = self.generation
            known_digests = INITIAL_DIGEST, self.digest, *self.conflicts
            if generation.digest in known_digests or (pinned and pinned.is_newer_than(generation)):
                return
            self.verify_generation(generation)
            if pinned and not generation.is_newer_than(pinned):
                self.conflicts = self.conflicts | {generation.digest: generation}
                return
            self._store_generation(generation)
            self.generation = generation
            self.conflicts = {
                digest: item
                for digest, item in self.conflicts.items()
                if not generation.is_newer_than(item)
            }
        for listener in list(self._listeners):
            listener()

    def observe_file(self) -> None:
        """Follow a pin that another process or an administrator has stored."""
        try:
            for generation in filter(None, map(read_pin, self._directories)):
                self.observe_generation(generation)
        except GenerationError as error:
            logger.debug("%s", error)  # The pin in memory stays valid.

    async def run_per_generation(self, run: Callable[[], Awaitable[Result]]) -> Result:
        """Return the result of `run`, which is cancelled and repeated whenever the pin moves."""
        loop = asyncio.get_running_loop()
        active: tuple[str, asyncio.Timeout] | None = None

        def cancel_run() -> None:
            if active and active[0] != self.digest and not active[1].expired():
                active[1].reschedule(0)

        def schedule_cancellation() -> None:
            loop.call_soon_threadsafe(cancel_run)

        self._listeners.add(schedule_cancellation)
        try:
            while True:
                active = self.digest, asyncio.timeout(None)
                try:
                    async with active[1]:
                        return await run()
                except (TimeoutError, FedaucError):  # A refused handshake can precede the timeout.
                    if active[0] == self.digest:
                        raise
        finally:
            active = None
            self._listeners.remove(schedule_cancellation)

    def _store_generation(self, generation: Generation) -> None:
        try:
            descriptor = os.open(self._directory / LOCK_FILE, os.O_RDONLY | os.O_CREAT, _FILE_MODE)
            with os.fdopen(descriptor) as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                write_pin(self._directory, generation)
        except OSError as error:
            logger.warning("cannot write %s: %s", self._directory / PIN_FILE, error)


def format_key_digest(identity: Identity) -> str:
    return f"{identity.key_token:016x}"


def read_pin(directory: Path) -> Generation | None:
    path = directory / PIN_FILE
    try:
        stored = msgspec.json.decode(path.read_bytes(), type=_StoredPin)
        if stored.digest != stored.generation.digest:
            raise ValueError("its digest differs from that of its content")
    except FileNotFoundError:
        return None
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise GenerationError(f"{path}: {error}; replace it with the operator's copy") from error
    return stored.generation


def write_pin(directory: Path, generation: Generation) -> None:
    """Store `generation`, unless the directory has a readable pin that it does not supersede."""
    try:
        stored = read_pin(directory)
    except GenerationError:
        stored = None
    if stored is None or generation.is_newer_than(stored):
        data = msgspec.json.encode(_StoredPin(digest=generation.digest, generation=generation))
        with replace_file(directory / PIN_FILE) as path:
            path.write_bytes(msgspec.json.format(data))
            path.chmod(_FILE_MODE)
