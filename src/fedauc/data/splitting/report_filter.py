"""No member trains on a fraud row of the report, even if its own files hold that row.

A row is recognized by its ID if the job has an `id_column`, and else by its encoded inputs. The
report's legitimate rows are covered too, up to `MAX_FILTER_ROW_COUNT` rows in all.
"""

from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.column_statistics import MIN_STANDARD_ERRORS
from fedauc.data.features.hash_filter import MAX_CHANCE_MATCH_SHARE as MAX_CHANCE_MATCH_SHARE
from fedauc.data.features.hash_filter import HashFilter, compute_excess_errors, create_hash_filter
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.splitting.row_hashes import MAX_COPY_COUNT, mix_bits
from fedauc.data.threads import hash_row_blocks

_BLOCK_ROW_COUNT = 256


def create_report_filter(
    spec: FeatureSpec, classes: list[tuple[NDArray[np.uint64], NDArray[np.bool_]]]
) -> HashFilter | None:
    """`classes` has the hashes and the report mask of the fraud rows, and perhaps of the others.

    The hashes are from `hash_ids` if `spec` has an `id_column`, and else from `hash_inputs`.
    """
    parts = []
    for hashes, is_report in classes:
        if not spec.id_column:
            _, indexes, counts = np.unique(hashes, return_inverse=True, return_counts=True)
            if np.mean(counts[indexes] == 2) > MAX_CHANCE_MATCH_SHARE:
                break
            is_report = is_report & (counts[indexes] == 1)
        parts.append(np.unique_counts(hashes[is_report]).values)
    if not any(map(len, parts)):
        return None
    return replace(create_hash_filter(np.concatenate(parts)), has_both_classes=len(parts) == 2)


def remove_report_rows(
    rows: MemberRows, spec: FeatureSpec, id_hashes: NDArray[np.uint64] | None
) -> MemberRows:
    """`id_hashes` are those of the positive and then the negative rows, given an `id_column`.

    The result reuses the memory of `rows`, whose content is lost.
    """
    if (report_filter := spec.report_filter) is None:
        return rows
    fraud_size = len(rows.positive)
    for index, sample in enumerate(rows[:2][: 1 + report_filter.has_both_classes]):
        if id_hashes is None:
            hashes = hash_row_blocks(partial(hash_inputs, spec=spec), sample)
        else:
            hashes = np.split(id_hashes, [fraud_size])[index]
        is_removed = report_filter.match_hashes(hashes) & (hashes != 0)
        # Many equal rows are no copies of a unique report row, and a false match would lose all.
        _, indexes, copy_counts = np.unique(
            hashes[is_removed], return_inverse=True, return_counts=True
        )
        is_removed[is_removed] = copy_counts[indexes] <= MAX_COPY_COUNT
        if is_removed.any():
            kept = np.flatnonzero(~is_removed)
            count = rows.row_counts[index] * len(kept) // len(sample)
            rows = rows.select_rows(index, kept, count, _compact_rows(sample, kept))
    return rows


def _compact_rows(rows: NDArray[np.float32], indexes: NDArray[np.intp]) -> NDArray[np.float32]:
    """A copy of a large member's rows would double its peak memory."""
    kept_rows = rows[: len(indexes)]
    for start in range(0, len(indexes), _BLOCK_ROW_COUNT):
        block = slice(start, start + _BLOCK_ROW_COUNT)
        kept_rows[block] = rows[indexes[block]]
    return kept_rows


def bound_chance_match_share(hashes: NDArray[np.uint64]) -> float:
    """Bound the share of other rows whose inputs equal those of a row with one of `hashes`.

    If no row of the table has a copy, 3 of its rows are the 95% limit.
    """
    counts = np.unique_counts(hashes).counts
    return min(float(counts[counts > 1].sum() + 3) / len(hashes), MAX_CHANCE_MATCH_SHARE)


def compute_sample_match_rate(sample_share: float, spec: FeatureSpec) -> float:
    """Return the filter's rate of false matches in a member's sample of `sample_share` of a class.

    With an `id_column`, the sample has the IDs with the lowest hashes (`encoding/sampling.py`).
    """
    assert spec.report_filter is not None
    return spec.report_filter.compute_false_match_rate(sample_share if spec.id_column else 1.0)


def estimate_shared_count(
    match_count: int, sample_size: int, false_match_rate: float, spec: FeatureSpec
) -> int:
    """Return how many of a sample's matches are report rows, or 0 if chance may explain them."""
    expected = sample_size * (false_match_rate + (0 if spec.id_column else MAX_CHANCE_MATCH_SHARE))
    is_significant = compute_excess_errors(match_count, expected) >= MIN_STANDARD_ERRORS
    return round(match_count - expected) if is_significant else 0


def hash_inputs(inputs: NDArray[np.float32], spec: FeatureSpec) -> NDArray[np.uint64]:
    """Hash each encoded row, without the optional columns, which a member may lack."""
    is_required = [feature.column not in spec.optional_columns for feature in spec.features]
    multipliers = np.random.PCG64(0).random_raw(spec.input_width)  # NumPy keeps this stream fixed.
    multipliers *= np.repeat(is_required, [feature.width for feature in spec.features])
    return mix_bits(np.einsum("ij,j->i", inputs.view(np.uint32), multipliers))
