"""The merchants of the `cards` preset.

Popularity follows a power law within each merchant category. At any time about 40 merchants are
compromised, for 10 days on average. They keep their legitimate customers meanwhile.
"""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedauc.data.synthetic.columns import CATEGORY_SHARES, build_category_column

MERCHANTS_PER_CATEGORY = 2000
CODES_PER_CATEGORY = 20
COMPROMISED_MERCHANT_COUNT = 40
MEAN_COMPROMISE_DAYS = 10
_CATEGORIES = list(CATEGORY_SHARES["merchant_category"])
_MERCHANT_COUNT = len(_CATEGORIES) * MERCHANTS_PER_CATEGORY
_POPULARITY = 1 / (np.arange(MERCHANTS_PER_CATEGORY) + 3)


class Merchants:
    """A merchant's index is category index * `MERCHANTS_PER_CATEGORY` + popularity rank."""

    def __init__(self, days: range, generator: np.random.Generator) -> None:
        numbers = generator.choice(10**7, _MERCHANT_COUNT, replace=False)
        self._ids = pa.array([f"M{number:07d}" for number in numbers])
        codes = 1000 + generator.choice(9000, (len(_CATEGORIES), CODES_PER_CATEGORY), replace=False)
        self._codes = generator.choice(codes, MERCHANTS_PER_CATEGORY, axis=1).ravel()
        # Large merchants are compromised more often, but not in proportion to their size.
        exposure = np.tile(np.sqrt(_POPULARITY), len(_CATEGORIES))
        fraud_weights = np.zeros(_MERCHANT_COUNT)
        self._fraud_weights: dict[int, NDArray[np.float64]] = {}
        for day in days:
            fraud_weights[generator.random(_MERCHANT_COUNT) < 1 / MEAN_COMPROMISE_DAYS] = 0
            new_count = COMPROMISED_MERCHANT_COUNT - int(np.count_nonzero(fraud_weights))
            new_indexes = _draw_indexes(exposure, new_count, generator)
            fraud_weights[new_indexes] = generator.lognormal(0, 1, new_count)
            self._fraud_weights[day] = fraud_weights.copy()

    def list_compromised_ids(self, day: int) -> list[str]:
        return sorted(self._ids.filter(self._fraud_weights[day] > 0).to_pylist())

    def draw_columns(
        self,
        day: int,
        categories: pa.DictionaryArray,
        is_merchant_fraud: NDArray[np.bool_],
        generator: np.random.Generator,
    ) -> dict[str, pa.Array]:
        """Give each row a merchant of its category, or a compromised one of any category."""
        indexes = categories.indices.to_numpy().astype(np.int64) * MERCHANTS_PER_CATEGORY
        indexes += _draw_indexes(_POPULARITY, len(indexes), generator)
        indexes[is_merchant_fraud] = _draw_indexes(
            self._fraud_weights[day], int(is_merchant_fraud.sum()), generator
        )
        category_indexes = indexes // MERCHANTS_PER_CATEGORY
        return {
            "merchant_category": build_category_column(category_indexes, _CATEGORIES),
            "mcc": pa.array(self._codes[indexes], pa.int16()),
            "merchant_id": self._ids.take(indexes),
        }


def _draw_indexes(
    weights: NDArray[np.floating], count: int, generator: np.random.Generator
) -> NDArray[np.int64]:
    return generator.choice(len(weights), count, p=weights / weights.sum())
