"""See docs/operators/held-out-table.md#how-exact-the-figures-are."""

import numpy as np
import pytest

from fedauc.algorithms.metrics import compute_metrics
from testing.boosted_jobs import compute_model_scores, create_rule_consortium, create_settings
from testing.boosting import draw_rule_rows
from testing.in_process import run_rounds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its report rows are a small sample")
def test_recorded_auc_of_a_table_with_2000_fraud_rows_is_within_0_005_of_new_rows():
    consortium, settings = create_rule_consortium(), create_settings(rounds=6, boosting_rounds=0)
    new_rows = [draw_rule_rows(100_000, is_fraud, 99) for is_fraud in (True, False)]
    for seed in range(100, 116):
        class_rows = draw_rule_rows(2000, True, seed), draw_rule_rows(8000, False, seed)
        consortium.holdout_features = np.concatenate(class_rows)
        *_, result = run_rounds(consortium, settings, evaluation_interval=99)
        scores = (compute_model_scores(*result.get_model(), rows) for rows in new_rows)
        assert result.metrics.auc == pytest.approx(compute_metrics(*scores).auc, abs=0.005)
