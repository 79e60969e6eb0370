"""A round's sum with the cluster's groups, rounding, weights and noise, but without key streams."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.linalg import blas

from fedauc.masking import opening
from fedauc.masking.plan import MIN_GROUP_ROWS, Integers, SumPlan
from fedauc.masking.quantization import Vectors, quantize_gradient
from fedauc.masking.streams import HISTOGRAM_BYTES
from fedauc.training.engine import TrainingEngine
from fedauc.training.interface import OpenedSum, Snapshot, Trainer
from fedauc.training.payload import PayloadView
from fedauc.training.summaries import Summary, add_group_scores, combine_summaries
from fedauc.training.trainer import ProposedStep


class SumTrace(NamedTuple):
    """The values of a round that only some of the replicas learn."""

    vectors: Vectors
    gradient_norms: tuple[float, float]
    plan: SumPlan
    levels: NDArray[np.uint8]
    products: Integers  # [update_count, 2, vector_count], without noise.
    opened: OpenedSum
    step: ProposedStep


def sum_updates(
    trainer: Trainer,
    snapshot: Snapshot,
    updates: Mapping[int, PayloadView],
    generator: np.random.Generator,
    min_sum_rows: int,
    has_screener: bool = True,
) -> SumTrace:
    """Run a round up to `Trainer.create_snapshot`. `updates` is by ascending member index."""
    problem = trainer.create_problem()
    prepared = trainer.prepare_round(problem, generator)
    vectors, norms = prepared.vectors, snapshot.gradient_norms
    summaries = {index: summarize_update(update) for index, update in updates.items()}
    combined = combine_summaries(summaries)
    planned = trainer.plan_sum(prepared, combined, combined.member_indexes, has_screener, generator)
    plan, request = planned.plan, planned.screening_request

    matrix, is_present = vectors.get_matrix().astype(np.float32), plan.batch_sizes > 0
    terms, views = np.argwhere(is_present).tolist(), list(updates.values())
    values = np.empty((len(terms), matrix.shape[1]), np.float32)
    histograms = np.zeros((plan.score_group_count, HISTOGRAM_BYTES), np.uint8)
    seeds = generator.integers(2**32, size=len(terms)).tolist()
    for row, (position, class_index), seed in zip(values, terms, seeds, strict=True):
        view = views[position]
        gradient, batch_size = view.get_gradient(class_index), view.batch_sizes[class_index]
        row[:] = quantize_gradient(gradient, batch_size, norms[class_index], seed)
        if (group_index := plan.score_group_indexes[position, class_index]) >= 0:
            histograms[group_index] += opening.compute_histogram(view.score_codes[class_index])
    products = np.zeros((*is_present.shape, len(matrix)), np.int64)
    products[is_present] = values @ matrix.T

    units = opening.compute_product_units(vectors, norms)
    means = opening.compute_mean_products(plan, plan.sum_groups(products), units)
    multipliers, reply = TrainingEngine().screen_products(request, means)
    levels = plan.compute_levels(multipliers, min_sum_rows)
    weights = plan.compute_weights(levels)
    noise = generator.random((2, matrix.shape[1]), np.float32) - 0.5
    sums = noise * weights.max(axis=0, initial=0).astype(np.float32)[:, None]
    for row, (position, class_index) in zip(values, terms, strict=True):
        blas.saxpy(row, sums[class_index], a=weights[position, class_index])
    aggregate = opening.compute_aggregate(sums, plan, weights, norms)
    if np.abs(sums).max() >= 2**31:
        aggregate = opening.create_empty_aggregate(aggregate, norms)
    scores = add_group_scores(summaries, plan, histograms, generator)
    opened = OpenedSum(aggregate, scores, reply)
    step = trainer.apply_step(planned, trainer.prepare_step(problem), opened)
    return SumTrace(vectors, norms, plan, levels, products, opened, step)


def summarize_update(update: PayloadView) -> Summary:
    positive, negative = update.score_codes
    unmasked = [
        codes.tobytes()
        for codes, batch_size in zip(update.score_codes, update.batch_sizes, strict=True)
        if batch_size >= MIN_GROUP_ROWS
    ]
    score_counts = len(positive), len(negative)
    return Summary(update.row_counts, update.batch_sizes, score_counts, b"", b"".join(unmasked))
