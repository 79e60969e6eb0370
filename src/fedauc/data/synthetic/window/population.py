"""The banks, counterparties and profiles of a preset. They do not depend on `--seed`."""

from typing import NamedTuple

import numpy as np

from fedauc.data.synthetic.window.arrays import (
    Array,
    normalize_weights,
    sample_zipf,
)
from fedauc.data.synthetic.window.profiles import Profiles, build_profiles
from fedauc.data.synthetic.window.workload import (
    COUNTRY_COUNT,
    INSTITUTION_COUNT,
    REGION_COUNT,
    SUBSCRIPTION_PRICES,
    Workload,
)


class Banks(NamedTuple):
    """Arrays are indexed by bank. As members, the investigation units follow the banks."""

    bank_count: int
    shares: list[Array]  # By label.
    region: Array
    referral_probability: Array  # That a fraud row is held by `unit` instead.
    unit: Array
    trait_offset: Array
    lacks_feed: Array  # One column per group of optional columns.
    score_offset: Array


class Counterparties(NamedTuple):
    """Sorted by category, and then by descending popularity."""

    category_start: Array
    category_size: Array
    # The remaining arrays are indexed by counterparty.
    category: Array
    identifier: Array
    log_volume: Array
    log_price: Array
    fixed_price: Array
    country: Array
    institution: Array
    maturity: Array


class Population(NamedTuple):
    workload: Workload
    banks: Banks
    counterparties: Counterparties
    profiles: Profiles
    trait_mixing: Array  # Correlates the traits.
    member_numbers: Array  # By member index: the number in its file name.


def build_population(workload: Workload, member_count: int) -> Population:
    generator = np.random.default_rng([workload.seed, 0])
    trait_count = len(workload.traits)
    mixing = np.eye(trait_count) + generator.normal(0, 0.09, (trait_count, trait_count))
    return Population(
        workload=workload,
        banks=_build_banks(workload, member_count, generator),
        counterparties=_build_counterparties(workload, generator),
        profiles=build_profiles(workload, generator),
        trait_mixing=(mixing / np.linalg.norm(mixing, axis=0)).astype(np.float32),
        member_numbers=generator.permutation(member_count),
    )


def _build_banks(workload: Workload, member_count: int, generator: np.random.Generator) -> Banks:
    unit_count = max(member_count * workload.investigation_unit_count // workload.member_count, 1)
    count = member_count - unit_count
    rank = np.arange(count)
    size = (rank + 1.5) ** -workload.member_size_exponent * generator.lognormal(0, 0.35, count)
    is_branch = (rank >= max(5, count // 8)) & (generator.random(count) < 0.85)
    return Banks(
        bank_count=count,
        shares=[
            normalize_weights(size),
            normalize_weights(size * generator.lognormal(0, 0.35, count)),
        ],
        region=generator.permutation(max(count, REGION_COUNT))[:count] % REGION_COUNT,
        referral_probability=np.where(is_branch, 0.995, 0.08),
        unit=count + np.where(rank < unit_count, rank, sample_zipf(generator, unit_count, count)),
        trait_offset=generator.normal(0, 0.15, (count, len(workload.traits))).astype(np.float32),
        lacks_feed=generator.random((count, 3)) < 0.18,
        score_offset=generator.normal(0, 0.6, count),
    )


def _build_counterparties(workload: Workload, generator: np.random.Generator) -> Counterparties:
    count = workload.counterparty_count
    category = np.sort(
        np.concatenate(
            [
                np.arange(workload.category_count),
                sample_zipf(generator, workload.category_count, count - workload.category_count),
            ]
        )
    )
    category_start = np.searchsorted(category, np.arange(workload.category_count))
    rank = np.arange(count) - category_start[category]
    return Counterparties(
        category=category,
        category_start=category_start,
        category_size=np.bincount(category),
        identifier=generator.permutation(count),
        log_volume=13 - np.log((rank + 1) * (category + 1)) + generator.normal(0, 0.7, count),
        log_price=(
            generator.normal(0, 0.45, workload.category_count)[category]
            + generator.normal(0, 0.3, count)
        ),
        fixed_price=generator.choice(SUBSCRIPTION_PRICES, count),
        country=sample_zipf(generator, COUNTRY_COUNT, count),
        institution=sample_zipf(generator, INSTITUTION_COUNT, count),
        maturity=generator.normal(0, 1, count),
    )
