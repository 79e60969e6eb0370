"""See journal/bugs/screening/slow-holders-exceed-the-margin.md."""

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.quality import attack_experiment
from benchmarks.quality.attack_cells import Cell, select_hostile_members
from fedauc.data.synthetic.writing import SyntheticSettings, write_consortium

MARGIN = 0.017  # Of a large set against all honest, with 5,000 reference fraud rows.
SLOW_FRAUD_SHARE = 0.3
ATTACK = "targeted_false_fraud+count_inflation+fraud_batch_size@100"


def select_slow_members(consortium, settings):
    """Return the largest honest holders, until they have `SLOW_FRAUD_SHARE` of the fraud rows."""
    row_counts = np.array([rows.row_counts for rows in consortium.members])
    shares = row_counts[:, 0] / row_counts[:, 0].sum()
    shares[select_hostile_members(row_counts, "large-fraud", settings.seed)] = 0
    order = np.argsort(-shares, kind="stable")
    return order[: 1 + shares[order].cumsum().searchsorted(SLOW_FRAUD_SHARE)].tolist()


def test_short_job_with_slow_fraud_holders_meets_the_margin(tmp_path, monkeypatch):
    monkeypatch.setattr(attack_experiment, "select_slow_members", select_slow_members)
    settings = SyntheticSettings(
        preset="regional",
        member_count=300,
        row_count=160_000,
        fraud_rate=0.25,
        holdout_row_counts=(10_200, 20_000),
    )
    write_consortium(tmp_path, settings)
    experiment = attack_experiment.Experiment(tmp_path)
    for seed in 41004, 41018:
        cell = Cell("regional", "pairwise-tail", seed, "slow+rounds@6", "none", "")
        with threadpool_limits(1):
            honest = experiment.run_cell(cell)
            attacked = experiment.run_cell(cell._replace(hostile_set="large-fraud", attack=ATTACK))
        assert attacked["auc"] >= honest["auc"] - MARGIN
