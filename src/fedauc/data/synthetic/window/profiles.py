"""Fraud patterns and legitimate segments.

Each is a *profile*: a distribution over latent traits, categories and prices. The profiles below
`Workload.segment_count` are legitimate, and the first third of those resemble no fraud family.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fedauc.data.synthetic.window.arrays import (
    Array,
    normalize_weights,
    sample_zipf,
)
from fedauc.data.synthetic.window.workload import (
    COUNTRY_COUNT,
    DEVICE_COUNT,
    DOMAIN_COUNT,
    INSTITUTION_COUNT,
    REGION_COUNT,
    ROUND_PRICES,
    SUBSCRIPTION_PRICES,
    Family,
    Workload,
)

LEGITIMATE_SHIFT_MULTIPLIER = 0.55
ATTACK_SHIFT_MULTIPLIER, ATTACK_POOL_AFFINITY = 0.4, 0.9
ATTACK_DAY_RANGE, ATTACK_POOL_SIZE_RANGE = (3, 15), (2, 7)


class Preference(NamedTuple):
    """By profile: a categorical value, and the probability that a row has it."""

    values: Array
    affinities: Array


@dataclass(frozen=True, kw_only=True)
class Profiles:
    """Each array except `cumulative_shares` is indexed by profile."""

    count: int
    cumulative_shares: Array  # See `_sample_cumulative_shares`.
    # These four have one column per trait.
    mean: Array
    deviation: Array
    factor_loading: Array
    drift: Array
    has_bursts: Array
    attack_days: Array  # The first day, and the day after the last. Both are 0 for other profiles.
    channel: Preference
    categories: Array
    category_affinity: Array
    # A small set of counterparties, such as compromised merchants or mule accounts.
    pool_start: Array
    pool_size: Array
    pool_affinity: Array
    country: Preference
    device: Preference
    domain: Preference
    institution: Preference
    hour: Array
    hour_affinity: Array
    prices: Array
    price_probability: Array
    limit: Array
    limit_probability: Array


def build_profiles(workload: Workload, generator: np.random.Generator) -> Profiles:
    ordinary_share = 1 - sum(family.legitimate_share for family in workload.families)
    ordinary = Family("ordinary", 0, ordinary_share, 0, {}, SUBSCRIPTION_PRICES + ROUND_PRICES, 0.1)
    families = *workload.families, ordinary
    count = workload.segment_count + workload.pattern_count
    shape = (count, len(workload.traits))
    index = np.arange(count)
    is_fraud = index >= workload.segment_count
    is_ordinary = index < workload.segment_count // 3
    family_index = np.where(is_ordinary, len(families) - 1, index % len(workload.families))
    profile_families = [families[value] for value in family_index]

    def get_family_values(attribute: str) -> Array:
        return np.array([getattr(family, attribute) for family in profile_families])

    def sample_affinity(probability: float) -> Array:
        return (generator.random(count) < probability) * generator.uniform(0.15, 0.75, count)

    def sample_preference(value_count: int, probability: float) -> Preference:
        values = sample_zipf(generator, value_count, (2, count)).max(axis=0)
        return Preference(values, sample_affinity(probability))

    is_attack = index >= count - workload.attack_count
    attack_generator = np.random.default_rng([workload.seed, 3])
    first_day = attack_generator.integers(-ATTACK_DAY_RANGE[1], workload.test_days.stop, count)
    end_day = first_day + attack_generator.integers(*ATTACK_DAY_RANGE, count)
    attack_days = np.stack([first_day, end_day], axis=1) * is_attack[:, None]
    weight = np.zeros(count)
    for value, family in enumerate(families):
        for label, share in enumerate((family.legitimate_share, family.fraud_share)):
            selected = (family_index == value) & (is_fraud == label)
            weight[selected] = share * normalize_weights(1 / (np.arange(selected.sum()) + 1.5))
    mean = np.array(
        [
            [family.trait_shifts.get(trait, 0.0) for trait in workload.traits]
            for family in profile_families
        ]
    )
    multipliers = np.where(is_fraud, workload.fraud_shift_multiplier, LEGITIMATE_SHIFT_MULTIPLIER)
    mean *= multipliers[:, None] * generator.uniform(0.5, 1.4, shape)
    mean += (
        (generator.random(shape) < 0.3)
        * np.where(is_ordinary, 0.6, 1.0)[:, None]
        * generator.normal(0, workload.profile_deviation, shape)
    )
    mean[is_attack] *= ATTACK_SHIFT_MULTIPLIER
    attack_weight = attack_generator.lognormal(0, 0.7, count) * is_attack
    active_weight = attack_weight @ np.diff(attack_days)[:, 0] / (np.ptp(first_day) + 1)
    weight[is_attack] = attack_weight[is_attack] * workload.attack_share / active_weight
    cumulative_shares = _sample_cumulative_shares(
        workload, weight, is_fraud, attack_days, generator
    )
    widths = np.where(is_fraud & ~is_attack, workload.pattern_width, 1)[:, None]
    drift = generator.normal(0, workload.drift_deviation, shape)
    # Fraud patterns also drift towards ordinary traffic, which models evasion.
    drift = np.where(is_fraud[:, None], drift - 0.4 * workload.drift_deviation * mean, 0.3 * drift)
    return Profiles(
        count=count,
        cumulative_shares=cumulative_shares,
        mean=mean.astype(np.float32),
        deviation=(
            widths * generator.uniform(0.55, 1.05, shape) + 0.1 * is_ordinary[:, None]
        ).astype(np.float32),
        factor_loading=generator.normal(0, 0.3, shape).astype(np.float32),
        drift=drift.astype(np.float32),
        has_bursts=get_family_values("has_bursts"),
        attack_days=attack_days,
        channel=Preference(
            get_family_values("channel"),
            np.where(is_ordinary, 0, generator.uniform(0.6, 0.98, count)),
        ),
        categories=sample_zipf(generator, workload.category_count, (count, 3)),
        category_affinity=generator.uniform(0.2, 0.85, count),
        pool_start=generator.integers(0, workload.counterparty_count, count),
        pool_size=np.where(
            is_attack,
            attack_generator.integers(*ATTACK_POOL_SIZE_RANGE, count),
            3 + sample_zipf(generator, 200, count),
        ),
        pool_affinity=np.where(is_attack, ATTACK_POOL_AFFINITY, sample_affinity(0.35)),
        country=sample_preference(COUNTRY_COUNT, 0.6),
        device=sample_preference(DEVICE_COUNT, 0.3),
        domain=sample_preference(DOMAIN_COUNT, 0.35),
        institution=sample_preference(INSTITUTION_COUNT, 0.5),
        hour=np.where(is_ordinary, generator.normal(14, 4, count), generator.uniform(0, 24, count)),
        hour_affinity=sample_affinity(0.5),
        prices=np.array([generator.choice(family.prices, 3) for family in profile_families], float),
        price_probability=get_family_values("price_probability")
        * generator.uniform(0.6, 1.3, count),
        limit=np.array([generator.choice(family.limits) for family in profile_families]),
        limit_probability=(
            get_family_values("limit_probability")
            * generator.uniform(0, 2, count)
            * np.where(is_fraud, 1, 0.25)
        ),
    )


def _sample_cumulative_shares(
    workload: Workload,
    weight: Array,
    is_fraud: Array,
    attack_days: Array,
    generator: np.random.Generator,
) -> Array:
    """Return one cumulative distribution over the profiles for each class, day and region.

    Each is offset by its index, so that one `searchsorted` samples from all of them.
    """
    count, day_count = len(weight), workload.test_days.stop
    days = np.arange(day_count)[:, None]
    peak_day = generator.uniform(-0.1, 1.1, count) * day_count
    duration_days = generator.uniform(0.06, 0.25, count) * day_count
    is_campaign = generator.random(count) < workload.campaign_probability * np.where(
        is_fraud, 1, 0.2
    )
    activity = np.where(is_campaign, 3 * np.exp(-0.5 * ((days - peak_day) / duration_days) ** 2), 1)
    is_active = (attack_days[:, 0] <= days) & (days < attack_days[:, 1])
    activity = np.where(attack_days.any(axis=1), is_active, activity)
    regional_weight = generator.gamma(np.where(is_fraud, 0.35, 3.0), 1, (REGION_COUNT, count))
    weights = weight * activity[:, None, :] * regional_weight / regional_weight.mean(axis=0)
    cumulative = np.stack([normalize_weights(weights * (is_fraud == label)) for label in (0, 1)])
    cumulative = cumulative.reshape(-1, count).cumsum(axis=1)
    cumulative = cumulative / cumulative[:, -1:] + np.arange(len(cumulative))[:, None]
    return np.ravel(cumulative)
