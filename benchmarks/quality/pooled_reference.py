"""Train the 64-64 ReLU network on all members' rows with PyTorch, tuned, and record its AUC.

    python -m benchmarks.quality.pooled_reference DATA_DIR [--name mixed-300] [--output FILE]

This is the quality that federated training aims for. It shares only the feature encoding with
fedauc. The search moves one hyperparameter at a time while the held-out AUC improves, which favours
the reference. The recorded AUC is the median of the final weights over seeds that the search did
not use. Logistic regression is trained the same way, as a measure of how non-linear the data is.
"""

import argparse
import json
import multiprocessing
import os
import statistics
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import Pool
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import torch
from sklearn.metrics import roc_auc_score, roc_curve

from fedauc.data.features.spec import CategoricalFeature, FeatureSettings
from fedauc.data.partitions.loading import (
    Holdout,
    find_holdout,
    list_member_files,
    load_member_rows,
    read_holdout,
)

INDICATOR_COUNT = 128
SEARCH_SEED = 0
REPORT_SEEDS = range(1, 6)
MIN_IMPROVEMENT = 3e-4  # About the difference between two seeds.
MAX_STEP_COUNT = 32_000
BATCH_SIZES = (256, 1024)  # Positive, negative.


class Trial(NamedTuple):
    """`decay` is learning_rate * weight_decay * step_count, which decouples the three."""

    hidden_widths: tuple[int, ...] = (64, 64)
    optimizer: str = "muon"
    loss: str = "pairwise"
    schedule: str = "linear"
    learning_rate: float = 0.02
    decay: float = 16.0
    step_count: int = 8000
    seed: int = SEARCH_SEED


class PooledData(NamedTuple):
    classes: list[torch.Tensor]  # Positive, negative. float16, to hold 40 million rows in memory.
    holdout_features: torch.Tensor
    holdout_labels: np.ndarray


pooled_data: PooledData  # Set before the workers fork, so that they share its memory.


def read_dense_holdout(data_directory: Path, label: str, settings: FeatureSettings) -> Holdout:
    """Encode a high-cardinality column by indicators, because only fedauc reads a lookup input."""
    path = find_holdout(data_directory)
    spec = read_holdout(path, label, settings).spec
    features = tuple(
        CategoricalFeature(item.column, (item.categories + item.lookup_values)[:INDICATOR_COUNT])
        if isinstance(item, CategoricalFeature) and item.lookup_values
        else item
        for item in spec.features
    )
    return read_holdout(path, label, settings, msgspec.structs.replace(spec, features=features))


def load_pooled_data(data_directory: Path, label: str, settings: FeatureSettings) -> PooledData:
    holdout = read_dense_holdout(data_directory, label, settings)

    def load_member(path: Path) -> list[torch.Tensor]:
        rows = load_member_rows(path, holdout.spec, label, (2**62, 2**62), seed=0)
        return [torch.from_numpy(features).half() for features in (rows.positive, rows.negative)]

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        members = list(executor.map(load_member, list_member_files(data_directory).values()))
    classes = [torch.cat(parts) for parts in zip(*members, strict=True)]
    return PooledData(classes, torch.from_numpy(holdout.features), holdout.labels)


def build_network(input_width: int, hidden_widths: tuple[int, ...]) -> torch.nn.Sequential:
    layers: list[torch.nn.Module] = []
    for width in hidden_widths:
        layers += [torch.nn.Linear(input_width, width), torch.nn.ReLU()]
        input_width = width
    return torch.nn.Sequential(*layers, torch.nn.Linear(input_width, 1))


def build_optimizers(network: torch.nn.Module, trial: Trial) -> list[torch.optim.Optimizer]:
    matrices = [parameter for parameter in network.parameters() if parameter.ndim == 2]
    biases = [parameter for parameter in network.parameters() if parameter.ndim == 1]
    options = {
        "lr": trial.learning_rate,
        "weight_decay": trial.decay / (trial.learning_rate * trial.step_count),
    }
    optimizers: list[torch.optim.Optimizer] = []
    if trial.optimizer == "muon":
        optimizers.append(
            torch.optim.Muon(matrices[:-1], adjust_lr_fn="match_rms_adamw", **options)
        )
        matrices = matrices[-1:]
    groups = [{"params": matrices}, {"params": biases, "weight_decay": 0.0}]
    return [*optimizers, torch.optim.AdamW(groups, betas=(0.9, 0.99), fused=True, **options)]


def compute_loss(positive: torch.Tensor, negative: torch.Tensor, loss: str) -> torch.Tensor:
    softplus = torch.nn.functional.softplus
    if loss == "cross-entropy":
        return softplus(-positive).mean() + softplus(negative).mean()
    # All pairs within each of 16 groups of the batch.
    return softplus(negative.view(16, 1, -1) - positive.view(16, -1, 1)).mean()


def compute_rate_factor(progress: float, schedule: str) -> float:
    decay = {
        "linear": 1 - progress,
        "cosine": (1 + np.cos(np.pi * progress)) / 2,
        "trapezoid": min(1, (1 - progress) / 0.3),
    }[schedule]
    return float(min(progress / 0.02, decay))


def train_network(trial: Trial) -> np.ndarray:
    """Return the held-out scores of the final weights."""
    torch.manual_seed(trial.seed)
    torch.set_flush_denormal(True)
    network = build_network(pooled_data.holdout_features.shape[1], trial.hidden_widths)
    optimizers = build_optimizers(network, trial)
    for step in range(trial.step_count):
        factor = compute_rate_factor((step + 0.5) / trial.step_count, trial.schedule)
        batches = [
            rows.index_select(0, torch.randint(len(rows), (size,)))
            for rows, size in zip(pooled_data.classes, BATCH_SIZES, strict=True)
        ]
        positive, negative = network(torch.cat(batches).float()).split(BATCH_SIZES)
        network.zero_grad()
        compute_loss(positive, negative, trial.loss).backward()
        for optimizer in optimizers:
            for group in optimizer.param_groups:
                group["lr"] = trial.learning_rate * factor
            optimizer.step()
    with torch.no_grad():
        return network(pooled_data.holdout_features).ravel().numpy()


def run_trial(trial: Trial) -> tuple[float, float]:
    """Return the held-out AUC, and the recall at 0.1% false positives."""
    scores = train_network(trial)
    false_positive_rates, recalls, _ = roc_curve(pooled_data.holdout_labels, scores)
    recall = recalls[false_positive_rates <= 0.001].max()
    return float(roc_auc_score(pooled_data.holdout_labels, scores)), float(recall)


def list_neighbors(trial: Trial) -> list[Trial]:
    neighbors = [trial._replace(schedule=name) for name in ("linear", "cosine", "trapezoid")]
    if trial.hidden_widths:
        neighbors += [trial._replace(loss=name) for name in ("cross-entropy", "pairwise")]
        neighbors += [trial._replace(optimizer=name) for name in ("adamw", "muon")]
    for factor in (0.5, 2):
        neighbors += [
            trial._replace(learning_rate=trial.learning_rate * factor),
            trial._replace(decay=trial.decay * factor),
            trial._replace(step_count=min(int(trial.step_count * factor), MAX_STEP_COUNT)),
        ]
    return neighbors


def search_trials(pool: Pool, best: Trial) -> tuple[Trial, int]:
    """Return a trial that no neighbour beats by `MIN_IMPROVEMENT`, and the number of trials."""
    aucs: dict[Trial, float] = {}
    candidates = [best]
    while True:
        pending = [t for t in dict.fromkeys(candidates + list_neighbors(best)) if t not in aucs]
        pending.sort(key=lambda trial: -trial.step_count)
        for trial, (auc, _) in zip(pending, pool.imap(run_trial, pending), strict=True):
            aucs[trial] = auc
            print(f"{auc:.5f} {trial}", flush=True)
        winner = max(aucs, key=aucs.__getitem__)
        if aucs[winner] < aucs[best] + MIN_IMPROVEMENT:
            return winner, len(aucs)
        # Also try all the improving changes at once.
        changes = {
            field: value
            for trial in sorted(list_neighbors(best), key=aucs.__getitem__)
            for field, value in trial._asdict().items()
            if aucs[trial] > aucs[best] and value != getattr(best, field)
        }
        candidates, best = [best._replace(**changes)], winner


def measure_reference(pool: Pool, initial_trial: Trial) -> dict[str, Any]:
    best, trial_count = search_trials(pool, initial_trial)
    results = pool.map(run_trial, [best._replace(seed=seed) for seed in REPORT_SEEDS], 1)
    aucs, recalls = zip(*results, strict=True)
    return {
        "auc": round(statistics.median(aucs), 5),
        "auc_by_seed": [round(auc, 5) for auc in aucs],
        "recall_at_0.1%_fpr": round(statistics.median(recalls), 4),
        "trial_count": trial_count,
        "hyperparameters": {key: value for key, value in best._asdict().items() if key != "seed"},
    }


def main() -> None:
    global pooled_data
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--label", default="label")
    parser.add_argument("--name", help="key in the output; default: the directory's name")
    parser.add_argument("--output", type=Path, help="JSON file in which the key is replaced")
    parser.add_argument("--start", type=json.loads, default={}, help="first trial's fields, JSON")
    arguments = parser.parse_args()

    torch.set_num_threads(1)
    pooled_data = load_pooled_data(arguments.data_directory, arguments.label, FeatureSettings())
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        result = measure_reference(pool, Trial(**arguments.start))
        linear = measure_reference(
            pool, Trial((), "adamw", "cross-entropy", decay=0.1, step_count=1000)
        )
    result |= {
        "logistic_regression_auc": linear["auc"],
        "row_counts": [len(rows) for rows in pooled_data.classes],
        "input_width": pooled_data.holdout_features.shape[1],
    }
    print(json.dumps(result))
    if arguments.output:
        results = json.loads(arguments.output.read_text()) if arguments.output.exists() else {}
        results[arguments.name or arguments.data_directory.name] = result
        arguments.output.write_text(json.dumps(results, indent=2, sort_keys=True) + "\n")


if __name__ == "__main__":
    main()
