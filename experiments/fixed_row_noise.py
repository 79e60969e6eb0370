"""Measure the AUC when each fraud row has one offset in all jobs.

See journal/decisions/sum-noise.md.

python -m experiments.fixed_row_noise DATA_DIRECTORY...
"""

import sys

import numpy as np

from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import load_consortium, run_rounds

DEVIATION = 0.4

if __name__ == "__main__":
    for directory in sys.argv[1:]:
        consortium = load_consortium(directory, TrainingSettings())
        columns = list(consortium.continuous_inputs)
        for member_index, rows in enumerate(consortium.members):
            offsets = np.random.default_rng(member_index).normal(size=rows.positive.shape)
            rows.positive[:, columns] += DEVIATION * offsets[:, columns]
        for seed in (101, 102, 103):
            *_, last = run_rounds(consortium, TrainingSettings(seed=seed, sum_noise=0))
            print(directory, seed, f"{last.metrics.auc:.4f}", flush=True)
