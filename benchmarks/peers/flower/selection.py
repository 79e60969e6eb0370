"""Client selection: which members a synchronous round waits for.

Flower's `round_timeout` aborts a late client's stream, and each round then lasts the whole timeout.
Never selecting a slow client drops the same updates at no cost, so that is offered instead. Each
algorithm divides a member's weight by its selection rate, which keeps the aggregate unbiased.
"""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray


class ClientSelector:
    def __init__(
        self,
        row_counts: NDArray[np.int64],
        clients_per_round: int | None,
        slow_indexes: Collection[int],
        slow_interval: int,
    ) -> None:
        """Slow members are selected together every `slow_interval` rounds, or never if it is 0."""
        if slow_interval < 0 or (clients_per_round is not None and clients_per_round < 1):
            raise ValueError(
                "expected clients_per_round >= 1 and slow_interval >= 0, "
                f"got {clients_per_round} and {slow_interval}"
            )
        self.rates = np.ones(len(row_counts))
        if clients_per_round is not None and clients_per_round < len(row_counts):
            self.rates = _compute_proportional_rates(row_counts, clients_per_round)
        self._phases = np.random.default_rng(0).random(len(row_counts))
        if slow_interval != 1:
            self.rates[list(slow_indexes)] = 1 / slow_interval if slow_interval else 0
            self._phases[list(slow_indexes)] = 1e-9

    def select_members(self, round_index: int) -> list[int]:
        """Systematic sampling: a member with rate r is selected once in every 1 / r rounds."""
        before, after = (np.floor(self._phases + self.rates * (round_index + n)) for n in (0, 1))
        if not (after > before).any():
            raise ValueError(
                f"round_index={round_index} selects no client; raise clients_per_round"
            )
        return [int(index) for index in np.flatnonzero(after > before)]


def _compute_proportional_rates(
    row_counts: NDArray[np.int64], clients_per_round: int
) -> NDArray[np.float64]:
    """Return rates that sum to `clients_per_round`, proportional to class shares up to 1."""
    shares: NDArray[np.float64] = (row_counts / row_counts.sum(axis=0)).sum(axis=1) + 1e-12
    descending = np.sort(shares)[::-1]
    remainders = np.cumsum(descending[::-1])[::-1][:clients_per_round]
    scale = np.max((clients_per_round - np.arange(clients_per_round)) / remainders)
    return np.minimum(1, float(scale) * shares)
