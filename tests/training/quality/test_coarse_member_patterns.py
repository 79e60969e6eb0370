"""The step rows must not outweigh a coarse pattern that only the members hold."""

import numpy as np

from fedauc.training.contract.settings import TrainingSettings
from testing.coarse_patterns import create_consortium
from testing.in_process import run_rounds

MAX_CLIPPING_LOSS = 0.02  # Of the AUC, averaged over `SEEDS`.
SEEDS = range(2)


def measure_auc(consortium, sum_noise):
    """Return the AUC before the final selection, which discards the pattern with any noise."""
    *_, trained, _ = run_rounds(consortium, TrainingSettings(sum_noise=sum_noise))
    return trained.metrics.auc


def test_clipping_costs_little_auc_with_a_coarse_pattern_that_the_reference_lacks():
    losses = []
    for seed in SEEDS:
        consortium = create_consortium(np.random.default_rng(seed))
        losses.append(measure_auc(consortium, sum_noise=0) - measure_auc(consortium, sum_noise=1))
    assert np.mean(losses) < MAX_CLIPPING_LOSS
