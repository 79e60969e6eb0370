"""A small table with every supported column type."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import load_member_rows, read_holdout


def create_table(row_count=300, seed=0):
    generator = np.random.default_rng(seed)

    def add_missing(values):
        return pa.array(values, mask=generator.random(row_count) < 0.15)

    return pa.table(
        {
            "amount": np.round(generator.lognormal(6, 2, row_count), 2),
            "balance": add_missing(np.round(generator.normal(0, 5000, row_count), 2)),
            "weekday": generator.integers(1, 8, row_count),
            "is_foreign": add_missing(generator.random(row_count) < 0.3),
            "city": add_missing(generator.choice(["Zürich", "New York, NY", "Oslo"], row_count)),
            "mcc": generator.choice(["0742", "5411", "5812"], row_count),
            "label": (generator.random(row_count) < 0.2).astype(np.int8),
        }
    )


def write_parquet(path, table):
    pq.write_table(pa.table(table), path, row_group_size=128)
    return path


def fit_holdout(directory, table, **settings):
    path = write_parquet(directory / "holdout.parquet", table)
    return read_holdout(path, "label", FeatureSettings(**settings))


def replace_column(table, name, values):
    return table.select([column for column in table.column_names if column != name]).append_column(
        name, [values] if isinstance(values, list | np.ndarray) else values
    )


def get_feature(spec, column):
    return spec.features[spec.column_names.index(column)]


def load_unfiltered_rows(source, spec, *arguments):
    """Load the held-out table as a member's rows, which would otherwise omit its report rows."""
    return load_member_rows(source, msgspec.structs.replace(spec, report_filter=None), *arguments)


def create_merchant_table(merchants, seed=0):
    """Every tenth merchant has most of the fraud."""
    generator = np.random.default_rng(seed)
    merchants = generator.permutation(np.repeat(merchants, 6))
    return pa.table(
        {
            "amount": generator.lognormal(size=len(merchants)),
            "merchant_id": [f"M{merchant:05}" for merchant in merchants],
            "mcc": generator.integers(700, 900, len(merchants)),
            "label": generator.random(len(merchants)) < np.where(merchants % 10, 0.01, 0.8),
        }
    )


def create_prefixed_table(prefix):
    """Each merchant's name starts with `prefix`."""
    table = create_merchant_table(np.arange(300))
    return replace_column(table, "merchant_id", [prefix + str(id_) for id_ in table["merchant_id"]])
