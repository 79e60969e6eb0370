"""The distributions of legitimate and fraudulent transactions, as latent variables.

- They are constants: no option or seed changes them.
- Most patterns are symmetric in their columns, so a linear model cannot see them.
- Some fraud is indistinguishable and some legitimate rows follow a fraud pattern, so no model
  reaches an AUC of 1.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.data.synthetic.columns import COLUMN_INDEXES, COLUMN_NAMES, Latent

Shape = Callable[[Latent], Latent]  # Maps independent standard normal rows to the pattern's rows.

LOOKALIKE_RATE = 0.01  # The share of legitimate rows that follow a common fraud pattern.
PATTERN_AMPLITUDE = 1.2  # Sets the pooled AUC; see journal/decisions/synthetic-consortium.md.


def _define_cluster(*center: float, spread: float = 0.6) -> Shape:
    return lambda z: np.array(center, np.float32)[:, None] + spread * z


def _define_mirrored_cluster(*center: float) -> Shape:
    """Two clusters, at `center` and at its negative. The product of all signs selects one."""
    return lambda z: np.array(center, np.float32)[:, None] * np.sign(z).prod(axis=0) + 0.6 * z


def _shape_opposite_pairs(z: Latent) -> Latent:
    """Consecutive columns move in opposite directions; each column alone looks ordinary."""
    pairs = np.empty_like(z)
    pairs[0::2] = 1.5 * z[0::2]
    pairs[1::2] = -1.45 * z[0::2] + 0.35 * z[1::2]
    return pairs


def _shape_shell(z: Latent) -> Latent:
    radius = np.linalg.norm(z, axis=0)
    return np.asarray(z / radius * (3.0 + 0.25 * radius), np.float32)


def _shape_parity(z: Latent) -> Latent:
    """Every column is far from its median, and an even number are below it."""
    signs = np.sign(z)
    signs[-1] = signs[:-1].prod(axis=0)
    return np.asarray(signs * (0.9 + 0.7 * np.abs(z)), np.float32)


def _shape_parabola(z: Latent) -> Latent:
    curve = 0.35 * z
    curve[0] = 1.4 * z[0]
    curve[1] += np.minimum(1.1 * z[0] ** 2, 4) - 1.5
    curve[2] += 1.8 * np.sin(1.5 * curve[0])
    return curve


class Pattern(NamedTuple):
    name: str
    share: float  # Of all fraud.
    shape: Shape
    columns: str  # Separated by spaces. The other columns keep their legitimate distribution.


COMMON_PATTERNS = [
    Pattern(
        "card_testing",
        0.10,
        _define_cluster(-1.8, 1.5, -1.5, 1.2, 0.9),
        "amount transactions_24h minutes_since_previous declines_30d channel",
    ),
    Pattern(
        "account_takeover",
        0.11,
        _define_cluster(1.4, -1.5, -1.5, 1.2, 1.0),
        "amount device_age_days days_since_profile_change logins_7d device_risk",
    ),
    Pattern(
        "payment_scam",
        0.08,
        _define_cluster(1.5, 1.3, -1.3, 1.3, 1.7),
        "customer_age session_seconds transactions_24h minutes_since_previous channel",
    ),
    Pattern(
        "bust_out",
        0.07,
        _define_cluster(1.6, -1.4, -1.3, 1.2, -1.0),
        "credit_utilization account_age_days balance credit_limit declines_30d",
    ),
    Pattern(
        "scripted_purchase",
        0.07,
        _define_cluster(0.3, -0.4, 0.2, -0.2, 0.4, 0.0, spread=0.25),
        "amount session_seconds hour merchant_risk network_risk merchant_mean_amount",
    ),
    Pattern(
        "counterfeit_card",
        0.09,
        _define_mirrored_cluster(1.5, 1.5, -1.4, 1.2, -1.2),
        "distance_from_home_km distance_from_previous_km minutes_since_previous hour card_age_days",
    ),
    Pattern(
        "merchant_collusion",
        0.07,
        _define_mirrored_cluster(1.5, -1.4, 1.3, -1.3, 1.2),
        "merchant_mean_amount merchant_age_days merchant_category merchants_7d spend_24h",
    ),
    Pattern(
        "stolen_card",
        0.09,
        _shape_opposite_pairs,
        "amount mean_amount_30d transactions_24h transactions_30d spend_24h max_amount_30d",
    ),
    Pattern(
        "synthetic_identity",
        0.06,
        _shape_opposite_pairs,
        "customer_age account_age_days credit_limit balance card_age_days device_age_days",
    ),
    Pattern("proxy_network", 0.06, _shape_shell, "network_risk online_share_30d logins_7d hour"),
    Pattern(
        "money_mule", 0.05, _shape_parity, "balance spend_24h account_age_days transactions_30d"
    ),
    Pattern(
        "refund_abuse",
        0.05,
        _shape_parabola,
        "max_amount_30d merchants_7d merchant_risk credit_utilization",
    ),
    Pattern("first_party", 0.055, lambda z: z, ""),
]
RARE_PATTERNS = [
    Pattern(
        "terminal_compromise",
        0.015,
        _define_cluster(-1.5, 1.5, -1.5, -1.4, 1.3, spread=0.5),
        "merchant_risk merchant_age_days distance_from_home_km online_share_30d mean_amount_30d",
    ),
    Pattern(
        "insider",
        0.015,
        _define_cluster(1.5, -1.5, 1.5, -1.4, 1.3, spread=0.5),
        "days_since_profile_change logins_7d balance transactions_30d device_age_days",
    ),
    Pattern(
        "dormant_card",
        0.015,
        _define_mirrored_cluster(1.6, -1.6, 1.6, -1.5, 1.5),
        "card_age_days merchants_7d credit_limit max_amount_30d distance_from_previous_km",
    ),
]
PATTERNS = COMMON_PATTERNS + RARE_PATTERNS
LEGITIMATE = -1  # In place of a pattern index.

# The weak linear signal that all fraud except first-party fraud has in common.
_RISK_SHIFTS = {"is_foreign": 0.4, "is_new_merchant": 0.5, "is_recurring": -0.4, "card_type": 0.2}

_CONSTANTS = np.random.default_rng(20_230_723)
_FACTOR_LOADINGS = _CONSTANTS.normal(0, 0.2, (len(COLUMN_NAMES), 6)).astype(np.float32)
_SEGMENT_CENTERS = _CONSTANTS.normal(0, 0.35, (len(COLUMN_NAMES), 8)).astype(np.float32)


def draw_latent(pattern_indexes: NDArray[np.int8], generator: np.random.Generator) -> Latent:
    """Return [len(COLUMN_NAMES), row_count]: correlated customer segments, then the patterns."""
    row_count = len(pattern_indexes)
    segment_count = _SEGMENT_CENTERS.shape[1]
    factors = generator.standard_normal((_FACTOR_LOADINGS.shape[1], row_count), np.float32)
    segments = generator.integers(segment_count, size=row_count) == np.c_[:segment_count]
    latent = generator.standard_normal((len(COLUMN_NAMES), row_count), np.float32)
    latent *= 0.75
    latent += np.hstack([_FACTOR_LOADINGS, _SEGMENT_CENTERS]) @ np.vstack([factors, segments])

    applied_indexes = pattern_indexes.copy()
    is_lookalike = generator.random(row_count, np.float32) < LOOKALIKE_RATE
    is_lookalike &= pattern_indexes == LEGITIMATE
    applied_indexes[is_lookalike] = generator.integers(
        len(COMMON_PATTERNS), size=is_lookalike.sum()
    )
    for index, pattern in enumerate(PATTERNS):
        rows = np.flatnonzero(applied_indexes == index)
        columns = [COLUMN_INDEXES[name] for name in pattern.columns.split()]
        if len(rows) and columns:
            noise = generator.standard_normal((len(columns), len(rows)), np.float32)
            latent[np.c_[columns], rows] = PATTERN_AMPLITUDE * pattern.shape(noise)
            for name, shift in _RISK_SHIFTS.items():
                latent[COLUMN_INDEXES[name], rows] += shift
    return latent
