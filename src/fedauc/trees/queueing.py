"""Selects the next round's leaves, and ranks the nodes that later rounds may probe.

Invariant: only a leaf's own sum gives it a high priority, never the cells that proposed it.

A split's gain can be false, or another rule can have taken it. Colluders can put a whole offset
into one cell, but the limit on their effect along the proposed values covers all leaves together.
"""

import numpy as np

from fedauc.trees.columns import BIN_COUNT
from fedauc.trees.ensemble import Ensemble
from fedauc.trees.growth_rates import GrowthRates
from fedauc.trees.nodes import NO_COLUMN, pack_masks
from fedauc.trees.planning import draw_order
from fedauc.trees.request import RoundRequest
from fedauc.trees.splitting import (
    Array,
    OpenedSums,
    compute_newton_steps,
    select_largest,
    split_probes,
)
from fedauc.trees.state import Candidates, GrowerState, join_candidates

PRIORITY_DECAY = 0.93  # Per round in the queue.
UNMEASURED_PRIORITY = 0.001  # Of a new child's gain: it gets the probes that no other node needs.
MIN_REPEATED_GAIN = 25.0  # A leaf with this squared z-score is measured again after its step.
GENERALIZATION_PROBABILITY = 0.6
RETEST_GAIN = 1000  # Makes a probe include the column whose condition it has lost.
VALUE_NODE_PRIORITY = 2.0  # Times the new children's mean gain.
# The share is a typical rule's. It only scales a node's first probe, which measures it.
KEPT_PROBE_COUNT, KEPT_RULE_PRIORITY, KEPT_RULE_SHARE = 600, 5.0, 0.015


def grow_nodes(
    state: GrowerState,
    request: RoundRequest,
    sums: OpenedSums,
    values: Array,
    rates: GrowthRates,
    generator: np.random.Generator,
) -> None:
    """Replace the leaves of `state` by the children of the probes, and queue both.

    `values` are the leaves' own. Overlapping leaves share their step, and so their priority.
    """
    leaves, children = state.leaves, split_probes(state, request, sums, rates)
    residuals, masses, noise_variances = (array[: len(leaves)] for array in sums[:3])
    gains = residuals**2 / (request.dispersion * (masses.clip(0) + sums.ridge) + noise_variances)
    steps = compute_newton_steps(residuals, masses, sums.ridge)
    gains *= np.sqrt((values / (rates.learning_rate * steps + 1e-12)).clip(0, 1))
    # A repeated leaf has the priority 0, because the queue already has it.
    leaves.priorities[:] = gains * (leaves.priorities > 0)
    leaves.shares[:] = masses.clip(0) / sums.total_mass
    leaves.proposed_values[:] = (1 - rates.learning_rate) * steps
    indexes = select_largest(gains, MIN_REPEATED_GAIN, round(rates.split_count))
    repeated = leaves.select_nodes(indexes)
    repeated.priorities[:] = 0
    state.leaves = join_candidates([children, repeated])

    value_nodes = _create_value_nodes(state, round(rates.value_node_count), generator)
    value_nodes.priorities[:] = VALUE_NODE_PRIORITY * np.append(children.priorities, 1).mean()
    children.priorities[:] *= UNMEASURED_PRIORITY
    state.queue.priorities[:] *= PRIORITY_DECAY
    nodes = join_candidates([leaves, children])
    _generalize_nodes(nodes, generator)
    queue = join_candidates([state.queue, nodes, value_nodes])
    priorities = queue.priorities * (queue.shares <= rates.max_probe_share)
    indexes = select_largest(priorities, 1e-9, 4 * len(request.segment_counts) + 100)
    state.queue = queue.select_nodes(indexes)


def queue_kept_rules(state: GrowerState, rules: Ensemble) -> None:
    """Begin a warm start's search at its parent's rules, because patterns drift near those."""
    columns, masks = rules.nodes.pad_conditions()
    generator = state.create_generator(5)
    weights = abs(rules.values) * (columns.max(axis=1) < len(state.last_bins))
    indexes = np.flatnonzero(weights)
    indexes = indexes[draw_order(weights[indexes], generator)[:KEPT_PROBE_COUNT]]
    state.queue = nodes = Candidates.create_roots(len(indexes), len(state.last_bins))
    nodes.columns[:], nodes.masks[:] = columns[indexes], masks[indexes]
    nodes.priorities[:], nodes.shares[:] = KEPT_RULE_PRIORITY, KEPT_RULE_SHARE
    _generalize_nodes(nodes, generator)


def _generalize_nodes(nodes: Candidates, generator: np.random.Generator) -> None:
    """Remove the oldest condition of each full node and of others at random, to fit it again."""
    is_drawn = generator.random(len(nodes)) < GENERALIZATION_PROBABILITY
    is_used = nodes.columns != NO_COLUMN
    indexes = np.flatnonzero(is_drawn & is_used[:, 1] | is_used[:, -1])
    nodes.column_gains[indexes, nodes.columns[indexes, 0]] = RETEST_GAIN
    for array, unused in (nodes.columns, NO_COLUMN), (nodes.masks, 255):
        array[indexes, :-1], array[indexes, -1] = array[indexes, 1:], unused
    nodes.shares[indexes] **= 0.6


def _create_value_nodes(
    state: GrowerState, count: int, generator: np.random.Generator
) -> Candidates:
    """Draw nodes of one category each, because a pattern can have no main effect.

    A large vocabulary's bins are ranks by frequency, so Zipf's law estimates their shares.
    """
    last_bins = state.last_bins * state.has_many_values
    columns, offsets = np.nonzero(np.arange(BIN_COUNT) < last_bins[:, None])
    bins, shares = offsets + 1, 0.15 / (offsets + 3)
    drawn = draw_order(state.column_weights[columns] * shares**0.35, generator)[:count]
    nodes = Candidates.create_roots(len(drawn), len(last_bins))
    nodes.add_conditions(columns[drawn], pack_masks(np.arange(BIN_COUNT) == bins[drawn, None]))
    nodes.shares[:] = shares[drawn]
    return nodes
