"""Finds consecutive rows with amounts in cents, in a source that is a single file.

Salaries and wire transfers also come in blocks of large amounts. A block in cents has no decimals
but the other rows do, and divided by 100 it is like them. See journal/member-check-limits.md.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from statistics import median_low
from typing import NamedTuple

import numpy as np

from fedauc.data.column_statistics import Values
from fedauc.data.partitions import Partition
from fedauc.data.spec import MAX_TEXT_LENGTH, normalize_column_name
from fedauc.member.baselines import Baselines
from fedauc.member.data_history import JobRecord
from fedauc.member.file_end_check import SAMPLE_ROW_COUNT
from fedauc.member.partition_profiles import (
    FindingKey,
    PartitionFinding,
    PartitionProfile,
    PartitionWindow,
)
from fedauc.protocol.data_report import DataFinding

MIN_BLOCK_ROW_COUNT = 16  # Of the sample. One day of a 30-day window has about 34.
MAX_LOG_SCALE_ERROR = 0.5  # Of log10 of the factor 100.
MAX_SPREAD_FACTOR = 2.0
# A block near a limit passes it in some samples only. So the history also has the blocks of this
# size that are within twice the limits, and a fault must be significantly larger than those.
MIN_RECORDED_ROW_COUNT = 3
MIN_GROWTH_STANDARD_ERRORS = 3.0


class CentBlockResult(NamedTuple):
    findings: list[PartitionFinding]
    sizes: dict[str, int] | None  # For `JobRecord.cent_block_sizes`.
    usual_sizes: dict[tuple[PartitionProfile, FindingKey], int]  # For each added `FaultRecord`.


def check_cent_blocks(
    window: PartitionWindow, baselines: Baselines, findings: list[PartitionFinding]
) -> CentBlockResult:
    """Add a fault to `findings` for each new or unrepaired block.

    A block that the file always has may be in another currency.
    """
    is_single_file = [len(profile.partitions) for profile in window.present] == [1]
    sizes = _measure_blocks(window.present[0].partitions[0], 2) if is_single_file else None
    faulty: dict[str, list[PartitionProfile]] = defaultdict(list)
    usual_sizes: dict[tuple[PartitionProfile, FindingKey], int] = {}
    for profile in window.present:
        partition = profile.partitions[0]
        stored_sizes = baselines.usual_block_sizes.get(partition.checksum, {})
        if not (sizes or stored_sizes):
            continue
        fault_sizes = _measure_blocks(partition, 1)
        for column, size in (sizes or _measure_blocks(partition, 2)).items():
            usual_size = stored_sizes.get(column[:MAX_TEXT_LENGTH])
            if usual_size is None:
                usual_size = _compute_usual_size(column, baselines.all_jobs) if sizes else None
            if usual_size is None or not _has_grown(size, usual_size):
                continue
            if fault_sizes.get(column, 0) >= MIN_BLOCK_ROW_COUNT:
                faulty[column].append(profile)
                usual_sizes[profile, ("scale", column[:MAX_TEXT_LENGTH])] = usual_size
    for column, profiles in sorted(faulty.items()):
        text = (
            f"column {column!r:.200}: consecutive rows have whole numbers that are about 100 "
            "times larger than the other values, which is new"
        )
        key = "scale", column[:MAX_TEXT_LENGTH]
        replaced = [item for item in findings if (item.message.kind, item.message.column) == key]
        profiles += [other for item in replaced if item.message.is_fault for other in item.profiles]
        message = DataFinding(kind=key[0], column=key[1], text=text, is_fault=True)
        findings = [item for item in findings if item not in replaced]
        findings.append(PartitionFinding(message, list(dict.fromkeys(profiles))))
    return CentBlockResult(findings, sizes, usual_sizes)


def _compute_usual_size(column: str, earlier_jobs: Sequence[JobRecord]) -> int | None:
    sizes = [
        job.cent_block_sizes.get(column, 0)
        for job in earlier_jobs
        if job.cent_block_sizes is not None and column in (job.column_keys or ())
    ]
    return median_low(sizes) if sizes else None


def _has_grown(size: int, usual_size: int) -> bool:
    """The square root of a Poisson count has a variance of about 1/4."""
    growth = math.sqrt(size) - math.sqrt(usual_size)
    return math.sqrt(2) * growth >= MIN_GROWTH_STANDARD_ERRORS


def _measure_blocks(partition: Partition, tolerance: float) -> dict[str, int]:
    """Return the sampled legitimate rows of each block, by normalized column name."""
    rows = np.r_[partition.get_class_rows(1, SAMPLE_ROW_COUNT)]
    if len(rows) < 2 * MIN_BLOCK_ROW_COUNT:
        return {}
    order = partition.sample.row_numbers[rows].argsort()
    sample = partition.sample.take_rows(rows)
    return {
        normalize_column_name(name): size
        for name in partition.request.number_columns or ()
        if (size := _measure_block(sample.read_numbers(name)[order], tolerance))
    }


def _measure_block(cells: Values, tolerance: float) -> int:
    """`tolerance` multiplies the limits on the block's scale and spread."""
    values = np.abs(cells[np.isfinite(cells) & (cells != 0)])
    is_whole = np.isclose(values, np.rint(values), rtol=1e-7, atol=0)
    edges = np.flatnonzero(np.diff(is_whole, prepend=False, append=False))
    start, stop = max(edges.reshape(-1, 2), key=lambda run: run[1] - run[0], default=(0, 0))
    block, others = values[start:stop], values[~is_whole]
    if len(block) < MIN_RECORDED_ROW_COUNT or len(others) < MIN_BLOCK_ROW_COUNT:
        return 0
    if 2 * len(others) < len(values) - len(block) or np.mean(np.rint(block) % 2 == 0) > 0.9:
        return 0  # Whole numbers are usual in the column, or the block has round amounts.
    block, others = np.log10(block), np.log10(others)
    spreads = sorted((block.std(), others.std()))
    is_scaled = abs(block.mean() - others.mean() - 2) <= tolerance * MAX_LOG_SCALE_ERROR
    is_similar = spreads[1] <= tolerance * MAX_SPREAD_FACTOR * spreads[0]
    return len(block) if is_scaled and is_similar else 0
