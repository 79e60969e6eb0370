"""A reversed day is left out, and valid files that resemble one are not."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.api import extend_consent
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import read_holdout
from testing.window_bank import ROW_COUNT, WindowBank

REVERSALS = {
    "label_excess": lambda columns: {"label": ~columns["label"]},
    "distribution:amount": lambda columns: {"amount": -columns["amount"]},
}


def draw_days(bank, changes):
    return {f"day-{day}": bank.draw_table(changes.get(day)) for day in range(6)}


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("name", REVERSALS)
def test_reversed_days_are_left_out_unless_they_are_allowed(tmp_path, name, seed):
    bank = WindowBank(tmp_path, seed, day_count=0)
    days = bank.generator.choice(6, 1 + seed % 3, replace=False)
    tables = draw_days(bank, dict.fromkeys(days, REVERSALS[name]))
    assert bank.count_excluded_rows(tables) == len(days) * ROW_COUNT
    extend_consent(bank.directory, findings=[name])
    assert bank.count_excluded_rows(tables) == 0


@pytest.mark.parametrize("seed", range(8))
def test_negated_day_of_a_heavy_tailed_column_is_left_out(tmp_path, seed):
    def draw_amounts(sign):
        return lambda columns: {
            "amount": sign * bank.generator.lognormal(4, 4, len(columns["label"]))
        }

    bank = WindowBank(tmp_path, seed, day_count=0)
    bank.fit_spec(draw_amounts(1))
    tables = {f"day-{day}": bank.draw_table(draw_amounts(1 - 2 * (day == 2))) for day in range(14)}
    assert bank.count_excluded_rows(tables) == ROW_COUNT


@pytest.mark.parametrize("seed", range(5))
def test_refunds_cases_and_attacks_are_used(tmp_path, seed):
    def add_attack(columns):
        return {"label": columns["label"] | (np.arange(len(columns["label"])) >= ROW_COUNT)}

    def clear_cases(columns):
        return {"label": np.arange(ROW_COUNT) >= 30}

    bank = WindowBank(tmp_path, seed, day_count=0)
    tables = draw_days(bank, {}) | {
        "day-2-refunds": bank.draw_table(REVERSALS["distribution:amount"]),
        "day-3": bank.draw_table(add_attack, row_count=4 * ROW_COUNT),
        "day-7-cases": bank.draw_table(clear_cases, fraud_count=ROW_COUNT),
    }
    assert bank.count_excluded_rows(tables) == 0


@pytest.mark.parametrize("part_count", [1, 4])
@pytest.mark.parametrize("name", REVERSALS)
def test_file_with_its_own_date_is_left_out_only_with_the_volume_of_a_day(
    tmp_path, name, part_count
):
    """A bank may export refunds or reviewed cases on a day without transactions."""
    bank = WindowBank(tmp_path, day_count=0)
    tables = {f"day-{day}-{part}": bank.draw_table() for day in range(4) for part in range(4)}
    tables |= {f"day-4-{part}": bank.draw_table(REVERSALS[name]) for part in range(part_count)}
    assert bank.count_excluded_rows(tables) == (0 if part_count == 1 else 4 * ROW_COUNT)


@pytest.mark.parametrize("seed", range(5))
def test_day_with_offset_labels_is_left_out_unless_it_is_allowed(tmp_path, seed):
    bank = WindowBank(tmp_path, seed, day_count=0)
    tables = {f"day-{day}": bank.draw_table(fraud_count=100) for day in range(10)}
    assert bank.count_excluded_rows(tables) == 0
    tables[f"day-{seed}"] = bank.draw_table(
        lambda columns: {"label": np.roll(columns["label"], 1)}, fraud_count=100
    )
    assert bank.count_excluded_rows(tables) == ROW_COUNT
    extend_consent(bank.directory, findings=["label_offset"])
    assert bank.count_excluded_rows(tables) == 0


def create_new_pattern(columns):
    """The fraud rows differ from the legitimate ones only in their channel."""
    return {"label": columns["channel"] == "atm"}


@pytest.mark.parametrize("seed", range(5))
def test_days_with_other_fraud_or_without_any_signal_are_used(tmp_path, seed):
    def shuffle_labels(columns):
        return {"label": bank.generator.permutation(columns["label"])}

    def add_ordinary_fraud(columns):
        return {"label": np.arange(len(columns["label"])) < 450}

    bank = WindowBank(tmp_path, seed, day_count=0)
    tables = {f"day-{day}": bank.draw_table(fraud_count=150) for day in range(6)}
    tables["day-6"] = bank.draw_table(create_new_pattern, fraud_count=0)
    tables["day-7"] = bank.draw_table(add_ordinary_fraud, 1000, fraud_count=0)
    assert bank.count_excluded_rows(tables) == 0
    tables = {f"day-{day}": bank.draw_table(shuffle_labels, fraud_count=100) for day in range(8)}
    assert bank.count_excluded_rows(tables) == 0


@pytest.mark.parametrize("seed", range(5))
def test_file_without_a_date_is_left_out_if_it_is_inverted_but_not_if_it_has_cases(tmp_path, seed):
    def create_cases(columns):
        """The cleared alerts resemble the usual fraud, and the cases have a new pattern."""
        channels = np.where(columns["label"], columns["channel"], "atm")
        return {"label": ~columns["label"], "channel": channels}

    bank = WindowBank(tmp_path, seed, day_count=0)
    tables = {f"part-{index}": bank.draw_table() for index in range(5)}
    tables["remainder"] = bank.draw_table(row_count=1 + 5 * seed, fraud_count=0)
    for name in "cases", "cases-2026-03-31":
        assert bank.count_excluded_rows(tables | {name: bank.draw_table(create_cases)}) == 0
    inverted = bank.draw_table(REVERSALS["label_excess"])
    assert bank.count_excluded_rows(tables | {"part-5": inverted}) == ROW_COUNT


@pytest.mark.parametrize("seed", range(10))
def test_undated_cases_are_used_if_no_column_separates_the_classes(tmp_path, seed):
    def draw_table(fraud_share):
        labels = bank.generator.random(ROW_COUNT) < fraud_share
        return bank.draw_table(lambda columns: {"label": labels}, fraud_count=0)

    bank = WindowBank(tmp_path, seed, day_count=0)
    tables = {f"part-{index}": draw_table(0.1) for index in range(8)}
    tables |= {f"cases-{index}": draw_table(0.95) for index in range(20)}
    assert bank.count_excluded_rows(tables) == 0


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize(
    "compute_mean",
    [
        lambda day: day - 6.5,
        lambda day: 2 * day - 12,
        lambda day: 5 * np.cos(2 * np.pi * day / 7),
        lambda day: 6 * np.sin(2 * np.pi * day / 14),
    ],
    ids=["trend", "steep_trend", "weekly_cycle", "slow_cycle"],
)
def test_days_of_a_column_that_crosses_zero_are_used(tmp_path, sign, compute_mean):
    def set_range(low, high):
        return lambda columns: {
            "risk": sign * bank.generator.uniform(low, high, len(columns["label"]))
        }

    bank = WindowBank(tmp_path, day_count=0)
    bank.fit_spec(set_range(0, 7))
    ranges = [(compute_mean(day) - 0.5, compute_mean(day) + 0.5) for day in range(14)]
    tables = {f"day-{day}": bank.draw_table(set_range(*item)) for day, item in enumerate(ranges)}
    assert bank.count_excluded_rows(tables) == 0


@pytest.mark.parametrize("seed", range(4))
def test_days_on_which_both_classes_shift_are_used(tmp_path, seed):
    """No single column shows that the classes of such a day differ as usual."""

    def shift_values(shift):
        return lambda columns: {
            name: bank.generator.normal(10 + shift + 0.5 * columns["label"])
            for name in [*columns, *"abcdefgh"]
            if name != "label"
        }

    bank = WindowBank(tmp_path, seed, day_count=0)
    bank.fit_spec(shift_values(0))
    tables = {
        f"day-{day}": bank.draw_table(shift_values(-0.5 * (day % 7 == 6)), fraud_count=80)
        for day in range(21)
    }
    assert bank.count_excluded_rows(tables) == 0


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("shift", [0.0, 0.05, 0.1])
def test_dated_days_of_reviewed_alerts_are_used_if_their_classes_are_alike(tmp_path, shift, seed):
    """About half of the alerts are confirmed, so many days have mostly fraud rows."""

    def create_alerts(columns):
        fraud_share = bank.generator.uniform(0.35, 0.6)
        labels = bank.generator.random(len(columns["label"])) < fraud_share
        values = {name: bank.generator.normal(10 + shift * labels) for name in columns}
        return values | {"label": labels}

    bank = WindowBank(tmp_path, seed, day_count=0)
    bank.fit_spec(create_alerts)
    tables = {f"day-{day}": bank.draw_table(create_alerts, 340, 0) for day in range(30)}
    assert bank.count_excluded_rows(tables) == 0


@pytest.mark.parametrize("seed", range(8))
def test_days_of_a_new_scam_are_used_but_offset_days_are_not(tmp_path, seed):
    """The scam shifts other columns than the usual fraud does, and none of them far."""

    def draw_day(fraud_count, scam_count=0, offset=0):
        kinds = generator.permutation(np.repeat([0, 1, 2], [600, fraud_count, scam_count]))
        values = 10 + generator.normal(shifts[kinds])
        columns = {f"x{index}": column for index, column in enumerate(values.T)}
        return columns | {"label": np.roll(kinds > 0, offset)}

    bank = WindowBank(tmp_path, seed, day_count=0)
    generator, shifts = bank.generator, np.zeros((3, 30))
    shifts[1, :10], shifts[2, :10], shifts[2, 10:20] = 0.5, generator.uniform(-0.3, 0), 0.6
    pq.write_table(pa.table(draw_day(100)), path := tmp_path / "table.parquet")
    bank.spec = read_holdout(path, "label", FeatureSettings()).spec
    maturities, scam_day_count = [0.25, 0.5, 0.7, 0.9] + [1] * 12, 1 + seed % 4
    tables = {
        f"day-{20 - age}": pa.table(
            draw_day(round(100 * share), round(400 * share) * (age < scam_day_count))
        )
        for age, share in enumerate(maturities)
    }
    assert bank.count_excluded_rows(tables) == 0
    tables[f"day-{5 + seed}"] = pa.table(draw_day(100, offset=1))
    assert bank.count_excluded_rows(tables) == 700


@pytest.mark.parametrize("seed", range(8))
def test_day_whose_legitimate_rows_resemble_fraud_in_part_is_used(tmp_path, seed):
    """On a shopping holiday, customers spend as much and as fast as fraudsters."""

    def draw_day(shifted_count):
        labels = bank.generator.permutation(ROW_COUNT) < 70
        values = bank.generator.normal(
            10 + 0.5 * labels * (np.arange(12) >= shifted_count)[:, None]
        )
        return pa.table(
            {f"x{index}": cells for index, cells in enumerate(values)} | {"label": labels}
        )

    bank = WindowBank(tmp_path, seed, day_count=0)
    pq.write_table(draw_day(0), path := tmp_path / "table.parquet")
    bank.spec = read_holdout(path, "label", FeatureSettings()).spec
    tables = {f"day-{day}": draw_day(9 * (day % 4 == 3)) for day in range(16)}
    assert bank.count_excluded_rows(tables) == 0
