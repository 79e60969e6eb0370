"""Trains LightGBM on each day of the month data: on all banks' rows, and on one large bank's.

    python -m benchmarks.quality.month.baselines [--first-day 31] [--days 10] [--seed 0]

Each day prints one line of JSON with the results on the next day, and the last has their means.
Half of the held-out table stops the boosting. The pooled model also trains on the other half.
"""

import argparse
import json
from pathlib import Path
from tempfile import TemporaryDirectory

import lightgbm
import numpy as np
import pandas as pd
import pyarrow.dataset as ds

from benchmarks.quality.month.generate import DaySettings, write_day
from benchmarks.quality.month.metrics import measure_scores

LARGEST_BANKS = "bank-01", "bank-02", "bank-03"
IGNORED_COLUMNS = ["transaction_id", "event_time", "card_hash", "label"]
# The sampled shares of the legitimate rows.
POOLED_SHARE, SINGLE_BANK_SHARE, HOLDOUT_SHARE = 0.12, 0.3, 0.3
SETTINGS = {
    "objective": "binary",
    "metric": "auc",
    "num_iterations": 700,
    "early_stopping_round": 100,
    "learning_rate": 0.08,
    "num_leaves": 40,
    "min_data_in_leaf": 60,
    "feature_fraction": 0.3,
    "lambda_l2": 100,
    "max_bin": 63,
    "cat_smooth": 50,
    "cat_l2": 50,
    "max_cat_threshold": 8,
    "min_data_per_group": 30,
    "verbose": -1,
}


def read_sample(path: Path, legitimate_share: float) -> pd.DataFrame:
    table = ds.dataset(path).to_table()
    is_sampled = np.random.default_rng(0).random(len(table)) < legitimate_share
    return table.filter((table["label"].to_numpy() == 1) | is_sampled).to_pandas()


def train_and_measure(training: pd.DataFrame, validation: pd.DataFrame, test_path: Path) -> dict:
    features = list(training.columns.drop(IGNORED_COLUMNS))
    categories = {
        name: training[name].dropna().unique()
        for name in features
        if name == "mcc" or not pd.api.types.is_numeric_dtype(training[name])
    }

    def encode_frame(frame: pd.DataFrame) -> pd.DataFrame:
        columns = {
            name: frame[name].astype("category").cat.set_categories(values)
            for name, values in categories.items()
        }
        return frame[features].assign(**columns)

    training_set, validation_set = (
        lightgbm.Dataset(encode_frame(frame), frame["label"]) for frame in (training, validation)
    )
    booster = lightgbm.train(SETTINGS, training_set, valid_sets=[validation_set])
    return measure_scores(test_path, booster.predict(encode_frame(pd.read_parquet(test_path))))


def measure_day(directory: Path) -> dict:
    members, test_path = directory / "members", directory / "test.parquet"
    holdout = read_sample(directory / "holdout.parquet", HOLDOUT_SHARE)
    samples = [read_sample(path, POOLED_SHARE) for path in sorted(members.iterdir())]
    pooled = train_and_measure(pd.concat([*samples, holdout[::2]]), holdout[1::2], test_path)
    alone = {}
    for bank in LARGEST_BANKS:
        training = read_sample(members / bank, SINGLE_BANK_SHARE)
        alone[bank] = train_and_measure(training, holdout[1::2], test_path)["banks"][bank]
    return {"pooled": pooled, "alone": alone}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-day", type=int, default=31)
    parser.add_argument("--days", type=int, default=10)
    parser.add_argument("--seed", type=int, default=0, help="Of the data.")
    arguments, results = parser.parse_args(), []
    with TemporaryDirectory() as directory:
        for day in range(arguments.first_day, arguments.first_day + arguments.days):
            write_day(DaySettings(Path(directory), day, arguments.seed, has_incidents=False))
            results.append(measure_day(Path(directory)))
            print(json.dumps({"day": day, **results[-1]}), flush=True)
    print(pd.json_normalize(results).mean().round(4).to_json())


if __name__ == "__main__":
    main()
