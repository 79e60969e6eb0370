"""A job's last version replaces the promoted one only if five rules hold.

1. Comparable: both models were scored on the same rows, which are enough. The AUC is above chance,
   and the thresholds hold with and without each optional column.
2. Not worse: neither the AUC nor the recall is lower on those rows.
3. Control: the promoted model's AUC and alert rates on those rows match its record.
4. Members agree: their rows and their findings do not contradict the held-out table.
5. Holders present: no large holder of fraud rows is newly absent, or has lost many labels.

The promoted model may have another feature spec, and only the operator has the raw held-out table.
So the client scores the report rows with that model, and submits the scores and the findings of
`client/jobs/holdout_checks.py`. See journal/decisions/five-promotion-rules.md.
"""

from collections.abc import Callable, Collection, Iterable, Iterator
from itertools import product

import msgspec

from fedauc.data.features.hash_filter import MAX_FILTER_ROW_COUNT
from fedauc.protocol.data_report import DataFinding, DataReport
from fedauc.protocol.operator_messages import Promotion
from fedauc.rounds.policy.absent_holders import describe_lost_share, find_absent_holders
from fedauc.rounds.policy.member_agreement import (
    check_member_auc,
    check_recorded_aucs,
    find_differing_baseline,
)
from fedauc.rounds.policy.member_alerts import check_member_alerts
from fedauc.rounds.policy.model_comparison import is_difference_acceptable
from fedauc.rounds.policy.optional_columns import needs_promoted_spec, review_optional_columns
from fedauc.rounds.policy.scored_version import SCORED_VERSION_COUNT
from fedauc.rounds.state.member_evidence import (
    FindingKey,
    get_finding_key,
    list_frequent_findings,
    list_majority_findings,
)
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.record_reader import CopiedRecordReader, RecordReader
from fedauc.rounds.state.records import JobStarted, MembersReported, Record, VersionCommitted

MIN_AUC = 0.55
MAX_LISTED_OBJECTIONS = 3


def prepare_review(
    record: VersionCommitted, state: ModelState, reader: RecordReader, proposals: list[Record]
) -> Callable[[], VersionCommitted]:
    """Read what `review_promotion` needs, and return its call, which may run in another thread."""

    def list_versions(last_version: int) -> range:
        first_version = reader.find_job(last_version).start_version + 1
        return range(first_version, last_version + 1)[-SCORED_VERSION_COUNT:]

    job, versions = state.jobs[-1], set()
    if job.last_version > job.start_version:
        versions = {job.start_version + 1, *list_versions(job.last_version)}
    if earlier := find_differing_baseline(record, reader):
        versions.update(list_versions(earlier.version))
    elif record.promotion and record.promotion.is_promoted and record.promotion.baseline_version:
        versions.add(record.promotion.baseline_version)
    indexes = [job.start_index, *state.job_state.report_indexes]
    if state.promoted_version and record.promotion and needs_promoted_spec(record.promotion):
        indexes.append(reader.find_job(state.promoted_version).start_index)
    copy = CopiedRecordReader(reader, indexes, versions)
    return lambda: review_promotion(record, copy.state, copy, proposals)


def review_promotion(
    record: VersionCommitted, state: ModelState, reader: RecordReader, proposals: Iterable[Record]
) -> VersionCommitted:
    """Add the objections to the comparison in `record`. `proposals` are not yet in `state`."""
    if (promotion := record.promotion) is None:
        return record
    job = reader.read_job(state.jobs[-1])
    reports = {
        name: report
        for item in [*map(reader.read_record, state.job_state.report_indexes), *proposals]
        if isinstance(item, MembersReported) and item.job_id == job.job_id
        for name, report in item.reports.items()
    }
    member_faults = list_majority_findings(reports.values())
    earlier = reader.find_job(state.promoted_version).promotion if state.promoted_version else None
    # An operator who promoted a job despite a column's fault has accepted it while it lasts.
    accepted_keys = earlier.column_faults if earlier else []
    fault_keys = [_get_fault_key(item, item.is_gross) for item in member_faults]
    fault_keys += _list_lasting_keys(reports.values(), accepted_keys)
    column_review = review_optional_columns(promotion, job, state, reader)
    absent_shares = find_absent_holders(record, job, reports, state, reader)
    objections = [
        *([] if job.spec.promote else ["the job has promote = false"]),
        # Rules 1 and 3.
        *(f"held-out table: {item.text}" for item in job.table_findings if item.is_fault),
        *column_review.objections,
        *_check_filter_coverage(record, job, state),
        *([] if record.metrics.auc >= MIN_AUC else [f"the held-out AUC is below {MIN_AUC}"]),
        # Rule 2, beside `promotion.is_promoted`.
        *_check_accumulated_loss(promotion, job, reader),
        # Rule 4.
        *(
            f"held-out table: {fault.text}"
            for fault in member_faults
            if not _is_fault_accepted(fault, accepted_keys)
        ),
        *check_member_auc(record, job, reader),
        *([] if state.promoted_version else check_member_alerts(record, job, reader)),
        *check_recorded_aucs(record, promotion, reader),
        # Rule 5.
        *(describe_lost_share(name, *shares) for name, shares in absent_shares.items()),
    ]
    if (unlisted_count := len(objections) - MAX_LISTED_OBJECTIONS) > 0:
        objections[MAX_LISTED_OBJECTIONS:] = [f"{unlisted_count} more objections"]
    promotion = msgspec.structs.replace(
        promotion,
        is_promoted=promotion.is_promoted and not objections,
        is_unchanged=promotion.is_unchanged and not objections,
        reason="; ".join([*objections, promotion.reason]),
        column_faults=[*dict.fromkeys(fault_keys), *column_review.faults],
        absent_members=list(absent_shares),
        unneeded_columns=column_review.unneeded_columns,
    )
    return msgspec.structs.replace(record, promotion=promotion)


def _get_fault_key(finding: DataFinding, is_gross: bool) -> FindingKey:
    """The acceptance of a moderate difference does not cover a gross one."""
    prefix = "member" if is_gross else "moderate_member"
    return f"{prefix}_{finding.kind}", finding.column, finding.direction


def _is_fault_accepted(finding: DataFinding, accepted_keys: list[FindingKey]) -> bool:
    """fedauc 0.3 stored the key of an accepted fault without its prefix."""
    keys = [_get_fault_key(finding, is_gross) for is_gross in (True, finding.is_gross)]
    return any(key in accepted_keys for key in [*keys, get_finding_key(finding)])


def _list_lasting_keys(
    reports: Collection[DataReport], accepted_keys: list[FindingKey]
) -> Iterator[FindingKey]:
    """A difference near a finding's limit has a majority only in some jobs, but stays accepted."""
    for (kind, column), direction in product(list_frequent_findings(reports), (1, -1)):
        finding = DataFinding(kind=kind, column=column, text="", direction=direction)
        if _is_fault_accepted(finding, accepted_keys):
            yield _get_fault_key(finding, is_gross=False)


def _check_filter_coverage(
    record: VersionCommitted, job: JobStarted, state: ModelState
) -> Iterator[str]:
    """The thresholds would come from legitimate rows on which members have trained."""
    row_count = sum(record.metrics.positive_histogram) + sum(record.metrics.negative_histogram)
    is_shared = state.jobs[-1].has_member_rows and job.spec.has_member_rows is None
    if is_shared and row_count > MAX_FILTER_ROW_COUNT:
        yield (
            f"held-out table: members hold its rows, and can leave out at most "
            f"{MAX_FILTER_ROW_COUNT:,} of its {row_count:,} report rows; set has_member_rows = true"
        )


def _check_accumulated_loss(
    promotion: Promotion, job: JobStarted, reader: RecordReader
) -> Iterator[str]:
    """The tolerated losses of successive jobs on one held-out table must not add up."""
    version, difference = promotion.baseline_version, promotion.auc_difference
    while promotion.is_promoted and version and difference:
        if not is_difference_acceptable(difference):
            yield f"since version {version}, the AUC on this table fell by {-difference.value:.4f}"
            return
        earlier = reader.find_job(version)
        step = earlier.promotion and earlier.promotion.auc_difference
        is_same_table = earlier.table_digests.get("holdout") == job.table_digests.get("holdout")
        # Only an operator promotes another version than a job's last, which starts a new chain.
        if not (earlier.promotion and step and is_same_table and version == earlier.last_version):
            return
        promotion, version = earlier.promotion, earlier.promotion.baseline_version
        difference = msgspec.structs.replace(
            difference, value=difference.value + step.value, high=difference.high + step.value
        )
