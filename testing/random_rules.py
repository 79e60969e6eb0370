"""Random rules for any model, with edges on the values of a table."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from fedauc.algorithms.model import FloatArray
from fedauc.client.model_file import TrainedModel
from fedauc.client.scoring.prediction_input import PredictionInput
from fedauc.client.scoring.scorer import Scorer
from fedauc.trees import columns as tree_columns
from fedauc.trees.columns import BIN_COUNT, MISSING_BIN, CategoryColumn, Column, NumericColumn
from fedauc.trees.ensemble import Ensemble, encode_ensemble
from fedauc.trees.nodes import MAX_DEPTH, Nodes, pack_masks


def encode_table(scorer: Scorer, table: pa.Table) -> FloatArray:
    batches = PredictionInput(table, scorer.spec).read_batches()
    return np.vstack(list(map(scorer.encoder.encode_batch, batches)))


def add_random_rules(
    model: TrainedModel, table: pa.Table, rule_count: int, seed: int = 0
) -> TrainedModel:
    """Conditions are intervals or sets of bins. A rule has from none to `MAX_DEPTH` of them."""
    generator, module = np.random.default_rng(seed), model.model_settings.module
    scorer = Scorer(model, [module] if module else [])
    rows = encode_table(scorer, table)
    columns = _draw_columns(model, rows, generator)
    depths = generator.binomial(MAX_DEPTH, 0.4, rule_count).clip(max=len(columns))
    permutations = generator.random((rule_count, len(columns))).argsort(axis=1)
    indexes = permutations[np.arange(len(columns)) < depths[:, None]]
    bin_counts = np.array([column.get_last_bin() + 1 for column in columns])[indexes]
    lows, highs = np.sort(generator.integers(bin_counts, size=(2, len(indexes))), axis=0)[..., None]
    masks = (lows <= np.arange(BIN_COUNT)) & (np.arange(BIN_COUNT) <= highs)
    is_set = np.array([not column.is_ordered for column in columns])[indexes]
    masks[is_set] = generator.random((is_set.sum(), BIN_COUNT)) < 0.5
    masks[:, MISSING_BIN] = generator.random(len(masks)) < 0.5
    masks ^= generator.random((len(masks), 1)) < 0.5
    nodes = Nodes.from_depths(depths, indexes, pack_masks(masks))
    values = generator.normal(0, 3 / np.sqrt(rule_count + 9), rule_count).astype(np.float32)
    ensemble = Ensemble(generator.uniform(0.3, 1), tuple(columns), nodes, values)
    return replace(model, ensemble=encode_ensemble(ensemble))


def _draw_columns(
    model: TrainedModel, rows: FloatArray, generator: np.random.Generator
) -> list[Column]:
    columns: list[Column] = []
    for inputs in tree_columns.list_feature_inputs(model.feature_spec):
        if inputs.value_input != tree_columns.NO_INPUT:
            # An error of one bit in either direction changes the bin of some row.
            values = generator.choice(np.unique(rows[:, inputs.value_input]), MISSING_BIN - 1)
            values[::2] = np.nextafter(values[::2], np.float32(-np.inf))
            edges = np.unique(values).tobytes()
            columns.append(NumericColumn(inputs.value_input, inputs.missing_input, edges))
        if (code_count := tree_columns.count_codes(inputs)) > 1:
            fields = inputs.indicator_start, inputs.indicator_count
            for is_ordered in (False, True)[: 1 + bool(inputs.lookup_size)]:
                bins = generator.integers(min(code_count, BIN_COUNT), size=code_count, dtype="u1")
                lookup = inputs.lookup_input, inputs.lookup_size
                columns.append(CategoryColumn(*fields, *lookup, bins.tobytes(), is_ordered))
    return [columns[index] for index in generator.permutation(len(columns))]


def compute_bins(
    columns: Sequence[Column], rows: FloatArray, folds: np.ndarray | None = None
) -> tree_columns.Bins:
    """The definition of each column's bins, against which `BinTable` is tested."""
    bins = np.empty((len(rows), len(columns)), np.uint8)
    for output, column in zip(bins.T, columns, strict=True):
        if isinstance(column, NumericColumn):
            output[:] = column.get_edges().searchsorted(rows[:, column.input_index])
            if column.missing_input != tree_columns.NO_INPUT:
                output[rows[:, column.missing_input] != 0] = MISSING_BIN
        elif folds is not None and column.fold_bins:
            fold_bins = np.frombuffer(column.fold_bins, np.uint8).reshape(-1, len(column.bins))
            output[:] = fold_bins[folds, tree_columns.compute_codes(column, rows)]
        else:
            output[:] = column.get_bins()[tree_columns.compute_codes(column, rows)]
    return bins
