"""Tunes LightGBM on the pooled rows of one day of the `cards` preset, and judges it on the next.

    python -m benchmarks.quality.week.pooled_lightgbm WEEK_DIR/day_07 [WEEK_DIR/day_01 ...]

It trains on every fraud row, a sample of the legitimate rows and half of the held-out table. The
other half stops the boosting and, in the first directory, selects the settings. `merchant_id` is
either a native categorical feature, or its out-of-fold fraud rate over all rows.
"""

import argparse
import json
import sys
from pathlib import Path

import lightgbm
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.quality.week.next_day import NextDay

LEGITIMATE_ROW_COUNT = 400_000
FOLD_COUNT = 10
PRIOR_FRAUD_COUNT = 1.0
CATEGORICAL_COLUMNS = ["channel", "card_type", "merchant_category", "mcc", "merchant_id"]
BASE_SETTINGS = {
    "objective": "binary",
    "metric": "auc",
    "learning_rate": 0.07,
    "feature_fraction": 0.7,
    "max_bin": 63,
    "max_delta_step": 2,
    "force_col_wise": True,
    "verbose": -1,
}
GRID = [
    {"num_leaves": leaves, "lambda_l2": penalty, "cat_l2": 5 * penalty, "extra_trees": is_random}
    for leaves, penalty, is_random in [
        (15, 30, False),
        (63, 30, False),
        (63, 200, False),
        (63, 1000, False),
        (127, 30, True),
    ]
]


class PooledDay:
    def __init__(self, directory: Path) -> None:
        paths = [directory / "holdout.parquet", *sorted(directory.glob("members/*"))]
        tables = [pq.read_table(path).drop_columns("transaction_id") for path in paths]
        self._validation, tables[0] = tables[0][::2], tables[0][1::2]
        table = pa.concat_tables(tables, promote_options="default")
        self._columns = table.drop_columns("label").column_names
        self._categories = {name: table[name].unique() for name in CATEGORICAL_COLUMNS}
        generator, labels = np.random.default_rng(0), table["label"].to_numpy()
        folds = generator.integers(FOLD_COUNT, size=len(table))
        # The last fold and the last merchant stay empty, for other tables and unknown merchants.
        counts = np.zeros((2, FOLD_COUNT + 1, len(self._categories["merchant_id"]) + 1))
        np.add.at(counts, (labels, folds, self._encode_categories(table, "merchant_id")), 1)
        legitimate, fraud = counts.sum(axis=1, keepdims=True) - counts
        self._rates = (fraud + PRIOR_FRAUD_COUNT) / (legitimate * labels.mean() + PRIOR_FRAUD_COUNT)
        is_kept = (labels == 1) | (generator.random(len(table)) < LEGITIMATE_ROW_COUNT / len(table))
        self._training, self._folds = table.filter(is_kept), folds[is_kept]
        self._next_day = NextDay(directory)

    def train_booster(self, settings: dict, encoding: str) -> lightgbm.Booster:
        categorical = CATEGORICAL_COLUMNS[:-1] if encoding == "rate" else CATEGORICAL_COLUMNS
        training, validation = (
            lightgbm.Dataset(
                self._encode_table(table, encoding, folds),
                table["label"].to_numpy(),
                feature_name=self._columns,
                categorical_feature=categorical,
            )
            for table, folds in ((self._training, self._folds), (self._validation, -1))
        )
        return lightgbm.train(
            BASE_SETTINGS | settings,
            training,
            3000,
            valid_sets=[validation],
            callbacks=[lightgbm.early_stopping(100, verbose=False)],
        )

    def measure_booster(self, booster: lightgbm.Booster, encoding: str) -> dict[str, float]:
        scores = booster.predict(self._encode_table(self._next_day.table, encoding, -1))
        return self._next_day.measure_scores(scores)

    def _encode_categories(self, table: pa.Table, name: str) -> np.ndarray:
        return pc.index_in(table[name], self._categories[name]).fill_null(-1).to_numpy()

    def _encode_table(self, table: pa.Table, encoding: str, folds: np.ndarray | int) -> np.ndarray:
        columns = {
            name: self._encode_categories(table, name)
            if name in self._categories
            else table[name].cast(pa.float32()).to_numpy()
            for name in self._columns
        }
        if encoding == "rate":
            columns["merchant_id"] = self._rates[folds, columns["merchant_id"]]
        return np.stack(list(columns.values()), axis=1, dtype=np.float32)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("day_directories", type=Path, nargs="+")
    grids = dict.fromkeys(("rate", "categorical"), GRID)
    for directory in parser.parse_args().day_directories:
        day = PooledDay(directory)
        for encoding, grid in grids.items():
            trials = []
            for settings in grid:
                booster = day.train_booster(settings, encoding)
                trials.append((booster.best_score["valid_0"]["auc"], settings, booster))
                print(settings, booster.best_iteration, f"{trials[-1][0]:.4f}", file=sys.stderr)
            _, settings, booster = max(trials, key=lambda trial: trial[0])
            grids[encoding] = [settings]
            case = {"day": directory.name, "merchant_encoding": encoding, **settings}
            print(json.dumps(case | day.measure_booster(booster, encoding)), flush=True)


if __name__ == "__main__":
    main()
