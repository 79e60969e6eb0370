"""A few members cannot dominate a class of a boosting sum by the mass of their terms."""

from itertools import islice

import numpy as np
import pytest

from fedauc.screening.correlation import CORRELATION_PARTS
from fedauc.screening.findings import EVIDENCE_KEY
from fedauc.screening.histograms import INHERITED_KEY, screen_histograms
from fedauc.screening.interface import MASS_INDEX
from fedauc.screening.messages import UPDATE_DTYPE, ScreeningRequest, StepSummary

MEMBER_COUNT, HOSTILE_COUNT = 100, 5


def screen_rounds(seed, shares, masses, step_masses=(1.0, 1.0), deviations=0.8):
    """Yield each round's reply. `masses` is [MEMBER_COUNT, 2]."""
    generator, updates = np.random.default_rng(seed), np.zeros(MEMBER_COUNT, UPDATE_DTYPE)
    updates["class_weights"] = 100_000 * shares[:, None]
    updates["group_indexes"] = np.arange(2 * MEMBER_COUNT).reshape(-1, 2)
    keys = "gradients", "noise", EVIDENCE_KEY, INHERITED_KEY, *CORRELATION_PARTS
    penalties = dict.fromkeys(keys, bytes(MEMBER_COUNT))
    while True:
        center = np.append(generator.normal(size=MASS_INDEX), 1)
        products = deviations * generator.normal(size=(MEMBER_COUNT, 2, MASS_INDEX + 1))
        products[..., MASS_INDEX] = 0
        step = StepSummary([center.tolist()] * 2, 0.02, step_masses)
        request = ScreeningRequest(updates.tobytes(), penalties, None, False, "rules", step)
        yield (reply := screen_histograms(request, products + masses[..., None] * center))
        penalties = reply.penalties


def screen_masses(*arguments):
    """Return the first round's multipliers."""
    return np.frombuffer(next(screen_rounds(*arguments)).multipliers, np.uint8) / 16


def draw_members(seed):
    """Return the members' shares and honest masses. The first `HOSTILE_COUNT` have 30%."""
    generator = np.random.default_rng(seed)
    shares = generator.lognormal(size=MEMBER_COUNT)
    shares[HOSTILE_COUNT:] *= 0.7 / shares[HOSTILE_COUNT:].sum()
    shares[:HOSTILE_COUNT] = 0.3 / HOSTILE_COUNT
    return shares, generator.lognormal(-0.08, 0.3, (MEMBER_COUNT, 2))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("hostile_mass", [4, 8, 12])
@pytest.mark.parametrize("class_index", [0, 1])
def test_inflated_masses_are_clipped_in_their_first_round(class_index, hostile_mass, seed):
    shares, masses = draw_members(seed)
    masses[:HOSTILE_COUNT, class_index] = hostile_mass
    weights = shares * screen_masses(seed, shares, masses)
    # The limit of 1.25, the shared budget, and multipliers that are rounded to 16ths.
    assert weights @ masses[:, class_index] / weights.sum() < 1.7
    assert weights[HOSTILE_COUNT:].sum() > 0.97 * shares[HOSTILE_COUNT:].sum()


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("step_mass", [1 / 3, 1, 3])
def test_members_keep_their_weight_whatever_the_step_rows_mass_is(step_mass, seed):
    shares, masses = draw_members(seed)
    assert shares @ screen_masses(seed, shares, masses, (step_mass, step_mass)) > 0.99


def test_large_masses_that_the_step_rows_share_keep_their_weight():
    shares, masses = draw_members(0)
    masses[:HOSTILE_COUNT] = 3
    assert screen_masses(0, shares, masses, tuple(shares @ masses))[:HOSTILE_COUNT].min() == 1


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("mass", "deviation_ratio", "is_named"), [(5, 20, False), (1, 25, True), (50, 100, True)]
)
def test_norms_that_a_raised_legitimate_mass_explains_are_no_finding(
    mass, deviation_ratio, is_named, seed
):
    (shares, masses), deviations = draw_members(seed), np.full((MEMBER_COUNT, 2, 1), 0.8)
    masses[0, 1], deviations[0, 1] = mass, 0.8 * deviation_ratio
    replies = islice(screen_rounds(seed, shares, masses, deviations=deviations), 12)
    assert {index for reply in replies for index in reply.reasons} == ({0} if is_named else set())
