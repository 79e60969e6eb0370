"""How much one round adds to the trees.

Invariant: every rate is monotonic in the fraud row count.

A round's time is mostly network latency, so a job should take the largest steps that its sums
support. With few rows, large steps fit sampling error. See journal/decisions/wide-rounds.md.
"""

from typing import NamedTuple

import numpy as np


class GrowthRates(NamedTuple):
    # The shares of the Newton step that many equal leaves take together, and that a lone one takes.
    joint_rate: float
    learning_rate: float
    probe_split_count: float  # The most splits of a probe other than the root.
    root_length: float  # The root's most coordinates. Other probes get the rest of a request.
    initial_level_count: float  # See `initial_nodes.py`.
    max_probe_share: float  # A larger node resembles the root, and costs members as much time.
    max_length: float  # Of a request, in coordinates.
    probe_count: float  # This and the next three are a round's limits.
    split_count: float
    value_split_count: float  # Of the splits that select one value of a large vocabulary.
    value_node_count: float  # Of the queued nodes that do.


FRAUD_ROW_COUNTS = 40_000, 640_000
RATES = (
    GrowthRates(0.7, 0.22, 2, 4000, 0, 0.6, 16_000, 100, 256, 10, 8),
    GrowthRates(0.9, 0.33, 6, 1500, 2, 0.2, 40_000, 400, 800, 300, 30),
)


def compute_growth_rates(fraud_row_count: float) -> GrowthRates:
    """Interpolate on a logarithmic scale between `FRAUD_ROW_COUNTS`."""
    size = np.interp(np.log1p(fraud_row_count), np.log1p(FRAUD_ROW_COUNTS), (0, 1))
    return GrowthRates(*(float(np.interp(size, (0, 1), ends)) for ends in zip(*RATES, strict=True)))
