"""Daily tables whose fraud depends on the merchant and on two amounts."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

MERCHANT_COUNT, SCAM_MERCHANT_COUNT = 3000, 40


def create_table(seed, fraud_count, legitimate_count, scam_share=0.0):
    """`scam_share` of the fraud rows have new merchants, and otherwise look legitimate."""
    generator, row_count = np.random.default_rng(seed), fraud_count + legitimate_count
    merchants = generator.integers(MERCHANT_COUNT, size=row_count)
    amounts, kinds = generator.normal(size=(2, row_count)), generator.random(fraud_count)
    is_scam, is_corner = kinds < scam_share, kinds > 0.6
    merchants[:fraud_count][~is_corner] %= MERCHANT_COUNT // 10
    merchants[:fraud_count][is_scam] %= SCAM_MERCHANT_COUNT
    merchants[:fraud_count][is_scam] += MERCHANT_COUNT
    amounts[:, :fraud_count][:, is_corner] = generator.uniform(0.4, 0.9, (2, is_corner.sum()))
    return pa.table(
        {
            "id": generator.integers(2**62, size=row_count),
            "amount": amounts[0],
            "balance": amounts[1],
            "merchant": np.char.add("shop ", merchants.astype(str)),
            "label": (np.arange(row_count) < fraud_count).astype(int),
        }
    )


def write_day(directory, day, member_count, row_counts, scam_share=0.0):
    (directory / "members").mkdir(parents=True, exist_ok=True)
    pq.write_table(create_table([day, 0], 3000, 16_000, scam_share), directory / "holdout.parquet")
    for index in range(member_count):
        table = create_table([day, 1 + index], *row_counts, scam_share)
        pq.write_table(table, directory / "members" / f"member_{index:04d}.parquet")
