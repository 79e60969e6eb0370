"""A job can undo what the network has learned of a pattern that the reference lacks."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.metrics import compute_metrics
from fedauc.training.contract.settings import TrainingSettings
from testing.boosted_jobs import LOOKUP_INPUTS, create_rule_consortium
from testing.boosting import RULE_INPUT_WIDTH, draw_rule_rows
from testing.in_process import run_rounds
from tests.training import burst_jobs
from tests.training.holder_jobs import HOLDER_INDEX, SETTINGS


def draw_pattern_rows(row_count, seed):
    rows = draw_rule_rows(row_count, False, seed)
    rows[:, [0, 3]] += 2
    return rows


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="few sums have the pattern's rows")
def test_rules_keep_the_pattern_of_a_slow_member_with_3800_fraud_rows():
    """Screening is off, so the holder keeps its weight."""
    consortium = create_rule_consortium([(900, 4000)] * 4 + [(200, 500)])
    consortium.members[HOLDER_INDEX].positive[:] = draw_pattern_rows(200, 100)
    network = create_model(SETTINGS.model, RULE_INPUT_WIDTH, (0, 1, 3), LOOKUP_INPUTS)
    class_rows = draw_pattern_rows(1000, 101), draw_rule_rows(5000, False, 102)
    for seed in range(3):
        settings = replace(SETTINGS, boosting_rounds=None, seed=seed)
        options = {"slow_members": [HOLDER_INDEX], "evaluation_interval": 999}
        *_, result = run_rounds(consortium, settings, **options)
        weights = np.frombuffer(result.get_model()[0], np.float32)
        network_auc = compute_metrics(*(network.compute_scores(weights, x) for x in class_rows)).auc
        model_auc = compute_metrics(*(result.compute_scores(network, x) for x in class_rows)).auc
        assert model_auc > network_auc - 0.01


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the validation rows lack the burst")
def test_selected_network_keeps_a_burst_that_many_small_members_share():
    for seed in range(4, 10):
        arguments = 30, (50, 1000), burst_jobs.CONTINUOUS_INPUTS, burst_jobs.DENSE_BURST_ROW, seed
        consortium = burst_jobs.create_consortium(*arguments)
        settings = TrainingSettings(boosting_rounds=0)
        aucs = [result.metrics.auc for result in run_rounds(consortium, settings)]
        assert aucs[-1] > max(aucs) - burst_jobs.MAX_CLIPPING_LOSS
