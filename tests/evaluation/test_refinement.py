import numpy as np
import pytest
from sklearn.metrics import roc_auc_score

from fedauc.evaluation.figures import compute_figures
from fedauc.evaluation.layout import MAX_SEGMENT_COUNT
from fedauc.evaluation.refinement import MAX_AUC_ERROR
from fedauc.protocol.member_messages import MAX_UPDATE_BYTES
from testing.count_sums import create_rows
from tests.evaluation.sequences import count_until_refined, create_first_layout, draw_clustered_rows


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
