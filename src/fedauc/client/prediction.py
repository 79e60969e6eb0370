"""Scores the rows of a table, in input order. A higher score means that fraud is more likely."""

from collections.abc import Collection, Iterator, Sequence
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq

from fedauc.algorithms.model import FloatArray
from fedauc.arguments import list_names
from fedauc.client.model_file import TrainedModel
from fedauc.client.scoring.expected_loss import ExpectedLoss
from fedauc.client.scoring.explanation import Explainer
from fedauc.client.scoring.few_rows import FewRowsEncoder, select_plain_columns
from fedauc.client.scoring.kept_types import cast_values
from fedauc.client.scoring.prediction_input import PredictionInput
from fedauc.client.scoring.scorer import Scorer
from fedauc.data.batches.batch import Batch
from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.errors import DataError
from fedauc.data.storage.locations import parse_location
from fedauc.data.storage.sources import list_source_files
from fedauc.errors import report_file_errors

_FORMULA_START = r"^(\s*[-+=@])"


def predict_table(
    model: TrainedModel,
    table: str | Path | pa.Table,
    allowed_modules: Collection[str] = (),
    *,
    csv: CsvSettings = UNDECLARED,
) -> FloatArray:
    """Return one score per row, and NaN for an empty CSV row. Only features are read."""
    scorer = Scorer(model, allowed_modules)
    source = PredictionInput(table, scorer.spec, csv=csv)
    parts = (
        np.asarray(pa.array(scores).take(source.list_output_indexes(batch)))
        for batch, scores in scorer.map_batches(source, scorer.score_batch)
    )
    return np.concatenate([np.empty(0, np.float32), *parts])


class Predictor:
    """Computes the columns of `fedauc predict`: the kept ones, `score`, and those requested.

    `false_positive_rate` adds `alert`, and `fraud_rate` adds `probability`. `reason_count` adds
    `reason_1`, `reason_1_effect` and so on. `amount_column` adds `expected_loss`, on which `alert`
    then depends.

    `may_fork` scores large tables several times faster, in forked processes. It is off because
    forking is unsafe in a program with other threads (journal/decisions/prediction-processes.md).
    """

    def __init__(
        self,
        model: TrainedModel,
        allowed_modules: Collection[str] = (),
        *,
        false_positive_rate: float | None = None,
        fraud_rate: float | None = None,
        amount_column: str | None = None,
        reason_count: int = 0,
        may_fork: bool = False,
        csv: CsvSettings = UNDECLARED,
    ) -> None:
        if reason_count < 0:
            raise DataError(f"reason_count={reason_count} must not be negative")
        self._model, self._csv = model, csv
        self._scorer = Scorer(model, allowed_modules, may_fork)
        self._few_rows_encoder = FewRowsEncoder(model.feature_spec, self._scorer.encoder)
        self._fraud_rate = fraud_rate
        self._amount_columns = [amount_column] if amount_column else []
        self._loss = ExpectedLoss(model, amount_column, fraud_rate) if amount_column else None
        get_threshold = (self._loss or model).get_threshold
        self._threshold = (
            None if false_positive_rate is None else get_threshold(false_positive_rate)
        )
        self._explainer = Explainer(self._scorer, reason_count) if reason_count else None
        # This also loads the rules' compiled code, before the first row and before any fork.
        no_inputs = np.empty((0, model.feature_spec.input_width), np.float32)
        self._empty_columns = self._compute_columns(no_inputs, np.empty(0))

    def score_table(
        self, table: str | Path | pa.Table, kept_columns: Sequence[str] = ()
    ) -> pa.Table:
        if isinstance(table, pa.Table) and (part := self._score_few_rows(table, kept_columns)):
            return part
        return pa.concat_tables(self._score_batches(table, kept_columns))

    def write_scores(
        self, table: str | Path, output: str | Path, kept_columns: Sequence[str] = ()
    ) -> int:
        """Stream the columns to a Parquet or CSV file. Return the row count."""
        location = parse_location(output)
        output, suffix = location.name, location.path.suffix.lower()
        if suffix not in (".parquet", ".csv"):
            raise DataError("the output name must end in .parquet or .csv", output)
        files = list_source_files(table).files if location.store.has_entry(location.path) else ()
        if any(location.is_same_file(file.name) for file in files):
            raise DataError("the output would replace the input table", output)
        parts = self._score_batches(table, kept_columns)
        if suffix == ".csv":
            parts = (_format_csv_cells(part, output, list_names(kept_columns)) for part in parts)
        first_part, row_count = next(parts), 0
        with (
            report_file_errors(output),
            location.replace_file() as path,
            pa.OSFile(bytes(path), "wb") as file,  # Arrow would parse a path with a colon as a URI.
            _open_writer(file, output, first_part.schema) as writer,
        ):
            for part in chain([first_part], parts):
                writer.write_table(part)
                row_count += len(part)
        return row_count

    def _score_few_rows(self, table: pa.Table, kept_columns: Sequence[str]) -> pa.Table | None:
        kept_columns = self._check_kept_columns(kept_columns)
        inputs = self._few_rows_encoder.encode_table(table)
        if inputs is None or (columns := select_plain_columns(table, kept_columns)) is None:
            return None
        amounts = None
        if self._loss:
            (cells,) = (select_plain_columns(table, self._amount_columns) or {"": None}).values()
            if not (
                cells and (pa.types.is_floating(cells.type) or pa.types.is_integer(cells.type))
            ):
                return None
            amounts = cells.to_numpy()
        return pa.table(columns | self._compute_columns(inputs, amounts))

    def _check_kept_columns(self, kept_columns: Sequence[str]) -> list[str]:
        for name in self._empty_columns.keys() & (names := list_names(kept_columns)):
            raise DataError(f"the kept column {name!r} has the name of an output column")
        return names

    def _score_batches(
        self, table: str | Path | pa.Table, kept_columns: Sequence[str]
    ) -> Iterator[pa.Table]:
        """Yield at least one table."""
        kept_columns = self._check_kept_columns(kept_columns)
        spec, names, is_empty = self._scorer.spec, self._amount_columns, True
        source = PredictionInput(table, spec, kept_columns, names, csv=self._csv)
        source.require_columns(names)

        def process_batch(batch: Batch) -> dict[str, pa.Array]:
            inputs = self._scorer.encoder.encode_batch(batch)
            return self._compute_columns(inputs, *map(batch.read_numbers, names))

        for batch, columns in self._scorer.map_batches(source, process_batch):
            is_empty = False
            part = pa.table(source.get_kept_columns(batch) | columns)
            indexes = source.list_output_indexes(batch)
            yield part.take(indexes) if indexes.null_count else part
        if is_empty:
            no_text = pa.array([], pa.string())
            yield pa.table(dict.fromkeys(kept_columns, no_text) | self._empty_columns)

    def _compute_columns(self, inputs: FloatArray, amounts: Any = None) -> dict[str, pa.Array]:
        scores = ranks = self._scorer.compute_scores(inputs)
        columns = {"score": pa.array(scores)}
        if self._loss:
            columns["expected_loss"] = pa.array(ranks := self._loss.compute_losses(scores, amounts))
        if self._threshold is not None:
            columns["alert"] = pa.array(ranks > self._threshold)
        if self._fraud_rate is not None:
            calibration = self._model.get_calibration()
            probabilities = calibration.compute_probabilities(scores, self._fraud_rate)
            columns["probability"] = pa.array(probabilities)
        if self._explainer:
            columns |= self._explainer.compute_reasons(inputs)
        return columns


def _format_csv_cells(part: pa.Table, output: str, kept_columns: Sequence[str]) -> pa.Table:
    """Convert each text column to strings that a spreadsheet does not run as formulas."""
    for index, field in enumerate(part.schema):
        data_type = field.type.value_type if pa.types.is_dictionary(field.type) else field.type
        if data_type == pa.uuid():
            text = pa.array([uuid and str(uuid) for uuid in part[index].to_pylist()], pa.string())
        elif pa.types.is_floating(data_type) and field.name in kept_columns:
            text = cast_values(part[index].cast(data_type).combine_chunks(), pa.string())
        elif pa.types.is_primitive(data_type):
            continue
        else:
            try:
                text = part[index].cast(pa.string())
            except pa.ArrowException as error:
                reason = f"CSV cannot hold a kept column of type {data_type}; write .parquet"
                raise DataError(reason, output, column=field.name) from error
            if pc.any(pc.match_substring_regex(text, _FORMULA_START)).as_py():
                is_number = pc.match_substring_regex(text, r"^\s*[-+][\d.,]+([eE][-+]?\d+)?$")
                quoted = pc.replace_substring_regex(text, _FORMULA_START + "(?s)(.*)", r"'\1\2")
                text = pc.if_else(is_number, text, quoted)
        part = part.set_column(index, field.name, text)
    return part


def _open_writer(
    file: pa.NativeFile, output: str, schema: pa.Schema
) -> pq.ParquetWriter | pyarrow.csv.CSVWriter:
    if output.lower().endswith(".parquet"):
        return pq.ParquetWriter(file, schema, use_dictionary=False)
    options = pyarrow.csv.WriteOptions(quoting_header="none" if len(schema) == 1 else "needed")
    if len(schema) == 1:
        options.null_string = "NaN"  # Most readers would skip an empty line.
    try:
        return pyarrow.csv.CSVWriter(file, schema, write_options=options)
    except pa.ArrowException as error:
        raise DataError("CSV cannot hold a kept column", output, detail=str(error)) from error
