"""Payloads at the limits of admission never fail a job."""

import numpy as np
import pytest

from fedauc.algorithms.scores import MAX_SCORE_CODE
from fedauc.training.contract.payload import MAX_BATCH_ROWS, MAX_GRADIENT_VALUE, LocalUpdate
from tests.rounds.harness import System

ROUND_COUNT = 25


def draw_payload(generator, parameter_count):
    batch_sizes = generator.choice([0, 1, 32, MAX_BATCH_ROWS], 2).tolist()
    row_counts = [size and int(generator.choice([size, 2**32 - 1])) for size in batch_sizes]
    scales = generator.choice([0, 1e-38, 1e-20, 1e-3, MAX_GRADIENT_VALUE], (2, 1))
    signs = generator.choice([-1, 0, 1], (2, generator.choice([1, parameter_count])))
    gradients = np.broadcast_to(scales * signs, (2, parameter_count)).astype(np.float32)
    codes = [
        np.sort(generator.choice([-MAX_SCORE_CODE, 0, MAX_SCORE_CODE], 2))
        .repeat(MAX_BATCH_ROWS // 2)[: size and generator.choice([1, size])]
        .astype(np.int16)
        for size in batch_sizes
    ]
    return LocalUpdate(tuple(row_counts), tuple(batch_sizes), gradients, tuple(codes))


@pytest.mark.parametrize("member_count", [3, 24])
@pytest.mark.parametrize("objective", ["pairwise", "partial-auc", "min-max", "cross-entropy"])
def test_job_finishes_with_a_member_that_sends_extreme_values(objective, member_count):
    generator = np.random.default_rng(0)
    system = System([(50, 200)] * member_count)
    system.start_job(rounds=ROUND_COUNT, objective=objective)
    state, sender = system.coordinator.get_model().state, system.members[0]
    weights = (
        system.coordinator.get_model().archive.read_snapshot(state.job_state.snapshot_index).weights
    )
    for _ in range(ROUND_COUNT):
        sender.session.submit_update(
            sender.session.model, draw_payload(generator, len(weights) // 4)
        )
        system.send_updates(range(1, member_count))
        assert system.get_status().job.reason == ""
    assert system.get_status().job.state == "finished"
    assert {receipt.status for receipt in sender.receipts} == {"accepted"}
