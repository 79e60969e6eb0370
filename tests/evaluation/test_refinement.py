import numpy as np
import pytest
from sklearn.metrics import roc_auc_score

from fedauc.evaluation.figures import compute_figures
from fedauc.evaluation.layout import MAX_SEGMENT_COUNT
from fedauc.evaluation.refinement import MAX_AUC_ERROR, MAX_CELL_COUNT
from fedauc.evaluation.validity import create_vectors
from fedauc.protocol.member_messages import MAX_UPDATE_BYTES
from fedauc.protocol.operator_messages import MAX_CONTROL_MESSAGE_BYTES
from testing.count_sums import METRICS, create_rows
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


@pytest.mark.parametrize("seed", range(1000, 1015))
def test_auc_with_the_most_segments_has_the_usual_error(seed):
    generator = np.random.default_rng(seed)
    layout = create_first_layout(generator, MAX_SEGMENT_COUNT)
    layout, sums, _ = count_until_refined(layout, draw_clustered_rows(generator))
    assert compute_figures(layout, sums.histograms).max_auc_error <= MAX_AUC_ERROR


def test_segments_with_different_narrow_ranges_have_the_usual_error():
    generator, labels = np.random.default_rng(0), np.arange(100_000) < 30_000
    segments = generator.integers(MAX_SEGMENT_COUNT, size=len(labels))
    rows = create_rows(labels, segments / 32 + 2e-4 * generator.normal(labels))
    rows = rows._replace(segment_indexes=segments)
    layout, sums, _ = count_until_refined(create_first_layout(generator, MAX_SEGMENT_COUNT), rows)
    for index, own_layout in enumerate(layout.segment_layouts):
        figures = compute_figures(own_layout, sums.segments[:, index])
        expected = roc_auc_score(*rows.take_rows(segments == index)[:2])
        assert abs(figures.auc - expected) - 1e-12 <= figures.max_auc_error <= MAX_AUC_ERROR
        is_alert = rows.scores[segments == index, None] > [x.score for x in figures.thresholds]
        assert [x.alert_rate for x in figures.thresholds] == is_alert.mean(axis=0).tolist()


def test_screening_vectors_of_the_most_cells_fit_in_a_message():
    generator = np.random.default_rng(0)
    layout = create_first_layout(generator)
    vector_count = len(create_vectors(layout, METRICS, generator).get_matrix())
    assert vector_count * MAX_CELL_COUNT < 0.98 * MAX_CONTROL_MESSAGE_BYTES
