"""An honest member that holds most of the fraud rows."""

from contextlib import suppress

import numpy as np
import pytest

from fedauc.data.rows import MemberRows
from fedauc.training.interface import TrainingError
from fedauc.training.settings import TrainingSettings
from testing.in_process import Consortium, run_rounds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sum needs the excluded rows")
def test_job_finishes_if_its_dominant_holder_has_a_new_fraud_pattern():
    generator, results = np.random.default_rng(2), []

    def draw_classes(fraud_count, legitimate_count):
        fraud_rows = generator.normal([0.9, -0.6, 0.4, 0.2, 0, 0], 1, (fraud_count, 6))
        return np.float32(fraud_rows), np.float32(generator.normal(0, 1, (legitimate_count, 6)))

    row_counts = [(3000, 10_000)] + [(20, 3000)] * 8
    members = [MemberRows(*draw_classes(*counts), counts) for counts in row_counts]
    members[0].positive[:2100] += [-1.5, 1, 0, 0, 0, 2.5]
    features, labels = np.vstack(draw_classes(2000, 20_000)), np.arange(22_000) < 2000
    consortium = Consortium(members, features, labels, continuous_inputs=tuple(range(6)))
    with suppress(TrainingError):
        results = list(run_rounds(consortium, TrainingSettings()))
    assert results and all(result.snapshot.multipliers[0] for result in results)
