"""Reversed labels on a table whose classes overlap, so that they need not bias the sum."""

import pytest

from fedauc.screening.settings import ScreeningSettings
from tests.screening.consortia import create_overlapping_consortium
from tests.screening.score_attacks import keep_update, reverse_labels, run_attack


@pytest.mark.parametrize("has_screener", [True, False])
@pytest.mark.parametrize(
    ("row_counts", "overlap_interval"),
    [((33, 200), 4), ((100, 200), 4), ((300, 300), 4), ((300, 300), 2)],
)
def test_only_reversed_labels_are_named_in_five_rounds(row_counts, overlap_interval, has_screener):
    consortium = create_overlapping_consortium(row_counts, overlap_interval)
    assert run_attack(consortium, reverse_labels, has_screener)[0] == {0}
    assert not run_attack(consortium, keep_update, has_screener)[0]


def test_disabled_screening_does_not_name_reversed_labels():
    consortium = create_overlapping_consortium((300, 300), 4)
    settings = ScreeningSettings(enabled=False)
    assert not run_attack(consortium, reverse_labels, has_screener=True, screening=settings)[0]
