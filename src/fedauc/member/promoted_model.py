"""The copy of the promoted model in a member's directory.

The member keeps the newest promotion in memory, and makes the file equal to it: at once, and then
at intervals, so that a failed write or a damaged file is repaired without the cluster. A model that
a restore has discarded is renamed and never deleted, because it may be the last copy. With
`require_approval`, that file is only a candidate: see approval.py.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import Protocol

import msgspec

from fedauc.client.model_file import TrainedModel, load_model, save_model
from fedauc.errors import FedaucError, describe_error
from fedauc.protocol.promoted_model import (
    PromotedModel,
    ServedModel,
    compute_model_digest,
    decode_stored_model,
    encode_stored_model,
)
from fedauc.protocol.stored_model import StoredModel

logger = logging.getLogger(__name__)

MODEL_FILE, CANDIDATE_FILE = "model.safetensors", "candidate.safetensors"
CHECK_INTERVAL_SECONDS = 10.0
MAX_RECENT_PROMOTIONS = 8


class ModelStore(Protocol):
    def read_model(self) -> bytes:
        """Return the encoded `StoredModel`, or b"" if there is none that can be read."""

    def write_model(self, promoted: PromotedModel) -> bool:
        """Replace the model atomically, and return whether that succeeded."""

    def withdraw_model(self) -> None:
        """Take the model out of use. `read_model` shows whether that succeeded."""


class PromotionFollower:
    """Holds the promotion with the highest log index that any replica has sent."""

    def __init__(self, store: ModelStore) -> None:
        self._store = store
        self._has_changed = asyncio.Event()
        data = store.read_model()
        self.promoted = PromotedModel(0, compute_model_digest(data), data)
        self._min_log_index, self._is_withdrawn = 0, False
        # A leader omits the model that a `Subscribe` named, and a delayed message may replace it.
        self._recent_promotions = deque([self.promoted], MAX_RECENT_PROMOTIONS)

    def handle_promotion(self, message: PromotedModel) -> None:
        if message.log_index < self._min_log_index:
            return
        self._min_log_index, self._is_withdrawn = message.log_index, False
        if data := message.data or self.find_model(message.digest):
            self.promoted = msgspec.structs.replace(message, data=data)
            self._recent_promotions.append(self.promoted)
            self._has_changed.set()

    def find_model(self, digest: bytes) -> bytes:
        """Return the data of a recent promotion, or no bytes."""
        return next((item.data for item in self._recent_promotions if item.digest == digest), b"")

    def reset_history(self) -> None:
        """After a forced generation, log indexes can be lower than before."""
        self._min_log_index = 0

    def withdraw_unless_promoted(self) -> None:
        """Call this once the leader of a restored history has sent any promotion that it has."""
        if not self._min_log_index and self.promoted.data:
            self.promoted, self._is_withdrawn = PromotedModel(0, b"", b""), True
            self._has_changed.set()

    def update_store(self) -> PromotedModel | None:
        """Return the promotion, if it had to be written and that succeeded."""
        promoted = self.promoted
        if self._is_withdrawn and self._store.read_model():
            self._store.withdraw_model()
        is_due = promoted.log_index and self._store.read_model() != promoted.data
        return promoted if is_due and self._store.write_model(promoted) else None

    def observe_write(self, promoted: PromotedModel) -> None:
        """Called on the event loop after each write, for a subclass that records it."""

    async def maintain_store(self, on_check: Callable[[], Awaitable[None]] | None = None) -> None:
        """Run until cancelled."""
        while True:
            is_decided = self.promoted.data or self._is_withdrawn
            timeout_seconds = CHECK_INTERVAL_SECONDS if is_decided else None
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await self._has_changed.wait()
            self._has_changed.clear()
            if promoted := await asyncio.to_thread(self.update_store):
                self.observe_write(promoted)
            if on_check:
                await on_check()


class ModelFile:
    """The `ModelStore` in a member's directory."""

    def __init__(self, directory: Path, name: str = MODEL_FILE) -> None:
        self.model: TrainedModel | None = None  # As of the last read or write.
        self._path = directory / name
        self._cached_digest = self._cached_data = b""  # Of the file's bytes, and their model.
        # The written model as it arrived, by its digest here. A newer release has further fields.
        self._received: dict[bytes, bytes] = {}
        self._logged_error = ""

    def read_model(self) -> bytes:
        try:
            if (digest := self._compute_file_digest()) != self._cached_digest:
                model = load_model(self._path)
                stored = msgspec.convert(model, StoredModel, from_attributes=True)
                data = encode_stored_model(stored)
                self._cached_data = self._received.get(compute_model_digest(data), data)
                self._cached_digest, self.model = digest, model
        except (OSError, FedaucError, msgspec.ValidationError):
            self._cached_digest, self.model = b"", None
            return b""
        return self._cached_data

    def write_model(self, promoted: PromotedModel) -> bool:
        try:
            model = decode_stored_model(promoted.data)
            save_model(trained := TrainedModel(**msgspec.structs.asdict(model)), self._path)
            self._received = {compute_model_digest(encode_stored_model(model)): promoted.data}
            # The file may be damaged before it is read again.
            self._cached_digest, self.model = b"", trained
        except (OSError, FedaucError, msgspec.DecodeError) as error:
            # An `OSError` names the temporary file, which differs in each attempt.
            reason = getattr(error, "strerror", None) or describe_error(error)
            if reason != self._logged_error:
                logger.warning("cannot store the promoted model in %s: %s", self._path, reason)
            self._logged_error = reason
            return False
        self._logged_error = ""
        logger.info("stored the promoted version %d in %s", model.version, self._path)
        return True

    def withdraw_model(self) -> None:
        try:
            digest = self._compute_file_digest().hex()[:16]
            path = self._path.rename(self._path.with_stem(f"discarded-{digest}"))
            self._cached_digest, self.model = b"", None
            logger.warning("the restored cluster has no promoted model; the old one is %s", path)
        except OSError as error:
            logger.warning("cannot rename the discarded model %s: %s", self._path, error.strerror)

    def _compute_file_digest(self) -> bytes:
        return compute_model_digest(self._path.read_bytes())


class ModelFiles:
    """The files of the newest promotion and of the model in use, which may be the same file."""

    def __init__(self, directory: Path, requires_approval: bool) -> None:
        self.served = ModelFile(directory)
        self.promoted = ModelFile(directory, CANDIDATE_FILE) if requires_approval else self.served

    def read_versions(self) -> ServedModel:
        if self.served is not self.promoted:  # `PromotionFollower` reads only the other file.
            self.served.read_model()
        served, promoted = self.served.model, self.promoted.model
        return ServedModel(
            served.version if served else 0,
            promoted.version if promoted and promoted != served else 0,
        )
