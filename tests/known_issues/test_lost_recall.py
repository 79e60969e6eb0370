"""See journal/decisions/one-stopping-rule.md."""

import numpy as np
import pytest

from fedauc.training.leader.validation import Validator
from tests.training.score_lookup import ScoreLookup


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the selection reads the recall")
def test_step_that_keeps_the_auc_and_loses_the_recall_is_rejected():
    def create_scores(*fraud_scores):
        return np.float32([*np.repeat(fraud_scores, 500), *range(10_000)])

    rows = np.split(np.arange(11_000), [1000])
    validator = Validator(ScoreLookup(), rows, create_scores(10_000, 9000), None)
    assert not validator.validate_step(create_scores(9850, 9200))
