"""Splits the held-out table into its parts, and encodes each part as chunks.

A row's hash alone selects its part, so a copy of the row is in the same part in every job.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.data.encoding.rows import Holdout
from fedauc.data.features.split import UNUSED_ROW_HASH, mark_report_rows, resolve_reference_fraction
from fedauc.data.threads import map_on_threads
from fedauc.training.contract.interface import TrainingError
from fedauc.training.holdout.chunks import ClassRows as ClassRows
from fedauc.training.holdout.chunks import (
    Indexes,
    Part,
    compute_chunk_row_count,
    encode_holdout_chunks,
)
from fedauc.training.holdout.evaluator import HoldoutEvaluator as HoldoutEvaluator

PROBE_ROW_COUNT = 512
VALIDATION_MODULUS = 4  # One in this many reference rows is a validation row.
# An encoding task has whole chunks: enough for that many rows, up to that many chunks.
_BLOCK_ROW_COUNT, _MAX_BLOCK_CHUNK_COUNT = 12_288, 16

# The most positive and negative rows that are stored. More would only cost the leader time.
_ROW_LIMITS = {
    Part.STEP: (8192, 24_576),
    Part.VALIDATION: (4096, 8192),
    Part.UNLABELLED: (0, 24_576),
}


class LabelledRows(NamedTuple):
    features: FloatArray
    labels: NDArray[np.bool_]
    row_hashes: NDArray[np.uint64]

    def select_rows(self, mask: NDArray[np.bool_]) -> "LabelledRows":
        return LabelledRows(self.features[mask], self.labels[mask], self.row_hashes[mask])


class EncodedHoldout(NamedTuple):
    chunks: list[bytes]  # Those of `Part.REPORT` come last.
    probe_rows: bytes


class ChunkStream(NamedTuple):
    """An `EncodedHoldout` whose first chunks can be uploaded while the others are encoded."""

    chunks: Iterator[bytes]
    probe_rows: bytes
    reference_chunk_count: int  # Those before the first of `Part.REPORT`.


def compute_report_mask(
    holdout: LabelledRows | Holdout, reference_fraction: float | None, has_reference_table: bool
) -> NDArray[np.bool_]:
    fraction = resolve_reference_fraction(reference_fraction, has_reference_table)
    return mark_report_rows(holdout.row_hashes, holdout.labels, fraction)


def split_holdout(
    holdout: LabelledRows, reference_fraction: float | None, separate: LabelledRows | None = None
) -> tuple[LabelledRows, LabelledRows]:
    """Return the report rows and the reference rows. `separate` is the job's `reference` table."""
    is_report, is_reference = _compute_masks(holdout, reference_fraction, separate)
    if separate:
        holdout = LabelledRows(*(np.r_[pair] for pair in zip(holdout, separate, strict=True)))
    return holdout.select_rows(is_report), holdout.select_rows(is_reference)


def _compute_masks(
    holdout: LabelledRows | Holdout, fraction: float | None, separate: LabelledRows | Holdout | None
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Mark the report rows and the reference rows in `holdout`, followed by `separate`."""
    fraction = resolve_reference_fraction(fraction, separate is not None)
    is_report = compute_report_mask(holdout, fraction, separate is not None)
    is_reference = ~is_report & (fraction > 0) & (holdout.row_hashes != UNUSED_ROW_HASH)
    if separate is None:
        return is_report, is_reference
    is_new = ~np.isin(separate.row_hashes, holdout.row_hashes[is_report])
    is_new &= separate.row_hashes != UNUSED_ROW_HASH
    if not is_new.any():
        raise TrainingError(
            "every row of `reference` is also a held-out row, or shares its `split_column` value "
            "with one; name a different table"
        )
    return np.r_[is_report, np.zeros_like(is_new)], np.r_[is_reference, is_new]


def encode_table(holdout: Holdout, reference_fraction: float | None) -> ChunkStream:
    """Do `split_holdout` and `encode_holdout` without the features of all rows in memory."""
    separate, row_count = holdout.reference, len(holdout.labels)
    is_report, is_reference = _compute_masks(holdout, reference_fraction, separate)
    tables = [holdout, separate] if separate else [holdout]
    report, reference = np.flatnonzero(is_report), np.flatnonzero(is_reference)

    def encode_reference_rows(indexes: Indexes) -> FloatArray:
        rows = reference[indexes]
        if separate is None:
            return holdout.encode_rows(rows)
        parts = rows[rows < row_count], rows[rows >= row_count] - row_count
        return np.concatenate([t.encode_rows(part) for t, part in zip(tables, parts, strict=False)])

    return _encode_parts(
        holdout.spec.input_width,
        lambda indexes: holdout.encode_rows(report[indexes]),
        holdout.labels[report],
        encode_reference_rows,
        np.concatenate([table.labels for table in tables])[reference],
        np.concatenate([table.row_hashes for table in tables])[reference],
    )


def encode_holdout(report: LabelledRows, reference: LabelledRows) -> EncodedHoldout:
    chunks, probe_rows, _ = _encode_parts(
        report.features.shape[1],
        report.features.__getitem__,
        report.labels,
        reference.features.__getitem__,
        reference.labels,
        reference.row_hashes,
    )
    return EncodedHoldout(list(chunks), probe_rows)


def _encode_parts(
    input_width: int,
    get_report_rows: Callable[[Indexes], FloatArray],
    report_labels: NDArray[np.bool_],
    get_reference_rows: Callable[[Indexes], FloatArray],
    labels: NDArray[np.bool_],
    row_hashes: NDArray[np.uint64],
) -> ChunkStream:
    """Both functions take ascending indexes. `labels` and `row_hashes` are the reference's."""
    is_validation = row_hashes % VALIDATION_MODULUS == 0
    masks = {Part.STEP: ~is_validation, Part.VALIDATION: is_validation}
    if not len(labels):
        get_reference_rows, labels = get_report_rows, np.zeros_like(report_labels)
        masks = {Part.UNLABELLED: ~labels}
    kept = {}
    for part, mask in masks.items():
        order = np.random.default_rng(0).permutation(np.flatnonzero(mask))
        positive_limit, negative_limit = _ROW_LIMITS[part]
        kept[part] = np.r_[
            order[labels[order]][:positive_limit], order[~labels[order]][:negative_limit]
        ]
    chunk_row_count = compute_chunk_row_count(input_width)
    reference_chunk_count = sum(-(-len(rows) // chunk_row_count) for rows in kept.values())
    kept[Part.REPORT] = np.arange(len(report_labels))
    block_chunk_count = min(-(-_BLOCK_ROW_COUNT // chunk_row_count), _MAX_BLOCK_CHUNK_COUNT)
    block_row_count = block_chunk_count * chunk_row_count

    def encode_block(block: tuple[Part, int]) -> list[bytes]:
        part, index = block
        rows = kept[part][index * block_row_count :][:block_row_count]
        used, order = np.unique(rows, return_inverse=True)
        features, block_labels = (
            (get_report_rows(used), report_labels[used])
            if part == Part.REPORT
            else (get_reference_rows(used), labels[used])
        )
        return encode_holdout_chunks(features, block_labels, part, order, index * block_chunk_count)

    def iterate_chunks() -> Iterator[bytes]:
        blocks = [
            (p, i) for p, rows in kept.items() for i in range(-(-len(rows) // block_row_count))
        ]
        for _, chunks in map_on_threads(encode_block, blocks):
            yield from chunks

    probe_rows = select_probe_rows(get_reference_rows, len(labels))
    return ChunkStream(iterate_chunks(), probe_rows, reference_chunk_count)


def count_max_chunks(report_row_count: int, input_width: int) -> int:
    row_counts = [report_row_count, *(sum(_ROW_LIMITS[p]) for p in (Part.STEP, Part.VALIDATION))]
    return sum(-(-count // compute_chunk_row_count(input_width)) for count in row_counts)


def select_probe_rows(get_rows: Callable[[Indexes], FloatArray], row_count: int) -> bytes:
    """Return a fixed sample of rows, on which the coordinator measures score drift."""
    sample_size = min(PROBE_ROW_COUNT, row_count)
    indexes = np.random.default_rng(0).choice(row_count, sample_size, replace=False)
    used, order = np.unique(indexes, return_inverse=True)
    return get_rows(used)[order].astype(np.float32).tobytes()
