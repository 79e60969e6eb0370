"""Honest members whose fraud rows are mostly one burst that the reference lacks."""

import numpy as np
import pytest

from tests.screening.support import collect_findings
from tests.training import table_jobs

BURST_ROW = -1, -1, -1, 0, 0, 0  # The other fraud rows have larger values than the legitimate ones.


def draw_rows(generator, row_count, is_fraud, member_index):
    rows = table_jobs.draw_rows(generator, row_count, is_fraud)
    has_burst = is_fraud and member_index in (0, 1)
    return np.vstack([rows, np.tile(BURST_ROW, (3400 * has_burst, 1))])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="their fraud rows have low scores")
def test_burst_with_a_low_score_is_at_most_unconfirmed(tmp_path):
    for seed in range(6):
        results = table_jobs.run_job(tmp_path, draw_rows, rounds=16, boosting_rounds=0, seed=seed)
        assert {reason for _, reason in collect_findings(results)} <= {"unconfirmed pattern"}
