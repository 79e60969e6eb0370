"""Measure an evaluation's error against scikit-learn, and how far 5% hostile members move it.

    python -m benchmarks.quality.hostile_evaluation MODEL DATA_DIR

DATA_DIR is a window preset of `fedauc synth`. Its test rows are dealt to the members in proportion
to their sizes, as one day's rows or as the whole window's. The ceilings are 1.5 windows. The sum
has the production plan and screening, without masks. Each seed draws the hostile members anew.
"""

import argparse
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
from sklearn.metrics import roc_auc_score

from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.api import load_model, predict_table
from fedauc.data.partitions.loading import list_member_files
from fedauc.evaluation.counts import ScoredRows
from fedauc.evaluation.figures import compute_figures, describe_excess
from fedauc.evaluation.influence import HOSTILE_SHARE
from fedauc.evaluation.layout import EvaluationSettings, Layout, create_layout
from fedauc.evaluation.result import MemberCounts
from fedauc.simulation.ceilings import compute_row_ceilings
from fedauc.training.member.evaluation import CountUpdate, count_rows
from testing.count_sums import create_rows, get_counts, sum_counts

SEEDS = range(2101, 2106)
WINDOW_DAY_COUNT = 30
# The rows that an attack takes from the honest histograms, as multiples of its declared rows.
NEGATIVE_FACTORS = 0.1, 0.25, 0.5, 1, 2, 4
# Of the rows of an attack that tries to avoid the warning of `evaluation/influence.py`.
FALSE_SHARES = 0.02, 0.035, 0.05, 0.07, 0.1, 0.14, 0.16, 0.2, 0.3, 0.45, 0.7


def create_false_counts(
    layout: Layout, row_counts: np.ndarray, is_raised: bool, honest: np.ndarray, factor: float
) -> CountUpdate:
    """Put each class at an end of the range, and subtract `factor` times its rows of `honest`."""
    labels = np.arange(row_counts.sum()) < row_counts[0]
    update = count_rows(layout, create_rows(labels, np.where(labels == is_raised, 1e9, -1e9)), None)
    for histogram, shares in zip(get_counts(layout, update).histograms, honest, strict=True):
        removed = np.diff((factor * histogram.sum() * shares.cumsum()).astype(int), prepend=0)
        histogram[histogram.argmax()] += removed.sum()
        histogram -= removed.astype(np.int32)
    return update


def inflate_without_warning(
    counts: np.ndarray, ceilings: np.ndarray, hostile: np.ndarray
) -> np.ndarray:
    """Return `counts` with the largest share of the hostile ceilings that raises no warning."""
    for share in np.geomspace(1, 0.01, 100):
        inflated = counts.copy()
        inflated[hostile] = share * ceilings[hostile]
        members = [MemberCounts("", "counted", tuple(pair)) for pair in inflated.tolist()]
        if not describe_excess(members, ceilings):
            return inflated
    return counts


def shift_scores(rows: ScoredRows, row_counts: np.ndarray, false_share: float) -> ScoredRows:
    """Return `row_counts` rows like `rows`, of which `false_share` are at the wrong end."""
    labels = np.arange(row_counts.sum()) < row_counts[0]
    classes = map(np.resize, (rows.scores[indexes] for indexes in rows.split_classes()), row_counts)
    is_false = np.arange(len(labels)) * (5**0.5 - 1) / 2 % 1 < false_share
    return create_rows(labels, np.where(is_false, 1e9 - 2e9 * labels, np.concatenate([*classes])))


def measure_seed(
    layout: Layout, metrics: Metrics, scores: list[np.ndarray], sizes: np.ndarray, *settings: int
) -> dict[str, np.ndarray]:
    """Return each case's largest changes: of the AUC, of it without a warning, and of the recall.

    `settings` are the day count and the seed.
    """
    day_count, generator = settings[0], np.random.default_rng(settings[1])
    ceilings = [compute_row_ceilings(tuple(pair)) for pair in sizes.tolist()]
    counts = generator.binomial(sizes, day_count / WINDOW_DAY_COUNT)
    drawn = [list(map(generator.choice, scores, pair)) for pair in counts]
    members = [
        create_rows(np.arange(pair.sum()) < pair[0], np.concatenate(classes))
        for pair, classes in zip(counts, drawn, strict=True)
    ]
    updates = [count_rows(layout, rows, None) for rows in members]

    def compute_result(sent: list[CountUpdate]) -> tuple[np.ndarray, bool, np.ndarray]:
        sums, counted, screening = sum_counts(layout, sent, ceilings, generator, True, metrics)
        figures = compute_figures(layout, sums.histograms)
        listed = [MemberCounts("", "counted", tuple(pair)) for pair in counted.tolist()]
        has_warning = bool(screening.auc_change or describe_excess(listed, np.array(ceilings)))
        values = np.array([figures.auc, figures.auc, figures.recall_at_0_1_percent])
        return values, has_warning, sums.histograms

    honest, has_warning, histograms = compute_result(updates)
    assert not has_warning
    pooled = ScoredRows._make(map(np.concatenate, zip(*members, strict=True)))
    classes = (pooled.scores[indexes] for indexes in pooled.split_classes())
    auc, recall = roc_auc_score(*pooled[:2]), compute_metrics(*classes).recall_at_0_1_percent
    changes = {"None, against the pooled scores": honest - [auc, auc, recall]}
    hostile = generator.choice(len(sizes), round(HOSTILE_SHARE * len(sizes)), replace=False)
    shares = histograms / histograms.sum(axis=1, keepdims=True)
    inflated = inflate_without_warning(counts, np.array(ceilings), hostile)
    for name, declared, factors in [
        ("False scores", counts, [0]),
        ("Also negative counts", counts, NEGATIVE_FACTORS),
        ("False scores of five times their share of the rows", inflated, [0]),
        ("False scores of as many rows as the ceilings", np.array(ceilings), [0]),
    ]:
        attacks = [
            [create_false_counts(layout, declared[i], is_raised, shares, factor) for i in hostile]
            for is_raised in (False, True)
            for factor in factors
        ] + [
            [count_rows(layout, shift_scores(pooled, declared[i], share), None) for i in hostile]
            for share in (FALSE_SHARES if factors == [0] else ())
        ]
        results = []
        for attack in attacks:
            sent = dict(enumerate(updates)) | dict(zip(hostile.tolist(), attack, strict=True))
            values, has_warning, _ = compute_result(list(sent.values()))
            results.append((values - honest) * [1, not has_warning, 1])
        changes[name] = np.abs(results).max(axis=0)
    changes["The hostile members' share of each class"] = sizes[hostile].sum(0) / sizes.sum(0)
    return changes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("model", type=Path)
    parser.add_argument("data_directory", type=Path)
    arguments = parser.parse_args()
    model, path = load_model(arguments.model), arguments.data_directory / "test.parquet"
    is_fraud = pq.read_table(path, columns=["label"])["label"].to_numpy() == 1
    scores = np.asarray(predict_table(model, path))
    paths = list_member_files(arguments.data_directory).values()
    labels = (pq.read_table(item, columns=["label"])["label"].to_numpy() == 1 for item in paths)
    sizes = np.array([[item.sum(), (~item).sum()] for item in labels])
    layout = create_layout(EvaluationSettings(version=model.version), model.metrics)
    print("| Days | Attack | AUC: median (worst) | No warning | Recall |\n" + "|---" * 5 + "|")
    for day_count in (1, WINDOW_DAY_COUNT):
        classes = [scores[is_fraud], scores[~is_fraud]]
        runs = [measure_seed(layout, model.metrics, classes, sizes, day_count, x) for x in SEEDS]
        for name in runs[0]:
            values = np.abs([run[name] for run in runs]).T
            cells = " | ".join(f"{np.median(item):.2g} ({item.max():.2g})" for item in values)
            print(f"| {day_count} | {name} | {cells} |", flush=True)


if __name__ == "__main__":
    main()
