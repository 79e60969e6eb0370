"""A member computes on as many rows as its rounds' time allows, and keeps its weight.

Its vector is then a noisier estimate of the same mean, whereas a missing vector would bias the sum.
A large member answers the network's rounds from a first sample, while a thread encodes all rows.

Invariant: a counting round uses the full sample. A repeated count of other rows would reveal the
values of those that differ. See journal/decisions/slow-banks.md.
"""

import logging
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future

from fedauc.training.contract.payload import LocalUpdate
from fedauc.training.contract.request import read_envelope
from fedauc.training.local import MemberTrainer

logger = logging.getLogger(__name__)

MIN_ROW_SHARE = 1 / 4  # An eighth costs 0.02 recall, so a slower member costs time instead.
# The share doubles only with this much time per current round, so that it does not oscillate.
MIN_GROWTH_SLACK = 3.0
MAX_INLINE_SECONDS = 1.0  # A longer computation must not block the member's connections.


class PacedTrainer:
    def __init__(
        self,
        trainer: MemberTrainer,
        full_trainer: Future[MemberTrainer] | None,
        get_round_seconds: Callable[[], float],
        get_time: Callable[[], float] = time.monotonic,
    ) -> None:
        """`get_round_seconds` returns how long the leader waits for this member."""
        self._trainer, self._full_trainer = trainer, full_trainer
        self._get_round_seconds, self._get_time = get_round_seconds, get_time
        self._row_share = 1.0
        self._costs = deque[float](maxlen=2)  # The newest rounds' seconds over their row shares.

    def may_block(self, broadcast: bytes) -> bool:
        """Return whether the update for `broadcast` may take too long for the event loop."""
        if self._full_trainer and read_envelope(broadcast).kind != "network":
            return True
        return self._row_share * max(self._costs, default=0) > MAX_INLINE_SECONDS

    def compute_update(self, broadcast: bytes, base_version: int) -> LocalUpdate:
        kind = read_envelope(broadcast).kind
        if self._full_trainer and (kind != "network" or self._full_trainer.done()):
            self._trainer, self._full_trainer = self._full_trainer.result(), None
        if kind == "counting":
            return self._trainer.compute_update(broadcast, base_version)
        self._adjust_row_share()
        start_time = self._get_time()
        update = self._trainer.compute_update(broadcast, base_version, self._row_share)
        self._costs.append((self._get_time() - start_time) / self._row_share)
        return update

    def _adjust_row_share(self) -> None:
        """One slow round may be a pause, or the binning of rows that the last one did not use."""
        cost, seconds = min(self._costs, default=0), self._get_round_seconds()
        previous_share = self._row_share
        if MIN_GROWTH_SLACK * self._row_share * cost < seconds:
            self._row_share = min(2 * self._row_share, 1)
        while self._row_share * cost > seconds and self._row_share > MIN_ROW_SHARE:
            self._row_share /= 2
        if self._row_share != previous_share:
            text = "uses %.0f%% of its sample: all of it takes %.1f s, and a round waits %.1f s"
            logger.info(text, 100 * self._row_share, cost, seconds)
