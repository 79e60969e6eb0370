"""Seeded mistakes in a held-out table, and the harm of the model that a job then promotes."""

from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from fedauc.algorithms.comparison import estimate_auc
from fedauc.api import FedaucError, TrainedModel, predict_table

MAX_AUC_LOSS = 0.01
MAX_RATE_FACTOR = 3.0  # Of the false-positive rate at an exported threshold.
MIN_RECALL_SHARE = 0.5

Array = NDArray[Any]
Generator = np.random.Generator


def _draw_mask(generator: Generator, values: Array) -> Array:
    return np.asarray(generator.random(len(values)) < generator.choice([0.1, 0.3, 0.6]))


# Each takes the generator, one numeric column and the labels.
COLUMN_CHANGES: dict[str, Callable[[Generator, Array, Array], Array]] = {
    "rescaled": lambda generator, values, labels: values * generator.choice([0.001, 0.1, 3.3, 60]),
    "partly_rescaled": lambda generator, values, labels: (
        values * 100 ** _draw_mask(generator, values)
    ),
    "negated": lambda generator, values, labels: -values,
    "offset": lambda generator, values, labels: values + 3 * np.nanstd(values),
    "logarithm": lambda generator, values, labels: np.arcsinh(values),
    "placeholder": lambda generator, values, labels: np.where(
        _draw_mask(generator, values), -999, values
    ),
    "emptied": lambda generator, values, labels: values * np.nan,
    "zeroed": lambda generator, values, labels: np.zeros_like(values),
    "sorted": lambda generator, values, labels: np.sort(values),
    "empty_for_fraud": lambda generator, values, labels: np.where(labels, np.nan, values),
    "rescaled_for_fraud": lambda generator, values, labels: values * 100**labels,
}
LABEL_CHANGES: dict[str, Callable[[Generator, Array, Array], Array]] = {
    "labels_offset": lambda generator, values, labels: np.roll(labels, 1),
    "labels_inverted": lambda generator, values, labels: ~labels,
    "labels_partly_inverted": lambda generator, values, labels: (
        labels ^ _draw_mask(generator, values)
    ),
    "fraud_unreported": lambda generator, values, labels: labels & ~_draw_mask(generator, values),
    "labels_from_column": lambda generator, values, labels: values >= np.nanquantile(values, 0.95),
}
# Each returns the indexes of the rows that remain.
ROW_CHANGES: dict[str, Callable[[Generator, Array, Array], Array]] = {
    "truncated": lambda generator, values, labels: np.arange(
        len(values) // generator.choice([3, 30])
    ),
    "repeated": lambda generator, values, labels: np.arange(len(values)) % (len(values) // 100),
    "filtered": lambda generator, values, labels: np.argsort(values)[len(values) // 2 :],
}
CORRUPTIONS = [*COLUMN_CHANGES, *LABEL_CHANGES, *ROW_CHANGES, "dropped", "swapped", "text"]
ALL_CORRUPTIONS = [*CORRUPTIONS, "mildly_filtered"]  # That one resembles drift.


def corrupt_table(table: pa.Table, corruption: str, seed: int) -> tuple[pa.Table, list[str]]:
    """Return the changed table, and the one to five numeric columns that were drawn."""
    generator = np.random.default_rng([seed, ALL_CORRUPTIONS.index(corruption)])
    numeric = [field.name for field in table.schema if pa.types.is_floating(field.type)]
    count = max(generator.choice([1, 2, 5]), 2 * (corruption == "swapped"))
    names = generator.choice(numeric, count, replace=False).tolist()
    columns = {name: table[name] for name in table.column_names}
    values, labels = [columns[name].to_numpy() for name in names], table["label"].to_numpy() == 1
    if corruption == "mildly_filtered":
        return table.take(np.argsort(values[0])[len(table) // 4 :]), names[:1]
    if corruption in ROW_CHANGES:
        return table.take(ROW_CHANGES[corruption](generator, values[0], labels)), names[:1]
    if corruption in LABEL_CHANGES:
        columns["label"] = LABEL_CHANGES[corruption](generator, values[0], labels)
        return pa.table(columns), names[:1]
    for index, name in enumerate(names):
        if corruption == "dropped":
            del columns[name]
        elif corruption == "swapped":
            columns[name] = values[index - 1]
        elif corruption == "text":
            columns[name] = np.where(values[index] > np.nanmedian(values[index]), "high", "low")
        else:
            columns[name] = COLUMN_CHANGES[corruption](generator, values[index], labels)
    return pa.table(columns), names


class Quality(NamedTuple):
    """On a correct table. The rates are at an exported threshold, and NaN if there is none."""

    auc: float
    false_positive_rate: float
    recall: float

    def is_harmful(self, previous: "Quality") -> bool:
        return not (
            self.auc >= previous.auc - MAX_AUC_LOSS
            and self.false_positive_rate <= MAX_RATE_FACTOR * previous.false_positive_rate
            and self.recall >= MIN_RECALL_SHARE * previous.recall
        )


def measure_quality(model: TrainedModel, path: Path, false_positive_rate: float) -> Quality:
    scores = predict_table(model, path)
    labels = pq.read_table(path, columns=["label"])["label"].to_numpy() == 1
    auc = estimate_auc(scores[labels], scores[~labels]).value
    try:
        is_alert = scores > model.get_threshold(false_positive_rate)
    except FedaucError:
        return Quality(auc, np.nan, np.nan)
    return Quality(auc, float(is_alert[~labels].mean()), float(is_alert[labels].mean()))
