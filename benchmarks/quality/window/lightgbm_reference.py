"""LightGBM on raw columns. It sees no report row, and the test table selects nothing."""

from collections.abc import Callable
from pathlib import Path

import lightgbm
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions import loading
from fedauc.training.holdout.parts import VALIDATION_MODULUS, compute_report_mask

NON_FEATURE_COLUMNS = "label", "transaction_id", "event_time"
MAX_NATIVE_CARDINALITY = 32  # A text column with more values is replaced by its fraud rates.
IDENTIFIER_CARDINALITY = 5000  # A second fit omits larger columns, whose rates can be stale.
FOLD_COUNT, PRIOR_FRAUD_COUNT = 5, 2
MAX_TREE_COUNT, STOPPING_TREE_COUNT = 1000, 50

Scorer = Callable[[pa.Table], np.ndarray]


def assign_folds(table: pa.Table) -> np.ndarray:
    """The folds are days, so that a burst stays in one."""
    if "event_time" not in table.column_names:
        return np.arange(len(table)) % FOLD_COUNT
    return table["event_time"].to_numpy().astype("M8[D]").astype(int) % FOLD_COUNT


def find_largest_member(data_directory: Path) -> Path:
    paths = loading.list_member_files(data_directory).values()
    return max(paths, key=lambda path: pq.read_metadata(path).num_rows)


class TableEncoder:
    """Training rows get out-of-fold rates."""

    def __init__(self, training: pa.Table) -> None:
        labels = training["label"].to_numpy()
        self.training_folds, self._rates = assign_folds(training), {}
        self.columns = [name for name in training.column_names if name not in NON_FEATURE_COLUMNS]
        self.categories = {
            name: training[name].unique()
            for name in self.columns
            if not pa.types.is_primitive(training[name].type)
        }
        for name, values in self.categories.items():
            if len(values) > MAX_NATIVE_CARDINALITY:
                # The last fold and the last value stay empty, for other tables and unknown values.
                counts = np.zeros((2, FOLD_COUNT + 1, len(values) + 1))
                np.add.at(
                    counts, (labels, self.training_folds, self._find_codes(training, name)), 1
                )
                legitimate, fraud = counts.sum(axis=1, keepdims=True) - counts
                row_counts = legitimate + fraud + PRIOR_FRAUD_COUNT / labels.mean()
                self._rates[name] = (fraud + PRIOR_FRAUD_COUNT) / row_counts

    def is_native_category(self, name: str) -> bool:
        return name in self.categories and name not in self._rates

    def encode_table(
        self, table: pa.Table, columns: list[str], folds: np.ndarray | int = -1
    ) -> np.ndarray:
        matrix = np.empty((len(table), len(columns)), np.float32, order="F")
        for index, name in enumerate(columns):
            if name in self.categories:
                codes = self._find_codes(table, name)
                matrix[:, index] = self._rates[name][folds, codes] if name in self._rates else codes
            else:
                matrix[:, index] = table[name].cast(pa.float32(), safe=False).to_numpy()
        return matrix

    def _find_codes(self, table: pa.Table, name: str) -> np.ndarray:
        return pc.index_in(table[name], self.categories[name]).fill_null(-1).to_numpy()


def train_pooled(data_directory: Path, thread_count: int) -> Scorer:
    """Use the reference rows as a job does: most for training, and a quarter for validation."""
    step, validation = read_reference_rows(data_directory)
    tables = [*map(pq.read_table, loading.list_member_files(data_directory).values()), step]
    training = pa.concat_tables(tables, promote_options="permissive")
    return _train_trees(training, validation, thread_count)


def train_largest_member(data_directory: Path, thread_count: int) -> Scorer:
    """Train on the member with the most rows. The validation rows only select the settings."""
    training = pq.read_table(find_largest_member(data_directory))
    return _train_trees(training, read_reference_rows(data_directory)[1], thread_count)


def read_reference_rows(data_directory: Path) -> tuple[pa.Table, pa.Table]:
    path = loading.find_holdout(data_directory)
    holdout = loading.read_holdout(path, "label", FeatureSettings())
    is_reference = ~compute_report_mask(holdout, None, False)
    is_validation = holdout.row_hashes[is_reference] % VALIDATION_MODULUS == 0
    table = pq.read_table(path).filter(is_reference)
    return table.filter(~is_validation), table.filter(is_validation)


def _train_trees(training: pa.Table, validation: pa.Table, thread_count: int) -> Scorer:
    encoder, labels, trials = TableEncoder(training), training["label"].to_numpy(), []
    fraud_count = int(labels.sum())
    bagged_count = np.clip(4 * fraud_count, 100_000, 1_200_000)
    parameters = {
        "objective": "binary",
        "metric": "auc",
        "num_leaves": (15, 63, 127, 255)[np.digitize(fraud_count, (20_000, 100_000, 500_000))],
        "learning_rate": 0.1 if fraud_count >= 20_000 else 0.06,
        "feature_fraction": 0.5,
        "lambda_l2": 30,
        "min_data_in_leaf": 50,
        "bagging_freq": 5,
        "neg_bagging_fraction": min(bagged_count / (len(labels) - fraud_count), 1.0),
        "num_threads": thread_count,
        "force_col_wise": True,
        "deterministic": True,
        "verbosity": -1,
    }
    small_columns = [
        name
        for name in encoder.columns
        if len(encoder.categories.get(name, ())) <= IDENTIFIER_CARDINALITY
    ]
    for columns in [encoder.columns] + [small_columns] * (small_columns != encoder.columns):
        dataset = lightgbm.Dataset(
            encoder.encode_table(training, columns, encoder.training_folds),
            labels,
            feature_name=columns,
            categorical_feature=list(filter(encoder.is_native_category, columns)),
        )
        validation_set = dataset.create_valid(
            encoder.encode_table(validation, columns), validation["label"].to_numpy()
        )
        stopping = lightgbm.early_stopping(STOPPING_TREE_COUNT, verbose=False)
        booster = lightgbm.train(
            parameters, dataset, MAX_TREE_COUNT, [validation_set], callbacks=[stopping]
        )
        trials.append((booster, columns))
    booster, columns = max(trials, key=lambda trial: trial[0].best_score["valid_0"]["auc"])
    return lambda table: booster.predict(
        encoder.encode_table(table, columns), raw_score=True, num_threads=thread_count
    )
