"""Scores a job's report rows with the promoted model, and checks the table against that model."""

from collections.abc import Callable
from dataclasses import replace
from itertools import compress
from typing import NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

from fedauc.algorithms.comparison import ClassScores, ClusterIds
from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.thresholds import has_alert_threshold
from fedauc.client.jobs.holdout_checks import (
    is_comparison_possible,
    list_column_findings,
    list_score_findings,
)
from fedauc.client.model_file import ModelFileError, TrainedModel
from fedauc.client.scoring.scorer import Scorer
from fedauc.data.encoding.rows import Holdout
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSpec, normalize_column_name
from fedauc.data.holdout.parts import SplitHoldout
from fedauc.data.read_ahead import submit_ahead
from fedauc.data.splitting.row_hashes import Mask, compute_group_ids
from fedauc.data.threads import create_array_executor
from fedauc.errors import FedaucError, escape_text
from fedauc.protocol.data_report import DataFinding
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import Baseline, ChainBaseline
from fedauc.rounds.state.records import compute_digest
from fedauc.training.holdout.chunks import MAX_CHUNK_BYTES, Indexes
from fedauc.training.holdout.parts import compute_report_mask
from fedauc.trees.used_columns import list_used_columns

BLOCK_ROW_COUNT = 1 << 14
# Over all threads. The rules' loop and the network's products release the GIL.
MAX_INPUT_BYTES, MAX_THREAD_COUNT = 1 << 28, 4


class ScoredBaseline(NamedTuple):
    baseline: Baseline
    chunks: dict[bytes, bytes]  # By digest.
    findings: list[DataFinding]


def score_baseline(spec: JobSpec, model: TrainedModel, holdout: SplitHoldout) -> ScoredBaseline:
    """`holdout` must have been read with `model` as the promoted one."""
    findings: list[DataFinding] = []
    error = holdout.baseline_error
    is_report = compute_report_mask(holdout, spec.reference_fraction, bool(spec.reference))
    group_ids = _list_report_groups(holdout, is_report)
    try:
        findings += list_column_findings(model, holdout, spec.features.ignore)
        holdout = _include_trained_rows(model, holdout, is_report)
        scores = _score_report_rows(spec, model, holdout, is_report)
        findings += list_score_findings(model, holdout, scores)
    except DataError as data_error:
        error = data_error.anonymous_summary  # The log must not hold a cell of the table.
    except FedaucError as scoring_error:
        error = str(scoring_error)
    if error:
        return ScoredBaseline(Baseline(model.version, error=escape_text(error)), {}, findings)
    data = np.concatenate(scores).tobytes()
    if group_ids is not None:
        data += np.unique(group_ids, return_inverse=True)[1].astype(np.uint32).tobytes()
    digests, chunks = _create_chunks(data)
    thresholds = model.metrics.thresholds if model.metrics else []
    baseline = Baseline(
        model.version,
        digests,
        has_alert_threshold=has_alert_threshold(thresholds),
        caveat=holdout.baseline_caveat,
        has_groups=group_ids is not None,
    )
    return ScoredBaseline(baseline, chunks, findings)


def score_chain_baseline(
    spec: JobSpec, model: TrainedModel, holdout: SplitHoldout
) -> tuple[ChainBaseline, dict[bytes, bytes]] | None:
    """Return None if the table no longer has the columns of `model`, which ends its chain."""
    if not set(model.feature_spec.column_names) <= set(holdout.batches[0].cells.column_names):
        return None
    is_report = compute_report_mask(holdout, spec.reference_fraction, bool(spec.reference))
    try:
        scores = _score_report_rows(spec, model, replace(holdout, is_compared=None), is_report)
    except FedaucError:  # The promoted model has the same error, or a column has another type.
        return None
    digests, chunks = _create_chunks(np.concatenate(scores).tobytes())
    return ChainBaseline(model.version, digests), chunks


def _create_chunks(data: bytes) -> tuple[list[bytes], dict[bytes, bytes]]:
    """Return the digests in their order, and the chunks by digest."""
    chunks = [
        data[start : start + MAX_CHUNK_BYTES] for start in range(0, len(data), MAX_CHUNK_BYTES)
    ]
    digests = list(map(compute_digest, chunks))
    return digests, dict(zip(digests, chunks, strict=True))


def _include_trained_rows(
    model: TrainedModel, holdout: SplitHoldout, is_report: Mask
) -> SplitHoldout:
    """If too few report rows are new to `model`, add trained ones. That can only favor `model`.

    Its trained fraud rows favor it most, so they are added only if the legitimate ones do not help.
    """
    is_compared = is_report if holdout.is_compared is None else holdout.is_compared & is_report
    trained_count = int((is_report & ~is_compared).sum())
    if not trained_count or is_comparison_possible(model, holdout, is_report, is_compared):
        return holdout
    caveat = (
        f"may have trained on {trained_count:,} of the {is_report.sum():,} report rows, and the "
        "others are too few for a comparison"
    )
    is_compared = is_compared | (is_report & ~holdout.labels)
    if not is_comparison_possible(model, holdout, is_report, is_compared):
        is_compared = is_report
    return replace(holdout, is_compared=is_compared, baseline_caveat=caveat)


def _list_report_groups(holdout: SplitHoldout, is_report: Mask) -> ClusterIds | None:
    assert holdout.spec.split is not None
    if (ids := compute_group_ids(holdout.row_hashes, holdout.spec.split.rules[0])) is None:
        return None
    return np.concatenate([ids[is_report & mask] for mask in (holdout.labels, ~holdout.labels)])


def _score_report_rows(
    spec: JobSpec, model: TrainedModel, holdout: SplitHoldout, is_report: Mask
) -> ClassScores:
    """A row on which `model` may have trained gets NaN."""
    if normalize_column_name(model.label) != normalize_column_name(spec.label):
        raise ModelFileError(f"it predicts the label {model.label!r}, not {spec.label!r}")
    module = model.model_settings.module
    # Only a module that the operator names in this job is imported on the operator's machine.
    if module not in (None, spec.model.module):
        raise ModelFileError(f"it runs the Python code {module!r}, which this job does not name")
    scorer = Scorer(model, [module] if module else [])
    indexes, labels = np.flatnonzero(is_report), holdout.labels[is_report]
    encode_rows = _create_row_encoder(model, holdout)
    blocks = np.split(indexes, range(BLOCK_ROW_COUNT, len(indexes), BLOCK_ROW_COUNT))
    block_bytes = 4 * BLOCK_ROW_COUNT * model.feature_spec.input_width
    thread_count = int(np.clip(MAX_INPUT_BYTES // block_bytes, 1, MAX_THREAD_COUNT))
    thread_count = 1 if module else thread_count  # A module may not be thread-safe.
    with (
        threadpool_limits(1, "blas"),  # Idle BLAS threads would spin while rows are encoded.
        create_array_executor(thread_count) as executor,
    ):
        # The encoder's calls are short, so more threads would only exchange the GIL.
        tasks = submit_ahead(
            executor, scorer.compute_scores, map(encode_rows, blocks), thread_count
        )
        parts = [task.result() for _, task in tasks]
    scores = np.concatenate(parts, dtype=np.float32)
    if not np.isfinite(scores).all():
        raise ModelFileError("it gives a row a score that is not finite")
    if holdout.is_compared is not None:
        scores[~holdout.is_compared[is_report]] = np.nan
    return scores[labels], scores[~labels]


def _create_row_encoder(model: TrainedModel, holdout: Holdout) -> Callable[[Indexes], FloatArray]:
    """The inputs of the columns that the model does not use stay 0."""
    spec = model.feature_spec
    names = list_used_columns(model.model_settings, spec, model.weights, model.decode_rules())
    names = names or spec.column_names
    is_used = [feature.column in names for feature in spec.features]
    used_spec = FeatureSpec(tuple(compress(spec.features, is_used)))
    is_used_input = np.repeat(is_used, [feature.width for feature in spec.features])
    batches = [batch.select_columns(names) for batch in holdout.batches]
    table = replace(holdout, spec=used_spec, batches=batches)

    def encode_rows(indexes: Indexes) -> FloatArray:
        inputs = np.zeros((spec.input_width, len(indexes)), np.float32)
        inputs[is_used_input] = table.encode_rows(indexes).T
        return inputs.T

    return encode_rows
