"""How many boosting rounds could replace one network round.

Invariant: the ratio is 1 unless the job's rules can learn what a shorter network stage leaves.

Rules follow in either case, so a network round must gain in proportion to its uploads' bytes.
See journal/decisions/round-count.md.
"""

from fedauc.algorithms.model import Model
from fedauc.training.leader.participation import Participation
from fedauc.training.leader.sum_planner import NEGLIGIBLE_SHARE
from fedauc.trees.growth_rates import compute_job_size
from fedauc.trees.planning import MAX_LENGTH

MAX_COST_RATIO = 4.0
MIN_ACCEPTED_SHARE = 0.9  # Of each class. Screening lowers honest members by less, or briefly.


def compute_length_ratio(model: Model) -> float:
    """Return the length of a network round's update over that of a boosting round's."""
    return min(max(model.parameter_count / MAX_LENGTH, 1), MAX_COST_RATIO)


def compute_cost_ratio(
    length_ratio: float, fraud_row_count: float, participation: Participation
) -> float:
    """With few fraud rows, the boosting stage is short and noisy, so it cannot replace a round.

    Nor can it for slow members, who train few rules. And while screening lowers many rows, it
    needs the stage's rounds before the values are counted.
    """
    totals = participation.compute_class_totals()
    absent_rows = participation.class_weights[participation.list_absent_members()].sum(axis=0)
    if (
        participation.has_unknown_rows()
        or (absent_rows > NEGLIGIBLE_SHARE * totals).any()
        or (participation.count_accepted_rows() < MIN_ACCEPTED_SHARE * totals).any()
    ):
        return 1.0
    return float(length_ratio ** compute_job_size(fraud_row_count))
