"""Draws the 179 feature columns of the month data from 18 latent variables per row."""

import numpy as np
import pyarrow as pa

from benchmarks.quality.month.population import (
    BLACK_FRIDAY,
    ENGINEERED_BLOCK_COUNT,
    ENGINEERED_BLOCK_WIDTH,
    LATENT_COUNT,
    PATTERNS,
    REGION_COUNT,
    Population,
    get_date,
)

CHANNELS = ["chip", "contactless", "online", "wallet", "magstripe", "recurring"]
MIGRATED_CHANNELS = ["EMV", "NFC", "ECOM", "TOKEN", "SWIPE", "MIT"]
# Indexes of latent variables.
(
    VELOCITY,
    ACCOUNT_AGE,
    DEVICE_AGE,
    DISTANCE,
    SPEND,
    IDENTITY_MATCH,
    DECLINES,
    ADDRESS_COUNT,
    TOKEN_AGE,
    SESSION,
) = range(10)

Columns = dict[str, pa.Array]


class FeatureGenerator:
    def __init__(
        self,
        population: Population,
        generator: np.random.Generator,
        day: int,
        bank_indexes: np.ndarray,
        patterns: np.ndarray,
        is_migrated: bool = False,
    ) -> None:
        """`bank_indexes` and `patterns` hold each row's index into BANKS and into PATTERNS."""
        self._population, self._generator, self._day = population, generator, day
        self._bank_indexes, self._patterns, self._is_migrated = bank_indexes, patterns, is_migrated
        self._row_count = len(patterns)
        self._is_weekend = get_date(day).weekday() >= 5

    def draw_columns(self) -> Columns:
        latent = self._draw_latent_variables()
        columns, is_remote = self._draw_transaction_columns(latent)
        columns |= self._draw_history_columns(latent)
        return columns | self._draw_engineered_columns(latent, is_remote)

    def _draw_latent_variables(self) -> np.ndarray:
        population = self._population
        is_testing, is_takeover, is_stolen, is_merchant, is_synthetic, is_first_party, is_wallet = (
            self._patterns == index for index in range(1, len(PATTERNS))
        )
        latent = self._generator.standard_t(9, (self._row_count, LATENT_COUNT)) * 0.9
        latent += population.bank_offsets[self._bank_indexes] + self._day * population.daily_drift
        latent += (self._day - 20) * population.pattern_drift[self._patterns]
        intensity = self._generator.uniform(0.55, 1.45, self._row_count)
        for mask, shifts in [
            (is_testing, {VELOCITY: 2.6, DECLINES: 2.2, DEVICE_AGE: -1.0, 10: 1.2}),
            (
                is_takeover,
                {
                    DEVICE_AGE: -2.1,
                    ACCOUNT_AGE: 0.8,
                    IDENTITY_MATCH: -1.4,
                    SPEND: 1.2,
                    SESSION: 1.7,
                    11: 1.0,
                },
            ),
            (is_stolen, {DISTANCE: 2.0, VELOCITY: 1.5, SPEND: 1.0, 12: -1.3}),
            (is_merchant, {DISTANCE: 0.8, SPEND: 0.6, 13: 0.9}),
            (
                is_synthetic,
                {ACCOUNT_AGE: -2.2, ADDRESS_COUNT: 2.1, IDENTITY_MATCH: 0.6, SPEND: 1.2, 11: -1.0},
            ),
            (is_first_party, {SPEND: 0.7, DECLINES: 0.5, ACCOUNT_AGE: -0.5}),
            (is_wallet, {TOKEN_AGE: -2.6, ACCOUNT_AGE: 0.9, VELOCITY: -0.3, 15: 1.9}),
        ]:
            for latent_index, shift in shifts.items():
                latent[mask, latent_index] += shift * intensity[mask]
        latent[:, DISTANCE] += 0.25 * self._is_weekend
        if self._day == BLACK_FRIDAY:
            latent[self._patterns == 0, VELOCITY] += 0.6
            latent[self._patterns == 0, SPEND] += 0.5
        return latent

    def _draw_transaction_columns(self, latent: np.ndarray) -> tuple[Columns, np.ndarray]:
        """Also return the mask of the online and wallet payments."""
        population = self._population
        is_testing, is_takeover, is_stolen, is_merchant, is_synthetic, is_first_party, is_wallet = (
            self._patterns == index for index in range(1, len(PATTERNS))
        )
        channel = np.searchsorted(
            [0.24, 0.50, 0.80, 0.90, 0.92], self._generator.random(self._row_count)
        )
        channel[self._draw_mask(0.3 * (self._day == BLACK_FRIDAY))] = 2
        channel[(is_testing | is_takeover | is_first_party) & self._draw_mask(0.85)] = 2
        channel[is_stolen & self._draw_mask(0.25)] = 4
        channel[is_wallet] = 3
        is_remote = (channel == 2) | (channel == 3)
        merchant = np.searchsorted(population.merchant_cdf, self._generator.random(self._row_count))
        uses_resale = (is_takeover | is_synthetic | is_wallet) & self._draw_mask(0.45)
        merchant[uses_resale] = self._generator.choice(
            population.resale_merchants, uses_resale.sum()
        )
        # 24 merchants are compromised at a time, and one is replaced each day.
        merchant[is_merchant] = population.compromised_merchants[
            (self._day + self._generator.integers(24, size=is_merchant.sum())) % 120
        ]
        category = population.merchant_category[merchant]
        amount = np.exp(
            population.category_log_amount[category]
            + 0.6 * latent[:, SPEND]
            + self._draw_noise(0.55)
        )
        amount = np.where(
            is_testing & self._draw_mask(0.7),
            self._generator.uniform(0.5, 6, self._row_count),
            amount,
        )
        amount = np.where(
            is_wallet & self._draw_mask(0.8),
            self._generator.uniform(180, 250, self._row_count),
            amount,
        ).round(2)
        hour = (14 + self._draw_noise(4.2) + self._is_weekend) % 24
        hour = np.where(
            (is_testing | is_takeover) & self._draw_mask(0.4), (3 + self._draw_noise(2)) % 24, hour
        )
        device = np.searchsorted(population.device_cdf, self._generator.random(self._row_count))
        device = np.where(
            (is_testing | is_takeover) & self._draw_mask(0.2),
            60 + 7 * self._generator.integers(12, size=self._row_count),
            device,
        )
        domain = np.searchsorted(population.domain_cdf, self._generator.random(self._row_count))
        domain = np.where(
            (is_testing | is_synthetic) & self._draw_mask(0.3),
            25 + self._generator.integers(5, size=self._row_count),
            domain,
        )
        recipient_domain = np.where(
            self._draw_mask(0.7),
            domain,
            np.searchsorted(population.domain_cdf, self._generator.random(self._row_count)),
        )
        # 2% of the rows come from 20 corporate cards per bank.
        card = np.where(
            self._draw_mask(0.02),
            self._generator.integers(20, size=self._row_count),
            self._generator.integers(20, 200_000, size=self._row_count),
        )
        card_hash = (self._bank_indexes * 10**6 + card + 1).astype(np.uint64) * np.uint64(
            0x9E3779B97F4A7C15
        )
        seconds = (hour * 3600).astype("timedelta64[s]")

        columns = {
            "transaction_id": pa.array(self._generator.integers(10**14, 10**15, self._row_count)),
            "event_time": pa.array(np.datetime64(get_date(self._day), "s") + seconds),
            "card_hash": pa.array([f"{value:016x}" for value in card_hash.tolist()], pa.string()),
            "merchant_id": _take_values(population.merchant_names, merchant),
            "mcc": pa.array(population.category_codes[category]),
            "channel": _take_values(MIGRATED_CHANNELS if self._is_migrated else CHANNELS, channel),
            "card_network": _take_values(
                ["visa", "mastercard", "amex", "discover"], np.digitize(card % 100, [60, 93, 98])
            ),
            "card_type": _take_values(
                ["debit", "credit", "prepaid"], np.digitize(card % 97, [65, 93])
            ),
            "billing_region": _take_values(
                [f"R{index:02}" for index in range(REGION_COUNT)],
                (self._bank_indexes * 9 + self._generator.geometric(0.12, self._row_count))
                % REGION_COUNT,
                self._draw_mask(0.1),
            ),
            "device_info": _take_values(
                population.device_names, device, ~is_remote | self._draw_mask(0.15)
            ),
            "purchaser_email_domain": _take_values(
                population.domain_names, domain, self._draw_mask(np.where(is_remote, 0.1, 0.6))
            ),
            "recipient_email_domain": _take_values(
                population.domain_names, recipient_domain, ~is_remote | self._draw_mask(0.5)
            ),
            "amount": pa.array((amount * 100).round() if self._is_migrated else amount),
            "hour": pa.array(hour.astype(np.int8)),
            "weekday": pa.array(np.full(self._row_count, get_date(self._day).weekday(), np.int8)),
            "amount_to_card_mean": _convert_numbers(
                np.exp(0.6 * latent[:, SPEND] + self._draw_noise(0.3)).round(1),
                self._draw_mask(0.05),
            ),
            "home_distance": _convert_numbers(
                np.exp(2.2 + 1.2 * latent[:, DISTANCE] + self._draw_noise(0.5)).round(),
                self._draw_mask(0.3),
            ),
            "previous_distance": _convert_numbers(
                np.exp(1.6 + latent[:, DISTANCE] + self._draw_noise(0.8)).round(),
                self._draw_mask(0.55),
            ),
            "token_age_days": _convert_numbers(
                np.floor(np.exp(4.3 + 1.3 * latent[:, TOKEN_AGE]).clip(0, 2000)), channel != 3
            ),
        }
        return columns, is_remote

    def _draw_history_columns(self, latent: np.ndarray) -> Columns:
        columns = {}
        for index, window in enumerate(["10m", "1h", "6h", "24h", "7d", "30d"]):
            count = self._generator.poisson(
                np.exp(
                    (-2 + 0.95 * index + (0.95 - 0.14 * index) * latent[:, VELOCITY]).clip(max=7)
                )
            )
            total = (count * np.exp(3.5 + 0.3 * latent[:, SPEND] + self._draw_noise(0.5))).round()
            columns[f"velocity_count_{window}"] = _convert_numbers(
                count, np.full(self._row_count, self._is_migrated)
            )
            columns[f"velocity_amount_{window}"] = _convert_numbers(
                total, np.full(self._row_count, self._is_migrated)
            )
        for index in range(14):
            source = latent[:, [ADDRESS_COUNT, DECLINES, VELOCITY, SESSION][index % 4]]
            rate = np.exp((-1.2 + 0.2 * index + 0.8 * source + self._draw_noise(0.5)).clip(max=8))
            columns[f"count_{index + 1:02}"] = pa.array(
                self._generator.poisson(rate).astype(np.int32)
            )
        for index in range(15):
            source = latent[:, [ACCOUNT_AGE, DEVICE_AGE, 14][index % 3]]
            elapsed_days = np.floor(
                np.exp(4.2 - 0.12 * index + 1.2 * source + self._draw_noise(0.9)).clip(0, 900)
            )
            columns[f"days_since_{index + 1:02}"] = _convert_numbers(
                elapsed_days, self._draw_mask(0.05 + 0.06 * index)
            )
        for index in range(9):
            is_match = latent[:, IDENTITY_MATCH] + self._draw_noise(0.9) > -1.4 + 0.1 * index
            columns[f"match_{index + 1}"] = _take_values(
                ["F", "T"], is_match.astype(np.int8), self._draw_mask(0.25 + 0.05 * index)
            )
        return columns

    def _draw_engineered_columns(self, latent: np.ndarray, is_remote: np.ndarray) -> Columns:
        population, columns = self._population, {}
        engineered = population.loadings.T @ latent.T.astype(np.float32)
        for block in range(ENGINEERED_BLOCK_COUNT):
            is_missing = (
                ~is_remote if block in (1, 2, 8) else self._draw_mask(0.12 + 0.2 * (block % 3))
            )
            # Block 9 is a vendor feed that some banks lack.
            is_missing = is_missing | ((block == 9) & (self._bank_indexes % 3 == 0))
            for offset in range(ENGINEERED_BLOCK_WIDTH):
                index = block * ENGINEERED_BLOCK_WIDTH + offset
                value = (engineered[index] + self._draw_noise(0.75)).clip(-8, 8)
                if offset % 4 == 0:
                    value = np.floor(np.exp(value))
                elif offset % 4 == 1:
                    value = value > 1
                elif offset % 4 == 2:
                    value = np.where(value > 0.3, np.exp(3 + value).round(), 0)
                else:
                    value = np.floor(value + 2).clip(0, 7)
                columns[f"v{index + 1:03}"] = _convert_numbers(value, is_missing)
        return columns

    def _draw_mask(self, probability: float | np.ndarray) -> np.ndarray:
        return self._generator.random(self._row_count) < probability

    def _draw_noise(self, deviation: float) -> np.ndarray:
        return deviation * self._generator.standard_normal(self._row_count, np.float32)


def _convert_numbers(values: np.ndarray, is_missing: np.ndarray | None = None) -> pa.Array:
    return pa.array(np.asarray(values, np.float32), mask=is_missing)


def _take_values(
    values: pa.Array | list[str], indexes: np.ndarray, is_missing: np.ndarray | None = None
) -> pa.Array:
    return pa.array(values).take(pa.array(indexes, mask=is_missing))
