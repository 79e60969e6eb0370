"""Shows a member that a file has reference rows of a held-out table, which have trained.

Like the report rows' filter, a `ReferenceFilter` also matches about 1% of other rows, so it shows
only a file in which many rows match. A row with an ID must match by its ID and by its values,
because two sources may use the same IDs by accident.
"""

import numpy as np

from fedauc.data.batches.batch import Batch
from fedauc.data.features.column_statistics import MIN_STANDARD_ERRORS
from fedauc.data.features.hash_filter import (
    MAX_CHANCE_MATCH_SHARE,
    HashFilter,
    compute_excess_errors,
)
from fedauc.data.features.reference_filters import HashedColumns
from fedauc.data.features.split import SplitRule
from fedauc.data.splitting.row_hashes import Hashes, hash_rows

MIN_SHARED_SHARE = 0.02  # Of a file's fraud rows. Fewer change its figures less than its absence.


def hash_fraud_rows(batch: Batch, columns: HashedColumns) -> Hashes:
    """Return [row_count, 1 or 2]: the hashes of the values, and of the ID."""
    rules = [SplitRule(columns.names, None, 0.0)]
    rules += [SplitRule((), None, 0.0, id_column=columns.id_column)] if columns.id_column else []
    arguments = batch.cells.column_names, columns.expands_float_ids
    return np.stack([hash_rows(batch, rule, *arguments) for rule in rules], axis=1)


def has_reference_rows(hash_filter: HashFilter, hashes: Hashes) -> bool:
    """`hashes` are from `hash_fraud_rows`."""
    hashes = hashes[np.unique(hashes[:, 0], return_index=True)[1]]  # Copies match together.
    match_count, kind_count = int(hash_filter.match_hashes(hashes).all(1).sum()), hashes.shape[1]
    rate = hash_filter.compute_false_match_rate() ** kind_count
    expected_count = len(hashes) * (rate + MAX_CHANCE_MATCH_SHARE * (kind_count == 1))
    is_significant = compute_excess_errors(match_count, expected_count) >= MIN_STANDARD_ERRORS
    return is_significant and match_count - expected_count >= MIN_SHARED_SHARE * len(hashes)
