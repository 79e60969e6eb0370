"""Finds consecutive rows with amounts in cents, in a source that is a single file.

Salaries and wire transfers also come in blocks of large amounts. A block in cents has no decimals
but the other rows do, and divided by 100 it is like them. See journal/member-check-limits.md.
"""

from collections.abc import Sequence

import numpy as np

from fedauc.data.column_statistics import Values
from fedauc.data.partitions import Partition
from fedauc.data.spec import MAX_TEXT_LENGTH, normalize_column_name
from fedauc.member.data_history import JobRecord
from fedauc.member.file_end_check import SAMPLE_ROW_COUNT
from fedauc.member.partition_profiles import PartitionFinding, PartitionWindow
from fedauc.protocol.data_report import DataFinding

MIN_BLOCK_ROW_COUNT = 16  # Of the sample. One day of a 30-day window has about 34.
MAX_LOG_SCALE_ERROR = 0.5  # Of log10 of the factor 100.
MAX_SPREAD_FACTOR = 2.0


def list_cent_block_columns(partition: Partition) -> frozenset[str]:
    """Return the normalized names of the columns that have such a block of legitimate rows."""
    rows = np.r_[partition.get_class_rows(1, SAMPLE_ROW_COUNT)]
    if len(rows) < 2 * MIN_BLOCK_ROW_COUNT:
        return frozenset()
    order = partition.sample.row_numbers[rows].argsort()
    sample = partition.sample.take_rows(rows)
    return frozenset(
        normalize_column_name(name)
        for name in partition.request.number_columns or ()
        if _has_cent_block(sample.read_numbers(name)[order])
    )


def check_cent_blocks(
    columns: frozenset[str],
    window: PartitionWindow,
    earlier_jobs: Sequence[JobRecord],
    findings: list[PartitionFinding],
) -> list[PartitionFinding]:
    """Return `findings` with a fault for each of `columns` that earlier jobs read without a block.

    A block that the file always has may be in another currency.
    """
    for column in sorted(columns):
        had_block = [
            column in job.cent_block_columns
            for job in earlier_jobs
            if job.cent_block_columns is not None and column in (job.column_keys or ())
        ]
        if had_block and not any(had_block):
            text = (
                f"column {column!r:.200}: consecutive rows have whole numbers that are about 100 "
                "times larger than the other values, which is new"
            )
            key = "scale", column[:MAX_TEXT_LENGTH]
            message = DataFinding(kind=key[0], column=key[1], text=text, is_fault=True)
            findings = [
                item for item in findings if (item.message.kind, item.message.column) != key
            ]
            findings.append(PartitionFinding(message, window.present))
    return findings


def _has_cent_block(cells: Values) -> bool:
    values = np.abs(cells[np.isfinite(cells) & (cells != 0)])
    is_whole = np.isclose(values, np.rint(values), rtol=1e-7, atol=0)
    edges = np.flatnonzero(np.diff(is_whole, prepend=False, append=False))
    start, stop = max(edges.reshape(-1, 2), key=lambda run: run[1] - run[0], default=(0, 0))
    block, others = values[start:stop], values[~is_whole]
    if min(len(block), len(others)) < MIN_BLOCK_ROW_COUNT:
        return False
    if 2 * len(others) < len(values) - len(block) or np.mean(np.rint(block) % 2 == 0) > 0.9:
        return False  # Whole numbers are usual in the column, or the block has round amounts.
    block, others = np.log10(block), np.log10(others)
    spreads = sorted((block.std(), others.std()))
    is_scaled = abs(block.mean() - others.mean() - 2) <= MAX_LOG_SCALE_ERROR
    return bool(is_scaled and spreads[1] <= MAX_SPREAD_FACTOR * spreads[0])
