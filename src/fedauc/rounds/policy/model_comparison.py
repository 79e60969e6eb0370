"""Compares a job's last version with the promoted one on the report rows. See promotion.py."""

import math
from collections.abc import Iterator, Mapping

import msgspec
import numpy as np

from fedauc.algorithms.comparison import ClassScores, Estimate, compare_auc, estimate_auc
from fedauc.algorithms.thresholds import compute_recall, is_recall_lost, list_compared_rates
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec
from fedauc.protocol.operator_messages import Promotion
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import FIRST_NATIVE_FORMAT_VERSION, JobStarted
from fedauc.training.contract.interface import Snapshot
from fedauc.training.holdout.evaluator import collect_report_scores
from fedauc.training.holdout.optional_columns import OptionalColumnEffects

# The interval covers the sampling of rows. This covers the difference between two clean training
# runs, which does not shrink with more rows (journal/decisions/promotion.md).
AUC_TOLERANCE = 0.002
MAX_AUC_LOSS = 0.01  # However wide the interval of a small table is.
SCORE_TOLERANCE = 1e-4  # The rounding of the same weights under two feature specs.
SAMPLED_CHUNK_COUNT = 24  # On which the effect of the optional columns is measured.
# The kinds of the findings of `client/jobs/recent_values.py`.
RECENT_COLUMN, RECENT_VALUE, NEW_CATEGORY = "recent_column", "recent_value", "new_category"
# The kinds of `Promotion.column_faults`, for the four lists of `OptionalColumnEffects`.
OPTIONAL_COLUMN, SHIFTING_VALUE = "optional_column", "shifting_value"
SHIFTING_COLUMN, UNMEASURED_COLUMN = "shifting_column", "unmeasured_column"


def list_promotion_chunks(job: JobStarted) -> list[bytes]:
    """Return the digests of the chunks that `decide_promotion` reads."""
    return (job.baseline.list_chunk_digests() if job.baseline else []) + _sample_chunks(job)


def _sample_chunks(job: JobStarted) -> list[bytes]:
    step = math.ceil(len(job.chunk_digests) / SAMPLED_CHUNK_COUNT)
    is_recent = any(item.kind == RECENT_COLUMN or item.value_hashes for item in job.table_findings)
    return job.chunk_digests[::step] if job.feature_spec.optional_columns or is_recent else []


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
    if not sample:
        return promotion
    effects = OptionalColumnEffects(
        job.model_settings,
        spec,
        snapshot.weights,
        sample,
        snapshot.ensemble,
        [item.column for item in job.table_findings if item.kind == RECENT_COLUMN],
        {item.column: item.value_hashes for item in job.table_findings if item.value_hashes},
    )
    # Without days, a new category may be rare in live rows, and a higher rate its true risk.
    dated = [item.column for item in job.table_findings if item.kind == RECENT_VALUE]
    shifts = effects.measure_value_shifts()
    faults = {
        OPTIONAL_COLUMN: effects.list_needed_columns(),
        SHIFTING_COLUMN: effects.list_shifting_columns(),
        SHIFTING_VALUE: [
            key for key, shift in shifts.items() if shift < 0 or (shift and key in dated)
        ],
        UNMEASURED_COLUMN: effects.list_unmeasured_columns(),
    }
    unneeded = [column for column in spec.optional_columns if column not in faults[OPTIONAL_COLUMN]]
    return msgspec.structs.replace(
        promotion,
        column_faults=[(kind, column, 0) for kind, columns in faults.items() for column in columns],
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
    fields = baseline.version, baseline_auc, difference
    promotion = Promotion(is_promoted, reason, *fields, is_worse=not is_promoted)
    if not is_promoted or job.spec.warm_start_version != baseline.version:
        return promotion
    if (chain_baseline := baseline.chain_baseline) is None:
        return _keep_chain_baseline(promotion, baseline.version, difference)
    data = b"".join(chunks[digest] for digest in chain_baseline.chunk_digests)
    positive, negative = np.split(np.frombuffer(data, np.float32)[is_compared], [len(positive)])
    difference = compare_auc((positive, negative), scores, group_ids)
    if loss := next(_list_chain_losses((positive, negative), scores, difference), ""):
        reason = f"over the warm starts since version {chain_baseline.version}, {loss}"
        return Promotion(False, f"{reason}; {promotion.reason}", *fields, is_worse=True)
    return _keep_chain_baseline(promotion, chain_baseline.version, difference)


def _keep_chain_baseline(promotion: Promotion, version: int, difference: Estimate) -> Promotion:
    """Only a clear gain replaces it. Gains by chance would let it follow a slow decline."""
    if difference.low > 0:
        return promotion
    return msgspec.structs.replace(promotion, chain_baseline_version=version)


def _list_chain_losses(
    chain_baseline: ClassScores, scores: ClassScores, difference: Estimate
) -> Iterator[str]:
    """Distant versions differ more by chance, so even `MAX_AUC_LOSS` must be significant."""
    if difference.value < -MAX_AUC_LOSS and difference.high < 0:
        yield f"the AUC falls by {-difference.value:.4f}"
    yield from _compare_recalls(chain_baseline, scores)


def _compare_recalls(baseline: ClassScores, scores: ClassScores) -> Iterator[str]:
    """The highest scores raise the alerts, but have almost no weight in the AUC."""
    for rate in list_compared_rates(len(scores[1])):
        earlier = compute_recall(*baseline, count := int(rate * len(scores[1])))
        # The new model's threshold gets two standard errors of the two counts' difference.
        bound = compute_recall(*scores, count + int(2 * math.sqrt(2 * count)))
        if is_recall_lost(earlier, bound, len(scores[0])):
            yield (
                f"the recall at {100 * rate:g}% false positives falls from {earlier:.3f} to "
                f"{compute_recall(*scores, count):.3f}"
            )


def is_difference_acceptable(difference: Estimate) -> bool:
    return difference.value >= -(AUC_TOLERANCE if difference.high < 0 else MAX_AUC_LOSS)


def has_same_interface(job: JobStarted, reader: RecordReader) -> bool:
    """Equal scores are still a new model if it needs fewer columns, hides others, or is newer."""
    if job.baseline is None or job.baseline.error:
        return False
    earlier = reader.read_description(reader.find_job(job.baseline.version))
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
