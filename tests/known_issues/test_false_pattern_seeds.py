"""The weight limit of tests/screening/test_margin.py holds for its own seed, but not on average."""

import numpy as np
import pytest

from tests.screening.support import SmallConsortium

FALSE_PATTERNS = ["separate_patterns@0.15", "count_inflation"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sum noise hides false patterns")
def test_members_with_false_patterns_lose_most_of_their_weight_with_other_seeds(tmp_path):
    consortium = SmallConsortium(tmp_path / "data", row_count=30_000)
    multipliers = [
        list(result.snapshot.multipliers)
        for seed in (1, 2, 3)
        for result in consortium.run_job(FALSE_PATTERNS, seed=seed)[8:]
    ]
    assert np.mean(multipliers, axis=0)[consortium.hostile].mean() / 16 < 0.5
