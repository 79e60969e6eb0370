import numpy as np
import pytest
from sklearn.metrics import recall_score, roc_auc_score

from fedauc.algorithms.metrics import compute_metrics
from fedauc.evaluation.counts import ScoredRows
from fedauc.evaluation.disclosure import select_opened_counts
from fedauc.evaluation.figures import add_weighted_recalls, compute_figures, describe_excess
from fedauc.evaluation.layout import EvaluationSettings, create_layout
from fedauc.evaluation.result import MemberCounts
from fedauc.evaluation.validity import MAX_TOTAL_ROWS, complete_ceilings, create_vectors
from fedauc.masking.streams import MAX_NOISE
from fedauc.training.member.evaluation import count_row_parts, count_rows
from testing.count_sums import METRICS, create_rows, get_counts, sum_counts

SEGMENTS = "a", "b", "c", "d"
DISTRIBUTIONS = {
    "normal": lambda generator, labels: generator.normal(2 * labels),
    "heavy tails": lambda generator, labels: 3 * labels + generator.standard_t(3, len(labels)),
    "outliers": lambda generator, labels: 3 * labels + generator.standard_cauchy(len(labels)),
    "ties": lambda generator, labels: generator.normal(2 * labels).round(1),
    "constant": lambda generator, labels: np.zeros(len(labels)),
}


def create_test_layout(generator, draw_scores=DISTRIBUTIONS["normal"]):
    labels = np.arange(21_000) < 1000
    scores = draw_scores(generator, labels).astype(np.float32)
    settings = EvaluationSettings(
        version=1, segment_column="s", segment_values=SEGMENTS, weight_column="amount"
    )
    return create_layout(settings, compute_metrics(scores[labels], scores[~labels]))


def draw_members(generator, draw_scores=DISTRIBUTIONS["normal"], member_count=40):
    members = []
    for size in (40_000 / np.arange(1, member_count + 1) ** 2).astype(int):
        labels = generator.random(size) < generator.uniform(0, 0.1)
        members.append(
            ScoredRows(
                labels,
                draw_scores(generator, labels).astype(np.float32),
                generator.choice(5, size, p=[0.2, 0.5, 0.2, 0.095, 0.005]) - 1,
                generator.lognormal(4, 3, size),
            )
        )
    return members


@pytest.mark.parametrize("has_screener", [True, False])
@pytest.mark.parametrize("name", DISTRIBUTIONS)
@pytest.mark.parametrize("seed", range(3))
def test_figures_equal_those_of_the_pooled_rows(seed, name, has_screener):
    generator = np.random.default_rng(seed)
    layout = create_test_layout(generator, DISTRIBUTIONS[name])
    members = draw_members(generator, DISTRIBUTIONS[name])
    updates = [count_rows(layout, rows, None) for rows in members]
    sums, counted, _ = sum_counts(layout, updates, [None] * len(updates), generator, has_screener)
    assert counted.tolist() == [list(update.row_counts) for update in updates]
    is_opened = select_opened_counts(layout, sums, 32)
    figures = add_weighted_recalls(compute_figures(layout, sums.histograms), sums, is_opened)

    labels, scores, segments, amounts = map(np.concatenate, zip(*members, strict=True))
    assert figures.auc == pytest.approx(roc_auc_score(labels, scores), abs=5e-5)
    if name in ("normal", "heavy tails"):
        exact = compute_metrics(scores[labels], scores[~labels])
        assert figures.recall_at_0_1_percent == pytest.approx(exact.recall_at_0_1_percent, abs=3e-3)
    for item in figures.thresholds:
        is_alert = scores > np.float32(item.score)
        assert (item.recall, item.alert_rate) == (is_alert[labels].mean(), is_alert.mean())
        if item.weighted_recall is not None:
            expected = recall_score(labels, is_alert, sample_weight=amounts)
            assert item.weighted_recall == pytest.approx(expected)
    assert any(item.weighted_recall is not None for item in figures.thresholds)
    expected = roc_auc_score(labels[segments == 0], scores[segments == 0])
    assert compute_figures(layout, sums.segments[:, 0]).auc == pytest.approx(expected, abs=2e-4)


@pytest.mark.parametrize("scale", [1, 1e-3, 1e-5])
def test_auc_error_is_within_its_stated_maximum(scale):
    generator = np.random.default_rng(0)
    layout, labels = create_test_layout(generator), np.arange(5000) < 500
    rows = create_rows(labels, 0.1 + scale * generator.normal(2 * labels))
    figures = compute_figures(layout, get_counts(layout, count_rows(layout, rows, None)).histograms)
    error = abs(figures.auc - roc_auc_score(labels, rows.scores))
    assert error <= figures.max_auc_error
    assert (error > 2e-4) == (figures.max_auc_error > 2e-4) == (scale < 1)


def test_no_difference_of_opened_counts_has_too_few_rows():
    generator = np.random.default_rng(0)
    layout, closed_count = create_test_layout(generator), 0
    for _ in range(200):
        labels = np.arange(generator.integers(300, 600)) < generator.integers(32, 250)
        shares = generator.dirichlet(np.full(5, 0.5))
        rows = create_rows(labels, generator.normal(2 * labels))
        rows = rows._replace(segment_indexes=generator.choice(5, len(labels), p=shares) - 1)
        sums = get_counts(layout, count_rows(layout, rows, None))
        is_opened = select_opened_counts(layout, sums, 32)
        for histogram, totals, flags in zip(
            sums.histograms, sums.segment_totals, is_opened.segments[..., 0], strict=True
        ):
            parts = [*totals[flags], histogram.sum() - totals[flags].sum()]
            assert not any(0 < count < 32 for count in parts)
            closed_count += (totals[~flags] >= 32).sum()
        alerts = [sums.histograms[0, first:].sum() for first in (*layout.first_alert_bins, 0)]
        bands = np.diff([0, *np.array(alerts)[is_opened.amounts[0, :, 0]]])
        assert not any(0 < count < 32 for count in bands)
    assert closed_count  # Some segments stayed closed only because of the remainder.


@pytest.mark.parametrize("seed", range(5))
def test_margin_warns_of_members_that_claim_their_ceilings_for_one_day(seed):
    generator = np.random.default_rng(seed)
    ceilings = (generator.lognormal(0, 1.5, (100, 1)) * [300, 30_000]).astype(np.int64) + 1
    counts = generator.binomial(ceilings, 1 / 45) * (np.arange(100) < 40)[:, None]

    def describe_counts():
        members = [MemberCounts(f"m{i}", "counted", tuple(pair)) for i, pair in enumerate(counts)]
        return describe_excess(members, ceilings)

    assert describe_counts() == ""
    index = ceilings[:40, 0].argsort()[20]
    counts[index, 0] = ceilings[index, 0]
    assert f"1 of them, such as m{index}," in describe_counts()


def test_member_above_its_ceilings_counts_a_sample():
    generator = np.random.default_rng(0)
    layout, rows = create_test_layout(generator), draw_members(generator)[0]
    update = count_rows(layout, rows, (100, 10**6))
    assert update.row_counts == (100, np.count_nonzero(~rows.labels))
    assert get_counts(layout, update).histograms.sum(axis=1).tolist() == list(update.row_counts)
    assert count_rows(layout, rows, None, min_class_rows=10_000).row_counts == (0, 0)
    assert complete_ceilings([(1000, 5000), None]) == [(1000, 5000), (10, 50)]
    assert complete_ceilings([(0, 0), None]) == [(0, 0), None]
    assert complete_ceilings([(1000, 0), None]) == [(1000, 0), (10, MAX_TOTAL_ROWS)]


def test_large_class_is_counted_exactly_and_passes_the_range_check():
    generator = np.random.default_rng(0)
    layout, labels = create_test_layout(generator), np.arange(100_000) < 100
    rows = create_rows(labels, np.where(labels, 3, generator.normal(size=len(labels)).round()))
    rows = rows._replace(segment_indexes=np.zeros(len(labels), int), amounts=1e12 * labels)
    update = count_row_parts(layout, [rows] * 450, None, 1)
    expected = 450 * get_counts(layout, count_rows(layout, rows, None)).histograms
    sums, counted, _ = sum_counts(layout, [update], [None], generator)
    assert counted.tolist() == [[45_000, 44_955_000]] and np.array_equal(sums.histograms, expected)
    vectors = create_vectors(layout, METRICS, generator)
    assert np.abs(sums.values @ vectors.get_matrix()[: vectors.random_count].T).max() <= MAX_NOISE


def exceed_ceilings(counts, update):
    counts.histograms[0, 0] += 10_000
    update.row_counts = update.row_counts[0] + 10_000, update.row_counts[1]


def add_undeclared_row(counts, update):
    counts.histograms[1, -1] += 1


def move_other_rows(counts, update):
    counts.histograms[0, 1000:1500] -= 20
    counts.histograms[0, :500] += 20


def add_spike(counts, update):
    counts.histograms[0, 1200:1202] += 10_000, -10_000


def inflate_segment(counts, update):
    counts.segments[0, 1] += 5


@pytest.mark.parametrize(
    "attack", [exceed_ceilings, add_undeclared_row, move_other_rows, add_spike, inflate_segment]
)
@pytest.mark.parametrize("seed", range(3))
def test_counts_beyond_the_declared_rows_are_left_out(attack, seed):
    generator = np.random.default_rng(seed)
    layout, labels = create_test_layout(generator), np.arange(2000) < 200
    members = [create_rows(labels, generator.normal(2 * labels)) for _ in range(5)]
    updates = [count_rows(layout, rows, None) for rows in members]
    expected = sum(get_counts(layout, update).values for update in updates[1:])
    attack(get_counts(layout, updates[0]), updates[0])
    sums, counted, _ = sum_counts(layout, updates, [(1000, 10_000)] * 5, generator)
    assert not counted[0].any()
    assert np.array_equal(sums.values, expected)


@pytest.mark.parametrize("class_index", range(2))
@pytest.mark.parametrize("seed", range(10))
def test_invalid_group_costs_other_members_no_rows_of_the_other_class(class_index, seed):
    generator = np.random.default_rng(seed)
    layout, updates = create_test_layout(generator), []
    row_counts = generator.integers([1, 1], [31, 400], (20, 2))[:, :: 1 - 2 * class_index]
    for fraud_count, legitimate_count in row_counts:
        labels = np.arange(fraud_count + legitimate_count) < fraud_count
        updates.append(count_rows(layout, create_rows(labels, generator.normal(labels)), None))
    get_counts(layout, updates[0]).histograms[class_index, 5] += 1
    sums, counted, _ = sum_counts(layout, updates, [None] * len(updates), generator)
    assert counted[0, class_index] == 0 and counted[:, class_index].sum() >= 32
    assert np.array_equal(counted[1:, 1 - class_index], row_counts[1:, 1 - class_index])
    assert np.array_equal(sums.histograms.sum(axis=1), counted.sum(axis=0))


def test_negative_sums_give_figures_in_range():
    generator = np.random.default_rng(0)
    layout = create_test_layout(generator)
    histograms = generator.integers(-50, 52, (2, layout.bin_count))
    histograms[:, 0] += 5000
    figures = compute_figures(layout, histograms)
    recalls = [item.recall for item in figures.thresholds]
    assert recalls == sorted(recalls)
    assert all(0 <= value <= 1 for value in (figures.auc, figures.recall_at_1_percent, *recalls))
