"""A warm start's penalty on scores that fall below its parent's.

Only the parent represents the rows of earlier days, and those of an absent member. With the
curvature weights c, the scores s and the anchor's scores a of the coordinator's rows, the penalty

    sum_i c_i min(s_i - a_i - shift, 0)^2

has the Hessian of the loss if half of the scores fall, so the parent counts as much as the members'
rows. A new pattern's scores rise, which costs nothing. The parent's share, and so that of a hostile
member that trained it, falls with each job. See journal/decisions/warm-start-anchor.md.
"""

import numpy as np

from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.scores import SCORE_LIMIT
from fedauc.training.leader.problem import RoundProblem


def encode_anchor(model: Model, weights: FloatArray, unlabelled_rows: FloatArray) -> bytes:
    """Scores, unlike weights, do not depend on the round's working set."""
    scores = model.compute_scores(weights, unlabelled_rows)
    return scores.clip(-SCORE_LIMIT, SCORE_LIMIT).astype("<f2").tobytes()


def compute_anchor_gradient(anchor: bytes, problem: RoundProblem) -> FloatArray:
    scores, row_weights = problem.local.scores, problem.local.row_weights
    changes = scores.clip(-SCORE_LIMIT, SCORE_LIMIT)
    changes -= np.frombuffer(anchor, "<f2")[problem.row_indexes]
    changes -= np.average(changes, weights=row_weights)
    slopes = 2 * changes.clip(max=0)
    slopes -= np.average(slopes, weights=row_weights)  # Every score contributes to the shift.
    ends = np.cumsum([len(jacobian.scores) for jacobian in problem.jacobians])
    blocks = zip(problem.jacobians, np.split(row_weights * slopes, ends[:-1]), strict=True)
    return np.asarray(sum(jacobian.sum_gradients(block) for jacobian, block in blocks))
