import pytest

from tests.client import test_copied_rows


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the limit is a factor of four")
def test_three_copies_of_every_held_out_row_are_a_fault(tmp_path):
    test_copied_rows.test_only_copies_are_a_fault(tmp_path, (10**6, 10**6, 3), 3, has_fault=True)
