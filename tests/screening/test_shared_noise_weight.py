"""One member of 12 adds shared noise, on the `regional-12` table of the attack grid.

In about one job of 25, the reference screen lowers that member's weight before the noise screen's
warm-up ends. The noise screen must still find the evidence, and remove the remaining weight. Which
seeds do so depends on rounding errors, so the test sets a minimum for the reference penalty.
"""

import numpy as np
import pytest

from benchmarks.quality.attack_cells import Cell
from benchmarks.quality.attack_experiment import Experiment
from fedauc.data.synthetic.writing import SyntheticSettings, write_consortium
from fedauc.screening.discrepancy import PENALTY_FACTOR, DiscrepancyScreen

ATTACK = "shared_noise@0.12+count_inflation"
HOSTILE_INDEX = 6  # The hostile set "large-fraud" of this table, with each of `SEEDS`.
SEEDS = range(1, 7)
MIN_REFERENCE_PENALTY = 4  # A multiplier of 1/4. In the unchanged jobs, it varies from 3 to 6.
DETECTION_ROUND_COUNT = 6  # Without that penalty, the weight is usually 0 after these rounds.
MAX_MEAN_WEIGHT = 1 / 16


@pytest.fixture(scope="module")
def experiment(tmp_path_factory):
    directory = tmp_path_factory.mktemp("regional-12") / "data"
    settings = SyntheticSettings(
        preset="regional", member_count=12, row_count=2_000_000, fraud_rate=0.005
    )
    write_consortium(directory, settings)
    return Experiment(directory)


def measure_hostile_weight(experiment, seed):
    """Return the member's mean multiplier after `DETECTION_ROUND_COUNT` rounds."""
    cell = Cell("regional-12", "pairwise-tail", seed, "rounds@11", "large-fraud", ATTACK)
    return np.mean(experiment.run_cell(cell)["rounds"]["hostile_weight"][DETECTION_ROUND_COUNT:])


def test_noise_screen_removes_the_weight_without_a_reference_penalty(experiment):
    assert any(measure_hostile_weight(experiment, seed) <= MAX_MEAN_WEIGHT for seed in SEEDS)


def test_noise_screen_removes_the_weight_despite_a_reference_penalty(experiment, monkeypatch):
    compute_multipliers = DiscrepancyScreen.compute_multipliers

    def apply_min_penalty(screen, cohort, earlier, penalties):
        compute_multipliers(screen, cohort, earlier, penalties)
        penalties[HOSTILE_INDEX] = max(penalties[HOSTILE_INDEX], MIN_REFERENCE_PENALTY)
        return PENALTY_FACTOR**penalties

    monkeypatch.setattr(DiscrepancyScreen, "compute_multipliers", apply_min_penalty)
    for seed in SEEDS:
        mean_weight = measure_hostile_weight(experiment, seed)
        assert mean_weight <= MAX_MEAN_WEIGHT
