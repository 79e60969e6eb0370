"""A penalty removes its own evidence from the sum, but must last as long as the attack does."""

import msgspec
import numpy as np
import pytest

from fedauc.screening.discrepancy import PENALTY_LIMITS
from fedauc.screening.leader import ScreeningState
from fedauc.screening.noise import MAX_PENALTY
from tests.screening.seeded_cases import measure_penalized_noise
from tests.screening.synthetic_rounds import (
    MEMBER_COUNT,
    OFFSET,
    PARAMETER_COUNT,
    create_rounds,
    draw_noise,
    measure_lasting_noise,
)


@pytest.mark.parametrize("seed", range(3))
def test_members_regain_no_weight_while_their_attack_lasts(seed):
    rounds = create_rounds(seed)
    multipliers = np.array([rounds.run_round(OFFSET).multipliers[:3] for _ in range(60)])
    assert (multipliers - np.minimum.accumulate(multipliers)).max() <= 1 / 16


@pytest.mark.parametrize("seed", range(3))
def test_noise_penalty_lasts_until_the_noise_ends(seed):
    rounds = create_rounds(seed, gradients=False, reference=False)
    penalties = bytes([MAX_PENALTY] * 3).ljust(MEMBER_COUNT, b"\0")
    rounds.restore_state(msgspec.msgpack.encode(ScreeningState(penalties={"noise": penalties})))
    assert max(rounds.run_round(draw_noise(rounds)).multipliers[0] for _ in range(40)) <= 1 / 16
    rounds.compute_mean_multipliers(2 * MAX_PENALTY)
    assert rounds.run_round().multipliers[:3].min() == 1


@pytest.mark.parametrize("seed", range(5))
def test_lasting_noise_of_one_member_loses_nearly_all_of_its_weight(seed, monkeypatch):
    mean_multipliers = measure_lasting_noise(1, seed, monkeypatch)
    assert mean_multipliers[0] < 1 / 32
    assert mean_multipliers[1:].mean() > 0.9


def test_lasting_noise_of_twelve_members_usually_loses_nearly_all_of_its_weight(monkeypatch):
    multipliers = np.array([measure_lasting_noise(12, seed, monkeypatch) for seed in range(10)])
    assert multipliers[:, :12].mean() < 1 / 8
    assert multipliers[:, 12:].mean(axis=1).min() > 0.9


def test_first_three_sums_give_no_evidence_of_noise():
    """With a small reference, the basis also misses most of an honest sum in those rounds."""
    rounds = create_rounds(0, gradients=False)
    for _ in range(3):
        rounds.run_round(draw_noise(rounds))
        rounds.leader._state.bias_z_score = 0  # The reference screen then leaves the weights.
        assert rounds.leader._state.missed_ratio == 0


@pytest.mark.parametrize("seed", range(3))
def test_penalty_above_the_first_limit_rises_again_without_an_outlying_norm(seed):
    rounds, initial_penalty = create_rounds(seed), PENALTY_LIMITS[0] + 2
    rounds.class_weights[3] = 30
    penalties = bytes([0, 0, 0, initial_penalty]).ljust(MEMBER_COUNT, b"\0")
    rounds.restore_state(msgspec.msgpack.encode(ScreeningState(penalties={"reference": penalties})))
    offsets = np.zeros((MEMBER_COUNT, 2, PARAMETER_COUNT))
    offsets[3:20, 0] = OFFSET
    rounds.compute_mean_multipliers(4, common_offset=offsets)
    assert rounds.leader._penalties["reference"][3] > initial_penalty


@pytest.mark.parametrize("seed", range(5))
def test_lasting_offsets_do_not_raise_a_noise_penalty_with_a_small_reference(seed):
    rounds, initial_penalty = create_rounds(seed, gradients=False), 24
    rounds.reference_factor, rounds.fixed_shards = 1 / 16, rounds.draw_gradients(16)
    rounds.class_weights[:] = 100
    penalties = {"noise": bytes([initial_penalty] * 6).ljust(MEMBER_COUNT, b"\0")}
    state = ScreeningState(penalties=penalties, noise_limit=0.02, missed_ratio=1.2)
    rounds.restore_state(msgspec.msgpack.encode(state))
    offsets = np.zeros((MEMBER_COUNT, 2, PARAMETER_COUNT))
    offsets[:6, 0] = 8 * OFFSET
    rounds.run_round(common_offset=offsets)
    assert rounds.leader._penalties["noise"][:6].mean() <= initial_penalty + 2


@pytest.mark.parametrize("seed", range(3))
def test_noise_penalty_excludes_no_member_with_a_small_reference(seed):
    rounds = create_rounds(seed, gradients=False, reference=False)
    rounds.reference_factor = 1 / 16
    state = ScreeningState(noise_limit=0.02, missed_ratio=50)
    rounds.restore_state(msgspec.msgpack.encode(state))
    multipliers = [rounds.run_round(8 * draw_noise(rounds)).multipliers[0] for _ in range(10)]
    assert min(multipliers) == 1 / 16


@pytest.mark.parametrize("seed", range(10))
def test_reference_penalty_does_not_hide_noise(seed):
    mean_multipliers = measure_penalized_noise(seed, reference_penalty=4)
    assert mean_multipliers[0] < 1 / 16
    assert mean_multipliers[1:4].min() > 1 / 8


def test_high_reference_penalty_does_not_always_hide_noise():
    multipliers = np.array([measure_penalized_noise(seed, 5) for seed in range(12)])
    assert multipliers[:, 0].min() < 1 / 16
    assert multipliers[:, 1:4].min() > 1 / 8
