"""Scores the labelled rows of a table, and finds those that may have trained the model."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedauc.algorithms.comparison import ClassScores, ClusterIds
from fedauc.client.model_file import TrainedModel
from fedauc.client.scoring.evaluated_columns import EvaluatedColumns, Numbers
from fedauc.client.scoring.member_notes import MemberNotes
from fedauc.client.scoring.prediction_input import PredictionInput
from fedauc.client.scoring.scorer import Scorer
from fedauc.data.batches.batch import Batch
from fedauc.data.csv.settings import CsvSettings
from fedauc.data.encoding.labels import LabelReader
from fedauc.data.encoding.row_ids import MISSING_ID_HASH, hash_ids, select_distinct_rows
from fedauc.data.errors import DataError
from fedauc.data.features.spec import LabelValues, normalize_column_name
from fedauc.data.features.split import UNUSED_ROW_HASH, SplitRule
from fedauc.data.splitting.row_hashes import (
    Hashes,
    Mask,
    compute_group_ids,
    exclude_columns,
    hash_rows,
    map_column_names,
)
from fedauc.data.splitting.trained_rows import RowIdentityError, get_stored_split, mark_trained_rows
from fedauc.data.tables.reading import Dataset

UNCHANGED_VALUES_NOTE = "this assumes that no row's values have changed since the training"
UNCHANGED_DAYS_NOTE = "this assumes that no row's date has changed since the training"


class ScoredRows(NamedTuple):
    model: TrainedModel | None
    scores: NDArray[Any]
    labels: Mask
    column_names: Sequence[str]
    hashes: dict[SplitRule, Hashes]
    weights: Numbers | None
    id_hashes: Hashes | None  # None if the model or the table has no `id_column`.
    is_noted: Mask  # By a member that trained on the row.
    indexes: NDArray[np.intp]  # Among the table's labelled rows.
    merged_row_count: int = 0

    @property
    def group_ids(self) -> Hashes | None:
        results = (compute_group_ids(item, self.labels, rule) for rule, item in self.hashes.items())
        return next((ids for ids in results if ids is not None), None)

    def take_rows(self, rows: NDArray[np.intp]) -> "ScoredRows":
        return self._replace(
            scores=self.scores[rows],
            labels=self.labels[rows],
            hashes={rule: hashes[rows] for rule, hashes in self.hashes.items()},
            weights=None if self.weights is None else self.weights[rows],
            id_hashes=None,
            is_noted=self.is_noted[rows],
            indexes=self.indexes[rows],
            merged_row_count=0,
        )

    def select_scores(self, is_kept: Mask) -> ClassScores:
        return self.scores[is_kept & self.labels], self.scores[is_kept & ~self.labels]

    def select_groups(self, is_kept: Mask, group_ids: Hashes | None) -> ClusterIds | None:
        if group_ids is None:
            return None
        return np.concatenate([group_ids[is_kept & mask] for mask in (self.labels, ~self.labels)])


def score_rows(
    model: TrainedModel,
    scorer: Scorer,
    table: str | Path | pa.Table | Dataset,
    csv: CsvSettings,
    label: str,
    label_values: LabelValues,
    other_columns: EvaluatedColumns,
    notes: MemberNotes | None,
) -> ScoredRows:
    spec, shared_spec = model.feature_spec, model.get_shared_model().feature_spec
    noted_rows = notes.load_earlier_rows(shared_spec, model.version) if notes else None
    hashes = {rule: [np.empty(0, np.uint64)] for rule in (spec.split.rules if spec.split else ())}
    columns = [name for rule in hashes for name in rule.list_columns()]
    columns += exclude_columns(filter(None, [spec.id_column]), columns)
    columns += exclude_columns(
        noted_rows.columns if noted_rows else (), columns + spec.column_names
    )
    names = other_columns.list_names()
    optional_columns = exclude_columns(columns, names)
    source = PredictionInput(table, spec, [label], columns + names, optional_columns, csv)
    source.require_columns(names)

    def hash_batch(batch: Batch, rule: SplitRule) -> Hashes:
        try:
            return hash_rows(batch, rule, source.column_names, bool(spec.expands_float_ids))
        except DataError:  # The type cannot hold a key, so these rows count as trained.
            return np.full(len(batch), UNUSED_ROW_HASH, np.uint64)

    def process_batch(batch: Batch) -> tuple[NDArray[np.float32], list[Hashes], Mask]:
        inputs, is_noted = scorer.encoder.encode_batch(batch), np.zeros(len(batch), np.bool_)
        if noted_rows:
            shared_inputs = inputs[:, : shared_spec.input_width]
            masks = noted_rows.mark_rows(batch, map_column_names(batch), shared_inputs)
            is_noted = masks[0] | masks[1]
        return scorer.compute_scores(inputs), [hash_batch(batch, rule) for rule in hashes], is_noted

    def hash_batch_ids(batch: Batch, column: str) -> Hashes:
        try:
            name = map_column_names(batch)[normalize_column_name(column)]
            return hash_ids(batch, name, expands_floats=True)
        except DataError:  # The type cannot hold an ID, so these rows count by themselves.
            return np.full(len(batch), MISSING_ID_HASH, np.uint64)

    has_ids = spec.id_column and not exclude_columns([spec.id_column], source.column_names)
    label_reader, id_hashes = LabelReader(label, label_values), [np.empty(0, np.uint64)]
    scores, labels = [np.empty(0, np.float32)], [np.empty(0, np.bool_)]
    noted_masks = [np.empty(0, np.bool_)]
    for batch, (batch_scores, batch_hashes, is_noted) in scorer.map_batches(source, process_batch):
        labelled_batch, batch_labels = label_reader.select_rows(batch)
        indexes = batch.row_numbers.searchsorted(labelled_batch.row_numbers)
        scores.append(batch_scores[indexes])
        noted_masks.append(is_noted[indexes])
        labels.append(batch_labels)
        other_columns.add_batch(labelled_batch, batch_labels)
        if spec.id_column and has_ids:
            id_hashes.append(hash_batch_ids(labelled_batch, spec.id_column))
        if len(labelled_batch) < len(batch):  # A skipped row's invalid key must have no effect.
            batch_hashes = [hash_batch(labelled_batch, rule) for rule in hashes]
        for parts, part in zip(hashes.values(), batch_hashes, strict=True):
            parts.append(part)
    label_reader.check_spellings()
    return ScoredRows(
        model,
        np.concatenate(scores),
        np.concatenate(labels),
        source.column_names,
        {rule: np.concatenate(parts) for rule, parts in hashes.items()},
        other_columns.get_weights(),
        np.concatenate(id_hashes) if has_ids else None,
        np.concatenate(noted_masks),
        np.arange(sum(map(len, labels))),
    )


def merge_ids(results: list[ScoredRows], columns: EvaluatedColumns) -> list[ScoredRows]:
    """Count the rows of one ID as a member does, under the newest model that has IDs."""
    ordered = sorted(results, key=lambda rows: -rows.model.version if rows.model else 0)
    id_hashes = next((rows.id_hashes for rows in ordered if rows.id_hashes is not None), None)
    if id_hashes is None:
        return results
    columns.keep_rows(indexes := select_distinct_rows(id_hashes, results[0].labels))
    count = len(id_hashes) - len(indexes)
    return [rows.take_rows(indexes)._replace(merged_row_count=count) for rows in results]


def select_untrained_rows(results: list[ScoredRows]) -> tuple[Mask | None, str]:
    """Return the rows that no rule selects and no note has, if known, and `Evaluation.note`."""
    is_untrained, note = ~(is_noted := results[0].is_noted), ""
    for rows in results:
        assert rows.model is not None
        try:
            split = get_stored_split(rows.model.feature_spec, rows.column_names)
        except RowIdentityError as error:
            return ~is_noted if is_noted.any() else None, f"version {rows.model.version} {error}"
        is_untrained &= ~mark_trained_rows(split, rows.hashes.__getitem__, rows.labels)
        if not all(rule.id_column or rule.split_column for rule in split.list_selecting_rules()):
            note = UNCHANGED_VALUES_NOTE
        elif any(rule.time_column for rule in split.list_selecting_rules()):
            note = note or UNCHANGED_DAYS_NOTE
    return is_untrained, note
