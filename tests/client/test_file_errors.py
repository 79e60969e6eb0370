"""Unusual paths, types and signals give a result or a `FedaucError`, and damage no file."""

import asyncio
import os
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from fedauc.api import FedaucError, Predictor, export_onnx, predict_table, save_model
from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.protocol.job import load_job_spec
from tests.client.support import catch_error, create_basis_model
from tests.data.support import create_table, fit_holdout, replace_column

TABLE = create_table()
INTERRUPTED_PREDICT = """
import pathlib, signal, sys
from fedauc import files
from fedauc.cli.main import main

signal.signal(signal.SIGINT, signal.default_int_handler)
signal_number, unlink = int(sys.argv.pop(1)), pathlib.Path.unlink

def interrupt_cleanup(path, **options):
    signal.raise_signal(signal_number)
    unlink(path, **options)

files.sync_path = lambda path: signal.raise_signal(signal_number)
pathlib.Path.unlink = interrupt_cleanup
main()
"""


@pytest.fixture
def model(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return create_basis_model(fit_holdout(tmp_path, TABLE).spec)


def write_scores(model, path):
    Predictor(model).write_scores("holdout.parquet", path)


@pytest.mark.parametrize(
    "access_file", [write_scores, save_model, export_onnx, lambda _, path: load_job_spec(path)]
)
def test_inaccessible_file_is_a_fedauc_error_and_an_os_error(tmp_path, model, access_file):
    (tmp_path / "out.csv").mkdir()
    error = catch_error(access_file, model, tmp_path / "out.csv")
    assert isinstance(error, FedaucError) and isinstance(error, OSError)
    assert error.filename == str(tmp_path / "out.csv")


def test_output_path_may_hold_a_colon(tmp_path, model):
    assert catch_error(write_scores, model, "run-10:00/scores.parquet") is None
    assert (tmp_path / "run-10:00/scores.parquet").stat().st_size


@pytest.mark.parametrize("write_file", [write_scores, save_model, export_onnx])
@pytest.mark.parametrize("mode", [0o400, 0o600, 0o664])
def test_replaced_output_keeps_its_mode(tmp_path, model, write_file, mode):
    (path := tmp_path / "out.csv").touch()
    path.chmod(mode)
    write_file(model, path)
    assert path.stat().st_size and path.stat().st_mode & 0o777 == mode


def test_pipe_is_not_replaced(tmp_path, model):
    os.mkfifo("out")
    assert isinstance(catch_error(save_model, model, "out"), FedaucError)
    assert (tmp_path / "out").is_fifo()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signals_end_predict_without_a_partial_file(tmp_path, model, signal_number):
    save_model(model, "model")
    arguments = f"{signal_number:d} predict model holdout.parquet --output out.csv".split()
    result = subprocess.run([sys.executable, "-c", INTERRUPTED_PREDICT, *arguments], check=False)
    assert result.returncode == 130
    assert {path.name for path in tmp_path.iterdir()} == {"model", "holdout.parquet"}


def test_dictionary_of_string_views_is_text(model):
    cities = TABLE["city"].combine_chunks().dictionary_encode()
    parts = cities.indices.cast(pa.uint32()), cities.dictionary.cast(pa.string_view())
    table = replace_column(TABLE, "city", pa.DictionaryArray.from_arrays(*parts))
    assert catch_error(predict_table, model, table) is None
    np.testing.assert_array_equal(predict_table(model, table), predict_table(model, TABLE))


def test_job_id_may_be_a_numpy_integer():
    requests = []

    async def call_leader(request, *_):
        requests.append(msgspec.msgpack.encode(request))
        return SimpleNamespace(job=SimpleNamespace(state="finished"))

    cluster = AsyncCluster.__new__(AsyncCluster)
    cluster._connection = SimpleNamespace(call_leader=call_leader)
    for job_id in 3, np.int64(3):
        assert catch_error(asyncio.run, cluster.get_job_report(job_id)) is None
    assert requests[0] == requests[1]


@pytest.mark.parametrize("write_file", [write_scores, save_model, export_onnx])
@pytest.mark.parametrize("path", [".", ""])
def test_output_path_without_a_name_is_a_fedauc_error(model, write_file, path):
    assert isinstance(catch_error(write_file, model, path), FedaucError)


@pytest.mark.parametrize(
    "url", ["gs://bucket/out.csv", "abfss://c@host/out.csv", "file:///out.csv"]
)
@pytest.mark.parametrize("write_file", [write_scores, save_model, export_onnx])
def test_url_of_another_store_is_refused_as_an_output(model, write_file, url):
    with pytest.raises(FedaucError, match="must have the form s3://"):
        write_file(model, url)
    assert [path.name for path in Path().iterdir()] == ["holdout.parquet"]


def test_url_is_refused_as_an_output_directory(tmp_path):
    command = [sys.executable, "-m", "fedauc", "synth", "s3://bucket/data", "--rows", "100000"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 1 and "not a URL" in result.stderr
    assert not list(tmp_path.iterdir())
