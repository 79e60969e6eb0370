"""An attack that has left the members' windows lowers the step rows' fraud rates."""

from itertools import islice

import numpy as np
import pytest

from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from fedauc.trees.columns import FOLD_COUNT, list_plain_inputs
from testing.boosting import run_boosting

DILUTION = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the attack hides the gain")


@pytest.mark.parametrize("attack_row_count", [0, pytest.param(600, marks=DILUTION)])
def test_large_attack_keeps_weak_fraud_rates(attack_row_count):
    """Half of 1,000 merchants have twice the others' fraud. Only the step rows have the attack."""
    generator, odds = np.random.default_rng(0), np.repeat([2, 1], 500)
    fraud, legitimate = (
        np.float32(1 + generator.choice(1000, (20_000, 1), p=shares))
        * np.float32(LOOKUP_INPUT_UNIT)
        for shares in (odds / odds.sum(), None)
    )
    fraud[:attack_row_count] = legitimate[::50] = 0
    arguments = list_plain_inputs(1, [(0, 4096)]), [fraud, legitimate], np.zeros((2, 20_000), "f4")
    rounds = run_boosting(*arguments, step_row_count=2000, has_lookup_weights=False)
    *_, last = islice(rounds, FOLD_COUNT)
    assert len(last.growth.increment.columns) == 3
