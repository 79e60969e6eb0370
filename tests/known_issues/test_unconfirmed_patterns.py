"""See journal/bugs/screening/correlation-screen-removes-a-pattern.md."""

import numpy as np
import pytest

from fedauc.algorithms.metrics import compute_metrics
from fedauc.algorithms.model import FloatArray
from testing.boosted_jobs import compute_model_scores, create_rule_consortium, create_settings
from testing.boosting import draw_rule_rows
from testing.in_process import run_rounds


def draw_pattern_rows(row_count: int, seed: int) -> FloatArray:
    """Return legitimate rows whose inputs 0 and 3 are in two narrow intervals."""
    rows, generator = draw_rule_rows(row_count, False, seed), np.random.default_rng(seed)
    rows[:, [0, 3]] = generator.uniform((-0.9, 0.4), (-0.5, 0.8), (row_count, 2))
    return rows


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the pattern is an offset from the step rows"
)
def test_boosting_learns_one_members_pattern_that_the_reference_lacks():
    consortium = create_rule_consortium([(3000, 4500)] * 2 + [(750, 1100)] * 58)
    consortium.members[0].positive[:1300] = draw_pattern_rows(1300, 100)  # 2.6% of the fraud rows.
    settings = create_settings(rounds=36, boosting_rounds=30)
    *_, result = run_rounds(consortium, settings, evaluation_interval=99)
    test_rows = draw_pattern_rows(1000, 101), draw_rule_rows(5000, False, 102)
    scores = [compute_model_scores(*result.get_model(), rows) for rows in test_rows]
    assert compute_metrics(*scores).auc > 0.9
