"""Scores the rows of a table, in input order. A higher score ranks a row as more likely positive.

A ReLU network runs in float64 here and in the ONNX graph, so the two agree to float32
rounding whatever order their matrix products sum in.
"""

import logging
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.perceptron import MultilayerPerceptron
from fedauc.client.model_file import TrainedModel
from fedauc.client.prediction_input import PredictionInput
from fedauc.data.batch import Batch
from fedauc.data.coverage import CategoryCoverage
from fedauc.data.errors import DataError
from fedauc.data.read_ahead import submit_ahead
from fedauc.files import replace_file

logger = logging.getLogger(__name__)

SCORE_COLUMN = "score"


def predict_table(
    model: TrainedModel, table: str | Path | pa.Table, allowed_modules: Collection[str] = ()
) -> FloatArray:
    """Return one score per row. Columns that are not features are ignored."""
    source = PredictionInput(table, model.feature_spec)
    parts = [scores for _, scores in _score_batches(model, source, allowed_modules)]
    return np.concatenate([np.empty(0, np.float32), *parts])


def write_scores(
    model: TrainedModel,
    table: Path,
    output: Path,
    allowed_modules: Collection[str] = (),
    kept_columns: Sequence[str] = (),
) -> int:
    """Stream `kept_columns` and `score` to a Parquet or CSV file. Return the row count."""
    if output.suffix.lower() not in (".parquet", ".csv"):
        raise DataError("the output name must end in .parquet or .csv", output)
    if output.exists() and table.exists() and output.samefile(table):
        raise DataError("the output would replace the input table", output)
    if SCORE_COLUMN in kept_columns:
        reason = "a kept column cannot have the name of the scores"
        raise DataError(reason, output, column=SCORE_COLUMN)
    source = PredictionInput(table, model.feature_spec, kept_columns)
    parts = (
        pa.table({**{name: batch.get_column(name) for name in kept_columns}, SCORE_COLUMN: scores})
        for batch, scores in _score_batches(model, source, allowed_modules)
    )
    no_rows = {name: pa.array([], pa.string()) for name in kept_columns}
    first_part = next(parts, pa.table({**no_rows, SCORE_COLUMN: pa.array([], pa.float32())}))
    row_count = 0
    with replace_file(output) as path, _open_writer(path, output, first_part.schema) as writer:
        for part in chain([first_part], parts):
            writer.write_table(part)
            row_count += len(part)
    return row_count


def _open_writer(
    path: Path, output: Path, schema: pa.Schema
) -> pq.ParquetWriter | pyarrow.csv.CSVWriter:
    if output.suffix.lower() == ".parquet":
        return pq.ParquetWriter(path, schema, use_dictionary=False)
    options = pyarrow.csv.WriteOptions(quoting_header="none" if len(schema) == 1 else "needed")
    try:
        return pyarrow.csv.CSVWriter(path, schema, write_options=options)
    except pa.ArrowException as error:
        raise DataError("CSV cannot hold a kept column", output, detail=str(error)) from error


def _score_batches(
    model: TrainedModel, source: PredictionInput, allowed_modules: Collection[str]
) -> Iterator[tuple[Batch, FloatArray]]:
    """Log a warning for each sign that the scores are not what the caller expects."""
    network = model.create_network(allowed_modules)
    coverage = CategoryCoverage(model.feature_spec)
    # A user's module need not be thread-safe.
    is_built_in = model.model_settings.module is None
    weights: Any = model.get_weights().astype(
        np.float64 if isinstance(network, MultilayerPerceptron) else np.float32
    )
    thread_count = source.thread_count if is_built_in else 1

    def score_batch(batch: Batch) -> FloatArray:
        inputs = source.encode_batch(batch)
        coverage.add_rows(inputs)
        inputs = inputs if is_built_in else np.ascontiguousarray(inputs)
        return network.compute_scores(weights, inputs)

    with ThreadPoolExecutor(thread_count) as executor:
        batches = source.read_batches()
        for batch, future in submit_ahead(executor, score_batch, batches, thread_count):
            yield batch, future.result()
    for warning in coverage.list_warnings():
        logger.warning("%s: %s", source.path, warning)
