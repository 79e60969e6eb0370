"""Members have one class of a bank's rows, and that bank is not enrolled."""

from itertools import islice

import pytest

from testing.in_process import run_rounds
from tests.trees.one_sided_bank import NETWORK_ROUND_COUNT, SELECTORS, SETTINGS, create_consortium


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="histograms are compared with the step rows only while a member is missing",
)
def test_rules_do_not_learn_that_a_bank_is_no_member():
    consortium = create_consortium(1, SELECTORS["interval"])
    consortium.members.pop()
    aucs = [result.metrics.auc for result in islice(run_rounds(consortium, SETTINGS), 20)]
    assert aucs[-1] > aucs[NETWORK_ROUND_COUNT - 1] - 0.002
