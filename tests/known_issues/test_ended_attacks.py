"""An attack that has left the members' windows resembles the fraud of an absent member."""

import pytest

from tests.trees.one_sided_bank import ABSENCE, find_blocked_columns


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the absent member could hold it")
def test_attack_of_an_absent_members_size_blocks_no_feature():
    assert not find_blocked_columns(450, ABSENCE, seed=0)
