"""Finds a bank's private columns, and turns its rows into the bins that the local trees read."""

import re
from collections.abc import Collection
from dataclasses import replace as replace_fields

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.client.scoring.dated_table import DatedTable
from fedauc.data.batches.batch import Batch
from fedauc.data.batches.selection import Selection, select_features
from fedauc.data.encoding.inputs import Encoder
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSettings, FeatureSpec, NumericFeature
from fedauc.data.fitting.inference import is_named_as_code
from fedauc.data.fitting.profiling import profile_table
from fedauc.data.fitting.spec_fitting import LISTED_REASON, fit_features
from fedauc.data.splitting.row_hashes import Mask, exclude_columns
from fedauc.data.threads import map_on_threads
from fedauc.trees.bin_table import BinTable
from fedauc.trees.columns import (
    CategoryColumn,
    Column,
    NumericColumn,
    compute_codes,
    count_codes,
    list_feature_inputs,
)

EDGE_COUNT = 126  # Evenly spaced over a number's normal scores, and so densest in its tails.
FOLD_COUNT = 5
PRIOR_FRAUD_COUNT = 5  # Pulls a rare category's ratio of fraud to expected fraud towards 1.
BINS_PER_LOG_RATIO = 40
# A column reveals the label if values with this likelihood ratio hold this share of the fraud.
LEAK_RATIO, MAX_LEAKED_SHARE = 1000, 0.25
_IGNORED_REASON = "the job ignores it; --private-column adds it"


def add_private_features(
    table: DatedTable, spec: FeatureSpec, named: Collection[str], ignored: Collection[str]
) -> tuple[FeatureSpec, dict[str, str]]:
    """Return `spec` with the private features appended, and why each other column is none.

    A column that the consortium's job has ignored may reveal the label, so it must be `named`.
    """
    if missing := exclude_columns([*named, *ignored], table.column_names):
        raise DataError("the table lacks this column", table.path, column=missing[0])
    reserved = [table.label, *spec.column_names]
    if conflicts := set(names := [*named, *ignored]) - set(exclude_columns(names, reserved)):
        raise DataError("the label or a shared feature is no private column", column=min(conflicts))
    keys = [name for name in (spec.id_column, table.time_column) if name]
    others = exclude_columns(table.column_names, reserved + keys)
    listed = [name for name, reason in spec.ignored_columns.items() if reason == LISTED_REASON]
    candidates = exclude_columns(named or exclude_columns(others, listed), [*ignored, *keys])
    numbers = [name for name in candidates if not is_named_as_code(name)]
    # The shared numbers show a CSV file's decimal mark.
    selection = _select_columns(table, spec, candidates)
    selection = replace_fields(selection, number_columns={*selection.number_columns, *numbers})
    batches = [b.select_columns(candidates) for b in table.read_batches(selection, table.all_rows)]
    settings = FeatureSettings(public=tuple(candidates))  # No other party sees these values.
    try:
        features, reasons = fit_features(batches, candidates, settings, {})
    except DataError as error:  # Its remedy names the keys of a job file.
        message = re.sub(r"list it in features.*?ignore", "use --ignore-column", str(error))
        raise DataError(message) from error
    for name in exclude_columns(others, candidates):
        reasons[name] = "not selected" if exclude_columns([name], listed) else _IGNORED_REASON
    try:
        joined = replace(spec, features=spec.features + tuple(features))
    except ValueError as error:
        raise DataError(f"{error}; select fewer with --private-column", table.path) from error
    if features and spec.statistics:
        columns = profile_table(batches, FeatureSpec(tuple(features))).columns
        statistics = replace(spec.statistics, columns=spec.statistics.columns | columns)
        joined = replace(joined, statistics=statistics)
    return joined, reasons


def _select_columns(table: DatedTable, spec: FeatureSpec, private_columns: list[str]) -> Selection:
    """Older files may lack a private column."""
    selection = select_features(spec, [table.label, *private_columns])
    return replace_fields(selection, optional_columns={*spec.optional_columns, *private_columns})


class TreeInputs:
    """`matrix` has each row's numeric bins, and then its category codes until `fit_categories`."""

    def __init__(self, table: DatedTable, spec: FeatureSpec, shared_count: int) -> None:
        self._table, self.columns = table, list[Column]()
        self._categories, numeric_indexes, category_indexes = [], [], []
        for index, inputs in enumerate(list_feature_inputs(replace(spec, optional_columns=()))):
            feature = spec.features[index]
            if number := feature if isinstance(feature, NumericFeature) else feature.quantity:
                edges = np.linspace(min(number.outputs), max(number.outputs), EDGE_COUNT + 2)
                data = np.unique(edges[1:-1].astype(np.float32)).tobytes()
                self.columns.append(NumericColumn(inputs.value_input, inputs.missing_input, data))
                numeric_indexes.append(index)
            # The shared model has these rows' labels in its weights of rare values already.
            if number is not feature and (index >= shared_count or not inputs.lookup_size):
                self._categories.append(inputs)
                category_indexes.append(index)
        self.is_private = np.array(numeric_indexes + category_indexes) >= shared_count
        self.names = [spec.column_names[index] for index in numeric_indexes + category_indexes]
        encoder, bin_table = Encoder(spec), BinTable(self.columns)

        def encode_batch(batch: Batch) -> FloatArray:
            rows = encoder.encode_batch(batch)
            codes = (compute_codes(inputs, rows) for inputs in self._categories)
            return np.column_stack([bin_table.compute_bins(rows), *codes]).astype(np.float32)

        selection = _select_columns(table, spec, spec.column_names[shared_count:])
        selection = replace_fields(selection, converts_all_rows=True, requires_labels=True)
        parts = map_on_threads(encode_batch, table.read_batches(selection, table.all_rows))
        self.matrix = np.concatenate([part for _, part in parts])

    def refuse_leaks(self) -> None:
        labels = self._table.rows.labels
        for index in np.flatnonzero(self.is_private):
            codes = self.matrix[:, index].astype(np.intp)
            fraud, legitimate = (np.bincount(codes, x) / x.sum() for x in (labels, ~labels))
            share = fraud[fraud > LEAK_RATIO * legitimate].sum()
            if share > max(MAX_LEAKED_SHARE, LEAK_RATIO / (~labels).sum()):  # Or else by chance.
                raise DataError(
                    f"{share:.0%} of the fraud rows have values that hardly any legitimate row "
                    "has, as if the column were filled in after the fraud was known; pass it to "
                    "--ignore-column, or to --private-column if it is known at the time of payment",
                    self._table.path,
                    column=self.names[index],
                )

    def fit_categories(self, probabilities: NDArray[np.float64], is_training: Mask) -> None:
        """Order the values by their fraud beyond `probabilities`, in the other folds of days."""
        # The last fold has no training row, so its sums are those of all folds.
        folds = np.where(is_training, self._table.days % FOLD_COUNT, FOLD_COUNT)
        for index, item in enumerate(self._categories, len(self.columns)):
            codes, size = self.matrix[:, index].astype(np.intp), count_codes(item)
            cells, shape = folds * size + codes, (2, FOLD_COUNT + 1, size)
            weights = (is_training * values for values in (self._table.rows.labels, probabilities))
            sums = np.reshape([np.bincount(cells, x, shape[1] * size) for x in weights], shape)
            fraud, expected = sums.sum(axis=1, keepdims=True) - sums + PRIOR_FRAUD_COUNT
            ranks = 128 + BINS_PER_LOG_RATIO * np.log(fraud / expected)
            bins = ranks.clip(0, 255).astype(np.uint8)
            self.matrix[:, index] = bins[folds, codes]
            inputs = item.indicator_start, item.indicator_count, item.lookup_input, item.lookup_size
            self.columns.append(CategoryColumn(*inputs, bins[-1].tobytes(), is_ordered=True))
