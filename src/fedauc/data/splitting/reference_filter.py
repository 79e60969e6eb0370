"""Shows a member that a file has reference rows of the held-out table, which have trained.

`create_reference_filter` covers the job's trained fraud rows. Like the report rows' filter, it
also matches about 1% of other rows, so it shows only a file in which many rows match. A row with an
ID must match by its ID and by its values, because two sources may use the same IDs by accident.
"""

import numpy as np

from fedauc.data.batches.batch import Batch
from fedauc.data.features.column_statistics import MIN_STANDARD_ERRORS
from fedauc.data.features.hash_filter import (
    MAX_CHANCE_MATCH_SHARE,
    HashFilter,
    compute_excess_errors,
)
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.features.split import SplitRule
from fedauc.data.splitting.row_hashes import Hashes, hash_rows

MIN_SHARED_SHARE = 0.02  # Of a file's fraud rows. Fewer change its figures less than its absence.


def hash_fraud_rows(batch: Batch, spec: FeatureSpec) -> Hashes:
    """Return [row_count, 1 or 2]: the hashes of the values, and of the ID."""
    rules = [SplitRule(tuple(spec.column_names), None, 0.0)]
    rules += [SplitRule((), None, 0.0, id_column=spec.id_column)] if spec.id_column else []
    columns, expands_floats = batch.cells.column_names, bool(spec.expands_float_ids)
    return np.stack([hash_rows(batch, rule, columns, expands_floats) for rule in rules], axis=1)


def has_reference_rows(hash_filter: HashFilter, hashes: Hashes) -> bool:
    """`hashes` are from `hash_fraud_rows`."""
    hashes = hashes[np.unique(hashes[:, 0], return_index=True)[1]]  # Copies match together.
    match_count, kind_count = int(hash_filter.match_hashes(hashes).all(1).sum()), hashes.shape[1]
    rate = hash_filter.compute_false_match_rate() ** kind_count
    expected_count = len(hashes) * (rate + MAX_CHANCE_MATCH_SHARE * (kind_count == 1))
    is_significant = compute_excess_errors(match_count, expected_count) >= MIN_STANDARD_ERRORS
    return is_significant and match_count - expected_count >= MIN_SHARED_SHARE * len(hashes)
