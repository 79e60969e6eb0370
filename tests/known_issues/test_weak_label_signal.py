"""Offset labels in a file with too few fraud rows for a reliable test."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from tests.member.support import ROW_COUNT, WindowBank


def weaken_signal(columns):
    return {name: np.roll(columns[name], 7) for name in ("age_days", "velocity")}


def offset_weak_labels(columns):
    return weaken_signal(columns) | {"label": np.roll(columns["label"], 1)}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="12 random labels can resemble a weak signal"
)
def test_rewrite_with_twelve_offset_labels_stays_out_with_any_seed(tmp_path):
    for seed in range(20):
        (directory := tmp_path / str(seed)).mkdir()
        bank = WindowBank(directory, seed, day_count=5, change=weaken_signal, fraud_count=60)
        bank.run_job()
        bank.add_day(offset_weak_labels, fraud_count=60)
        if not bank.run_job().get("label_signal"):
            continue
        for _ in range(4):
            pq.write_table(bank.draw_table(offset_weak_labels, fraud_count=12), bank.paths[-1])
            bank.run_job()
            assert bank.row_count == 5 * ROW_COUNT
