"""Scores the rows that did not train a version, within the member's consent, and counts them."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128_hexdigest

from fedauc.client.model_file import TrainedModel
from fedauc.client.scoring.scorer import Scorer
from fedauc.data.batches.batch import Batch
from fedauc.data.batches.selection import select_features
from fedauc.data.encoding.distinct_ids import convert_to_hashes, convert_to_keys
from fedauc.data.encoding.labels import LabelReader
from fedauc.data.encoding.ranges import check_ranges
from fedauc.data.encoding.row_ids import MISSING_ID_HASH, hash_ids
from fedauc.data.errors import DataError
from fedauc.data.features.value_matching import KeyRules, ValueMatcher
from fedauc.data.splitting.report_filter import hash_inputs
from fedauc.data.splitting.row_hashes import exclude_columns
from fedauc.data.storage.base import SourceFile, download_files
from fedauc.data.storage.sources import create_empty_source_error, list_source_files
from fedauc.data.tables.reading import open_table, report_read_errors
from fedauc.deployment.config import MemberConfig
from fedauc.evaluation.counts import CountUpdate, ScoredRows, count_rows
from fedauc.evaluation.layout import EvaluationSettings, EvaluationTask, Layout
from fedauc.member.consent import CONSENT_FILE, ConsentError, check_job_settings, load_consent
from fedauc.member.trained_rows import load_trained_rows
from fedauc.protocol.promoted_model import decode_stored_model
from fedauc.training.contract.interface import MemberPlan
from fedauc.wire import decode_strictly

Hashes = NDArray[np.uint64]
_NO_ROWS = ScoredRows(*(np.empty(0, dtype) for dtype in (np.bool_, np.float32, np.intp, float)))


class RowCounter:
    """The `LocalTrainer` of an evaluation. It keeps the scores, because a layout can be refined."""

    def __init__(self, count_under: Callable[[Layout], CountUpdate], layout: Layout) -> None:
        self._count_under, self._layout = count_under, layout
        self.update = count_under(layout)

    def compute_update(self, broadcast: bytes, base_version: int) -> CountUpdate:
        if (layout := decode_strictly(broadcast, EvaluationTask).layout) != self._layout:
            self._layout, self.update = layout, self._count_under(layout)
        return self.update


class CountedRows(NamedTuple):
    counter: RowCounter
    columns: list[str]
    checksum: str  # Of the checksums of the files that were read.


def count_untrained_rows(
    config: MemberConfig, source: str, plan: MemberPlan, broadcast: bytes
) -> CountedRows:
    """Pins no consent, and changes no file. One unreadable new file fails the whole call."""
    task = decode_strictly(broadcast, EvaluationTask)
    settings = task.layout.settings
    model = TrainedModel(**msgspec.structs.asdict(decode_stored_model(task.model)))
    check_job_settings(plan.settings, config)
    trained = load_trained_rows(config.state_directory, model.version, plan.trained_job_id or 0)
    reader = _RowReader(config, model, settings)
    if not (files := list_source_files(source).files):
        raise create_empty_source_error(source)
    new_files = {}
    for file in files:
        with report_read_errors(file.name):
            if trained.files.isdisjoint([checksum := file.compute_checksum(), file.name]):
                new_files[checksum] = file
    parts = []
    for file in download_files(list(new_files.values())):
        rows, hashes = _join_rows(list(reader.read_file(file)))
        is_new = ~trained.mark_rows(hashes, rows.labels)
        parts.append((rows.take_rows(is_new), hashes[is_new]))
    if load_consent(config.state_directory) != reader.consent:
        raise ConsentError(f"{CONSENT_FILE} changed while the files were read")
    rows, hashes = _join_rows(parts)
    if model.feature_spec.id_column:
        rows = rows.take_rows(_select_distinct_rows(hashes, rows.labels))
    limits = plan.row_ceilings, config.min_class_rows
    counter = RowCounter(lambda layout: count_rows(layout, rows, *limits), task.layout)
    return CountedRows(counter, reader.columns, xxh3_128_hexdigest("".join(new_files).encode()))


class _RowReader:
    def __init__(
        self,
        config: MemberConfig,
        model: TrainedModel,
        settings: EvaluationSettings,
    ) -> None:
        spec, consent = model.feature_spec, load_consent(config.state_directory)
        withheld_columns = consent.check_job(model.label, spec)
        other_columns = exclude_columns(settings.list_columns(), spec.column_names)
        if refused := exclude_columns(other_columns, consent.columns or ()):
            raise ConsentError(
                f"no consent to the column {refused[0]!r}, which is not a feature of the version; "
                "the member's owner can run `fedauc allow --column`"
            )
        self.columns = exclude_columns([*spec.column_names, *other_columns], withheld_columns)
        names = [model.label, *other_columns, *filter(None, [spec.id_column])]
        selection = select_features(spec, names, converts_all_rows=True)
        self._selection = replace(selection, withheld_columns=withheld_columns)
        self.consent = consent
        self._model, self._settings, self._csv = model, settings, config.csv
        self._scorer = Scorer(model, config.allowed_modules)
        self._matcher = ValueMatcher(settings.segment_values, 0, KeyRules())

    def read_file(self, file: SourceFile) -> Iterator[tuple[ScoredRows, Hashes]]:
        """Yield the labelled rows, and their hashes."""
        spec, scorer = self._model.feature_spec, self._scorer
        table = open_table(file, self._selection.columns, self._csv)
        label_reader = LabelReader(self._model.label, spec.labels)
        for batch in table.read_batches(self._selection) if table.row_count != 0 else ():
            batch, labels = label_reader.select_rows(batch)
            if not len(batch):
                continue
            check_ranges(batch, spec.ranges)
            inputs = scorer.encoder.encode_batch(batch)
            if spec.id_column:
                hashes = convert_to_hashes(convert_to_keys(hash_ids(batch, spec.id_column)))
            else:
                hashes = hash_inputs(np.ascontiguousarray(inputs), spec)
            scores = scorer.compute_scores(inputs)
            rows = labels, scores, self._read_segments(batch), self._read_amounts(batch)
            yield ScoredRows(*rows), hashes
        label_reader.check_spellings()

    def _read_segments(self, batch: Batch) -> NDArray[np.intp]:
        if not (column := self._settings.segment_column):
            return np.full(len(batch), -1)
        texts, indexes = batch.read_categories(column)
        return np.array(list(map(self._matcher.find_index, texts)), np.intp)[indexes]

    def _read_amounts(self, batch: Batch) -> NDArray[np.float64]:
        """A missing, infinite or negative amount counts as 0."""
        if not (column := self._settings.weight_column):
            return np.zeros(len(batch))
        numbers, is_invalid = batch.parse_numbers(column)
        if is_invalid is not None:
            raise DataError("the column must hold numbers", batch.path, column=column)
        return np.where(np.isfinite(numbers) & (numbers > 0), numbers, 0).astype(np.float64)


def _join_rows(parts: list[tuple[ScoredRows, Hashes]]) -> tuple[ScoredRows, Hashes]:
    rows, hashes = zip((_NO_ROWS, np.empty(0, np.uint64)), *parts, strict=True)
    return ScoredRows._make(map(np.concatenate, zip(*rows, strict=True))), np.concatenate(hashes)


def _select_distinct_rows(id_hashes: Hashes, labels: NDArray[np.bool_]) -> NDArray[np.intp]:
    """Of the rows with one ID, take the last fraud row, or else the last row, as training does."""
    order = labels.argsort(kind="stable")[::-1]
    is_selected = id_hashes == MISSING_ID_HASH
    is_selected[order[np.unique(id_hashes[order], return_index=True)[1]]] = True
    return np.flatnonzero(is_selected)
