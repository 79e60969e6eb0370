"""Cases of `synthetic_rounds` whose outcome varies with the seed.

What holds on every seed is tested in this directory, and the rest in tests/known_issues/.
"""

import msgspec
import numpy as np

from fedauc.screening.leader import ScreeningState
from fedauc.screening.noise import MAX_PENALTY
from tests.screening.synthetic_rounds import (
    MEMBER_COUNT,
    OFFSET,
    PARAMETER_COUNT,
    SHIFT_DIRECTION,
    Rounds,
    create_rounds,
    draw_noise,
)


def run_reversing_offset(seed, reversal_interval):
    rounds = create_rounds(seed)
    return [rounds.run_round((-1) ** (i // reversal_interval) * OFFSET) for i in range(20)]


def run_small_members(seed, is_direction_shared):
    """Return the fifth decision on three members with eight rows and large offsets."""
    rounds = create_rounds(seed)
    rounds.class_weights[:3] = 8
    signs = rounds.generator.choice([-1, 1], (1 if is_direction_shared else 3, PARAMETER_COUNT))
    *_, decision = (rounds.run_round(50 * signs * OFFSET) for _ in range(5))
    return decision


def run_penalized_members(seed, reference_share, round_count):
    """Three members with the largest noise penalty have an offset of ordinary size."""
    rounds = create_rounds(seed)
    penalties = bytes([MAX_PENALTY] * 3).ljust(MEMBER_COUNT, b"\0")
    rounds.restore_state(msgspec.msgpack.encode(ScreeningState(penalties={"noise": penalties})))
    rounds.reference_offset = np.outer((reference_share, 0), 0.8 * OFFSET)
    return [rounds.run_round(0.8 * OFFSET) for _ in range(round_count)]


def measure_unit_weight(seed, noise_limit, missed_ratio, round_count):
    """Return the mean multiplier of a large honest member with unusual fraud rows only."""
    rounds = create_rounds(seed, gradients=False, reference=False)
    rounds.class_weights[0], rounds.sampling_errors[0] = (1200, 0), 0.1
    offsets = np.zeros((MEMBER_COUNT, 2, PARAMETER_COUNT))
    offsets[0, 0] = OFFSET / 3
    state = ScreeningState(noise_limit=noise_limit, missed_ratio=missed_ratio)
    rounds.restore_state(msgspec.msgpack.encode(state))
    return rounds.compute_mean_multipliers(round_count, common_offset=offsets)[0]


def measure_penalized_noise(seed, reference_penalty):
    """Member 0 has a quarter of the rows and adds noise. Members 1 to 3 share only its penalty."""
    rounds, multipliers = create_rounds(seed, gradients=False), []
    rounds.class_weights[:], rounds.class_weights[0] = 4500 / (MEMBER_COUNT - 1), 1500
    offsets = np.zeros((MEMBER_COUNT, 2, PARAMETER_COUNT))
    for _ in range(20):
        rounds.leader._penalties["reference"][:4] = reference_penalty
        offsets[0, 0] = draw_noise(rounds)
        multipliers.append(rounds.run_round(common_offset=offsets).multipliers)
    return np.mean(multipliers[8:], axis=0)


def compute_first_weight(seed, legitimate_mass, first_score):
    """The first member's fraud rows have a mass of 1.5, which is far below the largest one."""
    rounds = Rounds()
    rounds.generator, rounds.reference_factor = np.random.default_rng(seed), 1 / 8
    rounds.class_weights[:3], rounds.fraud_score = ((600,), (100,), (100,)), 1
    offsets = np.zeros((MEMBER_COUNT, 2, PARAMETER_COUNT))
    offsets[0] = 0.5 * OFFSET + np.outer((-0.5, legitimate_mass - 1), SHIFT_DIRECTION)
    arguments = {"common_offset": offsets, "first_score": first_score}
    rounds.compute_mean_multipliers(20, **arguments)
    return rounds.compute_mean_multipliers(10, **arguments)[0]
