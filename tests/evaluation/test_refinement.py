import numpy as np
import pytest
from sklearn.metrics import roc_auc_score

from fedauc.algorithms.metrics import compute_metrics
from fedauc.evaluation.counts import count_rows
from fedauc.evaluation.figures import compute_figures
from fedauc.evaluation.layout import MAX_SEGMENT_COUNT, EvaluationSettings, create_layout
from fedauc.evaluation.refinement import MAX_AUC_ERROR, MAX_REFINEMENT_COUNT, refine_layout
from fedauc.protocol.member_messages import MAX_UPDATE_BYTES
from testing.count_sums import create_rows, get_counts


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


@pytest.mark.parametrize("seed", range(100))
def test_auc_of_clustered_scores_is_that_of_the_pooled_rows(seed):
    generator = np.random.default_rng(seed)
    first_layout, rows = create_first_layout(generator), draw_clustered_rows(generator)
    layout, sums, _ = count_until_refined(first_layout, rows)
    figures = compute_figures(layout, sums.histograms)
    error = abs(figures.auc - roc_auc_score(rows.labels, rows.scores))
    assert error - 1e-12 <= figures.max_auc_error <= MAX_AUC_ERROR
    for item in figures.thresholds:
        assert item.alert_rate == np.mean(rows.scores > np.float32(item.score))


@pytest.mark.parametrize("seed", range(5))
def test_scores_like_the_held_out_ones_need_no_refinement(seed):
    generator, labels = np.random.default_rng(seed), np.arange(100_000) < 1000
    rows = create_rows(labels, generator.normal(2 * labels))
    assert count_until_refined(create_first_layout(generator), rows)[2] == 0


def test_one_segment_of_nearly_equal_scores_is_refined_within_the_size_of_an_update():
    generator, labels = np.random.default_rng(0), np.arange(100_000) < 10_000
    segments = generator.integers(MAX_SEGMENT_COUNT, size=len(labels))
    scores = generator.normal(2 * labels) * np.where(segments == 0, 1e-30, 1)
    rows = create_rows(labels, scores)._replace(segment_indexes=segments)
    layout, sums, _ = count_until_refined(create_first_layout(generator, MAX_SEGMENT_COUNT), rows)
    expected = roc_auc_score(labels[segments == 0], rows.scores[segments == 0])
    assert compute_figures(layout, sums.segments[:, 0]).auc == pytest.approx(expected, abs=2e-4)
    assert sums.values.nbytes < 0.8 * MAX_UPDATE_BYTES
