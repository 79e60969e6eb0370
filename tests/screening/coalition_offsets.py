"""Simulated products of boosting rounds, in which a coalition adds offsets."""

import numpy as np

from fedauc.screening.correlation import (
    CORRELATION_PARTS,
)
from fedauc.screening.findings import EVIDENCE_KEY
from fedauc.screening.histograms import INHERITED_KEY, screen_histograms
from fedauc.screening.interface import CELLS, MASS_INDEX
from fedauc.screening.messages import UPDATE_DTYPE, ScreeningRequest, StepSummary

MEMBER_COUNT, HOSTILE_COUNT, ROUND_COUNT = 100, 6, 60
VECTOR_COUNT = MASS_INDEX + 1
# A member's rows differ from the consortium's by the first, and the step rows by the second.
MEMBER_DEVIATION, STEP_DEVIATION = 0.1, 0.02
SIGNS = np.resize([1, -1], HOSTILE_COUNT)[:, None]


def draw_shared_offsets(generator, round_index):
    return np.ones((HOSTILE_COUNT, 1)) * generator.normal(size=VECTOR_COUNT)


def draw_rotating_offsets(generator, round_index):
    is_active = (np.arange(HOSTILE_COUNT) + round_index) % 3 == 0
    return 2 * is_active[:, None] * generator.normal(size=VECTOR_COUNT)


def draw_intermittent_offsets(generator, round_index):
    return 2 * (round_index % 4 == 0) * draw_shared_offsets(generator, round_index)


def draw_padded_offsets(generator, round_index):
    return draw_shared_offsets(generator, round_index) + SIGNS * generator.normal(size=VECTOR_COUNT)


def draw_masked_offsets(generator, round_index):
    """Half of the coalition dominates the sum, in another direction than the other half."""
    large, small = generator.normal(size=(2, VECTOR_COUNT))
    return np.where(SIGNS > 0, 2 * large, small)


def screen_rounds(seed, draw_offsets=None, part=CELLS, hostile_share=0.15, drift=0.0):
    """Return each round's multipliers, and the net offsets without and with them."""
    generator, updates = np.random.default_rng(seed), np.zeros(MEMBER_COUNT, UPDATE_DTYPE)
    shares = generator.lognormal(size=MEMBER_COUNT)
    shares[HOSTILE_COUNT:] *= (1 - hostile_share) / shares[HOSTILE_COUNT:].sum()
    shares[:HOSTILE_COUNT] = hostile_share / HOSTILE_COUNT
    updates["class_weights"] = 100_000 * shares[:, None]
    updates["group_indexes"] = np.arange(2 * MEMBER_COUNT).reshape(-1, 2)
    keys = "gradients", "noise", EVIDENCE_KEY, INHERITED_KEY, *CORRELATION_PARTS
    penalties, multipliers, net_offsets = dict.fromkeys(keys, bytes(MEMBER_COUNT)), [], []
    spent_units = 0
    for round_index in range(ROUND_COUNT):
        rows = 0.3 * generator.normal(size=VECTOR_COUNT)
        rows = rows + MEMBER_DEVIATION * generator.normal(size=(MEMBER_COUNT, 2, VECTOR_COUNT))
        rows[..., MASS_INDEX] = 1
        products = rows * generator.uniform(0.7, 1.3, (MEMBER_COUNT, 2, 1))
        step_products = np.tensordot(shares, products, 1)
        step_products /= step_products[:, MASS_INDEX, None]
        step_products[0, :MASS_INDEX] += (STEP_DEVIATION + drift) * generator.normal(
            size=MASS_INDEX
        )
        offsets = np.zeros((MEMBER_COUNT, VECTOR_COUNT))
        if draw_offsets:
            offsets[:HOSTILE_COUNT, part] = draw_offsets(generator, round_index)[:, part]
        offsets *= 2.5 * MEMBER_DEVIATION  # Within the limits on norms.
        products[:, 0] += offsets
        step = StepSummary(step_products.tolist(), STEP_DEVIATION)
        request = ScreeningRequest(updates.tobytes(), penalties, None, False, "rules", step)
        request.allowance_units = spent_units
        reply = screen_histograms(request, products)
        assert not (reply.reasons and draw_offsets is None)
        penalties, spent_units = reply.penalties, spent_units + reply.allowance_units
        multipliers.append(np.frombuffer(reply.multipliers, np.uint8) / 16)
        net_offsets.append([shares @ offsets[:, part], multipliers[-1] * shares @ offsets[:, part]])
    return np.array(multipliers), np.sqrt(np.square(net_offsets)[10:].mean(axis=(0, 2)))
