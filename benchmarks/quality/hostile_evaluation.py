"""Measure an evaluation's error against scikit-learn, and how far 5% hostile members move it.

    python -m benchmarks.quality.hostile_evaluation MODEL DATA_DIR

DATA_DIR is a window preset of `fedauc synth`. Its test rows are dealt to the members in proportion
to their sizes, as one day's rows or as the whole window's. The ceilings are 1.5 windows. The sum
has the production plan and screening, without masks. Each seed draws the hostile members anew.
"""

import argparse
import json
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
from sklearn.metrics import roc_auc_score

from fedauc.algorithms.metrics import compute_metrics
from fedauc.api import load_model, predict_table
from fedauc.evaluation.counts import CountUpdate, count_rows
from fedauc.evaluation.figures import HOSTILE_SHARE, compute_figures, describe_excess
from fedauc.evaluation.layout import EvaluationSettings, Layout, create_layout
from fedauc.evaluation.result import MemberCounts
from fedauc.simulation.ceilings import compute_row_ceilings
from testing.count_sums import create_rows, get_counts, sum_counts

SEEDS = range(2101, 2106)
WINDOW_DAY_COUNT = 30
# The rows that an attack takes from the honest histograms, as multiples of its declared rows.
NEGATIVE_FACTORS = 0.1, 0.25, 0.5, 1, 2, 4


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


def measure_seed(
    layout: Layout, scores: list[np.ndarray], sizes: np.ndarray, day_count: int, seed: int
) -> dict[str, np.ndarray]:
    """Return each case's largest changes of the AUC and of the recall at 0.1%."""
    generator = np.random.default_rng(seed)
    ceilings = [compute_row_ceilings(tuple(pair)) for pair in sizes.tolist()]
    counts = generator.binomial(sizes, day_count / WINDOW_DAY_COUNT)
    drawn = [list(map(generator.choice, scores, pair)) for pair in counts]
    members = [
        create_rows(np.arange(pair.sum()) < pair[0], np.concatenate(classes))
        for pair, classes in zip(counts, drawn, strict=True)
    ]
    updates = [count_rows(layout, rows, None) for rows in members]

    def compute_result(sent: list[CountUpdate]) -> tuple[np.ndarray, np.ndarray]:
        histograms = sum_counts(layout, sent, ceilings, generator)[0].histograms
        figures = compute_figures(layout, histograms)
        return np.array([figures.auc, figures.recall_at_0_1_percent]), histograms

    honest, histograms = compute_result(updates)
    labels, pooled = (np.concatenate(values) for values in list(zip(*members, strict=True))[:2])
    recall = compute_metrics(pooled[labels], pooled[~labels]).recall_at_0_1_percent
    changes = {"None, against the pooled scores": honest - [roc_auc_score(labels, pooled), recall]}
    hostile = generator.choice(len(sizes), round(HOSTILE_SHARE * len(sizes)), replace=False)
    shares = histograms / histograms.sum(axis=1, keepdims=True)
    inflated = inflate_without_warning(counts, np.array(ceilings), hostile)
    for name, declared, factors in [
        ("False scores", counts, [0]),
        ("Also negative counts", counts, NEGATIVE_FACTORS),
        ("False scores of as many rows as raise no warning", inflated, [0]),
        ("False scores of as many rows as the ceilings", np.array(ceilings), [0]),
        ("Also negative counts, at the ceilings", np.array(ceilings), NEGATIVE_FACTORS),
    ]:
        results = []
        for is_raised, factor in ((flag, value) for flag in (False, True) for value in factors):
            sent = list(updates)
            for index in hostile:
                sent[index] = create_false_counts(
                    layout, declared[index], is_raised, shares, factor
                )
            results.append(compute_result(sent)[0] - honest)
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
    members = json.loads((arguments.data_directory / "consortium.json").read_text())["members"]
    sizes = np.array([[item["fraud_rows"], item["legitimate_rows"]] for item in members.values()])
    layout = create_layout(EvaluationSettings(version=model.version), model.metrics)
    print("| Days | Attack | AUC: median (worst) | Recall at 0.1% |\n" + "|---" * 4 + "|")
    for day_count in (1, WINDOW_DAY_COUNT):
        classes = [scores[is_fraud], scores[~is_fraud]]
        runs = [measure_seed(layout, classes, sizes, day_count, seed) for seed in SEEDS]
        for name in runs[0]:
            values = np.abs([run[name] for run in runs]).T
            cells = " | ".join(f"{np.median(item):.2g} ({item.max():.2g})" for item in values)
            print(f"| {day_count} | {name} | {cells} |", flush=True)


if __name__ == "__main__":
    main()
