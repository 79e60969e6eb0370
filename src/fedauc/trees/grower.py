"""The leader's side of the boosting stage: many trees grow at once, one level per round.

Invariant: each function is deterministic, so a new leader resumes from the committed state and
request. A round splits its probes; the next round sets the children's values from fresh sums.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.trees import splitting
from fedauc.trees.binning import create_columns, has_missing_bin
from fedauc.trees.columns import FeatureInputs
from fedauc.trees.ensemble import Ensemble
from fedauc.trees.planning import NOMINAL_FRAUD_ROWS, create_request
from fedauc.trees.request import RoundRequest
from fedauc.trees.splitting import RIDGE, OpenedSums
from fedauc.trees.state import Candidates, GrowerState, decode_state, encode_state, join_candidates

NETWORK_WEIGHT = 0.6
NOMINAL_LEARNING_RATE = 0.25  # At `NOMINAL_FRAUD_ROWS`.
MAX_NEWTON_STEP = 2.0
LEAF_THRESHOLD = 1.0  # In standard deviations. A leaf with a smaller residual becomes no rule.
MASS_THRESHOLD = 2.0  # In standard deviations of a residual's noise.
PRIORITY_DECAY = 0.8  # Per round in the queue.
MAX_ROUND_COUNT = 150


class Growth(NamedTuple):
    state: bytes
    increment: Ensemble
    is_finished: bool


def start_growth(
    features: Sequence[FeatureInputs],
    class_rows: Sequence[FloatArray],
    class_scores: Sequence[FloatArray],
    lookup_weights: FloatArray,
    seed: int,
) -> Growth:
    """`class_rows` are reference rows, and `class_scores` the network's scores of them.

    `lookup_weights` has the network's score term for each position of each lookup input.
    """
    columns = create_columns(features, class_rows, class_scores, lookup_weights)
    no_nodes = Candidates.create_roots(0, len(columns))
    state = GrowerState(
        seed=seed,
        last_bins=np.array([column.get_last_bin() for column in columns], np.uint8),
        has_missing=np.array([has_missing_bin(column) for column in columns]),
        is_ordered=np.array([column.is_ordered for column in columns]),
        column_totals=np.ones(len(columns)),
        leaves=no_nodes,
        queue=no_nodes,
    )
    return Growth(encode_state(state), Ensemble(NETWORK_WEIGHT, columns), is_finished=False)


def plan_round(
    state: bytes, histograms: NDArray[np.floating], row_counts: tuple[float, float]
) -> RoundRequest:
    """`histograms` is [2, len(GRID)], of the current scores. Each of its rows sums to 1."""
    return create_request(decode_state(state), histograms, row_counts)


def apply_sums(
    state: bytes,
    request: RoundRequest,
    means: NDArray[np.floating],
    row_counts: tuple[float, float],
    noise_deviations: tuple[float, float] = (0, 0),
) -> Growth:
    """`means` is [2, request.length]. `noise_deviations` are those of `means * row_counts`."""
    grower = decode_state(state)
    sums = _open_sums(request, means * np.array(row_counts, float)[:, None], noise_deviations)
    learning_rate = NOMINAL_LEARNING_RATE * (row_counts[0] / NOMINAL_FRAUD_ROWS) ** 0.2
    values = learning_rate * _compute_leaf_steps(request, sums)
    is_kept = values * request.proposed_values > 0
    nodes = request.leaves.select_nodes(is_kept)
    increment = Ensemble(nodes=nodes, values=values[is_kept].astype(np.float32))

    generator = grower.create_generator(1)
    grower.leaves = splitting.split_probes(grower, request, sums)
    grower.queue.priorities[:] *= PRIORITY_DECAY
    grower.queue.priorities[request.queue_indexes] = 0
    queue = join_candidates(
        [
            grower.queue,
            splitting.generalize_nodes(grower.leaves, generator),
            splitting.create_value_nodes(grower, request, sums, generator),
        ]
    )
    order = np.argsort(-queue.priorities, kind="stable")[: 4 * len(request.segment_counts) + 100]
    grower.queue = queue.select_nodes(order[queue.priorities[order] > 1e-9])
    grower.round_index += 1
    return Growth(encode_state(grower), increment, grower.round_index >= MAX_ROUND_COUNT)


def _open_sums(
    request: RoundRequest, sums: NDArray[np.float64], noise_deviations: tuple[float, float]
) -> OpenedSums:
    """Remove the nodes' scales, and equalize the classes' totals, which stale tables do not."""
    scales, leaf_count = request.scales.astype(np.float64), len(request.proposed_values)
    probe_starts = request.cell_starts[request.segment_starts]
    sums[:, : 2 * leaf_count : 2] /= scales[:leaf_count]
    sums[:, 2 * leaf_count :] /= scales[leaf_count:].repeat(np.diff(probe_starts))
    totals = sums[:, probe_starts[0] : probe_starts[1]].sum(axis=1) / request.segment_counts[0]
    totals = totals.clip(1e-9)
    factors = totals.mean() / totals
    fraud, legitimate = sums * factors[:, None]
    noise_variances = np.square(factors * noise_deviations).sum() / scales**2
    return OpenedSums(fraud - legitimate, (fraud + legitimate) / 2, noise_variances, totals.mean())


def _compute_leaf_steps(request: RoundRequest, sums: OpenedSums) -> NDArray[np.float64]:
    """Return each leaf's shrunk Newton step, divided by its overlap with the other leaves."""
    proposed_values = request.proposed_values.astype(np.float64)
    end = 2 * len(proposed_values)
    residuals, masses = sums.residuals[:end:2], sums.masses[:end:2].clip(1e-9)
    variances = request.dispersion * masses + sums.noise_variances[: len(masses)]
    shrinkages = (1 - LEAF_THRESHOLD**2 * variances / (residuals**2 + 1e-9)).clip(0)
    # A mass that the noise could have produced is no evidence of any row.
    shrinkages *= (1 - MASS_THRESHOLD**2 * sums.noise_variances[: len(masses)] / masses**2).clip(0)
    steps = (shrinkages * residuals / (masses + RIDGE)).clip(-MAX_NEWTON_STEP, MAX_NEWTON_STEP)
    overlaps = sums.masses[1:end:2] / masses / np.where(proposed_values, proposed_values, 1e-9)
    return np.asarray(steps / overlaps.clip(1))
