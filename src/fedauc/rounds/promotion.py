"""Decides whether a job's last version replaces the promoted one. That needs evidence:

1. The job asks for it, and both models were scored on the same rows, with the same label.
2. The new version is not worse on those rows.
3. The rows can be trusted: they resemble the promoted version's table, and the members' files.
4. No large holder of fraud rows is newly absent.

The promoted model may have another feature spec, and only the operator has the raw held-out table.
So the client scores the report rows with that model, and submits the scores and its findings.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from statistics import NormalDist

import msgspec
import numpy as np

from fedauc.algorithms.comparison import ClassScores, Estimate, compare_auc
from fedauc.algorithms.thresholds import (
    COMPARED_RATES,
    MAX_ALERT_RATE_FACTOR,
    MIN_KEPT_FALSE_POSITIVE_COUNT,
    compute_recall,
    is_recall_lost,
)
from fedauc.data.spec import CategoricalFeature, FeatureSpec
from fedauc.errors import FedaucError
from fedauc.masking.plan import MIN_GROUP_ROWS
from fedauc.protocol.data_report import DataFinding, DataReport
from fedauc.protocol.operator_messages import Job, Promotion
from fedauc.rounds.archive import Archive, ArchiveCopy
from fedauc.rounds.member_evidence import (
    FindingKey,
    compute_fraud_shares,
    estimate_member_auc,
    get_finding_key,
    list_majority_findings,
)
from fedauc.rounds.quorum import DEPLETED_SHARE
from fedauc.rounds.records import (
    RECORD_FORMAT_VERSION,
    JobStarted,
    MembersReported,
    Record,
    VersionCommitted,
)
from fedauc.rounds.scored_version import SCORED_VERSION_COUNT, list_scored_versions
from fedauc.rounds.state import ReplicatedState
from fedauc.training.equivalent_weights import has_equivalent_weights
from fedauc.training.evaluator import collect_report_scores
from fedauc.training.optional_columns import list_needed_columns

# The interval covers the sampling of rows. This covers the difference between two clean training
# runs, which does not shrink with more rows (journal/promotion.md).
AUC_TOLERANCE = 0.002
MIN_AUC = 0.55
MAX_AUC_LOSS = 0.01  # However wide the interval of a small table is.
SCORE_TOLERANCE = 1e-4  # The rounding of the same weights under two feature specs.
MIN_SEPARATION_SHARE = 0.6  # Of the held-out classes' separation, on the members' rows.
# Of a held-out AUC gain above `MAX_UNCONFIRMED_GAIN`, the members' rows must show this share.
MAX_UNCONFIRMED_GAIN, MIN_CONFIRMED_GAIN_SHARE = 0.05, 1 / 3
# Absent members of similar size together delay a promotion by at most this many held-out tables.
MAX_ABSENT_TABLE_COUNT = 3
MAX_ABSENT_ROUND_COUNT = 8  # A holder without an update in this many last rounds is absent.
# A job's first rounds can have more input noise and dropout, which lower the members' AUC.
NOISY_ROUND_COUNT = 2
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
    weights: bytes,
    shard_scores: list[bytes],
    auc: float,
) -> Promotion:
    """The last three arguments belong to the job's last version. It may run in another thread."""
    promotion = _compare_models(job, chunks, is_interface_unchanged, shard_scores, auc)
    spec, sample = job.feature_spec, [chunks[digest] for digest in _sample_chunks(job)]
    needed = list_needed_columns(job.model_settings, spec, weights, sample) if sample else []
    return msgspec.structs.replace(
        promotion,
        column_faults=[(OPTIONAL_COLUMN, column, 0) for column in needed],
        unneeded_columns=[c for c in spec.optional_columns if c not in needed] or msgspec.UNSET,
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
    baseline_scores = np.frombuffer(data, np.float32)
    scores = collect_report_scores(shard_scores)
    positive, negative = np.split(baseline_scores, [len(scores[0])])
    difference = compare_auc((positive, negative), scores)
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
        earlier.format_version == RECORD_FORMAT_VERSION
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
    record: VersionCommitted, state: ReplicatedState, archive: Archive, proposals: list[Record]
) -> Callable[[], VersionCommitted]:
    """Read what `review_promotion` needs, and return its call, which may run in another thread."""

    def list_versions(last_version: int) -> range:
        first_version = archive.find_job(last_version).start_version + 1
        return range(first_version, last_version + 1)[-SCORED_VERSION_COUNT:]

    job, versions = state.jobs[-1], set()
    if job.last_version > job.start_version:
        versions = {job.start_version + 1, *list_versions(job.last_version)}
    if earlier := _find_better_baseline(record, archive) or _find_weak_baseline(record, archive):
        versions.update(list_versions(earlier.version))
    elif record.promotion and record.promotion.is_promoted and record.promotion.baseline_version:
        versions.add(record.promotion.baseline_version)
    indexes = [job.start_index, *state.report_indexes]
    if state.promoted_version and record.promotion and _has_optional_columns(record.promotion):
        indexes.append((promoted := archive.find_job(state.promoted_version)).start_index)
        if unmeasured := _read_unmeasured_job(promoted, archive):
            indexes += [unmeasured.chunk_indexes[digest] for digest in _sample_chunks(unmeasured)]
            versions.add(state.promoted_version)
    if earlier:
        indexes.append(archive.get_job(earlier.job_id).start_index)
    copy = ArchiveCopy(archive, indexes, versions)
    return lambda: review_promotion(record, copy.state, copy, proposals)


def review_promotion(
    record: VersionCommitted, state: ReplicatedState, archive: Archive, proposals: Iterable[Record]
) -> VersionCommitted:
    """Add the objections to the comparison in `record`. `proposals` are not yet in `state`."""
    if (promotion := record.promotion) is None:
        return record
    job = archive.read_job(state.jobs[-1])
    reports = {
        name: report
        for item in [*map(archive.read_record, state.report_indexes), *proposals]
        if isinstance(item, MembersReported) and item.job_id == job.job_id
        for name, report in item.reports.items()
    }
    findings = job.table_findings + list_majority_findings(reports.values())
    # Only a promoted model can show that members' values beyond the table's range are harmless.
    is_first = not state.promoted_version
    faults = [
        (item, _get_fault_key(item, index >= len(job.table_findings)))
        for index, item in enumerate(findings)
        if item.is_fault or (is_first and item.kind == "scale")
    ]
    accepted_columns = _list_accepted_columns(promotion, state, archive)
    accepted_keys = [
        *_list_accepted_faults(state, archive),
        *((OPTIONAL_COLUMN, column, 0) for column in accepted_columns),
    ]
    unneeded_columns = _list_unneeded_columns(promotion, accepted_columns, state, archive)
    optional_keys = [key for key in promotion.column_faults if key[0] == OPTIONAL_COLUMN]
    dependence = list(_describe_dependence([k for k in optional_keys if k not in accepted_keys]))
    absent_shares = _find_absent_holders(record, job, state, archive)
    objections = [
        *([] if job.spec.promote else ["the job has promote = false"]),
        *(
            f"held-out table: {fault.text}"
            for fault, key in faults
            if key not in accepted_keys and get_finding_key(fault) not in accepted_keys
        ),
        *([] if is_first else dependence),  # No bank has alerts to lose before the first promotion.
        *([] if record.metrics.auc >= MIN_AUC else [f"the held-out AUC is below {MIN_AUC}"]),
        *_check_member_auc(record, job, archive),
        *_check_member_gain(record, job, archive),
        *_check_accumulated_loss(promotion, job, archive),
        *_check_recorded_aucs(record, promotion, reports, state, archive),
        *(_describe_lost_share(name, *shares) for name, shares in absent_shares.items()),
    ]
    if (unlisted_count := len(objections) - MAX_LISTED_OBJECTIONS) > 0:
        objections[MAX_LISTED_OBJECTIONS:] = [f"{unlisted_count} more objections"]
    promotion = msgspec.structs.replace(
        promotion,
        is_promoted=promotion.is_promoted and not objections,
        is_unchanged=promotion.is_unchanged and not objections,
        reason="; ".join([*objections, promotion.reason, *(dependence if is_first else [])]),
        column_faults=[key for fault, key in faults if fault.column] + optional_keys,
        absent_members=list(absent_shares),
        unneeded_columns=unneeded_columns if _has_optional_columns(promotion) else msgspec.UNSET,
    )
    return msgspec.structs.replace(record, promotion=promotion)


def _get_fault_key(fault: DataFinding, is_from_members: bool) -> FindingKey:
    """An accepted difference at the members must not cover a later change of the table."""
    kind, column, direction = get_finding_key(fault)
    return f"member_{kind}" if is_from_members else kind, column, direction


def _list_accepted_faults(state: ReplicatedState, archive: Archive) -> list[FindingKey]:
    """An operator who promoted a job despite a column's fault has accepted it while it lasts."""
    earlier = archive.find_job(state.promoted_version).promotion if state.promoted_version else None
    return earlier.column_faults if earlier else []


def _has_optional_columns(promotion: Promotion) -> bool:
    is_dependent = any(key[0] == OPTIONAL_COLUMN for key in promotion.column_faults)
    return is_dependent or bool(promotion.unneeded_columns)


def _list_accepted_columns(
    promotion: Promotion, state: ReplicatedState, archive: Archive
) -> set[str]:
    """Return the optional columns that the promoted model or a predecessor may have needed."""
    if not (state.promoted_version and _has_optional_columns(promotion)):
        return set()
    earlier = archive.find_job(state.promoted_version)
    spec = archive.read_description(earlier).feature_spec
    unneeded_columns = (earlier.promotion and earlier.promotion.unneeded_columns) or []
    if job := _read_unmeasured_job(earlier, archive):
        chunks = [archive.read_chunk(job.chunk_indexes[digest]) for digest in _sample_chunks(job)]
        weights = archive.read_version(state.promoted_version)[0].snapshot.weights
        with suppress(FedaucError):  # Its PyTorch module may no longer be installed.
            needed = list_needed_columns(job.model_settings, spec, weights, chunks)
            unneeded_columns = [column for column in spec.optional_columns if column not in needed]
    return set(spec.optional_columns).intersection(spec.column_names).difference(unneeded_columns)


def _read_unmeasured_job(job: Job, archive: Archive) -> JobStarted | None:
    """Return the record of a job with optional columns, if its release did not measure them."""
    is_unmeasured = job.promotion and job.promotion.unneeded_columns is msgspec.UNSET
    if not is_unmeasured or job.format_version != RECORD_FORMAT_VERSION:
        return None
    record = archive.read_job(job)
    return record if record.feature_spec.optional_columns else None


def _list_unneeded_columns(
    promotion: Promotion, accepted_columns: set[str], state: ReplicatedState, archive: Archive
) -> list[str]:
    """An acceptance outlasts a model that does not need the column only if a need was measured."""
    earlier = archive.find_job(state.promoted_version).promotion if accepted_columns else None
    if earlier is None or earlier.unneeded_columns is msgspec.UNSET:
        keys = earlier.column_faults if earlier else []
        accepted_columns = {c for c in accepted_columns if (OPTIONAL_COLUMN, c, 0) in keys}
    return [c for c in promotion.unneeded_columns or () if c not in accepted_columns]


def _describe_dependence(keys: list[FindingKey]) -> Iterator[str]:
    if names := ", ".join(repr(column) for _, column, _ in keys):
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
    record: VersionCommitted,
    promotion: Promotion,
    reports: Mapping[str, DataReport],
    state: ReplicatedState,
    archive: Archive,
) -> Iterator[str]:
    """A damaged column lowers both models alike on the table, but only the new one at members."""
    version, difference = promotion.baseline_version, promotion.auc_difference
    if not (difference and (earlier := _find_better_baseline(record, archive))):
        return
    job = archive.get_job(record.job_id)
    old_versions, new_versions = (_list_final_versions(item, archive) for item in (earlier, record))
    if difference.low > 0 and job.parent_version == version:
        # A new fraud pattern also lowers both AUCs. But it already does so in the job's first
        # round, in which members score their current rows with the promoted weights.
        first_version = job.start_version + 1
        first = archive.read_version(first_version)[0] if first_version < record.version else record
        assert isinstance(first, VersionCommitted)
        if estimate_member_auc(first.snapshot.pool_entries):
            old_versions = [first]
    if not (comparison := _compare_member_aucs(old_versions, new_versions)):
        return
    old, new, standard_error = comparison
    is_repeated = _is_measurement_repeated(record, earlier, reports, state, archive)
    if old - new > MAX_AUC_LOSS + (2 * standard_error if is_repeated else 0):
        yield (
            f"since version {version}, the AUC fell from {earlier.metrics.auc:.3f} to "
            f"{record.metrics.auc:.3f} on the held-out table, and from {old:.3f} to "
            f"{new:.3f} on the members' rows"
        )


def _is_measurement_repeated(
    record: VersionCommitted,
    earlier: VersionCommitted,
    reports: Mapping[str, DataReport],
    state: ReplicatedState,
    archive: Archive,
) -> bool:
    """Return whether members scored the same files with equivalent weights for both versions.

    The true AUCs on their rows are then equal, so the estimates differ by sampling error alone.
    """
    summary = archive.get_job(record.job_id)
    job, parent = archive.read_job(summary), archive.get_job(earlier.job_id)
    names = (state.roster[update.member_index].name for update in record.updates)
    return (
        summary.parent_version == earlier.version
        and all(
            name in reports
            and state.is_data_unchanged(name, reports[name].data_digest, earlier.job_id)
            for name in names
        )
        and archive.read_description(parent).feature_spec.features == job.feature_spec.features
        and has_equivalent_weights(job.plan, job.snapshot.weights, record.snapshot.weights)
    )


def _check_member_gain(
    record: VersionCommitted, job: JobStarted, archive: Archive
) -> Iterator[str]:
    """A column that leaks the table's labels raises the AUC on the table, but not at members."""
    if not (earlier := _find_weak_baseline(record, archive)):
        return
    assert record.promotion and record.promotion.auc_difference
    # A version's scores are its parent's, which in a short job has only a part of the gain.
    versions = _list_final_versions(record, archive)
    parents = [_measure_parent(item, job, archive) for item in versions]
    auc = float(np.mean([parent[0] if parent else earlier.metrics.auc for parent in parents]))
    gain = min(auc - earlier.metrics.auc, record.promotion.auc_difference.low)
    if gain <= MAX_UNCONFIRMED_GAIN:
        return
    if comparison := _compare_member_aucs(_list_final_versions(earlier, archive), versions):
        old, new, standard_error = comparison
        if new - old + 2 * standard_error < MIN_CONFIRMED_GAIN_SHARE * gain:
            yield (
                f"held-out table: since version {earlier.version}, the AUC rose from "
                f"{earlier.metrics.auc:.3f} to {auc:.3f} on it, but went from {old:.3f} to "
                f"{new:.3f} on the members' rows"
            )


def _find_better_baseline(record: VersionCommitted, archive: Archive) -> VersionCommitted | None:
    """Return the version that `record` would replace, if its recorded AUC is clearly higher."""
    earlier = _read_baseline(record, archive)
    return earlier if earlier and earlier.metrics.auc - record.metrics.auc > MAX_AUC_LOSS else None


def _find_weak_baseline(record: VersionCommitted, archive: Archive) -> VersionCommitted | None:
    """Return the version that `record` would replace, if it is far worse on the same rows."""
    difference = record.promotion and record.promotion.auc_difference
    is_weak = difference and difference.low > MAX_UNCONFIRMED_GAIN
    return _read_baseline(record, archive) if is_weak else None


def _read_baseline(record: VersionCommitted, archive: Archive) -> VersionCommitted | None:
    if not (
        record.promotion and record.promotion.is_promoted and record.promotion.baseline_version
    ):
        return None
    earlier = archive.read_version(record.promotion.baseline_version)[0]
    return earlier if isinstance(earlier, VersionCommitted) else None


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
    record: VersionCommitted, job: JobStarted, state: ReplicatedState, archive: Archive
) -> dict[str, tuple[float, float]]:
    """Return the earlier and current share of each large holder that has lost most of it."""
    if not state.promoted_version:
        return {}
    promoted_job, members = archive.find_job(state.promoted_version), state.list_active_members()
    updates = [*state.accepted.values(), *record.updates]
    start_version = max(job.plan.start_version, record.version - 2 * MAX_ABSENT_ROUND_COUNT)
    shares = compute_fraud_shares(updates, job.row_ceilings, start_version, record.version)
    holders = promoted_job.large_holders

    def has_waited_for(share: float) -> bool:
        """Much smaller members' absences do not use up the wait for a holder of `share`."""
        table_digests = {
            other.table_digests.get("holdout")
            for other in state.jobs[promoted_job.job_id :]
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
        and shares[members[name]] < DEPLETED_SHARE * share
        and not has_waited_for(share)
    }
