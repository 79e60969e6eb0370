"""The helper's messages: `Helper` in the main process, and a `HelperShard` in each worker.

`fedauc.masking.helper` has the role's rules and arithmetic.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping
from contextlib import suppress

import numpy as np

from fedauc.masking.helper import HelperAggregator, MemberKey, RefusedOpeningError, ShareHolder
from fedauc.masking.plan import SumPlan
from fedauc.masking.shares import ProductShares, SumCollector, SumShare
from fedauc.masking.streams import KEY_BYTES
from fedauc.protocol.member_messages import HelperUpload
from fedauc.rounds.messages.environment import Environment
from fedauc.rounds.messages.role_messages import (
    AddKeys,
    HelperRequest,
    HelperResult,
    MaskSum,
    NoisyProducts,
    OpenScores,
    OpenSum,
    OpenWithheld,
    StartRound,
    WithheldShare,
)
from fedauc.rounds.messages.worker_messages import SetHelperSecrets
from fedauc.training.contract.masked_payload import admit_helper_payload
from fedauc.training.contract.payload import MalformedUpdateError


class Helper:
    """Serves one epoch, with the workers that existed at its start."""

    def __init__(self, environment: Environment, secret: bytes, noise_seed: bytes) -> None:
        self._environment = environment
        self._worker_indexes = environment.list_worker_indexes()
        self._key_slots = environment.list_worker_slots()
        self._aggregator = HelperAggregator()
        self._sums = SumCollector(len(self._worker_indexes))
        self._early_keys: list[AddKeys] = []  # On a new connection, they may overtake `StartRound`.
        self._early_opening: OpenSum | None = None  # The screener's may overtake `OpenScores`.
        self._open_length: int | None = None
        self._withheld: SumShare | None = None
        environment.send(self._worker_indexes, SetHelperSecrets((secret, noise_seed)))

    def handle_request(self, message: HelperRequest) -> None:
        worker_indexes, send = self._worker_indexes, self._environment.send
        match message:
            case StartRound():
                self._aggregator.start_round(message.version, message.min_sum_rows)
                self._sums, self._early_opening = SumCollector(len(worker_indexes)), None
                self._open_length, self._withheld = message.open_length, None
                send(worker_indexes, message)
                while self._early_keys:
                    self.handle_request(self._early_keys.pop(0))
            case AddKeys() if self._aggregator.version is None:
                self._early_keys.append(message)
            case AddKeys():
                keys: dict[int, list[MemberKey]] = defaultdict(list)
                for key in message.keys:
                    keys[self._key_slots[key.member_index % len(self._key_slots)]].append(key)
                for worker_index, worker_keys in keys.items():
                    send([worker_index], AddKeys(message.epoch_id, worker_keys))
            case OpenScores():
                if self._aggregator.admit_plan(message.version, message.plan):
                    send(worker_indexes, message)
                    if self._early_opening:
                        self.handle_request(self._early_opening)
            case OpenSum(version=version):
                if version == self._aggregator.version and not self._aggregator.has_plan(version):
                    self._early_opening = message
                elif self._aggregator.admit_levels(version, message.plan_digest, message.levels):
                    send(worker_indexes, message)

    def handle_worker_message(self, message: HelperResult) -> HelperResult | None:
        """Return the message for the leader, if one is complete."""
        if isinstance(message, NoisyProducts):
            return message
        if message.version != self._aggregator.version:
            return None
        if (total := self._sums.add_part(message.partial_sum)) is None:
            return None
        if total.gradients:
            total = self._aggregator.add_sum_noise(total, self._environment.draw_secret(KEY_BYTES))
            if self._open_length is not None:
                self._withheld = total
                total = SumShare(total.get_gradients()[:, : self._open_length].tobytes(), b"")
        return MaskSum(message.epoch_id, message.version, total)

    def open_withheld_values(self, message: OpenWithheld) -> WithheldShare:
        total = self._withheld
        if total is None or message.version != self._aggregator.version:
            raise RefusedOpeningError(f"version {message.version} has no withheld values")
        values = total.get_gradients().ravel()
        bits = np.unpackbits(np.frombuffer(message.selection, np.uint8), count=len(values))
        return WithheldShare(message.epoch_id, message.version, values[bits > 0].tobytes())


class HelperShard:
    def __init__(
        self, send: Callable[[HelperResult], None], draw_secret: Callable[[int], bytes]
    ) -> None:
        self._send, self._draw_secret = send, draw_secret
        self._holder: ShareHolder | None = None
        self._epoch_id = 0, 0
        self.uploads: dict[str, HelperUpload] = {}  # By member name, until its round's next flush.
        self._admitted_count = self._previous_count = 0  # Of this round's uploads and the last's.

    def count_missing_uploads(self) -> int:
        """Return how many of the previous round's count are not admitted yet."""
        return self._previous_count - self._admitted_count

    def get_public_key(self) -> bytes:
        return self._holder.key_pair.public_key if self._holder else b""

    def handle_message(self, message: SetHelperSecrets | HelperRequest) -> None:
        holder = self._holder
        if isinstance(message, SetHelperSecrets):
            secrets, self.uploads = message.secrets, {}
            self._holder = ShareHolder(*secrets, self._draw_secret(4)) if secrets else None
        elif holder is None:
            return  # This worker started during the epoch, which therefore ends.
        elif isinstance(message, OpenScores):
            partial_sum = holder.sum_histograms(SumPlan(message.plan))
            self._send(MaskSum(message.epoch_id, holder.version, partial_sum))
        elif isinstance(message, OpenSum):
            partial_sum = holder.sum_gradients(np.frombuffer(message.levels, np.uint8))
            self._send(MaskSum(message.epoch_id, holder.version, partial_sum))
        elif isinstance(message, StartRound):
            self._epoch_id = message.epoch_id
            self._previous_count, self._admitted_count = self._admitted_count, 0
            self._send_products(holder, holder.open_round(message.version, message.vectors))
        else:
            self._send_products(holder, holder.add_keys(message.keys))

    def hold_upload(self, name: str, upload: HelperUpload) -> None:
        """An earlier connection of the member may deliver its upload after a newer one."""
        is_newest = upload.base_version >= self.uploads.get(name, upload).base_version
        if self._holder and upload.helper_key == self.get_public_key() and is_newest:
            self.uploads[name] = upload

    def flush_uploads(self, member_indexes: Mapping[str, int]) -> None:
        """An upload may precede its `StartRound`."""
        if (holder := self._holder) is None:
            return
        admitted = {}
        for name, upload in list(self.uploads.items()):
            if name in member_indexes and upload.base_version <= holder.version:
                del self.uploads[name]
                # The leader takes the member of a malformed or late upload for a slow one.
                with suppress(MalformedUpdateError):
                    if upload.base_version == holder.version:
                        values = admit_helper_payload(upload.payload, holder.get_encoded_length())
                        admitted[member_indexes[name]] = values
        if admitted:
            self._admitted_count += len(admitted)
            self._send_products(holder, holder.add_uploads(admitted))

    def _send_products(self, holder: ShareHolder, shares: ProductShares) -> None:
        if shares.member_indexes:
            self._send(NoisyProducts(self._epoch_id, holder.version, shares))
