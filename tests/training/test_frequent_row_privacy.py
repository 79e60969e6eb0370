"""What one job's fraud sums reveal of a frequent row. Its control is a known issue."""

import pytest

from tests.training.frequent_row_fit import FREQUENT_ROW, estimate_frequent_row


def test_sums_do_not_reveal_the_values_of_a_row_with_32_copies():
    assert estimate_frequent_row(copy_count=32) != pytest.approx(FREQUENT_ROW)
