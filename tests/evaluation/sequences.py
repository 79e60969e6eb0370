"""Builds the rows and the sequences of evaluations that several test modules use."""

import msgspec
import numpy as np

from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec
from fedauc.evaluation.counts import count_rows
from fedauc.evaluation.disclosure import OpeningHistory, select_opened_counts
from fedauc.evaluation.figures import add_weighted_recalls, compute_figures
from fedauc.evaluation.layout import EvaluationSettings, create_layout
from fedauc.evaluation.refinement import MAX_REFINEMENT_COUNT, refine_layout
from fedauc.evaluation.result import EvaluationResult, MemberCounts
from testing.count_sums import create_rows, get_counts

MIN_ROWS, VALUES = 32, ("a", "b", "c", "d")
SPEC = FeatureSpec((CategoricalFeature("s", VALUES),))
METRICS = compute_metrics(*np.random.default_rng(0).normal([[2], [0]], size=(2, 5000)).astype("f4"))


def evaluate_rows(results, rows, values=(), weight_column=None):
    """Append the result and its `amount_row_counts` to `results`, and return the result."""
    settings = EvaluationSettings(
        version=1, segment_column="s", segment_values=tuple(values), weight_column=weight_column
    )
    history, layout = OpeningHistory(settings, SPEC), create_layout(settings, METRICS)
    for arguments in results:
        history.add_result(*arguments)
    listed = [value.lower() for value in values]
    indexes = np.array([listed.index(value) if value in listed else -1 for value in VALUES])
    update = count_rows(layout, rows._replace(segment_indexes=indexes[rows.segment_indexes]), None)
    sums, openings = get_counts(layout, update), history.list_openings({"m": update.row_counts})
    is_opened = select_opened_counts(layout, sums, MIN_ROWS, openings)
    figures = add_weighted_recalls(compute_figures(layout, sums.histograms), sums, is_opened)
    segments = sums.segments * is_opened.segments
    result = EvaluationResult(
        **msgspec.structs.asdict(figures),
        **{"job_id": len(results), "model_name": "", "version": 1, "created_at": 0, "margin": ""},
        settings=settings,
        member_count=1,
        segments={x: compute_figures(layout, segments[:, i]) for i, x in enumerate(values)},
        drift=None,
        members=[MemberCounts("m", "counted", update.row_counts)],
    )
    results.append((result, (sums.amount_row_counts[0] * is_opened.amounts[0, :, 0]).tolist()))
    return result


def create_fraud_rows(generator, segment_indexes):
    """The first 100 rows are legitimate."""
    labels = np.arange(100 + len(segment_indexes)) >= 100
    rows = create_rows(labels, generator.normal(2 * labels))
    return rows._replace(segment_indexes=np.concatenate([np.zeros(100, int), segment_indexes]))


def create_first_layout(generator, segment_count=0):
    values = tuple(map(str, range(segment_count)))
    settings = EvaluationSettings(version=1, segment_column="s", segment_values=values)
    classes = generator.normal(2, size=1000), generator.normal(size=20_000)
    return create_layout(settings, compute_metrics(*(item.astype("f4") for item in classes)))


def draw_clustered_rows(generator):
    """Fraud rows are the highest of each cluster, so counting them as ties errs the most."""
    cluster_count, row_count = (int(10 ** generator.uniform(*r)) for r in [(0, 3.5), (2, 5)])
    labels = np.arange(row_count) < max(32, row_count * 10 ** generator.uniform(-3, -0.3))
    centers = generator.normal(size=cluster_count) * 10 ** generator.uniform(-3, 3)
    centers[0] *= generator.integers(2)
    shares = generator.dirichlet(np.full(cluster_count, 10 ** generator.uniform(-1, 2)))
    width = generator.choice([0, 10 ** generator.uniform(-8, -1)], p=[0.1, 0.9])
    offsets = width * generator.normal(3 * labels)
    return create_rows(labels, generator.choice(centers, row_count, p=shares) + offsets)


def count_until_refined(layout, rows):
    """Return the last layout, its counts, and the number of refinements."""
    sums = get_counts(layout, count_rows(layout, rows, None))
    for refinement_count in range(MAX_REFINEMENT_COUNT):
        if (refined := refine_layout(layout, sums)) is None:
            return layout, sums, refinement_count
        layout, sums = refined, get_counts(refined, count_rows(refined, rows, None))
    return layout, sums, MAX_REFINEMENT_COUNT
