"""The helper's role: `Helper` in the replica's main process, and a `HelperShard` in each worker.

The helper opens at most one sum per version and epoch, and only one that `SumPlan.find_disclosure`
permits. A member's masks belong to one epoch, so no update is opened twice.
"""

from collections import defaultdict
from collections.abc import Callable

import numpy as np

from fedauc.errors import FedaucError
from fedauc.masking.helper import MaskHolder, MemberKey
from fedauc.masking.plan import SumPlan
from fedauc.masking.shares import add_partial_sums
from fedauc.masking.streams import KEY_BYTES, expand_sum_noise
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


class RefusedOpeningError(FedaucError):
    """A request to the helper would disclose an update."""


class Helper:
    def __init__(self, environment: Environment, send: Callable[[HelperResult], None]) -> None:
        self._environment = environment
        self._send = send
        self._round: StartRound | None = None
        self._opening: OpenSum | None = None
        self._partial_sums: list[bytes] = []

    def handle_request(self, message: HelperRequest) -> None:
        match message:
            case StartRound():
                self._start_round(message)
            case AddKeys() if self._round:  # Otherwise a message was lost, and the epoch ends.
                keys: dict[int, list[MemberKey]] = defaultdict(list)
                for key in message.keys:
                    keys[key.member_index % self._environment.worker_count].append(key)
                for worker_index, worker_keys in keys.items():
                    self._environment.send([worker_index], AddKeys(message.epoch_id, worker_keys))
            case OpenSum():
                self._open_sum(message)

    def handle_worker_message(self, message: HelperResult) -> None:
        if isinstance(message, NoisyProducts):
            self._send(message)
        elif self._round and self._opening and message.version == self._opening.version:
            self._partial_sums.append(message.partial_sum)
            if len(self._partial_sums) == self._environment.worker_count:
                self._send_sum(self._opening, self._round.vectors.get_matrix().shape[1])

    def _start_round(self, message: StartRound) -> None:
        if self._round and message.version <= self._round.version:
            raise RefusedOpeningError(f"version {message.version} was already started")
        self._round, self._partial_sums = message, []
        self._environment.broadcast_message(message)

    def _open_sum(self, message: OpenSum) -> None:
        if self._opening and message.version == self._opening.version:
            if message != self._opening:
                raise RefusedOpeningError(f"version {message.version} was already opened")
            return
        if self._round is None or message.version != self._round.version:
            return
        levels = np.frombuffer(message.levels, np.uint8)
        if reason := SumPlan(message.plan).find_disclosure(levels, self._round.min_sum_rows):
            raise RefusedOpeningError(reason)
        self._opening = message
        self._environment.broadcast_message(message)

    def _send_sum(self, opening: OpenSum, parameter_count: int) -> None:
        plan = SumPlan(opening.plan)
        gradients, histograms = add_partial_sums(self._partial_sums, plan, parameter_count)
        # An exact sum reveals one update's low bits if all other weights have a common divisor.
        widths = plan.compute_weights(np.frombuffer(opening.levels, np.uint8)).max(axis=0)
        seed = self._environment.draw_secret(KEY_BYTES)
        gradients += expand_sum_noise(seed, widths, parameter_count)
        partial_sum = gradients.tobytes() + histograms.tobytes()
        self._send(MaskSum(opening.epoch_id, opening.version, partial_sum))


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
