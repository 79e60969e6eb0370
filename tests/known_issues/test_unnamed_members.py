"""See journal/false-scores-unnamed-with-two-replicas.md."""

import pytest

from tests.screening.test_score_suspects import report_extreme_scores, run_attack
from tests.training.support import create_consortium

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a group of 512 rows dilutes a reversed gradient"
)


def reverse_gradients(update, swapped_update):
    update.gradients[:] *= -1
    return update


@pytest.mark.parametrize("has_screener", [True, pytest.param(False, marks=EXPECTED_FAILURE)])
def test_small_member_with_reversed_gradients_is_named(has_screener):
    consortium = create_consortium([(32, 32)] + [(100, 200)] * 20)
    named, _ = run_attack(consortium, reverse_gradients, has_screener)
    assert named == {0}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="too few rounds give evidence")
def test_fraud_unit_with_extreme_scores_is_named_without_sum_noise():
    consortium = create_consortium([(32, 0)] + [(100, 200)] * 20)
    assert run_attack(consortium, report_extreme_scores, has_screener=True, sum_noise=0) == (
        {0},
        {0},
    )
