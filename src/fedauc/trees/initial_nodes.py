"""The stage's first leaves and probes, which the leader grows on the step rows alone.

Invariant: these nodes add no rule. Each gets its value from the members' sums, like any other leaf.

The first splits are the strongest, so a few thousand rows find them, and each level saves a round.
Every member receives the nodes, so the rows are clipped and their sums get noise.
See journal/decisions/round-count.md.
"""

import hashlib
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedauc.trees.grower import open_sums
from fedauc.trees.growth_rates import compute_growth_rates
from fedauc.trees.planning import create_request
from fedauc.trees.queueing import grow_nodes
from fedauc.trees.rows import ScoredRows
from fedauc.trees.state import decode_state, encode_state
from fedauc.trees.sums import compute_mean_vector

# Multiplies the sums and their noise. A false split costs only its leaves' coordinates.
SUM_FACTOR = 3


def grow_initial_nodes(
    state: bytes,
    histograms: NDArray[np.floating],
    row_counts: tuple[float, float],
    step_rows: Sequence[ScoredRows],
    noise_multiplier: float,
) -> bytes:
    """Return `state`, with nodes if it has none. `plan_round` has the first three arguments.

    `noise_multiplier` is the deviation of a sum's noise over a row's norm limit.
    """
    grower, rates = decode_state(state), compute_growth_rates(row_counts[0])
    if grower.counts or grower.gains or len(grower.queue):
        return state
    step_counts = np.array(list(map(len, step_rows)))
    # The coefficients balance the classes of `row_counts`.
    totals = SUM_FACTOR * step_counts[0] / row_counts[0] * np.array(row_counts)
    for level in range(round(rates.initial_level_count)):
        generator = grower.create_generator(2 + level)
        request = create_request(grower, histograms, row_counts)
        means = np.array(
            [compute_mean_vector(request, rows, i, generator) for i, rows in enumerate(step_rows)]
        )
        deviations = noise_multiplier * np.array(request.max_row_norms) / step_counts
        noisy_sums = _add_secret_noise(means, deviations) * totals[:, None]
        sums = open_sums(request, noisy_sums, tuple(deviations * totals))
        values = rates.learning_rate * grower.leaves.proposed_values.astype(np.float64)
        grow_nodes(grower, request, sums, values, rates, generator)
    return encode_state(grower)


def _add_secret_noise(
    means: NDArray[np.float32], deviations: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Members know the job's seed, but not `means`. Each pair of deviations has its own sample."""
    digest = hashlib.sha256(means.tobytes() + deviations.tobytes()).digest()
    generator = np.random.default_rng(int.from_bytes(digest))
    return means + deviations[:, None] * generator.standard_normal(means.shape)
