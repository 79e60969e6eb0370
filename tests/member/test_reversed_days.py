"""A reversed day is left out, and valid files that resemble one are not."""

import numpy as np
import pytest

from fedauc.api import extend_consent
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
