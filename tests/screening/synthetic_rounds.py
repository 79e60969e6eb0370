"""Rounds of synthetic gradients, through the leader's and the screener's real interface."""

from types import SimpleNamespace

import numpy as np

from fedauc.algorithms.scores import GRID
from fedauc.screening.interface import RoundUpdates
from fedauc.screening.leader import LeaderScreening
from fedauc.screening.screener import screen_gradient_products
from fedauc.screening.settings import ScreeningSettings

MEMBER_COUNT, PARAMETER_COUNT, BATCH_SIZE = 60, 200, 64


class IdentityMap:
    __call__ = map_to_eigenbasis = map_from_eigenbasis = staticmethod(np.copy)


IDENTITY = SimpleNamespace(create_whitening=lambda damping, min_offset: IdentityMap())
SHIFT_DIRECTION = np.eye(PARAMETER_COUNT, dtype=np.float32)[-1]
TABLES = np.exp([-GRID, GRID])
OFFSET = 0.3 * (1 - SHIFT_DIRECTION)  # Within the norm limit.


class Rounds:
    """Each row's gradient is standard normal, with a score of 0 and a mass of 1."""

    def __init__(self, has_reference=True, **settings):
        self.settings, self.has_reference = ScreeningSettings(**settings), has_reference
        self.reference_factor = 1  # Multiplies the reference's row count.
        self.fraud_score = 0  # Of every member but the first.
        self.reference_offset = 0
        self.is_degraded = False
        self.fixed_shards = None  # Replaces the new reference gradients of each round.
        self.generator = np.random.default_rng(0)
        self.class_weights = np.full((MEMBER_COUNT, 2), 100.0)
        self.class_weights[:3] = 1000
        self.sampling_errors = np.ones((MEMBER_COUNT, 1, 1))  # Relative to that of one batch.
        self.group_indexes = np.arange(2 * MEMBER_COUNT).reshape(-1, 2)
        self.is_uncovered = np.zeros(PARAMETER_COUNT, bool)
        self.restore_state(b"")

    def restore_state(self, state):
        self.leader = LeaderScreening(self.settings, MEMBER_COUNT, self.is_uncovered, state)

    def draw_gradients(self, count):
        shape = count, 2, PARAMETER_COUNT
        gradients = self.generator.standard_normal(shape, np.float32) / BATCH_SIZE**0.5
        gradients[..., -1] = -1, 1
        return gradients

    def run_round(self, offset=0, common_offset=0, first_score=0):
        """The first three members add `offset` to their fraud gradients."""
        scores = self.generator.standard_normal(
            (2, int(16 * BATCH_SIZE * self.reference_factor)), np.float32
        )
        shards = self.draw_gradients(16) if self.fixed_shards is None else self.fixed_shards.copy()
        shards[..., :-1] /= self.reference_factor**0.5
        shards += self.reference_offset
        reference = SimpleNamespace(shard_gradients=shards, class_scores=tuple(scores))
        vectors = self.leader.create_vectors(
            reference if self.has_reference else None, IDENTITY, SHIFT_DIRECTION, self.generator
        )
        gradients = self.draw_gradients(MEMBER_COUNT)
        gradients[..., :-1] *= self.sampling_errors
        gradients = gradients + common_offset
        gradients[:3, 0] += offset
        sizes = np.full((MEMBER_COUNT, 2), BATCH_SIZE)
        codes = np.zeros(sizes.sum(), np.int16)
        codes[: 2 * BATCH_SIZE] = np.broadcast_to(first_score, 2).repeat(BATCH_SIZE) * 256
        codes[2 * BATCH_SIZE :].reshape(-1, 2, BATCH_SIZE)[:, 0] = 256 * self.fraud_score
        updates = RoundUpdates(
            np.arange(MEMBER_COUNT),
            self.class_weights,
            sizes,
            codes,
            sizes,
            self.group_indexes,
            TABLES,
            self.is_degraded,
        )
        request = self.leader.create_request(vectors, updates)
        decision = self.leader.create_decision(
            screen_gradient_products(request, gradients @ vectors.T)[1]
        )
        weights = self.class_weights * decision.multipliers[:, None]
        aggregate = np.einsum("uc,ucp->cp", weights / weights.sum(axis=0), gradients)
        limited = self.leader.limit_aggregate(*np.float32([aggregate, 0 * aggregate]), 0.0)
        distances = np.linalg.norm([limited, shards.mean(axis=0)] - aggregate, axis=(1, 2))
        self.reference_share = round(distances[0] / distances[1], 4)
        return decision

    def compute_mean_multipliers(self, round_count, **arguments):
        return np.mean([self.run_round(**arguments).multipliers for _ in range(round_count)], 0)


def create_rounds(seed, **settings):
    rounds = Rounds(**settings)
    rounds.generator = np.random.default_rng(seed)
    return rounds


def draw_noise(rounds):
    return 2 * OFFSET * rounds.generator.choice([-1, 1], PARAMETER_COUNT)


def measure_lasting_noise(hostile_count, seed, monkeypatch):
    """Return the mean multipliers. The first `hostile_count` members have a quarter of the rows."""
    # Only the noise screen acts.
    monkeypatch.setattr("fedauc.screening.discrepancy.Z_THRESHOLDS", (1e9, 1e9))
    rounds, multipliers = create_rounds(seed, gradients=False), []
    rounds.class_weights[:] = 4500 / (MEMBER_COUNT - hostile_count)
    rounds.class_weights[:hostile_count] = 1500 / hostile_count
    offsets = np.zeros((MEMBER_COUNT, 2, PARAMETER_COUNT))
    for _ in range(20):
        offsets[:hostile_count, 0] = draw_noise(rounds) / 2
        multipliers.append(rounds.run_round(common_offset=offsets).multipliers)
    return np.mean(multipliers[5:], axis=0)
