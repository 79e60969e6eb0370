"""What a boosting stage takes from the rules of its job's parent.

Invariant: the kept rules enter the model together with the job's last columns, before any new rule.
So the rows that enter sums get their scores from the job's own counts, which omit each row's fold.
See journal/decisions/kept-rules.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from fedauc.algorithms.comparison import compute_shares_below
from fedauc.algorithms.hyperparameters import LARGE_JOB_FRAUD_CEILING
from fedauc.algorithms.model import FloatArray, Model
from fedauc.training.contract.incremental_scores import join_increments
from fedauc.training.contract.increments import Increment, Increments
from fedauc.training.contract.interface import TrainingPlan, Validation
from fedauc.training.leader.participation import Participation
from fedauc.training.leader.reference import CoordinatorRows
from fedauc.trees.encoding import encode_value
from fedauc.trees.ensemble import Ensemble, decode_ensemble, encode_ensemble
from fedauc.trees.kept_rules import has_level_edges, map_rules
from fedauc.trees.queueing import queue_kept_rules
from fedauc.trees.state import LevelEdges, decode_state, encode_state


class FinishedRules(NamedTuple):
    ensemble: Ensemble
    level_edges: LevelEdges


def decode_parent(plan: TrainingPlan) -> FinishedRules | None:
    """Return None unless the job can keep its parent's rules."""
    if not plan.parent_ensemble:
        return None
    level_edges = msgspec.msgpack.decode(plan.parent_level_edges or b"\x80", type=LevelEdges)
    parent = FinishedRules(decode_ensemble(plan.parent_ensemble), level_edges)
    return parent if has_level_edges(*parent) else None


def can_keep_network(plan: TrainingPlan) -> bool:
    """Return whether rules can learn whatever the network could, from the job's rows.

    They read no optional column. Few fraud rows give too noisy sums, and such a job's network has
    the weights of merchants and other large vocabularies. The first sum needs earlier row counts.
    """
    has_rounds = plan.settings.rounds is not None
    has_own_inputs = plan.optional_inputs or plan.lookup_inputs
    is_large = plan.ceiling_totals[0] >= LARGE_JOB_FRAUD_CEILING and bool(plan.previous_row_counts)
    return is_large and not (has_rounds or has_own_inputs) and decode_parent(plan) is not None


def estimate_participation(plan: TrainingPlan) -> bytes:
    """Size the first sum for each member's newest declaration, as no network round precedes it."""
    participation, row_counts = Participation(plan.row_ceilings, b""), plan.previous_row_counts
    indexes, counts = np.array([*row_counts], np.int64), np.reshape([*row_counts.values()], (-1, 2))
    participation.record_updates(indexes, counts)
    return participation.encode_state()


def create_validation(model: Model, rows: CoordinatorRows, weights: FloatArray) -> Validation:
    """Return that of a kept network."""
    fraud, legitimate = (model.compute_scores(weights, item) for item in rows.validation or ())
    return Validation(
        auc=float(compute_shares_below(fraud, legitimate).mean()),
        selected_version=0,
        is_step_rejected=False,
        reference_positive_count=rows.distinct_fraud_row_count,
    )


def add_kept_rules(
    increment: Increment,
    earlier: Increments,
    plan: TrainingPlan,
    growth: bytes,
    step_rows: Sequence[FloatArray],
) -> tuple[Increment, bytes]:
    """`increment` adds the job's last columns. `growth` is the grower's state. Return both anew."""
    if (parent := decode_parent(plan)) is None:
        return increment, growth
    added, grower = decode_ensemble(increment.ensemble), decode_state(growth)
    columns = join_increments(earlier).columns + added.columns
    rule_map, carried_columns = map_rules(*parent, columns, grower, step_rows)
    queue_kept_rules(grower, rule_map.create_increment(parent.ensemble))
    ensemble = Ensemble(added.network_weight, added.columns + carried_columns)
    fields = plan.parent_ensemble, encode_value(rule_map)
    return Increment(encode_ensemble(ensemble), increment.weights, *fields), encode_state(grower)
