"""Consortia whose only signal is each member's own merchants."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.client.jobs import counted_values
from testing.boosted_jobs import create_settings
from testing.in_process import load_consortium

MEMBER_COUNT, NETWORK_ROUND_COUNT = 3, 3
SETTINGS = create_settings(rounds=NETWORK_ROUND_COUNT + 30, boosting_rounds=30)


def create_table(seed, region, class_row_count):
    """Each region has its own 6,000 merchants, and all of its fraud rows are at 1,500 of them."""
    generator, labels = np.random.default_rng([seed, region]), np.arange(2 * class_row_count) % 2
    merchants = generator.integers(6000, size=len(labels))
    merchants[1::2] %= 1500
    names = np.char.add(f"shop {region} ", merchants.astype(str))
    amounts = generator.normal(size=len(labels))
    return pa.table({"amount": amounts, "merchant": names, "label": labels})


def write_tables(directory, member_count, class_row_count):
    (directory / "members").mkdir(parents=True)
    tables = [create_table(0, region, 1000) for region in range(member_count)]
    pq.write_table(pa.concat_tables(tables), directory / "holdout.parquet")
    for region in range(member_count):
        path = directory / "members" / f"member_{region:04d}.parquet"
        pq.write_table(create_table(1, region, class_row_count), path)


def create_counting_consortium(directory):
    write_tables(directory, MEMBER_COUNT, 12_000)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(counted_values, "MIN_FRAUD_CEILING", 0)
        consortium = load_consortium(directory, SETTINGS)
    if consortium.lookup_inputs:
        pytest.fail("the job has lookup weights")
    return consortium
