"""An attack that has left the members' windows resembles the fraud of an absent member."""

import numpy as np
import pytest

from fedauc.data.encoding.rows import MemberRows
from testing.boosted_jobs import LOOKUP_INPUTS, create_settings
from testing.in_process import Consortium, run_rounds
from tests.trees.support import draw_shifted_classes

ATTACK_ROW_COUNT = 900


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the attack's columns are blocked")
def test_attack_that_only_the_table_has_blocks_no_feature():
    """The absent member has 3% of the rows, and the same distribution as the others."""
    fraud, legitimate = draw_shifted_classes(0, (6000, 12_000))
    fraud[:ATTACK_ROW_COUNT] = legitimate[:ATTACK_ROW_COUNT]
    fraud[:ATTACK_ROW_COUNT, :2] = -2, 2
    sizes = [(10_000, 20_000)] * 4 + [(1200, 2400)]
    members = [
        MemberRows(*draw_shifted_classes(seed, size), size) for seed, size in enumerate(sizes, 1)
    ]
    features, labels = np.concatenate([fraud, legitimate]), np.arange(18_000) < 6000
    consortium = Consortium(members, features, labels, lookup_inputs=LOOKUP_INPUTS)
    settings = create_settings(rounds=26, boosting_rounds=20)
    expected, actual = (
        list(run_rounds(consortium, settings, outages=outages))[-2].snapshot.rule_count
        for outages in ({}, {4: range(6, 26)})
    )
    assert actual > expected / 2
