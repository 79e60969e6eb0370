"""Compares a model's recall with pooled LightGBM's on the preset `merchant_attacks`.

    python -m benchmarks.quality.window.merchant_recall DATA_DIR MODEL... [--threads 3]

The recall at 0.1% false positives is divided by an attack's age on the test day, and by the
legitimate rows that its merchant has in the members' files.
"""

import argparse
import json
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow.dataset as ds
import pyarrow.parquet as pq

from benchmarks.quality.window.lightgbm_reference import train_pooled
from fedauc.algorithms.metrics import compute_metrics
from fedauc.api import load_model, predict_table
from fedauc.data.synthetic.window.cards import ATTACK_WORKLOAD
from fedauc.data.synthetic.window.events import TableKind, sample_table_events
from fedauc.data.synthetic.window.population import build_population
from fedauc.data.synthetic.window.writing import TEST_ROW_COUNTS

AGE_EDGES, SIZE_EDGES = [0, 1, 3, 5, 8, 15], [0, 1, 10, 100, np.inf]


def describe_test_rows(directory: Path) -> pd.DataFrame:
    """Add each test row's `attack_age`, which is NaN outside an attack, and `merchant_size`."""
    settings = json.loads((directory / "consortium.json").read_text())["settings"]
    population = build_population(ATTACK_WORKLOAD, settings["member_count"])
    events = sample_table_events(population, TableKind.TEST, TEST_ROW_COUNTS, settings["seed"])
    days = population.profiles.attack_days[events.profile]
    ages = np.where(days.any(axis=1), events.day - days[:, 0], np.nan)
    columns = ["transaction_id", "merchant_id", "label"]
    rows = pd.read_parquet(directory / "test.parquet", columns=columns)
    identifiers = rows["transaction_id"].str[1:].astype(np.uint64)
    members = ds.dataset(directory / "members").to_table(columns[1:]).to_pandas()
    sizes = members["merchant_id"][members["label"] == 0].value_counts()
    return rows.assign(
        attack_age=identifiers.map(pd.Series(ages, events.identifier)),
        merchant_size=rows["merchant_id"].map(sizes).fillna(0),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("models", type=Path, nargs="+")
    parser.add_argument("--threads", type=int, default=3)
    arguments = parser.parse_args()
    rows, test_path = describe_test_rows(arguments.directory), arguments.directory / "test.parquet"
    scores = {str(path): predict_table(load_model(path), test_path) for path in arguments.models}
    scorer = train_pooled(arguments.directory, arguments.threads)
    scores["lightgbm"] = scorer(pq.read_table(test_path)).astype(np.float32)
    is_fraud = rows["label"].to_numpy() == 1
    for name, values in scores.items():
        rows[name] = values > np.quantile(values[~is_fraud], 0.999)
        auc = compute_metrics(values[is_fraud], values[~is_fraud]).auc
        print(f"{name}: AUC {auc:.4f}, recall {rows[name][is_fraud].mean():.4f}")
    fraud = rows[is_fraud]
    attacks = fraud.dropna(subset="attack_age")
    for groups in (
        fraud.groupby(fraud["attack_age"].notna()),
        attacks.groupby(pd.cut(attacks["attack_age"], AGE_EDGES, right=False)),
        attacks.groupby(pd.cut(attacks["merchant_size"], SIZE_EDGES, right=False)),
    ):
        print(groups[[*scores]].mean().round(3).assign(row_count=groups.size()).to_string())


if __name__ == "__main__":
    main()
