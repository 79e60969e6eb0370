"""The latent values of a chunk of rows. They depend on each row's profile, never on its label."""

from types import SimpleNamespace

import numpy as np

from fedauc.data.synthetic.window.arrays import (
    Array,
    normalize_weights,
    sample_zipf,
)
from fedauc.data.synthetic.window.events import Events
from fedauc.data.synthetic.window.population import Population
from fedauc.data.synthetic.window.profiles import Preference
from fedauc.data.synthetic.window.workload import (
    DEVICE_COUNT,
    DOMAIN_COUNT,
)


class RowSampler:
    def __init__(
        self, population: Population, events: Events, generator: np.random.Generator
    ) -> None:
        workload, self.banks, self.counterparties, self.profiles, trait_mixing, _ = population
        self._workload, self.generator, self.row_count = workload, generator, len(events.bank)
        self.bank, self.day, self.profile = events.bank, events.day, events.profile
        self.burst_index, self.region = events.burst_index, self.banks.region[events.bank]
        self.traits = self._sample_traits(trait_mixing)
        shares = normalize_weights(workload.channel_shares)
        channel = generator.choice(len(shares), self.row_count, p=shares)
        self.channel = self.apply_preference(self.profiles.channel, channel)
        self.counterparty = self._sample_counterparty()
        self.category = self.counterparties.category[self.counterparty]
        self.log_volume = self.counterparties.log_volume[self.counterparty]
        self.maturity = self.counterparties.maturity[self.counterparty]
        self.hour = self._sample_hour()
        self.device = self.apply_preference(self.profiles.device, self.sample_index(DEVICE_COUNT))
        self.domain = self.apply_preference(self.profiles.domain, self.sample_index(DOMAIN_COUNT))
        self.usual_amount = workload.median_amount * np.exp(0.55 * self.traits.wealth)
        self.amount, self.has_price_point = self._sample_amount()

    def sample_noise(self, deviation: float) -> Array:
        return deviation * self.generator.standard_normal(self.row_count, np.float32)

    def sample_mask(self, probability: float | Array) -> Array:
        return self.generator.random(self.row_count, np.float32) < probability

    def sample_flag(self, logit: Array) -> Array:
        return self.sample_mask(1 / (1 + np.exp(-logit)))

    def sample_count(self, log_rate: Array) -> Array:
        return self.generator.poisson(np.exp(np.minimum(log_rate, 12)))

    def sample_lognormal(self, log_median: float | Array, deviation: float) -> Array:
        return np.exp(log_median + self.sample_noise(deviation))

    def sample_index(self, value_count: int | Array) -> Array:
        return sample_zipf(self.generator, value_count, self.row_count)

    def sample_level(self, values: Array, thresholds: list[float] | Array) -> Array:
        return np.digitize(values + self.sample_noise(0.8), thresholds)

    def sample_missing(self, feed_index: int) -> Array:
        """Return a mask of rows without the feed: all rows of some banks, 3% of the others."""
        return np.asarray(self.banks.lacks_feed[self.bank, feed_index] | self.sample_mask(0.03))

    def sample_score(self, logit: Array) -> Array:
        """Return a vendor score in [0, 99] whose calibration differs between banks."""
        exponent = 1.5 - logit - self.banks.score_offset[self.bank] - self.sample_noise(0.9)
        return np.asarray(99 / (1 + np.exp(exponent)))

    def apply_preference(self, preference: Preference, default_values: Array) -> Array:
        is_preferred = self.sample_mask(preference.affinities[self.profile])
        return np.where(is_preferred, preference.values[self.profile], default_values)

    def _sample_traits(self, trait_mixing: Array) -> SimpleNamespace:
        """Return one attribute for each of `Workload.traits`."""
        workload, profiles, profile = self._workload, self.profiles, self.profile
        noise = self.generator.standard_normal((self.row_count, len(workload.traits)), np.float32)
        traits = (noise @ trait_mixing) * profiles.deviation[profile]
        traits *= np.exp(self.sample_noise(0.18))[:, None]
        traits += profiles.mean[profile] + self.banks.trait_offset[self.bank]
        traits += profiles.factor_loading[profile] * self.sample_noise(1)[:, None]
        traits += profiles.drift[profile] * (self.day / workload.test_days.stop - 0.5)[:, None]
        return SimpleNamespace(
            **dict(zip(workload.traits, traits.clip(-6, 6).T.copy(), strict=False))
        )

    def _sample_counterparty(self) -> Array:
        workload, profiles, profile = self._workload, self.profiles, self.profile
        counterparties = self.counterparties
        category = np.where(
            self.sample_mask(profiles.category_affinity[profile]),
            profiles.categories[profile, self.sample_index(3)],
            self.sample_index(workload.category_count),
        )
        # The obscurity trait selects less popular counterparties within the category.
        quantile = 1 / (1 + np.exp(-(0.9 * self.traits.obscurity + self.sample_noise(1.3))))
        size = counterparties.category_size[category]
        rank = np.minimum(((size + 1.0) ** quantile).astype(int), size) - 1
        pool_generation = (self.day + profile) // workload.counterparty_lifetime_days
        pool_index = self.sample_index(profiles.pool_size[profile]) + 211 * pool_generation
        pooled = (profiles.pool_start[profile] + 7_919 * pool_index) % workload.counterparty_count
        # Nearly all of those are tiny, but an attack's have any size.
        start = counterparties.category_start[pool_category := counterparties.category[pooled]]
        pool_size = counterparties.category_size[pool_category]
        attacked = start + ((pool_size + 1.0) ** ((pooled - start) / pool_size)).astype(int) - 1
        counterparty: Array = np.where(
            self.sample_mask(profiles.pool_affinity[profile]),
            np.where(profiles.attack_days[profile].any(axis=1), attacked, pooled),
            counterparties.category_start[category] + rank,
        )
        return counterparty

    def _sample_hour(self) -> Array:
        has_own_hour = self.sample_mask(self.profiles.hour_affinity[self.profile])
        own_hour = self.profiles.hour[self.profile] + self.sample_noise(2)
        return np.asarray(
            np.floor(np.where(has_own_hour, own_hour, 14.5 + self.sample_noise(4.5))) % 24
        )

    def _sample_amount(self) -> tuple[Array, Array]:
        """Also return whether each amount was set to one of its profile's prices."""
        profiles, profile, generator = self.profiles, self.profile, self.generator
        amount = self.usual_amount * np.exp(
            self.counterparties.log_price[self.counterparty] + 0.85 * self.traits.spend
        )
        rounding = generator.random(self.row_count)
        amount = np.select(
            [rounding < 0.2, rounding < 0.35, rounding < 0.47],
            [np.ceil(amount) - 0.01, np.ceil(amount), np.ceil(amount / 10) * 10],
            amount,
        )
        has_price_point = self.sample_mask(profiles.price_probability[profile])
        amount = np.where(has_price_point, profiles.prices[profile, self.sample_index(3)], amount)
        below_limit = (
            profiles.limit[profile] * (1 - 0.12 * generator.random(self.row_count) ** 2) - 0.01
        )
        amount = np.where(
            self.sample_mask(profiles.limit_probability[profile]),
            np.where(rounding < 0.47, np.floor(below_limit), below_limit),
            amount,
        )
        return amount.round(2), has_price_point
