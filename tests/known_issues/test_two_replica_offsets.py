"""See journal/bugs/screening/noise-screen-blames-large-members.md."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.training.contract.settings import TrainingSettings
from testing.boosted_jobs import create_rule_consortium
from testing.boosting import draw_rule_rows
from testing.hostile_members import create_hostile_factory
from testing.in_process import run_rounds
from tests.training.holder_jobs import SETTINGS
from tests.training.support import create_reference


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reference's error hides it")
def test_large_set_with_an_offset_loses_most_of_its_weight_with_250_reference_fraud_rows():
    consortium = create_rule_consortium([(4000, 6000)] * 3 + [(500, 750)] * 57)
    attacks = ["ipm_offset@2", "count_inflation"]
    settings = TrainingSettings(
        model=SETTINGS.model, rounds=16, boosting_rounds=0, reference_fraction=0
    )
    for seed in range(900, 904):
        class_rows = draw_rule_rows(250, True, seed), draw_rule_rows(5000, False, seed)
        consortium.reference = create_reference(*class_rows)
        results = run_rounds(
            consortium,
            replace(settings, seed=seed),
            create_trainer=create_hostile_factory(consortium, range(3), attacks, seed=seed),
            two_replica_versions=range(16),
            evaluation_interval=99,
        )
        multipliers = [list(result.snapshot.multipliers[:3]) for result in results]
        assert np.mean(multipliers[-8:]) < 16 / 2
