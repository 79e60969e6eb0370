"""Scores the rows that did not train a version, within the member's consent, and counts them."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import CancelledError
from contextlib import contextmanager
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
from fedauc.data.encoding.labels import LabelReader
from fedauc.data.encoding.ranges import check_ranges
from fedauc.data.encoding.rows import MemberRows
from fedauc.data.encoding.segments import SegmentMatcher
from fedauc.data.errors import DataError
from fedauc.data.features.reference_filters import HashedColumns
from fedauc.data.splitting.reference_filter import has_reference_rows, hash_fraud_rows
from fedauc.data.splitting.row_hashes import Hashes, exclude_columns
from fedauc.data.storage.base import SourceFile, StorageError, download_files
from fedauc.data.storage.sources import create_empty_source_error, scan_source
from fedauc.data.tables.reading import open_table, report_read_errors
from fedauc.deployment.config import MemberConfig
from fedauc.evaluation.counts import ScoredRows
from fedauc.evaluation.layout import EvaluationTask, decode_task
from fedauc.member.consent import CONSENT_FILE, ConsentError, check_job_settings, load_consent
from fedauc.member.data_checks import LocalFinding
from fedauc.member.data_loader import DataLoader
from fedauc.member.partition_cache import read_revisions
from fedauc.member.row_store import IdentifiedRows, RowStore
from fedauc.member.trained_rows import TrainedRowFilter, TrainedRowNotes
from fedauc.protocol.data_report import DataFinding
from fedauc.protocol.promoted_model import decode_stored_model
from fedauc.training.contract.interface import LocalTrainer, MemberPlan
from fedauc.training.contract.payload import LocalUpdate
from fedauc.training.contract.volumes import compute_volume_factor
from fedauc.training.local import MemberTrainer

COPY_SAMPLE_STRIDES = 1, 8  # By class, between the new rows whose values are compared with notes.


class CountedRows(NamedTuple):
    trainer: LocalTrainer
    update: LocalUpdate  # Under the task's first layout.
    columns: list[str]
    checksum: str  # Of the checksums of the files that were counted.
    findings: list[LocalFinding]  # What was left out, although it may be untrained.


def count_untrained_rows(
    config: MemberConfig,
    loader: DataLoader,
    notes: TrainedRowNotes,
    plan: MemberPlan,
    broadcast: bytes,
    is_cancelled: Callable[[], bool] = lambda: False,
) -> CountedRows:
    """Pins no consent, and changes no file. An unreadable file is left out, as in training.

    No job can load its rows meanwhile, so this raises `CancelledError` once `is_cancelled` is true.
    """
    task = decode_task(broadcast)
    model = TrainedModel(**msgspec.structs.asdict(decode_stored_model(task.model)))
    check_job_settings(plan.settings, config)
    row_filter = notes.load_filter(
        model.feature_spec, model.version, task.trained_job_ids, plan.trained_job_id or 0
    )
    for is_repetition in False, True:
        reader = _RowReader(config, model, task, row_filter, is_cancelled)
        source, store = scan_source(loader.source), RowStore(config.state_root)
        if source.is_absent:
            raise create_empty_source_error(loader.source)
        errors, revisions = list(source.errors), read_revisions(source.files)
        new_files = _select_new_files(source.files, row_filter, errors)
        with loader.unload_samples():
            checksums = _store_rows(new_files, reader, store, errors)
        # As in training, changed files repeat only the first read: an export may never pause.
        if is_repetition or not errors:
            break
        if read_revisions(scan_source(loader.source).files) == revisions:
            break
    file_count = len(source.files) + len(source.errors)
    if errors and len(errors) == file_count:
        raise errors[0]
    if load_consent(config.state_directory) != reader.consent:
        raise ConsentError(f"{CONSENT_FILE} changed while the files were read")
    row_filter.check_chance_matches(*reader.row_counts)
    findings = [loader.describe_unreadable_files(errors, file_count)] if errors else []
    for text, count in [
        ("rows left out because they have no ID, and may have trained", reader.row_counts[0]),
        ("files left out because they have rows of the held-out table", reader.shared_file_count),
        ("files left out because they have trained rows with other IDs", reader.copied_file_count),
    ]:
        if count:
            findings.append(LocalFinding(DataFinding(kind="copies", text=f"{text}: {count:,}")))
    no_rows = np.empty((0, plan.input_width), np.float32)
    rows = MemberRows(no_rows, no_rows, (0, 0))
    rate = config.legitimate_sampling_rate
    if (factor := compute_volume_factor(plan.settings.legitimate_sampling_rate, rate)) > 1:
        text = (
            f"its legitimate rows have 1/{factor:.3g} of their true weight; train with "
            f"legitimate_sampling_rate = {rate:g} in the job file, the lowest rate of any member"
        )
        findings.append(LocalFinding(DataFinding(kind="sampling_rate", text=text)))
    trainer = MemberTrainer(plan, rows, config.min_class_rows, None, store.merge_ids(), rate)
    update = trainer.compute_update(broadcast, 0)
    checksum = xxh3_128_hexdigest("".join(checksums).encode())
    return CountedRows(trainer, update, reader.columns, checksum, findings)


def _select_new_files(
    files: Sequence[SourceFile], row_filter: TrainedRowFilter, errors: list[DataError]
) -> dict[str, SourceFile]:
    """Return the files that no note has, by checksum."""
    new_files: dict[str, SourceFile] = {}
    for file in files:
        with _collect_file_error(errors), report_read_errors(file.name):
            if (checksum := file.compute_checksum()) not in row_filter.files:
                new_files.pop(checksum, None)  # The last row of an ID counts, in path order.
                new_files[checksum] = file
    return new_files


def _store_rows(
    files: dict[str, SourceFile], reader: "_RowReader", store: RowStore, errors: list[DataError]
) -> list[str]:
    """Return the checksums of the files that count."""
    checksums = []
    for checksum, file in zip(files, download_files(list(files.values())), strict=True):
        with _collect_file_error(errors):
            if reader.store_file(file, store):
                checksums.append(checksum)
    return checksums


@contextmanager
def _collect_file_error(errors: list[DataError]) -> Iterator[None]:
    try:
        yield
    except StorageError:  # Nothing is known about the file.
        raise
    except DataError as error:
        error.__cause__ = error.__context__ = None  # A traceback would keep the rows alive.
        errors.append(error.with_traceback(None))


class _FileCounts:
    def __init__(self) -> None:
        self.row_counts = np.zeros(2, np.int64)  # Of the ambiguous rows, and of the new ones.
        self.copy_counts = np.zeros((2, 2), np.int64)  # The arguments of `has_changed_ids`.
        self.fraud_hashes: dict[HashedColumns, list[Hashes]] = defaultdict(list)  # Of new rows.


class _RowReader:
    def __init__(
        self,
        config: MemberConfig,
        model: TrainedModel,
        task: EvaluationTask,
        row_filter: TrainedRowFilter,
        is_cancelled: Callable[[], bool],
    ) -> None:
        spec, consent = model.feature_spec, load_consent(config.state_directory)
        settings, withheld_columns = task.layout.settings, consent.check_job(model.label, spec)
        own_columns = [model.label, *spec.column_names, *filter(None, [spec.id_column])]
        other_columns = exclude_columns(settings.list_columns(), spec.column_names)
        other_columns += exclude_columns(row_filter.required_columns, own_columns + other_columns)
        if refused := exclude_columns(other_columns, consent.columns or ()):
            raise ConsentError(
                f"no consent to the column {refused[0]!r}, which is not a feature of the version; "
                "the member's owner can run `fedauc allow --column`"
            )
        # An older ancestor's columns may have left the exports, or the consent.
        self._hashed_columns = list(dict.fromkeys(item.columns for item in task.reference_filters))
        older_columns = [name for item in self._hashed_columns for name in item.list_columns()]
        older_columns = exclude_columns(
            row_filter.columns + older_columns, own_columns + other_columns
        )
        withheld_columns += consent.list_refused_columns(older_columns)
        names = [model.label, *other_columns, *older_columns, *filter(None, [spec.id_column])]
        self.columns = exclude_columns([*spec.column_names, *names[1:]], withheld_columns)
        self._selection = replace(
            select_features(spec, names, converts_all_rows=True),
            optional_columns={*spec.optional_columns, *older_columns},
            withheld_columns=withheld_columns,
        )
        self.consent, self.row_counts = consent, _FileCounts().row_counts
        self.shared_file_count = 0  # Of the files that have reference rows.
        self.copied_file_count = 0  # Of those that have trained rows with other IDs.
        self._is_cancelled, self._reference_filters = is_cancelled, task.reference_filters
        self._model, self._settings, self._csv = model, settings, config.csv
        self._scorer, self._row_filter = Scorer(model, config.allowed_modules), row_filter
        values = settings.segment_values
        self._matcher = SegmentMatcher(spec, settings.segment_column or "", values)
        self._segment_indexes = {self._matcher.compute_key(x): i for i, x in enumerate(values)}

    def store_file(self, file: SourceFile, store: RowStore) -> bool:
        """Add the labelled rows that did not train the version, unless the file is left out."""
        store.add_file(self._score_rows(file, counts := _FileCounts()))
        hashes = {columns: np.vstack(parts) for columns, parts in counts.fraud_hashes.items()}
        if hashes and any(
            has_reference_rows(item.hash_filter, hashes[item.columns])
            for item in self._reference_filters
        ):
            store.remove_last_file()
            self.shared_file_count += 1
            return False
        if self._row_filter.has_changed_ids(*counts.copy_counts.tolist()):
            store.remove_last_file()
            self.copied_file_count += 1
            return False
        self.row_counts += counts.row_counts
        return True

    def _score_rows(self, file: SourceFile, counts: _FileCounts) -> Iterator[IdentifiedRows]:
        spec = self._model.feature_spec
        with report_read_errors(file.name):
            table = open_table(file, self._selection.columns, self._csv)
            label_reader = LabelReader(self._model.label, spec.labels)
            columns = exclude_columns(table.list_column_keys(), self._selection.withheld_columns)
            for batch in table.read_batches(self._selection):
                if self._is_cancelled():
                    raise CancelledError
                batch, labels = label_reader.select_rows(batch)
                if not len(batch):
                    continue
                check_ranges(batch, spec.ranges)
                inputs = self._scorer.encoder.encode_batch(batch)
                has_noted_id, is_ambiguous, ids = self._row_filter.mark_rows(batch, columns, inputs)
                is_new = ~(has_noted_id | is_ambiguous)
                counts.row_counts += is_ambiguous.sum(), is_new.sum()
                for index, is_in_class in enumerate([labels, ~labels]):
                    indexes = np.flatnonzero(is_new & is_in_class)[:: COPY_SAMPLE_STRIDES[index]]
                    if spec.id_column and len(indexes):
                        is_copy = self._row_filter.mark_equal_values(batch.take_rows(indexes))
                        counts.copy_counts[:, index] += is_copy.sum(), len(indexes)
                if len(indexes := np.flatnonzero(is_new & labels)):
                    fraud_rows = batch.take_rows(indexes)
                    for item in self._hashed_columns:
                        counts.fraud_hashes[item].append(hash_fraud_rows(fraud_rows, item))
                scores = self._scorer.compute_scores(inputs)
                rows = labels, scores, self._read_segments(batch), self._read_amounts(batch)
                yield ScoredRows(*rows).take_rows(is_new), ids[is_new]
            label_reader.check_spellings()

    def _read_segments(self, batch: Batch) -> NDArray[np.intp]:
        if not self._settings.segment_column:
            return np.full(len(batch), -1)
        _, keys, indexes = self._matcher.read_keys(batch)
        return np.array([self._segment_indexes.get(key, -1) for key in keys], np.intp)[indexes]

    def _read_amounts(self, batch: Batch) -> NDArray[np.float64]:
        """A missing, infinite or negative amount counts as 0."""
        if not (column := self._settings.weight_column):
            return np.zeros(len(batch))
        numbers, is_invalid = batch.parse_numbers(column)
        if is_invalid is not None:
            raise DataError("the column must hold numbers", batch.path, column=column)
        return np.where(np.isfinite(numbers) & (numbers > 0), numbers, 0).astype(np.float64)
