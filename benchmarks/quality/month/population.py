"""The banks, the calendar and the parameters that all days of the month data share."""

import datetime
import functools
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

FIRST_DATE = datetime.date(2026, 10, 21)  # Day 0.
NEW_PATTERN_DAY, BLACK_FRIDAY = 33, 37
NEW_PATTERN_DAILY_ROWS = {"bank-03": 28, "bank-06": 14}
LATENT_COUNT, MERCHANT_COUNT, DEVICE_COUNT, DOMAIN_COUNT, REGION_COUNT = 18, 9000, 1200, 60, 90
ENGINEERED_BLOCK_COUNT, ENGINEERED_BLOCK_WIDTH = 10, 11
PATTERNS = [
    "legitimate",
    "card_testing",
    "account_takeover",
    "stolen_card",
    "compromised_merchant",
    "synthetic_identity",
    "first_party",
    "wallet_provisioning",
]
PATTERN_SHARES = np.array([0.17, 0.24, 0.20, 0.15, 0.12, 0.12])


@dataclass(frozen=True)
class Bank:
    index: int
    name: str
    daily_legitimate_rows: float
    daily_fraud_rows: float


def build_banks() -> list[Bank]:
    volumes = [17000, 11000, 7500, 5200, 3800, 2900, 2200, 1600, 1200, 850, 600, 420, 300]
    rates = [
        0.0018,
        0.0022,
        0.0015,
        0.0028,
        0.0020,
        0.0012,
        0.0030,
        0.0018,
        0.0010,
        0.0025,
        0.002,
        0.003,
        0.002,
    ]
    entries = [
        (f"bank-{number:02}", volume, volume * rate)
        for number, (volume, rate) in enumerate(zip(volumes, rates, strict=True), 1)
    ]
    entries += [("investigation-1", 0.7, 16), ("investigation-2", 0.2, 6)]
    entries += [
        (f"branch-{number}", volume, volume * 0.00004)
        for number, volume in enumerate([1500, 900, 500, 200, 60], 1)
    ]
    return [Bank(index, *entry) for index, entry in enumerate(entries)]


BANKS = build_banks()


def compute_zipf_cdf(value_count: int, exponent: float) -> np.ndarray:
    weights = np.arange(1, value_count + 1) ** -exponent
    return np.cumsum(weights) / weights.sum()


class Population:
    """Parameters that all banks and days of one seed share."""

    def __init__(self, seed: int) -> None:
        generator = np.random.default_rng([seed, 0])
        self.bank_offsets = generator.normal(0, 0.22, (len(BANKS), LATENT_COUNT))
        self.bank_pattern_cdf = np.cumsum(
            generator.dirichlet(PATTERN_SHARES * 25, len(BANKS)), axis=1
        )
        self.daily_drift = generator.normal(0, 0.004, LATENT_COUNT)
        self.pattern_drift = generator.normal(0, 0.008, (len(PATTERNS), LATENT_COUNT))
        self.pattern_drift[[0, -1]] = 0
        self.merchant_cdf = compute_zipf_cdf(MERCHANT_COUNT, 0.95)
        self.device_cdf = compute_zipf_cdf(DEVICE_COUNT, 1.25)
        self.domain_cdf = compute_zipf_cdf(DOMAIN_COUNT, 1.6)
        self.merchant_category = np.searchsorted(
            compute_zipf_cdf(110, 1.0), generator.random(MERCHANT_COUNT)
        )
        self.category_log_amount = generator.normal(3.6, 0.65, 110)
        self.resale_merchants = np.flatnonzero(np.isin(self.merchant_category, [6, 11, 17, 29]))[
            :400
        ]
        self.compromised_merchants = generator.choice(np.arange(80, 3000), 120, replace=False)
        self.loadings = np.zeros(
            (LATENT_COUNT, ENGINEERED_BLOCK_COUNT * ENGINEERED_BLOCK_WIDTH), np.float32
        )
        for block in range(ENGINEERED_BLOCK_COUNT):
            columns = slice(block * ENGINEERED_BLOCK_WIDTH, (block + 1) * ENGINEERED_BLOCK_WIDTH)
            self.loadings[8 + block, columns] = generator.uniform(0.5, 1.0, ENGINEERED_BLOCK_WIDTH)
            self.loadings[generator.integers(8), columns] = generator.normal(
                0, 0.4, ENGINEERED_BLOCK_WIDTH
            )
        self.merchant_names = pa.array(
            [f"M{value:07}" for value in generator.choice(10**7, MERCHANT_COUNT, replace=False)]
        )
        self.category_codes = generator.choice(np.arange(3000, 9000), 110, replace=False).astype(
            np.int32
        )
        self.device_names = pa.array([f"model-{index:04}" for index in range(DEVICE_COUNT)])
        self.domain_names = pa.array([f"mail{index:02}.example" for index in range(DOMAIN_COUNT)])


@functools.cache
def get_population(seed: int) -> Population:
    return Population(seed)


def get_date(day: int) -> datetime.date:
    return FIRST_DATE + datetime.timedelta(days=day)
