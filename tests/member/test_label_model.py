"""The label model on random delay curves, gaps, bursts, and changes of the fraud rate."""

import numpy as np
import pytest
from scipy import stats

from fedauc.member.label_model import DailyCounts, fit_label_model

TRIAL_COUNT = 100
WEEKDAY_VOLUMES = np.array([1.0, 0.97, 1.0, 1.03, 1.15, 0.85, 0.65])


def draw_maturities(generator, day_count):
    """The delays have any of five families, and spread over more than a week."""
    start, scale = generator.uniform(0, day_count / 5), generator.uniform(6, day_count / 4)
    delays = [
        stats.gamma(generator.uniform(1, 4), start, scale / 2),
        stats.lognorm(generator.uniform(0.5, 1), start, scale),
        stats.uniform(start, 3 * scale),
        stats.expon(start, scale),
        stats.triang(generator.random(), start, 3 * scale),
    ][generator.integers(5)]
    prompt_share = generator.choice([0, 0, generator.uniform(0, 0.25)])
    return prompt_share + (1 - prompt_share) * delays.cdf(np.arange(day_count) + 0.5)


def draw_counts(generator, daily_count, factors):
    """The legitimate rows have a weekly cycle that the fraud rows lack."""
    ages = np.arange(len(factors))
    volumes = WEEKDAY_VOLUMES[(ages + generator.integers(7)) % 7]
    means = daily_count * factors * generator.lognormal(0, 0.1, len(ages))
    return DailyCounts(ages * 1.0, generator.poisson(means) * 1.0, 1e5 * volumes)


def draw_burst(generator, day_count):
    """Return factors of the fraud rate. Half of the bursts are on the newest days."""
    factors, start = np.ones(day_count), generator.choice([0, generator.integers(day_count)])
    factors[start : start + generator.integers(day_count // 5 + 1)] = generator.uniform(1, 10)
    return factors


def draw_gaps(generator, day_count, first_age):
    """Return a mask of up to half of the days from `first_age`."""
    is_lost, max_length = np.zeros(day_count, np.bool_), (day_count - first_age) // 2
    gap_count = generator.integers(1, min(max_length, 5) + 1)
    for start in generator.integers(first_age, day_count, gap_count):
        is_lost[start : start + generator.integers(1, max_length // gap_count + 1)] = True
    return is_lost


def run_trials(check_trial):
    """Return the share of the trials that pass."""
    return np.mean([check_trial(np.random.default_rng(seed)) for seed in range(TRIAL_COUNT)])


def test_no_delay_curve_or_burst_is_a_gap():
    def check_trial(generator):
        day_count = generator.integers(30, 120)
        factors = draw_maturities(generator, day_count) * draw_burst(generator, day_count)
        counts = draw_counts(generator, 10 ** generator.uniform(-1, 4), factors)
        return not fit_label_model(counts).lost_counts.any()

    assert run_trials(check_trial) == 1


@pytest.mark.parametrize(("daily_count", "min_share"), [(10, 0.7), (100, 0.9), (10_000, 0.9)])
def test_estimated_maturities_follow_any_delay_curve(daily_count, min_share):
    """With few labels, a curve with a prompt share can resemble a fall of fraud."""

    def check_trial(generator):
        maturities = draw_maturities(generator, 60)
        model = fit_label_model(draw_counts(generator, daily_count, maturities))
        return abs(model.maturities - maturities / maturities[-1]).mean() < 0.1

    assert run_trials(check_trial) >= min_share


def test_every_gap_of_a_prompt_bank_is_found_and_leaves_its_weights_at_one():
    def check_trial(generator):
        day_count = generator.integers(10, 90)
        is_lost = draw_gaps(generator, day_count, 0)
        factors = np.where(is_lost, 0.02, draw_burst(generator, day_count))
        model = fit_label_model(draw_counts(generator, 10 ** generator.uniform(2.5, 4), factors))
        return ((model.lost_counts > 0) == is_lost).all() and (model.weights == 1).all()

    assert run_trials(check_trial) >= 0.95


def test_every_gap_of_a_late_bank_is_found_where_most_labels_are_due():
    def check_trial(generator):
        maturities = draw_maturities(generator, 90)
        is_lost = draw_gaps(generator, 90, np.searchsorted(maturities, 0.6))
        factors = maturities * draw_burst(generator, 90) * ~is_lost
        model = fit_label_model(draw_counts(generator, 10 ** generator.uniform(2.5, 4), factors))
        return ((model.lost_counts > 0) == is_lost).all()

    assert run_trials(check_trial) >= 0.95


CHANGES = {
    "none": lambda generator, ages: np.ones(len(ages)),
    "burst": lambda generator, ages: draw_burst(generator, len(ages)),
    "long attack": lambda generator, ages: (
        generator.uniform(5, 20)
        ** np.roll(ages < 0.45 * (len(ages) - 1), generator.integers(len(ages) // 2))
    ),
    "gradual rise": lambda generator, ages: generator.uniform(1, 5) ** -(ages / ages[-1]),
    "gradual fall": lambda generator, ages: generator.uniform(1, 1.7) ** (ages / ages[-1]),
    "sudden change": lambda generator, ages: (
        (5 ** generator.uniform(-1, 1)) ** (ages < generator.integers(len(ages)))
    ),
}


@pytest.mark.parametrize("name", CHANGES)
def test_real_change_of_fraud_has_no_gap_and_no_weights(name):
    def check_trial(generator):
        factors = CHANGES[name](generator, np.arange(generator.integers(7, 90)))
        model = fit_label_model(draw_counts(generator, 10 ** generator.uniform(-1, 4), factors))
        assert not model.lost_counts.any()
        return (model.weights == 1).all()

    assert run_trials(check_trial) >= 0.95


def test_small_bank_uses_the_declared_curve_and_a_prompt_bank_does_not():
    maturities = np.interp(np.arange(60) + 0.5, [5, 15, 45], [0, 0.5, 1])

    def check_trial(generator):
        small, prompt = (
            draw_counts(generator, 0.3, maturities),
            draw_counts(generator, 5, 1 + 0 * maturities),
        )
        assert fit_label_model(prompt, [5, 15, 45]).weights.mean() < 1.2
        return (fit_label_model(small, [5, 15, 45]).maturities == maturities).all()

    assert run_trials(check_trial) >= 0.95


def test_fixed_delay_is_a_stopped_feed_unless_the_job_declares_it():
    counts = draw_counts(np.random.default_rng(0), 300, np.arange(30) >= 7)
    assert np.flatnonzero(fit_label_model(counts).lost_counts).tolist() == [*range(7)]
    assert not fit_label_model(counts, [7]).lost_counts.any()


def test_weights_restore_each_day_but_do_not_multiply_a_quickly_reported_attack():
    maturities = stats.gamma(2.2, 5, 6.5).cdf(np.arange(60) + 0.5)
    counts = draw_counts(np.random.default_rng(0), 1000, maturities)
    counts.fraud_counts[2] = 5000
    restored_counts = fit_label_model(counts).weights * counts.fraud_counts
    assert restored_counts[2] < 6200
    assert restored_counts[3:20].sum() == pytest.approx(20 * 1000, rel=0.2)
    assert restored_counts[20:].mean() == pytest.approx(1000, rel=0.2)


def test_declared_curve_reveals_that_a_late_feed_has_stopped():
    maturities = np.interp(np.arange(90) - 20, [5, 15, 45], [0, 0.5, 1])
    counts = draw_counts(np.random.default_rng(0), 300, maturities)
    assert not fit_label_model(counts).lost_counts.any()
    assert fit_label_model(counts, [5, 15, 45]).lost_counts[12:25].all()


def test_any_counts_give_finite_weights_without_a_warning():
    for seed in range(300):
        generator = np.random.default_rng(seed)
        ages = generator.choice([1, 1, 1, 7, 400], generator.integers(1, 12)).cumsum() - 1.0
        fraud_counts, volumes = np.floor(10 ** generator.uniform(-3, 7, (2, len(ages))))
        quantiles = np.sort(generator.uniform(0, 50, generator.integers(4))).tolist()
        with np.errstate(all="raise", under="ignore"):
            model = fit_label_model(
                DailyCounts(ages, fraud_counts, volumes + 1), quantiles, seed % 2
            )
        assert np.isfinite(model).all() and (model.weights >= 1).all() and model.weights.max() <= 20
