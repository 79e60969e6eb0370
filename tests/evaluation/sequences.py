"""Builds the rows and the sequences of evaluations that several test modules use."""

import msgspec
import numpy as np

from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec
from fedauc.evaluation.counts import ScoredRows
from fedauc.evaluation.disclosure import OpeningHistory, select_opened_counts
from fedauc.evaluation.figures import add_weighted_recalls, compute_figures
from fedauc.evaluation.layout import EvaluationSettings, create_layout
from fedauc.evaluation.refinement import refine_layout
from fedauc.evaluation.result import EvaluationResult, MemberCounts
from fedauc.evaluation.sketches import screen_histograms
from fedauc.training.member.evaluation import count_rows
from testing.count_sums import METRICS, create_rows, get_counts

MIN_ROWS, VALUES = 32, ("a", "b", "c", "d")
SPEC = FeatureSpec((CategoricalFeature("s", VALUES),))


def evaluate_rows(results, rows, values=(), weight_column=None, column="s"):
    """Append the fields of the record to `results`. Return the result, or None if it is refused."""
    settings = EvaluationSettings(
        version=1, segment_column=column, segment_values=tuple(values), weight_column=weight_column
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
    (segments := sums.segments)[:] *= is_opened.segments
    is_withheld, sketches = screen_histograms(layout, layout, sums, history.sketches, MIN_ROWS)
    if is_withheld[:, 0].any():
        return None
    segments[is_withheld[:, 1:]] = 0
    result = EvaluationResult(
        **msgspec.structs.asdict(figures),
        **{"job_id": len(results), "model_name": "", "version": 1, "created_at": 0, "margin": ""},
        settings=settings,
        member_count=1,
        segments={x: compute_figures(layout, segments[:, i]) for i, x in enumerate(values)},
        drift=None,
        members=[MemberCounts("m", "counted", update.row_counts)],
    )
    amount_row_counts = (sums.amount_row_counts[0] * is_opened.amounts[0, :, 0]).tolist()
    results.append((result, amount_row_counts, sketches))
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


def draw_clustered_segments(generator, segment_count):
    """The segments have one distribution, or each has its own."""
    if generator.integers(2):
        rows = draw_clustered_rows(generator)
        return rows._replace(segment_indexes=generator.integers(segment_count, size=len(rows[0])))
    parts = [draw_clustered_rows(generator) for _ in range(segment_count)]
    indexes = np.arange(segment_count).repeat([len(part.labels) for part in parts])
    return ScoredRows(*map(np.concatenate, zip(*parts, strict=True)))._replace(
        segment_indexes=indexes
    )


def count_until_refined(layout, rows):
    """Return the last layout, its counts, and the number of refinements."""
    first_layout, refinement_count = layout, 0
    while True:
        sums = get_counts(layout, count_rows(layout, rows, None))
        if (refined := refine_layout(layout, sums, first_layout, refinement_count + 1)) is None:
            return layout, sums, refinement_count
        layout, refinement_count = refined, refinement_count + 1
