"""Train the pooled 64-64 network and LightGBM on the members' rows and a job's reference rows.

    pip install lightgbm
    python -m benchmarks.quality.equal_data_references DATA_DIR... --scores SCORE_DIR

A job learns from the reference half of the held-out table, so these references get it too, and are
measured on the job's report rows. Both are tuned on those rows, which favours them. The network has
the hyperparameters of the frozen reference, or is searched in the same way if there is none.
The AUCs replace the directory's entry in equal_data_references.json. SCORE_DIR receives each seed's
scores, for paired intervals.
"""

import argparse
import itertools
import json
import multiprocessing
import os
from pathlib import Path

import lightgbm
import numpy as np
import torch
from sklearn.metrics import roc_auc_score

from benchmarks.quality import pooled_reference
from benchmarks.quality.pooled_reference import REPORT_SEEDS, SEARCH_SEED, PooledData, Trial
from benchmarks.target import REFERENCE_PATH
from fedauc.data.features.spec import FeatureSettings
from fedauc.training.holdout.parts import LabelledRows, compute_report_mask

OUTPUT_PATH = Path(__file__).with_suffix(".json")
FROZEN_PATHS = REFERENCE_PATH, Path(__file__).with_name("unseen") / "references.json"
MAX_TREE_NEGATIVE_ROWS = 600_000
MAX_TREE_COUNT = 3000
STOPPING_TREE_COUNT = 100
TREE_GRID = [
    {"num_leaves": leaf_count, "feature_fraction": fraction, "min_data_in_leaf": leaf_rows}
    for leaf_count, (fraction, leaf_rows) in itertools.product((4, 15, 63), ((0.3, 100), (0.7, 20)))
]


def load_equal_data(data_directory: Path) -> PooledData:
    data = pooled_reference.load_pooled_data(data_directory, "label", FeatureSettings())
    holdout = pooled_reference.read_dense_holdout(data_directory, "label", FeatureSettings())
    rows = LabelledRows(holdout.features, holdout.labels, holdout.row_hashes)
    is_report, is_positive = compute_report_mask(rows, None, False), holdout.labels.astype(bool)
    classes = [
        torch.cat([member_rows, data.holdout_features[~is_report & is_in_class].half()])
        for member_rows, is_in_class in zip(data.classes, (is_positive, ~is_positive), strict=True)
    ]
    return PooledData(classes, data.holdout_features[is_report], is_positive[is_report])


def train_trees(parameters: dict[str, float], seed: int = SEARCH_SEED) -> np.ndarray:
    """Return the report rows' scores at the tree count that is best for them."""
    data = pooled_reference.pooled_data
    positive, negative = (rows.numpy() for rows in data.classes)
    order = np.random.default_rng(seed).permutation(len(negative))
    features = np.concatenate([positive, negative[order[:MAX_TREE_NEGATIVE_ROWS]]], dtype="f4")
    fixed = {"objective": "binary", "metric": "auc", "learning_rate": 0.05, "lambda_l2": 10}
    booster = lightgbm.train(
        parameters | fixed | {"seed": seed, "num_threads": 1, "verbosity": -1},
        lightgbm.Dataset(features, np.arange(len(features)) < len(positive)),
        MAX_TREE_COUNT,
        [lightgbm.Dataset(data.holdout_features.numpy(), data.holdout_labels)],
        callbacks=[lightgbm.early_stopping(STOPPING_TREE_COUNT, verbose=False)],
    )
    return booster.predict(data.holdout_features.numpy(), num_threads=1)


def compute_auc(scores: np.ndarray) -> float:
    return round(float(roc_auc_score(pooled_reference.pooled_data.holdout_labels, scores)), 5)


def train_references(name: str, process_count: int) -> dict[str, list[np.ndarray]]:
    """Return each reference's report scores, by seed."""
    frozen = json.loads(FROZEN_PATHS[0].read_text()) | json.loads(FROZEN_PATHS[1].read_text())
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        tree_search = pool.map_async(train_trees, TREE_GRID, 1)
        if name in frozen:
            trial = Trial(**frozen[name]["hyperparameters"])
        else:
            trial, _ = pooled_reference.search_trials(pool, Trial(step_count=1000))
        trials = [trial._replace(seed=seed) for seed in REPORT_SEEDS]
        network_scores = pool.map_async(pooled_reference.train_network, trials, 1)
        parameters = TREE_GRID[np.argmax([compute_auc(scores) for scores in tree_search.get()])]
        tree_scores = pool.starmap(train_trees, [(parameters, seed) for seed in REPORT_SEEDS], 1)
        return {"network_64_64": network_scores.get(), "lightgbm": tree_scores}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("data_directories", type=Path, nargs="+")
    parser.add_argument("--scores", type=Path, required=True)
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    arguments.scores.mkdir(parents=True, exist_ok=True)
    for directory in arguments.data_directories:
        pooled_reference.pooled_data = load_equal_data(directory)
        scores = train_references(directory.name, arguments.processes)
        labels = pooled_reference.pooled_data.holdout_labels
        np.savez(arguments.scores / f"{directory.name}.npz", labels=labels, **scores)
        results = json.loads(OUTPUT_PATH.read_text()) if OUTPUT_PATH.exists() else {}
        aucs = {method: list(map(compute_auc, runs)) for method, runs in scores.items()}
        results.setdefault(directory.name, {}).update(aucs)
        OUTPUT_PATH.write_text(json.dumps(results, indent=2, sort_keys=True) + "\n")
        print(directory.name, aucs, flush=True)


if __name__ == "__main__":
    main()
