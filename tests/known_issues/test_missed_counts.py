"""The three rounds that count a large vocabulary do not wait for a member, and are not repeated."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.client.jobs import counted_values
from testing.boosted_jobs import create_settings
from testing.in_process import load_consortium, run_rounds

MEMBER_COUNT, NETWORK_ROUND_COUNT = 3, 3


def create_table(seed, region, class_row_count):
    """Each region has its own 6,000 merchants, and all of its fraud rows are at 1,500 of them."""
    generator, labels = np.random.default_rng([seed, region]), np.arange(2 * class_row_count) % 2
    merchants = generator.integers(6000, size=len(labels))
    merchants[1::2] %= 1500
    names = np.char.add(f"shop {region} ", merchants.astype(str))
    amounts = generator.normal(size=len(labels))
    return pa.table({"amount": amounts, "merchant": names, "label": labels})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its merchants have no counts")
def test_member_that_misses_the_counting_rounds_keeps_its_merchants(tmp_path, monkeypatch):
    monkeypatch.setattr(counted_values, "MIN_FRAUD_CEILING", 0)
    tables = [create_table(0, region, 1000) for region in range(MEMBER_COUNT)]
    pq.write_table(pa.concat_tables(tables), tmp_path / "holdout.parquet")
    (tmp_path / "members").mkdir()
    for region in range(MEMBER_COUNT):
        path = tmp_path / "members" / f"member_{region:04d}.parquet"
        pq.write_table(create_table(1, region, 12_000), path)
    settings = create_settings(rounds=NETWORK_ROUND_COUNT + 30, boosting_rounds=30)
    consortium = load_consortium(tmp_path, settings)
    if consortium.lookup_inputs:
        pytest.fail("the job has lookup weights")
    outages = {0: range(NETWORK_ROUND_COUNT, NETWORK_ROUND_COUNT + 3)}
    *_, complete = run_rounds(consortium, settings, evaluation_interval=100)
    *_, interrupted = run_rounds(consortium, settings, outages=outages, evaluation_interval=100)
    assert interrupted.metrics.auc >= complete.metrics.auc - 0.005
