"""The budget of exempt rounds, as the leader keeps it between rounds and across elections."""

import msgspec
import numpy as np
import pytest

from fedauc.screening.interface import CELLS, LEAVES, MASS_INDEX, SUPPORT, RoundUpdates
from fedauc.screening.leader import LeaderScreening, ScreeningState
from fedauc.screening.messages import StepSummary
from fedauc.screening.screener import screen_histogram_products
from fedauc.screening.settings import ScreeningSettings

MEMBER_COUNT, VECTOR_COUNT, STEP_DEVIATION = 12, MASS_INDEX + 1, 0.02
TURN_ROUND_COUNT = 30


def screen_round(state, member_indexes, generator, support, cell_deviation=0.0):
    """Return the next state, and the multiplier of the first update, which has the offsets."""
    count = len(member_indexes)
    products = 0.04 * generator.normal(size=(count, 2, VECTOR_COUNT))
    products[..., MASS_INDEX] = 1
    step_means = products.mean(axis=0)
    step_means[0, :MASS_INDEX] += STEP_DEVIATION * generator.normal(size=MASS_INDEX)
    products[0, 0, SUPPORT] += support * count * STEP_DEVIATION
    products[0, 0, CELLS] += cell_deviation * generator.normal(size=CELLS.stop)
    products[0, 0, LEAVES] += 0.1 * generator.choice([-1, 1], 4)
    screening = LeaderScreening(ScreeningSettings(), MEMBER_COUNT, np.zeros(1, bool), state)
    screening.record_step_means(step_means, StepSummary([], STEP_DEVIATION))
    row_counts, groups = np.full((count, 2), 10_000), np.arange(2 * count).reshape(-1, 2)
    updates = RoundUpdates(member_indexes, row_counts, None, None, row_counts, groups, None)
    request = screening.create_request(np.eye(VECTOR_COUNT), updates)
    decision = screening.create_decision(screen_histogram_products(request, products)[1])
    return screening.encode_state(), decision.multipliers[0]


@pytest.mark.parametrize("seed", range(3))
def test_member_that_leaves_does_not_return_its_part_of_the_budget(seed):
    generator, multipliers = np.random.default_rng(seed), []
    state = msgspec.msgpack.encode(ScreeningState(is_boosting=True))
    for round_index in range(2 * TURN_ROUND_COUNT):
        member_indexes = np.arange(round_index // TURN_ROUND_COUNT, MEMBER_COUNT)
        state, multiplier = screen_round(state, member_indexes, generator, 5)
        multipliers.append(multiplier)
    first_turn, second_turn = np.split(np.array(multipliers), 2)
    assert first_turn[:10].min() == 1
    assert second_turn[:10].min() < 1


@pytest.mark.parametrize("seed", range(3))
def test_noise_in_the_cells_spends_the_budget(seed):
    generator, multipliers = np.random.default_rng(seed), []
    state = msgspec.msgpack.encode(ScreeningState(is_boosting=True))
    for _ in range(2 * TURN_ROUND_COUNT):
        state, multiplier = screen_round(state, np.arange(MEMBER_COUNT), generator, 2, 0.14)
        multipliers.append(multiplier)
    assert np.mean(multipliers[40:]) < 0.5
