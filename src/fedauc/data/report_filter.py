"""No member trains on a fraud row of the report, even if its own files hold that row.

A row is recognized by its ID if the job has an `id_column`, and else by its encoded inputs.
"""

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from fedauc.data.hash_filter import HashFilter, create_hash_filter
from fedauc.data.rows import MemberRows
from fedauc.data.spec import FeatureSpec

# The share of fraud rows that occur twice in the held-out table estimates the share of new fraud
# rows that equal one of its unique rows by chance (Good-Turing). Members would lose those.
MAX_CHANCE_MATCH_SHARE = 0.05


def create_report_filter(
    spec: FeatureSpec, fraud_hashes: NDArray[np.uint64], is_report: NDArray[np.bool_]
) -> HashFilter | None:
    """`fraud_hashes` are from `hash_ids` if `spec` has an `id_column`, else from `hash_inputs`."""
    if not spec.id_column:
        _, indexes, counts = np.unique(fraud_hashes, return_inverse=True, return_counts=True)
        if np.mean(counts[indexes] == 2) > MAX_CHANCE_MATCH_SHARE:
            return None
        is_report = is_report & (counts[indexes] == 1)
    hashes = np.unique(fraud_hashes[is_report & (fraud_hashes != 0)])
    return create_hash_filter(hashes) if len(hashes) else None


def remove_report_rows(
    rows: MemberRows, spec: FeatureSpec, positive_id_hashes: NDArray[np.uint64] | None
) -> MemberRows:
    """`positive_id_hashes` are those of `rows.positive`, or None if `spec` has no `id_column`."""
    if spec.report_filter is None:
        return rows
    hashes = hash_inputs(rows.positive, spec) if positive_id_hashes is None else positive_id_hashes
    is_kept = ~spec.report_filter.match_hashes(hashes) | (hashes == 0)
    if is_kept.all():
        return rows
    positive_count = rows.row_counts[0] * int(is_kept.sum()) // len(is_kept)
    return rows._replace(
        positive=rows.positive[is_kept], row_counts=(positive_count, rows.row_counts[1])
    )


def hash_inputs(inputs: NDArray[np.float32], spec: FeatureSpec) -> NDArray[np.uint64]:
    """Hash each encoded row, without the optional columns, which a member may lack."""
    is_required = [feature.column not in spec.optional_columns for feature in spec.features]
    required = inputs[:, np.repeat(is_required, [feature.width for feature in spec.features])]
    rows = np.add(required, np.float32(0), order="C")  # Adding 0 turns -0 into 0.
    return np.fromiter(map(xxh3_64_intdigest, rows), np.uint64, len(rows))
