"""The feature columns of a synthetic transaction.

A transaction is drawn as one roughly standard normal latent variable per column. Fraud patterns
change the latent variables, and the same transforms then produce the cells of both classes, so no
column's type, range or missing values reveal the label.
"""

from collections.abc import Callable

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from scipy.special import expit, ndtri

Latent = NDArray[np.float32]
Transform = Callable[[Latent], NDArray[np.generic]]


def _define_amount(median: float, spread: float) -> Transform:
    """Log-normal, with a quadratic term that makes the upper tail close to a power law."""
    return lambda z: np.round(median * np.exp(spread * z + 0.08 * np.maximum(z, 0) ** 2), 2)


def _define_count(median: float, spread: float) -> Transform:
    return lambda z: np.minimum(median * np.exp(spread * z), 30_000).astype(np.int16)


def _define_score(center: float) -> Transform:
    return lambda z: expit(center + 1.2 * z)


def _define_flag(threshold: float) -> Transform:
    return lambda z: z > threshold


_TRANSFORMS: dict[str, Transform] = {
    "amount": _define_amount(35, 1.1),
    "mean_amount_30d": _define_amount(45, 0.7),
    "max_amount_30d": _define_amount(260, 0.9),
    "spend_24h": _define_amount(70, 1.2),
    "balance": lambda z: np.round(900 * np.sinh(1.2 * z + 1), 2),
    "credit_limit": _define_amount(4000, 0.6),
    "merchant_mean_amount": _define_amount(40, 0.9),
    "distance_from_home_km": _define_amount(9, 1.3),
    "distance_from_previous_km": _define_amount(4, 1.4),
    "minutes_since_previous": _define_amount(400, 1.2),
    "session_seconds": _define_amount(90, 0.8),
    "account_age_days": _define_count(1500, 0.7),
    "card_age_days": _define_count(400, 0.7),
    "device_age_days": _define_count(150, 1.0),
    "merchant_age_days": _define_count(1100, 0.8),
    "days_since_profile_change": _define_count(200, 1.0),
    "transactions_24h": _define_count(4, 0.7),
    "transactions_30d": _define_count(45, 0.7),
    "merchants_7d": _define_count(7, 0.6),
    "declines_30d": _define_count(0.7, 1.2),
    "logins_7d": _define_count(6, 0.8),
    "customer_age": lambda z: (18 + 70 * expit(z - 0.4)).astype(np.int8),
    "hour": lambda z: (14 + 4 * z) % 24,
    "merchant_risk": _define_score(-2),
    "device_risk": _define_score(-2),
    "network_risk": _define_score(-1.5),
    "credit_utilization": _define_score(-0.7),
    "online_share_30d": _define_score(-0.5),
    "is_foreign": _define_flag(1.3),
    "is_new_merchant": _define_flag(0.6),
    "is_recurring": _define_flag(1.1),
}
CATEGORY_SHARES = {
    "channel": {"chip": 30, "contactless": 30, "atm": 7, "online": 25, "transfer": 8},
    "card_type": {"debit": 55, "credit": 33, "business": 7, "prepaid": 5},
    "merchant_category": {
        "grocery": 26,
        "travel": 5,
        "fuel": 11,
        "restaurant": 18,
        "gambling": 2,
        "utilities": 9,
        "retail": 19,
        "electronics": 4,
        "digital": 5,
        "money_transfer": 1,
    },
}
_MISSING_RATES = {"session_seconds": 0.3, "distance_from_previous_km": 0.05, "device_risk": 0.15}
UNREPORTED_COLUMN = "network_risk"  # Some members' systems do not produce it.

COLUMN_NAMES = [*_TRANSFORMS, *CATEGORY_SHARES]
COLUMN_INDEXES = {name: index for index, name in enumerate(COLUMN_NAMES)}
# Writing a dictionary for the other columns costs time and saves no space.
DICTIONARY_COLUMNS = [*CATEGORY_SHARES, "mcc", "merchant_id"]


def build_category_column(indexes: NDArray[np.integer], names: list[str]) -> pa.Array:
    return pa.DictionaryArray.from_arrays(indexes.astype(np.int8), names)


def build_columns(
    latent: Latent, is_unreported: NDArray[np.bool_], generator: np.random.Generator
) -> dict[str, pa.Array]:
    """Convert `latent`, [len(COLUMN_NAMES), row_count], to cells."""
    missing_masks: dict[str, NDArray[np.bool_]] = {
        name: np.less(generator.random(latent.shape[1], np.float32), rate)
        for name, rate in _MISSING_RATES.items()
    }
    missing_masks[UNREPORTED_COLUMN] = is_unreported
    columns = {
        name: pa.array(transform(latent[COLUMN_INDEXES[name]]), mask=missing_masks.get(name))
        for name, transform in _TRANSFORMS.items()
    }
    for name, shares in CATEGORY_SHARES.items():
        thresholds = ndtri(np.cumsum(list(shares.values()))[:-1] / 100).astype(np.float32)
        indexes = (latent[COLUMN_INDEXES[name]] > thresholds[:, None]).sum(axis=0, dtype=np.int8)
        columns[name] = build_category_column(indexes, list(shares))
    return columns
