"""What a member reports about its files."""

from typing import Annotated

import msgspec

from fedauc import __version__
from fedauc.protocol.message import Message, Number
from fedauc.training.contract.settings import SamplingRate

MAX_FINDING_COUNT = 32
MAX_FINDING_LENGTH = 500
MAX_VALUE_HASH_COUNT = 100
LABEL_RATE, SHARED_ROWS = "label_rate", "shared_rows"  # The kinds that have a `fraud_count`.


class DataFinding(msgspec.Struct, frozen=True, kw_only=True):
    kind: Annotated[str, msgspec.Meta(max_length=40)]
    column: Annotated[str, msgspec.Meta(max_length=256)] = ""
    text: Annotated[str, msgspec.Meta(max_length=MAX_FINDING_LENGTH)]  # Holds no cell value.
    is_fault: bool = False  # Whether the affected partitions are left out of the job.
    # The sign of the difference from the held-out table, or 0 if that table was not compared.
    direction: Annotated[int, msgspec.Meta(ge=-1, le=1)] = 0
    is_gross: bool = False  # Whether that difference affects most values.
    is_steady: bool = False  # Whether the member's earlier jobs had the same condition.
    fraud_count: Number = 0  # Estimated: the lost labels, or the rows shared with the report.
    # Only in a held-out table's finding: `compute_row_hashes` of the values' inputs.
    value_hashes: (
        Annotated[list[int], msgspec.Meta(max_length=MAX_VALUE_HASH_COUNT)] | msgspec.UnsetType
    ) = msgspec.UNSET


class FilterMatches(msgspec.Struct, frozen=True):
    """How many of a member's sampled fraud rows match the job's report filter."""

    row_count: Annotated[int, msgspec.Meta(ge=1, le=1 << 62)]
    match_count: Number
    false_match_rate: Annotated[float, msgspec.Meta(ge=0, le=1)]


class DataReport(Message, frozen=True, kw_only=True):
    """Sent when the member has read its files, and stored in the job's record."""

    job_id: Number
    row_counts: tuple[Number, Number]  # Fraud rows, legitimate rows.
    data_digest: Annotated[str, msgspec.Meta(max_length=64)] = ""  # Keyed with a member's secret.
    findings: Annotated[list[DataFinding], msgspec.Meta(max_length=MAX_FINDING_COUNT)] = (
        msgspec.field(default_factory=list)
    )
    has_new_data: bool = False  # The member had a previous job, with other data.
    software_version: Annotated[str, msgspec.Meta(max_length=40)] = __version__
    filter_matches: FilterMatches | None = None
    sampling_rate: SamplingRate | None = None  # Of the legitimate rows, if the member declares it.


def select_reported_findings(findings: list[DataFinding]) -> list[DataFinding]:
    """Keep `MAX_FINDING_COUNT` in their order, and prefer those on which the leader decides."""

    def compute_rank(index: int) -> tuple[bool, bool]:
        return findings[index].kind not in (LABEL_RATE, SHARED_ROWS), not findings[index].direction

    indexes = sorted(range(len(findings)), key=compute_rank)[:MAX_FINDING_COUNT]
    return [findings[index] for index in sorted(indexes)]
