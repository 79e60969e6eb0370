"""The boosting stage compares a member's cells with the other members' cells."""

import numpy as np
import pytest

from fedauc.screening.findings import EVIDENCE_KEY
from fedauc.screening.histograms import INHERITED_KEY, screen_histograms
from fedauc.screening.interface import CELLS, VECTOR_COUNT
from fedauc.screening.messages import UPDATE_DTYPE, ScreeningRequest, StepSummary


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the step rows cannot confirm a cell")
def test_member_keeps_half_of_its_weight_if_the_step_rows_have_its_unusual_cells():
    generator, updates = np.random.default_rng(0), np.zeros(20, UPDATE_DTYPE)
    updates["class_weights"], updates["group_indexes"] = 1000, np.arange(40).reshape(20, 2)
    penalties = dict.fromkeys(["gradients", "noise", EVIDENCE_KEY, INHERITED_KEY], bytes(20))
    for _ in range(20):
        products = 200 * generator.normal(size=VECTOR_COUNT)
        products = products + generator.normal(size=(20, 2, VECTOR_COUNT))
        products[0, 0, CELLS] += 30 * generator.normal(size=CELLS.stop)
        step = StepSummary(products.mean(axis=0).tolist(), 1.0)
        request = ScreeningRequest(updates.tobytes(), penalties, None, False, True, step)
        reply = screen_histograms(request, products)
        penalties = reply.penalties
    assert reply.multipliers[0] >= 8
