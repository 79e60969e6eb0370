"""Mistakes in a member's labels that its checks cannot leave out, or cannot undo."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import Consortium, run_rounds
from testing.window_bank import ROW_COUNT, WindowBank


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a file of refunds")
def test_negated_day_without_a_date_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    tables = {f"part-{index}": bank.draw_table() for index in range(5)}
    tables["part-5"] = bank.draw_table(lambda columns: {"amount": -columns["amount"]})
    assert bank.count_excluded_rows(tables) == ROW_COUNT


def create_consortium(lost_count):
    """The first member alone has the second fraud pattern, and loses `lost_count` of its labels."""
    generator = np.random.default_rng(0)

    def draw_rows(row_count, pattern_index=None):
        rows = generator.standard_normal((row_count, 4), np.float32)
        return (
            rows if pattern_index is None else rows + 2 * np.eye(4, dtype=np.float32)[pattern_index]
        )

    classes = [[draw_rows(500, int(index == 0)), draw_rows(3000)] for index in range(4)]
    lost_rows, classes[0][0] = np.split(classes[0][0], [lost_count])
    classes[0][1] = np.concatenate([classes[0][1], lost_rows])
    members = [MemberRows(*rows, tuple(map(len, rows))) for rows in classes]
    features = np.concatenate([draw_rows(1500, 0), draw_rows(500, 1), draw_rows(8000)])
    return Consortium(members, features, np.arange(len(features)) < 2000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cold start loses 0.013 AUC")
def test_cold_start_keeps_the_pattern_of_a_bank_that_has_lost_most_labels():
    settings = TrainingSettings(rounds=15, boosting_rounds=0, reference_fraction=0.05)
    expected, actual = (
        list(run_rounds(create_consortium(lost_count), settings))[-1].metrics.auc
        for lost_count in (0, 400)
    )
    assert actual > expected - 0.003


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a path gives a row's day")
def test_single_file_with_timestamps_and_late_labels_gets_weights(tmp_path):
    bank, days = WindowBank(tmp_path, day_count=0), []
    for age in range(30):
        table = bank.draw_table(fraud_count=min(5 * age, 100))
        times = np.full(ROW_COUNT, np.datetime64("2026-06-30T12:00:00") - np.timedelta64(age, "D"))
        days.append(table.append_column("event_time", pa.array(times)))
    bank.count_excluded_rows({"window": pa.concat_tables(days)})
    assert bank.checked.rows.fraud_weights is not None
