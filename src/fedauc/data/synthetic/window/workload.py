"""The parameters that define a window preset."""

import enum
from dataclasses import dataclass

REGION_COUNT = 12
COUNTRY_COUNT = 120
DEVICE_COUNT = 2_000
DOMAIN_COUNT = 240
INSTITUTION_COUNT = 1_000
SMALL_PRICES = (0.0, 0.01, 0.5, 0.99, 1.0, 1.0, 1.49, 1.99, 2.0, 5.0)
SUBSCRIPTION_PRICES = (2.99, 4.99, 5.99, 7.99, 9.99, 10.99, 12.99, 14.99, 19.99, 29.9, 39.95, 49.99)
ROUND_PRICES = (20, 25, 50, 100, 150, 200, 250, 300, 500)
LARGE_PRICES = (250, 500, 1_000, 1_500, 2_000, 2_500, 5_000, 10_000)


class CardChannel(enum.IntEnum):
    CONTACTLESS = 0
    ECOMMERCE = 1
    CHIP = 2
    WALLET = 3
    RECURRING = 4
    ATM = 5
    MAGSTRIPE = 6
    MAIL_ORDER = 7


class TransferChannel(enum.IntEnum):
    MOBILE = 0
    WEB = 1
    OPEN_BANKING = 2
    BRANCH = 3
    TELEPHONE = 4


CARD_CHANNELS = tuple(channel.name.lower() for channel in CardChannel)
TRANSFER_CHANNELS = tuple(channel.name.lower() for channel in TransferChannel)


@dataclass(frozen=True)
class Family:
    """A type of fraud, and the legitimate traffic that resembles it."""

    name: str
    fraud_share: float
    legitimate_share: float
    channel: int
    trait_shifts: dict[str, float]  # In standard deviations of ordinary traffic.
    prices: tuple[float, ...] = SUBSCRIPTION_PRICES
    price_probability: float = 0.05  # That an amount is one of `prices`.
    limits: tuple[int, ...] = (100,)
    limit_probability: float = 0.0  # That an amount is just below one of `limits`.
    has_bursts: bool = False


@dataclass(frozen=True, kw_only=True)
class Workload:
    seed: int
    # The default size. The count of investigation units keeps its ratio to `member_count`.
    member_count: int
    investigation_unit_count: int
    fraud_row_count: int
    legitimate_row_count: int
    member_days: range
    holdout_days: range
    test_days: range
    traits: tuple[str, ...]  # The names of the latent variables.
    families: tuple[Family, ...]
    channel_shares: tuple[float, ...]
    pattern_count: int  # Fraud profiles.
    segment_count: int  # Legitimate profiles.
    counterparty_count: int  # Merchants or payees.
    category_count: int
    median_amount: float
    profile_deviation: float  # Standard deviation of a profile's sparse trait offsets.
    campaign_probability: float  # Probability that a pattern is active for a limited period.
    drift_deviation: float  # Standard deviation of a pattern's trait drift over all days.
    false_claim_rate: float  # Share of label=1 rows sampled from legitimate segments.
    unreported_rate: float  # Share of label=0 rows sampled from fraud patterns.
    counterparty_lifetime_days: int = 10_000
    fraud_shift_multiplier: float = 1.45
    member_size_exponent: float = 1.2
    pattern_width: float = 1  # Multiplies the standard deviations of the fraud patterns.
    # Attacks are the last patterns. Each uses a few counterparties for a few days.
    attack_count: int = 0
    attack_share: float = 0  # About that of the fraud rows.
    # Of an exponential distribution. With a delay, members have one file per day.
    mean_label_delay_days: float = 0
    sampling_deviation: float = 0  # Of the logarithm of a bank's sampled share of legitimate rows.
