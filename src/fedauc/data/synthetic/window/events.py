"""Each row's label, member, day, profile and transaction ID, before it has any feature."""

import enum
from typing import NamedTuple

import numpy as np

from fedauc.data.synthetic.window.arrays import Array, normalize_weights
from fedauc.data.synthetic.window.population import Population
from fedauc.data.synthetic.window.workload import (
    REGION_COUNT,
)

CLEARED_CASES_PER_FRAUD_ROW = 0.004  # The legitimate rows of the investigation units.
SEED_RANGE_COUNT = 2**15  # Seeds below this have disjoint ranges of transaction IDs.


class TableKind(enum.IntEnum):
    MEMBERS = 0
    HOLDOUT = 1
    TEST = 2


class Events(NamedTuple):
    label: Array
    bank: Array
    day: Array
    profile: Array
    member: Array
    burst_index: Array  # The count of earlier rows in the same burst.
    # Unique in all tables of a data directory. Before they are sorted, a burst's rows share it.
    identifier: Array

    def select_rows(self, indexes: Array | slice) -> "Events":
        return Events(*(values[indexes] for values in self))


def sample_table_events(
    population: Population, kind: TableKind, row_counts: tuple[int, int], seed: int
) -> Events:
    """Return `row_counts` fraud and legitimate events, sorted by any member and then by day."""
    workload = population.workload
    generator = np.random.default_rng([workload.seed, 1, kind, seed])
    days = (workload.member_days, workload.holdout_days, workload.test_days)[kind]
    day_array, has_delay = np.array(days), workload.mean_label_delay_days and kind != TableKind.TEST
    fraud_days = day_array
    if has_delay:  # Unreported fraud is as rare among the sampled legitimate rows as usual.
        maturities = -np.expm1(
            (day_array + 0.5 - workload.member_days.stop) / workload.mean_label_delay_days
        )
        fraud_days = np.repeat(day_array, (1000 * maturities).astype(int))
    fraud = _sample_class_events(population, generator, 1, row_counts[0], fraud_days)
    if kind is TableKind.MEMBERS and workload.sampling_deviation:
        shares = population.banks.shares
        rates = generator.lognormal(0, workload.sampling_deviation, len(shares[0]))
        banks = population.banks._replace(shares=[normalize_weights(shares[0] * rates), shares[1]])
        population = population._replace(banks=banks)
    # Legitimate days follow the fraud days' histogram, so the time does not predict the label.
    legitimate_days = day_array if has_delay else fraud.day
    legitimate = _sample_class_events(population, generator, 0, row_counts[1], legitimate_days)
    events = Events(*map(np.concatenate, zip(fraud, legitimate, strict=True)))
    order = np.lexsort((events.identifier, events.day, events.member * (kind is TableKind.MEMBERS)))
    serial_numbers = (generator.permutation(len(order)) * 4 + kind).astype(np.uint64)
    # Multiplication by an odd constant is a bijection modulo 2**48.
    identifiers = serial_numbers * np.uint64(0x9E3779B97F4A7C15) % 2**48 + 10**15
    identifiers += seed % SEED_RANGE_COUNT << 48
    return events.select_rows(order)._replace(identifier=identifiers)


def _sample_class_events(
    population: Population, generator: np.random.Generator, label: int, row_count: int, days: Array
) -> Events:
    workload, banks, profiles = population.workload, population.banks, population.profiles
    bank: Array = generator.choice(banks.bank_count, row_count, p=banks.shares[label])
    day = generator.choice(days, row_count)
    noise_rate = workload.false_claim_rate if label else workload.unreported_rate
    true_class = label ^ (generator.random(row_count) < noise_rate)
    distribution_index = (true_class * workload.test_days.stop + day) * REGION_COUNT + banks.region[
        bank
    ]
    profile = (
        np.searchsorted(
            profiles.cumulative_shares,
            distribution_index + generator.random(row_count),
            side="right",
        )
        % profiles.count
    )
    cleared_rate = (
        CLEARED_CASES_PER_FRAUD_ROW * workload.fraud_row_count / workload.legitimate_row_count
    )
    referral_probability = banks.referral_probability[bank] if label else cleared_rate
    member = np.where(generator.random(row_count) < referral_probability, banks.unit[bank], bank)
    starts_burst = profiles.has_bursts[profile] & (
        generator.random(row_count) < np.where(true_class, 0.6, 0.1)
    )
    burst_size = np.where(
        starts_burst, generator.lognormal(2.5, 0.9, row_count).clip(2, 200), 1
    ).astype(int)
    source_index = np.repeat(np.arange(row_count), burst_size)[:row_count]
    burst_key: Array = generator.integers(0, 2**31, row_count)
    bank, day, profile, member, burst_key = (
        values[source_index].astype(np.int32) for values in (bank, day, profile, member, burst_key)
    )
    burst_start = (burst_size.cumsum() - burst_size)[source_index]
    burst_index = (np.arange(row_count) - burst_start).astype(np.int32)
    labels = np.full(row_count, label, np.int8)
    return Events(labels, bank, day, profile, member, burst_index, burst_key)
