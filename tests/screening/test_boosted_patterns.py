"""The boosting stage's screens keep one honest member's pattern that the reference lacks."""

import pytest

from fedauc.algorithms.metrics import compute_metrics
from testing.boosted_jobs import compute_model_scores, draw_pattern_rows, run_pattern_job
from testing.boosting import draw_rule_rows


@pytest.mark.parametrize("seed", range(3))
def test_boosting_learns_one_members_pattern_that_the_reference_lacks(seed):
    *_, result = run_pattern_job(1300, seed)  # 2.6% of the fraud rows.
    test_rows = draw_pattern_rows(1000, 101), draw_rule_rows(5000, False, 102)
    scores = [compute_model_scores(*result.get_model(), rows) for rows in test_rows]
    assert compute_metrics(*scores).auc > 0.9
