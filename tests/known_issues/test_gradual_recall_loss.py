"""The selection's part of a lasting offset's harm. See journal/decisions/wide-rounds.md."""

import numpy as np
import pytest

from fedauc.training.leader.selection import Selection, compute_ranks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the best version follows the AUC")
def test_recall_that_falls_in_small_steps_while_the_auc_rises_is_not_selected():
    """Each version moves one more legitimate row to the top, and all gain under 0.002 AUC."""
    generator = np.random.default_rng(0)
    fraud_scores, legitimate_scores = generator.normal(2.5, 1, 4000), generator.normal(0, 1, 8192)
    selection = Selection(0, compute_ranks(fraud_scores, legitimate_scores).tobytes(), 8192)
    for version in range(1, 16):
        legitimate_scores[version] = 10
        fraud_scores[fraud_scores < 1.5] += 0.006
        selection.record_version(version, compute_ranks(fraud_scores, legitimate_scores))
    assert selection.version < 12
