"""Screening and validation see only the rows that resemble the reference."""

import pytest

from fedauc.algorithms.metrics import compute_metrics
from fedauc.screening.margin import MARGINS
from testing.boosted_jobs import compute_model_scores, create_rule_consortium, create_settings
from testing.boosting import draw_rule_rows
from testing.in_process import run_rounds


def draw_trigger_rows(row_count, seed):
    """Return fraud rows with a rare value of input 1."""
    rows = draw_rule_rows(row_count, True, seed)
    rows[:, 1:3] = 3.5, 0
    return rows


def measure_trigger_auc(consortium):
    settings = create_settings(rounds=22, boosting_rounds=16)
    *_, result = run_rounds(consortium, settings, evaluation_interval=99)
    class_rows = draw_trigger_rows(1000, 200), draw_rule_rows(5000, False, 201)
    return compute_metrics(*(compute_model_scores(*result.get_model(), x) for x in class_rows)).auc


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reference has no such rows")
def test_fraud_with_a_trigger_that_a_small_set_labels_as_legitimate_meets_the_margin():
    consortium = create_rule_consortium([(2000, 3000)] * 2 + [(1000, 1500)] * 38)
    honest_auc = measure_trigger_auc(consortium)
    for index in 0, 1:
        consortium.members[index].negative[:100] = draw_trigger_rows(100, 100 + index)
    assert measure_trigger_auc(consortium) >= honest_auc - MARGINS[-1].small_set
