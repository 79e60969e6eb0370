"""See journal/bugs/screening/false-scores-unnamed-with-two-replicas.md."""

import pytest

from tests.screening.consortia import create_overlapping_consortium
from tests.screening.score_attacks import reverse_labels, run_attack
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="33 fraud scores give no significant reversal"
)
@pytest.mark.parametrize("has_screener", [True, False])
def test_member_with_reversed_labels_and_33_fraud_rows_is_named(has_screener):
    consortium = create_overlapping_consortium((33, 200), overlap_interval=2)
    assert run_attack(consortium, reverse_labels, has_screener)[0] == {0}
