"""Scores a job's report rows with the promoted model, and checks the table against that model."""

from collections.abc import Sequence
from dataclasses import replace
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
from fedauc.client.jobs.report_inputs import ReportInputs
from fedauc.client.model_file import ModelFileError, TrainedModel
from fedauc.client.scoring.scorer import Scorer
from fedauc.data.errors import DataError
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.holdout.parts import SplitHoldout
from fedauc.data.splitting.row_hashes import Mask, compute_group_ids
from fedauc.data.threads import map_on_threads
from fedauc.errors import FedaucError, escape_text
from fedauc.protocol.data_report import DataFinding
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import Baseline, ChainBaseline
from fedauc.rounds.state.records import compute_digest
from fedauc.training.holdout.chunks import MAX_CHUNK_BYTES
from fedauc.training.holdout.parts import compute_report_mask

BLOCK_ROW_COUNT = 1 << 14
# Over all threads. The rules' loop and the network's products release the GIL.
MAX_INPUT_BYTES, MAX_THREAD_COUNT = 1 << 28, 8


class ScoredBaseline(NamedTuple):
    baseline: Baseline
    chunks: dict[bytes, bytes]  # By digest.
    findings: list[DataFinding]


def score_baseline(
    spec: JobSpec, model: TrainedModel, holdout: SplitHoldout, report_chunks: Sequence[bytes] = ()
) -> ScoredBaseline:
    """`holdout` must have been read with `model` as the promoted one.

    `report_chunks` only save time: see `ReportInputs`.
    """
    findings: list[DataFinding] = []
    error = holdout.baseline_error
    is_report = compute_report_mask(holdout, spec.reference_fraction, bool(spec.reference))
    group_ids = _list_report_groups(holdout, is_report)
    try:
        findings += list_column_findings(model, holdout, spec.features.ignore)
        holdout = _include_trained_rows(model, holdout, is_report)
        scores = _score_report_rows(spec, model, holdout, is_report, report_chunks)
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
    spec: JobSpec, model: TrainedModel, holdout: SplitHoldout, report_chunks: Sequence[bytes] = ()
) -> tuple[ChainBaseline, dict[bytes, bytes]] | None:
    """Return None if the table no longer has the columns of `model`, which ends its chain."""
    if not set(model.feature_spec.column_names) <= set(holdout.batches[0].cells.column_names):
        return None
    is_report = compute_report_mask(holdout, spec.reference_fraction, bool(spec.reference))
    try:
        holdout = replace(holdout, is_compared=None)
        scores = _score_report_rows(spec, model, holdout, is_report, report_chunks)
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
    ids = compute_group_ids(holdout.row_hashes, holdout.labels, holdout.spec.split.rules[0])
    if ids is None:
        return None
    return np.concatenate([ids[is_report & mask] for mask in (holdout.labels, ~holdout.labels)])


def _score_report_rows(
    spec: JobSpec,
    model: TrainedModel,
    holdout: SplitHoldout,
    is_report: Mask,
    chunks: Sequence[bytes],
) -> ClassScores:
    """A row on which `model` may have trained gets NaN."""
    if normalize_column_name(model.label) != normalize_column_name(spec.label):
        raise ModelFileError(f"it predicts the label {model.label!r}, not {spec.label!r}")
    module = model.model_settings.module
    # Only a module that the operator names in this job is imported on the operator's machine.
    if module not in (None, spec.model.module):
        raise ModelFileError(f"it runs the Python code {module!r}, which this job does not name")
    scorer = Scorer(model, [module] if module else [])
    if model.ensemble:  # Loading the compiled loops holds the GIL, so it would stall the threads.
        scorer.compute_scores(np.empty((0, model.feature_spec.input_width), np.float32))
    inputs, labels = ReportInputs(model, holdout, is_report, chunks), holdout.labels[is_report]
    starts = range(0, len(labels), BLOCK_ROW_COUNT)
    blocks = (slice(start, start + BLOCK_ROW_COUNT) for start in starts)
    encoded_blocks = ((block, inputs.encode_block(block)) for block in blocks)

    def score_block(item: tuple[slice, FloatArray]) -> FloatArray:
        return scorer.compute_scores(inputs.complete_block(*item))

    block_bytes = 4 * BLOCK_ROW_COUNT * model.feature_spec.input_width
    thread_count = int(np.clip(MAX_INPUT_BYTES // block_bytes, 1, MAX_THREAD_COUNT))
    thread_count = 1 if module else thread_count  # A module may not be thread-safe.
    with threadpool_limits(1, "blas"):  # Idle BLAS threads would spin while rows are encoded.
        parts = [part for _, part in map_on_threads(score_block, encoded_blocks, thread_count)]
    scores = np.concatenate(parts, dtype=np.float32)
    if not np.isfinite(scores).all():
        raise ModelFileError("it gives a row a score that is not finite")
    if holdout.is_compared is not None:
        scores[~holdout.is_compared[is_report]] = np.nan
    return scores[labels], scores[~labels]
