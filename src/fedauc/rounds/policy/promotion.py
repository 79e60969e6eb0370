"""A job's last version replaces the promoted one only if five rules hold.

1. Comparable: both models were scored on the same rows, which are enough. The AUC is above chance,
   and the alerts newly need no optional column.
2. Not worse: neither the AUC nor the recall is lower on those rows.
3. Control: the promoted model's AUC and alert rates on those rows match its record.
4. Members agree: their rows and their findings do not contradict the held-out table.
5. Holders present: no large holder of fraud rows is newly absent, or has lost many labels.

The promoted model may have another feature spec, and only the operator has the raw held-out table.
So the client scores the report rows with that model, and submits the scores and the findings of
`client/jobs/holdout_checks.py`. See journal/decisions/five-promotion-rules.md.
"""

import math
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from statistics import NormalDist

import msgspec
import numpy as np

from fedauc.algorithms.comparison import ClassScores, Estimate, compare_auc, estimate_auc
from fedauc.algorithms.thresholds import (
    COMPARED_RATES,
    MAX_ALERT_RATE_FACTOR,
    MIN_KEPT_FALSE_POSITIVE_COUNT,
    compute_recall,
    is_recall_lost,
)
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec
from fedauc.masking.plan import MIN_GROUP_ROWS
from fedauc.protocol.data_report import LABEL_RATE, SHARED_ROWS, DataFinding, DataReport
from fedauc.protocol.operator_messages import Promotion
from fedauc.rounds.policy.quorum import DEPLETED_SHARE
from fedauc.rounds.policy.scored_version import SCORED_VERSION_COUNT, list_scored_versions
from fedauc.rounds.state.archive import Archive, ArchiveCopy
from fedauc.rounds.state.member_evidence import (
    LARGE_HOLDER_SHARE,
    FindingKey,
    compute_fraud_shares,
    compute_kept_share,
    count_affected_rows,
    estimate_member_auc,
    get_finding_key,
    list_majority_findings,
)
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.records import (
    FIRST_NATIVE_FORMAT_VERSION,
    JobStarted,
    MembersReported,
    Record,
    VersionCommitted,
)
from fedauc.training.contract.interface import Snapshot
from fedauc.training.holdout.evaluator import collect_report_scores
from fedauc.training.holdout.optional_columns import list_needed_columns

# The interval covers the sampling of rows. This covers the difference between two clean training
# runs, which does not shrink with more rows (journal/decisions/promotion.md).
AUC_TOLERANCE = 0.002
MIN_AUC = 0.55
MAX_AUC_LOSS = 0.01  # However wide the interval of a small table is.
SCORE_TOLERANCE = 1e-4  # The rounding of the same weights under two feature specs.
MIN_SEPARATION_SHARE = 0.6  # Of the held-out classes' separation, on the members' rows.
# Absent members of similar size together delay a promotion by at most this many held-out tables.
MAX_ABSENT_TABLE_COUNT = 3
MAX_ABSENT_ROUND_COUNT = 8  # A holder without an update in this many last rounds is absent.
MAX_LOST_LABEL_SHARE = 0.1  # Of a holder's share, which also varies from day to day.
# A job's first rounds can have more input noise and dropout, which lower the members' AUC.
NOISY_ROUND_COUNT = 2
MAX_SHARED_SHARE = 0.05  # Of the report's fraud rows, in members' files. Fewer barely move the AUC.
MIN_KEPT_WEIGHT_SHARE = 0.75  # Of the fraud class after screening, to confirm a gain.
MAX_LISTED_OBJECTIONS = 3
SAMPLED_CHUNK_COUNT = 24  # On which the effect of the optional columns is measured.
OPTIONAL_COLUMN = "optional_column"


def list_promotion_chunks(job: JobStarted) -> list[bytes]:
    """Return the digests of the chunks that `decide_promotion` reads."""
    return (job.baseline.chunk_digests if job.baseline else []) + _sample_chunks(job)


def _sample_chunks(job: JobStarted) -> list[bytes]:
    step = math.ceil(len(job.chunk_digests) / SAMPLED_CHUNK_COUNT)
    return job.chunk_digests[::step] if job.feature_spec.optional_columns else []


def decide_promotion(
    job: JobStarted,
    chunks: Mapping[bytes, bytes],
    is_interface_unchanged: bool,
    snapshot: Snapshot,
    shard_scores: list[bytes],
    auc: float,
) -> Promotion:
    """The last three arguments belong to the job's last version. It may run in another thread."""
    promotion = _compare_models(job, chunks, is_interface_unchanged, shard_scores, auc)
    spec, sample = job.feature_spec, [chunks[digest] for digest in _sample_chunks(job)]
    arguments = job.model_settings, spec, snapshot.weights, sample, snapshot.ensemble
    needed = list_needed_columns(*arguments) if sample else []
    unneeded = [column for column in spec.optional_columns if column not in needed]
    return msgspec.structs.replace(
        promotion,
        column_faults=[(OPTIONAL_COLUMN, column, 0) for column in needed],
        unneeded_columns=unneeded if spec.optional_columns else msgspec.UNSET,
    )


def _compare_models(
    job: JobStarted,
    chunks: Mapping[bytes, bytes],
    is_interface_unchanged: bool,
    shard_scores: list[bytes],
    auc: float,
) -> Promotion:
    baseline = job.baseline
    if baseline is None:
        return Promotion(True, "no version was promoted before")
    if baseline.error:
        reason = f"it cannot be compared with version {baseline.version}: {baseline.error}"
        return Promotion(False, reason, baseline.version)

    data = b"".join(chunks[digest] for digest in baseline.chunk_digests)
    baseline_scores, group_ids = np.frombuffer(data, np.float32), None
    if baseline.has_groups:
        baseline_scores, groups = np.split(baseline_scores, 2)
        group_ids = groups.view(np.uint32)[~np.isnan(baseline_scores)].astype(np.uint64)
    scores = collect_report_scores(shard_scores)
    if not (is_compared := ~np.isnan(baseline_scores)).all():  # The baseline trained on the others.
        masks = np.split(is_compared, [len(scores[0])])
        scores = scores[0][masks[0]], scores[1][masks[1]]
        baseline_scores, auc = baseline_scores[is_compared], estimate_auc(*scores).value
    positive, negative = np.split(baseline_scores, [len(scores[0])])
    difference = compare_auc((positive, negative), scores, group_ids)
    baseline_auc = auc - difference.value
    has_same_scores = np.abs(np.concatenate(scores) - baseline_scores).max() <= SCORE_TOLERANCE
    if has_same_scores and is_interface_unchanged:
        reason = f"training did not improve on version {baseline.version} (AUC {auc:.4f})"
        return Promotion(False, reason, baseline.version, baseline_auc, difference, True)
    is_promoted = is_difference_acceptable(difference)
    relation = "against" if is_promoted else "is below"
    reason = (
        f"AUC {auc:.4f} {relation} {baseline_auc:.4f} of "
        f"version {baseline.version} on the same rows (difference {difference.value:+.4f}, "
        f"95% interval {difference.low:+.4f} to {difference.high:+.4f})"
    )
    if is_promoted and (loss := next(_compare_recalls((positive, negative), scores), "")):
        is_promoted, reason = False, f"{loss}; {reason}"
    if baseline.caveat and not is_promoted:
        reason += f"; its AUC is an upper bound: version {baseline.version} {baseline.caveat}"
    return Promotion(is_promoted, reason, baseline.version, baseline_auc, difference)


def _compare_recalls(baseline: ClassScores, scores: ClassScores) -> Iterator[str]:
    """The highest scores raise the alerts, but have almost no weight in the AUC."""
    for rate in COMPARED_RATES:
        if (count := int(rate * len(scores[1]))) >= MIN_KEPT_FALSE_POSITIVE_COUNT:
            earlier = compute_recall(*baseline, count)
            # The new model's threshold gets two standard errors of the two counts' difference.
            bound = compute_recall(*scores, count + int(2 * math.sqrt(2 * count)))
            if is_recall_lost(earlier, bound, len(scores[0])):
                yield (
                    f"the recall at {100 * rate:g}% false positives falls from {earlier:.3f} to "
                    f"{compute_recall(*scores, count):.3f}"
                )


def is_difference_acceptable(difference: Estimate) -> bool:
    return difference.value >= -(AUC_TOLERANCE if difference.high < 0 else MAX_AUC_LOSS)


def has_same_interface(job: JobStarted, archive: Archive) -> bool:
    """Equal scores are still a new model if it needs fewer columns, hides others, or is newer."""
    if job.baseline is None or job.baseline.error:
        return False
    earlier = archive.read_description(archive.find_job(job.baseline.version))
    old, new = earlier.feature_spec, job.feature_spec
    return (
        earlier.format_version >= FIRST_NATIVE_FORMAT_VERSION
        and set(old.column_names) <= set(new.column_names)
        and set(old.column_names).intersection(new.optional_columns) <= set(old.optional_columns)
        and _list_hidden_columns(old) == _list_hidden_columns(new) & set(old.column_names)
    )


def _list_hidden_columns(spec: FeatureSpec) -> set[str]:
    features = (feature for feature in spec.features if isinstance(feature, CategoricalFeature))
    return {
        feature.column
        for feature in features
        if any(isinstance(value, int) for value in feature.categories + feature.lookup_values)
    }


def prepare_review(
    record: VersionCommitted, state: ModelState, archive: Archive, proposals: list[Record]
) -> Callable[[], VersionCommitted]:
    """Read what `review_promotion` needs, and return its call, which may run in another thread."""

    def list_versions(last_version: int) -> range:
        first_version = archive.find_job(last_version).start_version + 1
        return range(first_version, last_version + 1)[-SCORED_VERSION_COUNT:]

    job, versions = state.jobs[-1], set()
    if job.last_version > job.start_version:
        versions = {job.start_version + 1, *list_versions(job.last_version)}
    if earlier := _find_differing_baseline(record, archive):
        versions.update(list_versions(earlier.version))
    elif record.promotion and record.promotion.is_promoted and record.promotion.baseline_version:
        versions.add(record.promotion.baseline_version)
    indexes = [job.start_index, *state.job_state.report_indexes]
    if (
        state.promoted_version
        and record.promotion
        and record.promotion.unneeded_columns is not msgspec.UNSET
    ):
        indexes.append(archive.find_job(state.promoted_version).start_index)
    copy = ArchiveCopy(archive, indexes, versions)
    return lambda: review_promotion(record, copy.state, copy, proposals)


def review_promotion(
    record: VersionCommitted, state: ModelState, archive: Archive, proposals: Iterable[Record]
) -> VersionCommitted:
    """Add the objections to the comparison in `record`. `proposals` are not yet in `state`."""
    if (promotion := record.promotion) is None:
        return record
    job = archive.read_job(state.jobs[-1])
    reports = {
        name: report
        for item in [*map(archive.read_record, state.job_state.report_indexes), *proposals]
        if isinstance(item, MembersReported) and item.job_id == job.job_id
        for name, report in item.reports.items()
    }
    member_faults = _find_majority_faults(reports.values(), state)
    earlier = archive.find_job(state.promoted_version).promotion if state.promoted_version else None
    # An operator who promoted a job despite a column's fault has accepted it while it lasts.
    accepted_keys = earlier.column_faults if earlier else []
    accepted_columns = _list_accepted_columns(promotion, state, archive)
    optional_keys = [key for key in promotion.column_faults if key[0] == OPTIONAL_COLUMN]
    absent_shares = _find_absent_holders(record, job, reports, state, archive)
    objections = [
        *([] if job.spec.promote else ["the job has promote = false"]),
        # Rules 1 and 3.
        *(f"held-out table: {item.text}" for item in job.table_findings if item.is_fault),
        *_describe_dependence([key[1] for key in optional_keys if key[1] not in accepted_columns]),
        *([] if record.metrics.auc >= MIN_AUC else [f"the held-out AUC is below {MIN_AUC}"]),
        # Rule 2, beside `promotion.is_promoted`.
        *_check_accumulated_loss(promotion, job, archive),
        # Rule 4. fedauc 0.3 stored the key of an accepted fault without its prefix.
        *(
            f"held-out table: {fault.text}"
            for key, fault in member_faults.items()
            if key not in accepted_keys and get_finding_key(fault) not in accepted_keys
        ),
        *_check_member_auc(record, job, archive),
        *_check_recorded_aucs(record, promotion, archive),
        # Rule 5.
        *(_describe_lost_share(name, *shares) for name, shares in absent_shares.items()),
    ]
    ceilings = {member.name: member.row_ceilings for member in state.roster}
    shared_count = sum(
        count_affected_rows(report, SHARED_ROWS, ceilings.get(name))
        for name, report in reports.items()
    )
    if (unlisted_count := len(objections) - MAX_LISTED_OBJECTIONS) > 0:
        objections[MAX_LISTED_OBJECTIONS:] = [f"{unlisted_count} more objections"]
    promotion = msgspec.structs.replace(
        promotion,
        is_promoted=promotion.is_promoted and not objections,
        is_unchanged=promotion.is_unchanged and not objections,
        reason="; ".join([*objections, promotion.reason]),
        column_faults=[*member_faults, *optional_keys],
        absent_members=list(absent_shares),
        has_member_rows=shared_count > MAX_SHARED_SHARE * sum(record.metrics.positive_histogram),
        unneeded_columns=promotion.unneeded_columns
        and [column for column in promotion.unneeded_columns if column not in accepted_columns],
    )
    return msgspec.structs.replace(record, promotion=promotion)


def _find_majority_faults(
    reports: Collection[DataReport], state: ModelState
) -> dict[FindingKey, DataFinding]:
    return {
        (f"member_{item.kind}", item.column, item.direction): item
        for item in list_majority_findings(reports)
        # Only a promoted model can show that members' values beyond the table's range are harmless.
        if item.is_fault or (item.kind == "scale" and not state.promoted_version)
    }


def _list_accepted_columns(promotion: Promotion, state: ModelState, archive: Archive) -> set[str]:
    """Return the optional columns that the promoted model or a predecessor was measured to need."""
    if not state.promoted_version or promotion.unneeded_columns is msgspec.UNSET:
        return set()
    earlier = archive.find_job(state.promoted_version)
    if earlier.promotion is None or earlier.promotion.unneeded_columns is msgspec.UNSET:
        return set()
    spec = archive.read_description(earlier).feature_spec
    return set(spec.optional_columns).difference(earlier.promotion.unneeded_columns)


def _describe_dependence(columns: list[str]) -> Iterator[str]:
    if names := ", ".join(map(repr, columns)):
        yield (
            f"at a bank without the optional {names:.200}, the alert rate would change by a factor "
            f"of {MAX_ALERT_RATE_FACTOR:g} or more"
        )


def _check_member_auc(record: VersionCommitted, job: JobStarted, archive: Archive) -> Iterator[str]:
    """Members' shared scores measure the parent of a version without the table's labels."""
    if not _measure_parent(record, job, archive):
        return
    if not (versions := list_scored_versions(record, archive)):
        if job.spec.min_sum_rows >= MIN_GROUP_ROWS:  # A smaller class never shares scores.
            yield "the job's last rounds lack the members' scores of a class"
        return
    scored = versions[0]
    estimate = estimate_member_auc(scored.snapshot.pool_entries)
    if estimate and (parent := _measure_parent(scored, job, archive)):
        auc, separation = parent
        if _bound_separation(*estimate, 1) < MIN_SEPARATION_SHARE * separation:
            yield (
                f"held-out table: version {scored.version - 1} has AUC {auc:.3f} on it, but "
                f"{estimate[0]:.3f} on the members' rows"
            )


def _measure_parent(
    record: VersionCommitted, job: JobStarted, archive: Archive
) -> tuple[float, float] | None:
    """Return the held-out AUC and least separation of the previous round, if that is positive."""
    if record.version - 1 == job.plan.start_version:
        return None
    metrics = archive.read_version(record.version - 1)[0].metrics
    separation = _bound_separation(metrics.auc, sum(metrics.positive_histogram), -1)
    return (metrics.auc, separation) if separation > 0 else None


def _check_accumulated_loss(
    promotion: Promotion, job: JobStarted, archive: Archive
) -> Iterator[str]:
    """The tolerated losses of successive jobs on one held-out table must not add up."""
    version, difference = promotion.baseline_version, promotion.auc_difference
    while promotion.is_promoted and version and difference:
        if not is_difference_acceptable(difference):
            yield f"since version {version}, the AUC on this table fell by {-difference.value:.4f}"
            return
        earlier = archive.find_job(version)
        step = earlier.promotion and earlier.promotion.auc_difference
        is_same_table = earlier.table_digests.get("holdout") == job.table_digests.get("holdout")
        # Only an operator promotes another version than a job's last, which starts a new chain.
        if not (earlier.promotion and step and is_same_table and version == earlier.last_version):
            return
        promotion, version = earlier.promotion, earlier.promotion.baseline_version
        difference = msgspec.structs.replace(
            difference, value=difference.value + step.value, high=difference.high + step.value
        )


def _check_recorded_aucs(
    record: VersionCommitted, promotion: Promotion, archive: Archive
) -> Iterator[str]:
    """A wrong column moves both models' AUCs on the table, but lowers only the new one at members.

    A damaged column lowers them on the table, and one that leaks the label raises them.
    """
    version, difference = promotion.baseline_version, promotion.auc_difference
    if not (difference and (earlier := _find_differing_baseline(record, archive))):
        return
    job = archive.get_job(record.job_id)
    old_versions, new_versions = (_list_final_versions(item, archive) for item in (earlier, record))
    first_version = job.start_version + 1
    first = archive.read_version(first_version)[0] if first_version < record.version else record
    assert isinstance(first, VersionCommitted)
    if record.metrics.auc > earlier.metrics.auc:
        yield from _check_kept_weight(first, new_versions)
    # A new fraud pattern also lowers both AUCs. But it already does so in the job's first round, in
    # which members score their current rows with the promoted weights.
    is_better_warm_start = difference.low > 0 and job.parent_version == version
    if is_better_warm_start and estimate_member_auc(first.snapshot.pool_entries):
        old_versions = [first]
    if not (comparison := _compare_member_aucs(old_versions, new_versions)):
        return
    old, new, standard_error = comparison
    if old - new > max(MAX_AUC_LOSS, 2 * standard_error):
        yield (
            f"since version {version}, the AUC went from {earlier.metrics.auc:.3f} to "
            f"{record.metrics.auc:.3f} on the held-out table, and fell from {old:.3f} to "
            f"{new:.3f} on the members' rows"
        )


def _check_kept_weight(first: VersionCommitted, versions: list[VersionCommitted]) -> Iterator[str]:
    """Screening trusts the table, so it can remove the members that would contradict a gain."""
    shares = [
        compute_kept_share(first.snapshot.pool_entries, item.snapshot.pool_entries, indexes)
        for item in versions
        if (indexes := [update.member_index for update in item.updates])
    ]
    if (share := max(shares, default=1)) < MIN_KEPT_WEIGHT_SHARE:
        yield (
            f"held-out table: the AUC rose on it, but screening removed {1 - share:.0%} of the "
            "members' fraud weight, so their rows cannot confirm that"
        )


def _find_differing_baseline(record: VersionCommitted, archive: Archive) -> VersionCommitted | None:
    """Return the version that `record` would replace, if its recorded AUC clearly differs."""
    promotion = record.promotion
    if not (promotion and promotion.is_promoted and promotion.baseline_version):
        return None
    earlier = archive.read_version(promotion.baseline_version)[0]
    is_different = abs(earlier.metrics.auc - record.metrics.auc) > MAX_AUC_LOSS
    return earlier if is_different and isinstance(earlier, VersionCommitted) else None


def _list_final_versions(record: VersionCommitted, archive: Archive) -> list[VersionCommitted]:
    """Return the scored versions in the second half of the job up to `record`."""
    round_count = record.version - archive.get_job(record.job_id).start_version
    count = min(math.ceil(round_count / 2), max(round_count - NOISY_ROUND_COUNT, 1))
    return list_scored_versions(record, archive)[:count] or [record]


def _compare_member_aucs(
    old_versions: list[VersionCommitted], new_versions: list[VersionCommitted]
) -> tuple[float, float, float] | None:
    """Return the mean AUC of each list, and a bound on the standard error of their difference."""
    estimates = []
    for index in range(max(len(old_versions), len(new_versions))):
        entries = [v[index % len(v)].snapshot.pool_entries for v in (old_versions, new_versions)]
        if all(pair := (estimate_member_auc(*entries), estimate_member_auc(*reversed(entries)))):
            estimates.append(pair)
    if not estimates:
        return None
    aucs, counts = np.array(estimates).mean(axis=0).T
    variances = abs(aucs * (1 - aucs)) / (counts * [len(old_versions), len(new_versions)])
    return aucs[0], aucs[1], math.sqrt(variances.sum())


def _bound_separation(auc: float, fraud_row_count: int, direction: int) -> float:
    """Return the normal quantile of `auc` plus `direction` times two standard errors or more.

    It is proportional to the distance between the classes, so it also tells 0.93 from 0.9999.
    """
    variance = (abs(auc * (1 - auc)) + 1 / (4 * fraud_row_count)) / fraud_row_count
    return NormalDist().inv_cdf(np.clip(auc + 2 * direction * math.sqrt(variance), 1e-6, 1 - 1e-6))


def _describe_lost_share(name: str, earlier_share: float, share: float) -> str:
    """A member that takes part in full also loses its share if other members add rows."""
    if share:
        return (
            f"{name} took part, but its share of the fraud rows fell from {earlier_share:.1%} in "
            f"the promoted version to {share:.1%} (if that is expected, run `fedauc promote`)"
        )
    return (
        f"the job lacks {name}, which held {earlier_share:.0%} of the promoted version's fraud "
        "rows (if it has left, run `fedauc revoke`)"
    )


def _find_absent_holders(
    record: VersionCommitted,
    job: JobStarted,
    reports: Mapping[str, DataReport],
    state: ModelState,
    archive: Archive,
) -> dict[str, tuple[float, float]]:
    """Return the earlier and current share of each large holder that has lost too much of it."""
    if not state.promoted_version:
        return {}
    promoted_job, members = archive.find_job(state.promoted_version), state.list_active_members()
    updates = [*state.accepted.values(), *record.updates]
    start_version = max(job.plan.start_version, record.version - 2 * MAX_ABSENT_ROUND_COUNT)
    shares = compute_fraud_shares(updates, job.row_ceilings, start_version, record.version)
    holders = promoted_job.large_holders

    def compute_min_share(name: str) -> float:
        """A member that reports lost labels must not lose the share of a whole large holder."""
        findings = reports[name].findings if name in reports else []
        min_share = DEPLETED_SHARE * holders[name]
        if not any(finding.kind == LABEL_RATE for finding in findings):
            return min_share
        max_loss = max(LARGE_HOLDER_SHARE, MAX_LOST_LABEL_SHARE * holders[name])
        return max(min_share, holders[name] - max_loss)

    def has_waited_for(share: float) -> bool:
        """Much smaller members' absences do not use up the wait for a holder of `share`."""
        table_digests = {
            other.table_digests.get("holdout")
            for other in state.jobs
            if other.promotion
            and other.start_index > state.promotion_index
            and not other.is_trial
            and any(2 * holders.get(name, 0) >= share for name in other.promotion.absent_members)
        }
        return len(table_digests - {job.table_digests.get("holdout")}) >= MAX_ABSENT_TABLE_COUNT

    return {
        name: (share, shares[members[name]])
        for name, share in holders.items()
        if name in members
        and shares[members[name]] < compute_min_share(name)
        and not has_waited_for(share)
    }
