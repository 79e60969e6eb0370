"""A false counting sum that passes screening does not define the columns of the boosting stage."""

from itertools import islice

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedauc.client.jobs import counted_values
from fedauc.trees import count_tables
from testing.hostile_members import create_hostile_factory
from testing.in_process import load_consortium, run_rounds
from tests.training.regional_merchants import NETWORK_ROUND_COUNT, SETTINGS

CLASS_ROW_COUNTS = [12_000] * 4 + [150] * 16  # By member index.
MAX_AUC_LOSS = 0.004  # Of a job that skips a fold.


def create_table(seed, class_row_count):
    """Of 10,000 merchants, 2,000 have all fraud rows. `amount` alone has an AUC of 0.9."""
    generator, labels = np.random.default_rng(seed), np.arange(2 * class_row_count) % 2
    merchants = generator.integers(10_000, size=len(labels))
    merchants[1::2] %= 2000
    names = np.char.add("shop ", merchants.astype(str))
    amounts = generator.normal(size=len(labels)) + 1.8 * labels
    return pa.table({"amount": amounts, "merchant": names, "label": labels})


@pytest.mark.parametrize("has_shared_cells", [True, False])
def test_flipped_count_costs_no_more_than_a_skipped_one(tmp_path, monkeypatch, has_shared_cells):
    monkeypatch.setattr(counted_values, "MIN_FRAUD_CEILING", 0)
    if has_shared_cells:
        monkeypatch.setattr(count_tables, "MIN_CELL_COUNT", 0)
        monkeypatch.setattr(count_tables, "MAX_UNSHARED_AUC", -1)  # Also with a weak network.
    (tmp_path / "members").mkdir()
    pq.write_table(create_table([0], 11_000), tmp_path / "holdout.parquet")
    for index, row_count in enumerate(CLASS_ROW_COUNTS):
        path = tmp_path / "members" / f"member_{index:04d}.parquet"
        pq.write_table(create_table([1, index], row_count), path)
    consortium = load_consortium(tmp_path, SETTINGS)
    *_, honest = run_rounds(consortium, SETTINGS, evaluation_interval=100)
    attacks = ["sign_flip@4", f"stop@{NETWORK_ROUND_COUNT + 1}"]
    for seed in range(100):  # Each seed has other screening vectors.
        factory = create_hostile_factory(consortium, [1], attacks, NETWORK_ROUND_COUNT)
        settings = replace(SETTINGS, seed=seed)
        results = run_rounds(consortium, settings, create_trainer=factory, evaluation_interval=100)
        *_, first_count = islice(results, NETWORK_ROUND_COUNT + 1)
        if first_count.snapshot.multipliers[1] == max(first_count.snapshot.multipliers):
            *_, attacked = results
            assert attacked.metrics.auc >= honest.metrics.auc - MAX_AUC_LOSS, f"seed {seed}"
            return
    pytest.fail("screening detected the flip with every seed")
