"""The transactions of the `cards` preset: those of `mixed`, with merchants and a time axis.

- Legitimate behavior, each fraud pattern's location and each pattern's volume follow random walks.
  Days 6 and 7 of a week are a weekend.
- Fraud at a compromised merchant differs from legitimate rows in little but the merchant.
- A fraud row has label 0 until it is reported.
- `NEW_COLUMN` exists from `NEW_COLUMN_DAY`, and at some members from two days later.
- In the first week, a tenth of the members join, a tenth leave and a tenth grow.

A day's distribution does not depend on the number of days.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray
from scipy.special import expit

from fedauc.data.synthetic.columns import COLUMN_NAMES, build_columns
from fedauc.data.synthetic.merchants import Merchants
from fedauc.data.synthetic.patterns import LEGITIMATE, PATTERNS, draw_latent
from fedauc.data.synthetic.population import draw_population

WINDOW_DAY_COUNT = 3  # A member's file holds this many days of transactions.
MERCHANT_FRAUD = len(PATTERNS)  # In place of a pattern index.
MERCHANT_FRAUD_SHARE = 0.15
# An axis over these can be indexed by pattern, because `LEGITIMATE` is -1.
PATTERN_INDEXES = np.array([*range(len(PATTERNS)), MERCHANT_FRAUD, LEGITIMATE], np.int8)
DAILY_REPORT_PROBABILITY = 0.6
NEW_COLUMN = "authentication_risk"
NEW_COLUMN_DAY = 4
NEW_COLUMN_FRAUD_SHIFT = 0.8
CHANGING_MEMBER_FRACTION = 0.1
DAILY_GROWTH = 1.15
WEEKEND_VOLUME = 0.85
# Standard deviations of one day's step.
BEHAVIOR_DRIFT = 0.02
PATTERN_DRIFT = 0.05
PATTERN_VOLUME_DRIFT = 0.15
_WEEKEND_SHIFTS = {"amount": 0.1, "hour": 0.2, "distance_from_home_km": 0.2, "is_recurring": -0.2}
_MERCHANT_FRAUD_SHIFTS = {"amount": 0.3, "is_new_merchant": 0.5}


class Traffic:
    """Days count from 1. Earlier days fill the window of the first files."""

    def __init__(
        self, member_count: int, row_count: int, fraud_rate: float, day_count: int, seed: int
    ) -> None:
        """`row_count` is the expected count of all members in one window, before any growth."""
        generator, merchant_generator, drift_generator = np.random.default_rng(seed).spawn(3)
        days = range(2 - WINDOW_DAY_COUNT, day_count + 1)
        fraud_count = round(row_count * fraud_rate)
        self.population = draw_population(member_count, row_count, fraud_count, generator)
        self.merchants = Merchants(days, merchant_generator)

        group_size = max(1, round(CHANGING_MEMBER_FRACTION * member_count))
        banks = generator.permutation(np.flatnonzero(np.array(self.population.kinds) != "unit"))
        groups = np.full(member_count, -1)
        groups[banks] = np.arange(len(banks)) // group_size
        self._first_days = np.where(groups == 0, generator.integers(2, 7, member_count), 1)
        self._last_days = np.where(groups == 1, generator.integers(5, 7, member_count), np.inf)
        self._growth = np.where(groups == 2, DAILY_GROWTH, 1)
        self.new_column_days = NEW_COLUMN_DAY + 2 * (groups == 3)

        self._shifts: dict[int, NDArray[np.float32]] = {}  # [column, pattern]
        self._pattern_volumes: dict[int, NDArray[np.float64]] = {}
        self._draw_drift(days, drift_generator)

    def list_members(self, day: int) -> list[int]:
        return np.flatnonzero((self._first_days <= day) & (day <= self._last_days)).tolist()

    def compute_expected_counts(self, day: int) -> NDArray[np.float64]:
        """Return the mean transaction counts, [member_count, len(PATTERN_INDEXES)]."""
        counts = self.population.fraud_counts
        fraud = counts * self._pattern_volumes[day]
        fraud *= (1 - MERCHANT_FRAUD_SHARE) * counts.sum() / fraud.sum()
        legitimate = self.population.legitimate_counts * (WEEKEND_VOLUME if _is_weekend(day) else 1)
        sizes = self._growth ** np.clip(day - 1, 0, 7) / WINDOW_DAY_COUNT
        columns = [fraud, MERCHANT_FRAUD_SHARE * counts.sum(axis=1), legitimate]
        return np.asarray(np.column_stack(columns) * sizes[:, None])

    def draw_rows(
        self,
        day: int,
        label_day: float,
        members: NDArray[np.int64],
        patterns: NDArray[np.int8],
        generator: np.random.Generator,
    ) -> pa.Table:
        """Return transactions of `day`, with the labels that are known on `label_day`."""
        row_count, is_fraud = len(patterns), patterns != LEGITIMATE
        latent = draw_latent(patterns, generator)
        latent += self.population.offsets[members].T + self._shifts[day][:, patterns]
        columns = build_columns(latent, self.population.is_unreported[members], generator)
        columns |= self.merchants.draw_columns(
            day, columns["merchant_category"], patterns == MERCHANT_FRAUD, generator
        )
        risk = expit(generator.normal(NEW_COLUMN_FRAUD_SHIFT * is_fraud) - 2).astype(np.float32)
        columns[NEW_COLUMN] = pa.array(risk, mask=day < self.new_column_days[members])
        numbers = pa.array(generator.integers(10**17, 10**18, row_count)).cast(pa.string())
        report_days = day - 1 + generator.geometric(DAILY_REPORT_PROBABILITY, row_count)
        labels = (is_fraud & (report_days <= label_day)).astype(np.int8)
        ids = pc.binary_join_element_wise("T", numbers, "")
        return pa.table({"transaction_id": ids, **columns, "label": labels})

    def _draw_drift(self, days: range, generator: np.random.Generator) -> None:
        shifts = np.zeros((len(COLUMN_NAMES), len(PATTERN_INDEXES)))
        step_sizes = np.zeros_like(shifts)
        shifts[:, MERCHANT_FRAUD] = _build_vector(_MERCHANT_FRAUD_SHIFTS)
        for index, pattern in enumerate(PATTERNS):
            names = pattern.columns.split()
            step_sizes[:, index] = _build_vector(dict.fromkeys(names, PATTERN_DRIFT))
        volumes = np.ones(len(PATTERNS))
        for day in days:
            shifts += generator.normal(0, BEHAVIOR_DRIFT, (len(COLUMN_NAMES), 1))
            shifts += generator.normal(0, step_sizes)
            volumes = volumes * generator.lognormal(0, PATTERN_VOLUME_DRIFT, len(PATTERNS))
            weekend_shifts = _is_weekend(day) * _build_vector(_WEEKEND_SHIFTS)
            self._shifts[day] = (shifts + weekend_shifts[:, None]).astype(np.float32)
            self._pattern_volumes[day] = volumes


def _is_weekend(day: int) -> bool:
    return (day - 1) % 7 >= 5


def _build_vector(values: dict[str, float]) -> NDArray[np.float64]:
    return np.array([values.get(name, 0.0) for name in COLUMN_NAMES])
