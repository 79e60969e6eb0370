"""Trains LightGBM on top of the shared score. See journal/decisions/local-adaptation.md."""

import re
import zlib
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from scipy.optimize import minimize
from scipy.special import expit

from fedauc.algorithms.model import FloatArray
from fedauc.client.adaptation.tree_inputs import TreeInputs
from fedauc.client.model_file import LocalTrees
from fedauc.client.scoring.dated_table import DatedTable
from fedauc.client.scoring.local_trees import import_extra
from fedauc.data.splitting.row_hashes import Mask

PARAMETERS = {
    "objective": "binary",
    "learning_rate": 0.15,
    "num_leaves": 63,
    "feature_fraction": 0.5,
    "lambda_l2": 30,
    "min_sum_hessian_in_leaf": 1,
    "min_gain_to_split": 2,
    "force_col_wise": True,
    "deterministic": True,
    "verbosity": -1,
}
MAX_TREE_COUNT, STOPPING_TREE_COUNT = 300, 20
# All members' rows have trained on a shared column, so its first split must gain this much more.
SHARED_COLUMN_PENALTY = 30
ROWS_PER_THREAD, MAX_THREAD_COUNT = 100_000, 8
# With fewer legitimate validation rows, the thresholds also use the training days' rows.
MIN_THRESHOLD_ROW_COUNT, CROSS_VALIDATION_FOLD_COUNT = 100_000, 4


class TreeResult(NamedTuple):
    trees: LocalTrees
    scores: FloatArray  # NaN for a row without a score from trees that have not trained on it.
    standard_errors: float  # By how many the validation rows' log loss falls.


def train_trees(
    table: DatedTable, inputs: TreeInputs, is_training: Mask, is_validation: Mask
) -> TreeResult:
    lightgbm, labels = import_extra("lightgbm"), table.rows.labels
    shared_scores = table.rows.scores.astype(np.float64)
    weight, intercept = _fit_log_odds(shared_scores[is_training], labels[is_training])
    offsets = weight * shared_scores + intercept
    inputs.fit_categories(expit(offsets), is_training)
    thread_count = min(1 + len(labels) // ROWS_PER_THREAD, MAX_THREAD_COUNT, pa.cpu_count())
    penalties = np.where(inputs.is_private, 0, SHARED_COLUMN_PENALTY).tolist()
    parameters = PARAMETERS | {
        "num_threads": thread_count,
        "cegb_penalty_feature_coupled": penalties,
    }
    dataset = lightgbm.Dataset(inputs.matrix, labels, init_score=offsets, params=parameters)

    def select_rows(mask: Mask) -> Any:
        return dataset.subset(np.flatnonzero(mask).tolist())

    def score_rows(booster: Any, mask: Mask) -> None:
        sums = booster.predict(inputs.matrix[mask], raw_score=True, num_threads=thread_count)
        scores[mask] = weight * shared_scores[mask] + sums

    stopping = lightgbm.early_stopping(STOPPING_TREE_COUNT, verbose=False)
    training, validation = select_rows(is_training), select_rows(is_validation)
    booster = lightgbm.train(
        parameters, training, MAX_TREE_COUNT, [validation], callbacks=[stopping]
    )
    scores = np.full(len(labels), np.nan, np.float32)
    score_rows(booster, is_validation)
    if table.count_rows(is_validation)[1] < MIN_THRESHOLD_ROW_COUNT:
        folds = np.unique(table.days, return_inverse=True)[1] % CROSS_VALIDATION_FOLD_COUNT
        for fold in np.unique(folds[is_training]):
            if (is_other := is_training & (folds != fold)).any():
                other = lightgbm.train(parameters, select_rows(is_other), booster.best_iteration)
                score_rows(other, is_training & (folds == fold))

    signs = np.where(labels, -1, 1)[is_validation]
    gains = np.logaddexp(0, signs * offsets[is_validation])
    gains -= np.logaddexp(0, signs * (scores[is_validation] + intercept))
    # The rows of one day are correlated, but a few days' sums can also be close by chance.
    day_sums = np.bincount(table.days[is_validation], gains - gains.mean())
    error = np.sqrt(max(day_sums @ day_sums, len(gains) * gains.var(), 1))
    # With this objective, LightGBM and the converter both return the plain sum of the trees.
    text = re.sub("(?m)^objective=.*", "objective=regression", booster.model_to_string())
    data = zlib.compress(text[: text.index("feature_importances:")].encode())
    return TreeResult(LocalTrees(weight, tuple(inputs.columns), data), scores, gains.sum() / error)


def _fit_log_odds(scores: NDArray[np.float64], labels: Mask) -> tuple[float, float]:
    """Return the slope and the intercept of a logistic regression, whose slope tends to 1."""

    def compute_loss(line: NDArray[np.float64]) -> tuple[float, list[float]]:
        logits = line[0] * scores + line[1]
        errors = expit(logits) - labels
        loss = np.logaddexp(0, logits).sum() - logits[labels].sum() + (line[0] - 1) ** 2 / 2
        return loss, [errors @ scores + line[0] - 1, errors.sum()]

    slope, intercept = minimize(compute_loss, [0.0, 0.0], jac=True, method="L-BFGS-B").x
    return float(slope), float(intercept)
