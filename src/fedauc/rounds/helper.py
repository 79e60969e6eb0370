"""The helper's messages: `Helper` in the main process, and a `HelperShard` in each worker.

`fedauc.masking.helper` has the role's rules and arithmetic.
"""

from collections import defaultdict
from collections.abc import Callable

import numpy as np

from fedauc.masking.helper import HelperAggregator, MaskHolder, MemberKey
from fedauc.masking.plan import SumPlan
from fedauc.masking.shares import SumShare
from fedauc.masking.streams import KEY_BYTES
from fedauc.rounds.environment import Environment
from fedauc.rounds.role_messages import (
    AddKeys,
    HelperRequest,
    HelperResult,
    MaskSum,
    NoisyProducts,
    OpenSum,
    StartRound,
)
from fedauc.rounds.worker_messages import SetHelperSecrets


class Helper:
    """Serves one epoch, with the workers that existed at its start."""

    def __init__(self, environment: Environment, secret: bytes, noise_seed: bytes) -> None:
        self._environment = environment
        self._worker_indexes = environment.list_worker_indexes()
        self._key_slots = environment.list_worker_slots()
        self._aggregator = HelperAggregator()
        self._partial_sums: list[SumShare] = []
        environment.send(self._worker_indexes, SetHelperSecrets((secret, noise_seed)))

    def handle_request(self, message: HelperRequest) -> None:
        worker_indexes, send = self._worker_indexes, self._environment.send
        match message:
            case StartRound():
                self._aggregator.start_round(message.version, message.min_sum_rows)
                send(worker_indexes, message)
            # Without a round, a message was lost, and the epoch ends.
            case AddKeys() if self._aggregator.version is not None:
                keys: dict[int, list[MemberKey]] = defaultdict(list)
                for key in message.keys:
                    keys[self._key_slots[key.member_index % len(self._key_slots)]].append(key)
                for worker_index, worker_keys in keys.items():
                    send([worker_index], AddKeys(message.epoch_id, worker_keys))
            case OpenSum():
                if self._aggregator.admit_opening(message.version, message.plan, message.levels):
                    self._partial_sums = []
                    send(worker_indexes, message)

    def handle_worker_message(self, message: HelperResult) -> HelperResult | None:
        """Return the message for the leader, if one is complete."""
        if isinstance(message, NoisyProducts):
            return message
        if message.version != self._aggregator.version:
            return None
        self._partial_sums.append(message.partial_sum)
        if len(self._partial_sums) != len(self._worker_indexes):
            return None
        seed = self._environment.draw_secret(KEY_BYTES)
        share = self._aggregator.create_sum_share(self._partial_sums, seed)
        return MaskSum(message.epoch_id, message.version, share)


class HelperShard:
    def __init__(self, send: Callable[[HelperResult], None]) -> None:
        self._send = send
        self._holder: MaskHolder | None = None
        self._version = 0

    def handle_message(self, message: SetHelperSecrets | HelperRequest) -> None:
        if isinstance(message, SetHelperSecrets):
            self._holder = MaskHolder(*message.secrets) if message.secrets else None
        elif self._holder is None:
            return  # This worker started during the epoch, which therefore ends.
        elif isinstance(message, OpenSum):
            levels = np.frombuffer(message.levels, np.uint8)
            partial_sum = self._holder.sum_masks(SumPlan(message.plan), levels)
            self._send(MaskSum(message.epoch_id, self._version, partial_sum))
        else:
            if isinstance(message, StartRound):
                self._version = message.version
                shares = self._holder.open_round(message.version, message.vectors)
            else:
                shares = self._holder.add_keys(message.keys)
            if shares.member_indexes:
                self._send(NoisyProducts(message.epoch_id, self._version, shares))
