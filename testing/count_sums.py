"""An evaluation's plan, screening and sum on unmasked counts, and false counts to try on them."""

from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.evaluation.counts import ScoredRows
from fedauc.evaluation.layout import CountVectors, Layout
from fedauc.evaluation.validity import (
    CountScreening,
    RowCeilings,
    create_vectors,
    plan_counts,
    screen_counts,
)
from fedauc.masking.summaries import Summaries
from fedauc.training.member.evaluation import CountUpdate

METRICS = compute_metrics(*np.random.default_rng(0).normal([[2], [0]], size=(2, 5000)).astype("f4"))


class CountResult(NamedTuple):
    sums: CountVectors
    row_counts: NDArray[np.int64]  # Of each member in the sum.
    screening: CountScreening


def create_rows(labels: NDArray[np.bool_], scores: NDArray[np.floating]) -> ScoredRows:
    return ScoredRows(labels, scores.astype("f4"), np.full(len(labels), -1), np.ones(len(labels)))


def get_counts(layout: Layout, update: CountUpdate) -> CountVectors:
    """Changing the result changes `update`."""
    return CountVectors(layout, update.gradients.view(np.int32))


def sum_counts(
    layout: Layout,
    updates: list[CountUpdate],
    row_ceilings: RowCeilings,
    generator: np.random.Generator,
    has_screener: bool = True,
    metrics: Metrics = METRICS,
) -> CountResult:
    indexes, row_counts = np.arange(len(updates)), np.array([item.row_counts for item in updates])
    summaries = Summaries(indexes, row_counts, row_counts, row_counts, np.empty(0, np.int16))
    plan, request, counted = plan_counts(
        row_ceilings, 32, summaries, indexes, has_screener, generator
    )
    values = np.array([get_counts(layout, update).values for update in updates], np.int64)
    products = values @ create_vectors(layout, metrics, generator).get_matrix().T.astype(np.float64)
    groups = np.pad(plan.sum_groups(products.astype(np.int64)), ((0, 1), (0, 0)))
    totals = plan.compute_group_totals(plan.base_weights).clip(1)
    multipliers, reply = screen_counts(request, groups[plan.group_indexes] / totals[..., None])
    levels = plan.compute_levels(multipliers, 32)
    assert plan.find_disclosure(levels, 32) is None
    weights = plan.compute_weights(levels)
    sums = CountVectors(layout, np.einsum("mc,mcv->cv", weights, values))
    screening = msgspec.msgpack.decode(reply, type=CountScreening)
    return CountResult(sums, counted * (weights > 0), screening)
