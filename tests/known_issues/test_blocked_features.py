"""A hostile member can empty a cell of one class, which resembles the absence of a bank."""

import pytest

from tests.trees.emptied_cell import list_blocked_rounds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the leader sees only the sum")
def test_cell_that_a_hostile_member_keeps_emptying_blocks_no_feature():
    assert not list_blocked_rounds(0.03, [1, 0.5, 0.5])[-1]
