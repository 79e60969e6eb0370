"""Reversed labels on a table whose classes overlap, so that they need not bias the sum."""

import numpy as np
import pytest

from fedauc.screening.settings import ScreeningSettings
from tests.screening.test_score_suspects import keep_update, reverse_labels, run_attack
from tests.training.support import create_consortium, draw_rows


def create_overlapping_consortium(first_row_counts, overlap_interval):
    """One of every `overlap_interval` fraud rows has the distribution of the legitimate rows."""
    consortium = create_consortium([first_row_counts] + [(100, 200)] * 20)
    generator = np.random.default_rng(0)
    held_out_rows = consortium.holdout_features[: consortium.holdout_labels.sum()]
    for rows in [*(member.positive for member in consortium.members), held_out_rows]:
        rows[::overlap_interval] = draw_rows(generator, len(rows[::overlap_interval]), False)
    return consortium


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
