"""See journal/bugs/training/false-root-total-shifts-scores.md."""

import numpy as np
import pytest

from fedauc.simulation.attacks.histogram_view import HistogramView
from fedauc.simulation.attacks.interface import AnyStageAttack
from testing.boosted_jobs import create_rule_consortium, create_settings
from testing.hostile_members import create_hostile_factory
from testing.in_process import run_rounds


class FalseRootTotal(AnyStageAttack):
    """Lower the fraud sums of the root's cells by the share `strength`."""

    def change_update(self, update, view):
        if isinstance(view, HistogramView) and len(view.request.proposed_values):
            start, end = view.request.cell_starts[view.request.segment_starts[:2]]
            update.gradients[0, start:end] *= 1 - self.strength


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2% is within the sampling error")
def test_members_that_lower_the_roots_fraud_total_by_2_percent_lose_most_of_their_weight():
    consortium = create_rule_consortium([(2000, 3000)] * 2 + [(1000, 1500)] * 36)
    attacks = [f"{__name__}:FalseRootTotal@0.2"]  # They have a tenth of the fraud rows.
    results = run_rounds(
        consortium,
        create_settings(rounds=22, boosting_rounds=16),
        create_trainer=create_hostile_factory(consortium, (0, 1), attacks),
        evaluation_interval=99,
    )
    multipliers = [list(result.snapshot.multipliers[:2]) for result in results]
    assert np.mean(multipliers[-8:]) < 16 / 2
