"""Sums from which a hostile update has subtracted the members' legitimate rows of a cell."""

import numpy as np

from fedauc.algorithms.scores import GRID
from fedauc.trees.grower import plan_round, start_growth
from fedauc.trees.missing_rows import StepMeans, record_biased_columns
from fedauc.trees.rows import ScoredRows
from fedauc.trees.splitting import OpenedSums
from fedauc.trees.state import decode_state
from testing.boosting import RULE_FEATURES
from tests.trees.support import draw_shifted_classes

ROW_COUNT, TOTAL_MASS, MEMBER_SHARE = 40_000, 400_000, 0.9


def list_blocked_rounds(missing_share, removed_shares):
    """Return whether the feature is blocked after each sum, which lacks a share of those rows."""
    rows = draw_shifted_classes(0, (0, ROW_COUNT))[1:] * 2
    growth = start_growth(RULE_FEATURES[:1], rows, seed=0)
    step_rows = [ScoredRows(item, np.zeros(ROW_COUNT, "f4"), is_training=True) for item in rows]
    for item in step_rows:
        item.apply_increment(growth.increment)
    tables = np.full((2, len(GRID)), 1 / len(GRID))
    request, state = plan_round(growth.state, tables, (4000, 4000)), decode_state(growth.state)
    step_shares = np.full((2, request.length), 1 / request.length)
    step, results = StepMeans(step_shares, MEMBER_SHARE, np.full(2, missing_share)), []
    for removed_share in removed_shares:
        fraud, legitimate = TOTAL_MASS * step_shares
        legitimate[1] *= 1 - MEMBER_SHARE * removed_share
        sums = OpenedSums(fraud - legitimate, (fraud + legitimate) / 2, np.zeros(1), TOTAL_MASS, 5)
        record_biased_columns(state, request, sums, step_rows, step)
        results.append(bool(state.is_biased[0]))
    return results
