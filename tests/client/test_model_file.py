"""Model files, prediction and ONNX export."""

import sys

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
import safetensors.numpy
from typer.testing import CliRunner

from fedauc.algorithms.factory import add_module_signature
from fedauc.algorithms.model import ModelSettings
from fedauc.cli.main import app
from fedauc.client import model_file
from fedauc.client.model_file import ModelFileError, load_model, save_model
from fedauc.client.onnx.export import export_onnx
from fedauc.client.prediction import Predictor, predict_table
from fedauc.data.csv import parsing as csv_parsing
from fedauc.data.errors import DataError
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec
from fedauc.data.tables import reading as tables
from tests.client.support import MODULE_SOURCE
from tests.data.models import create_trained_model, run_onnx
from tests.data.support import create_table, fit_holdout, write_parquet

TABLE = create_table()


@pytest.fixture(scope="module")
def holdout(tmp_path_factory):
    return fit_holdout(tmp_path_factory.mktemp("holdout"), TABLE)


@pytest.fixture
def model(holdout):
    return create_trained_model(holdout.spec)


def remove_private_digests(model):
    """Clear only the fields that a file omits."""
    replace, spec = msgspec.structs.replace, model.feature_spec
    split = replace(spec.split, trained_row_hashes=b"", chance_match_share=None)
    return replace(model, feature_spec=replace(spec, split=split, report_filter=None))


def assert_round_trip(path, model, allowed_modules=()):
    save_model(model, path, allowed_modules)
    loaded = load_model(path)
    assert remove_private_digests(loaded) == remove_private_digests(model)
    save_model(loaded, path, allowed_modules)
    assert load_model(path) == loaded


def test_file_round_trips_and_its_named_tensors_give_the_scores(tmp_path, model, holdout):
    assert_round_trip(tmp_path / "model.safetensors", model)
    tensors = safetensors.numpy.load_file(tmp_path / "model.safetensors")
    values = holdout.features.astype(np.float64)
    for index in range(3):
        values = np.maximum(values, 0) if index else values
        values = values @ tensors[f"layers.{index}.weight"] + tensors[f"layers.{index}.bias"]
    np.testing.assert_allclose(predict_table(model, TABLE), values[:, 0], rtol=1e-6, atol=1e-6)


def test_unusable_files_are_rejected(tmp_path, model, monkeypatch):
    path = tmp_path / "model.safetensors"
    save_model(model, path)
    content = path.read_bytes()
    for damaged, message in [
        (content[:-4], "cannot read"),
        (content[:-4] + np.float32("nan").tobytes(), "finite float32"),
        (safetensors.numpy.save({"x": np.zeros(1)}), "not a fedauc model"),
    ]:
        path.write_bytes(damaged)
        with pytest.raises(ModelFileError, match=message):
            load_model(path)
    path.write_bytes(content)
    monkeypatch.setattr(model_file, "FORMAT_VERSION", 1)
    with pytest.raises(ModelFileError, match="format version 6"):
        load_model(path)


def test_named_module_is_not_imported_unless_allowed(tmp_path, model, monkeypatch):
    (tmp_path / "untrusted_network.py").write_text(MODULE_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    settings = ModelSettings(module="untrusted_network:create_module")
    save_model(msgspec.structs.replace(model, model_settings=settings), tmp_path / "model")
    loaded = load_model(tmp_path / "model")
    assert loaded.weights == model.weights
    with pytest.raises(ModelFileError, match="--allow-module untrusted_network:create_module"):
        predict_table(loaded, TABLE, ["untrusted_network:other"])
    with pytest.raises(ModelFileError, match="--allow-module"):
        export_onnx(loaded, tmp_path / "model.onnx")
    assert "untrusted_network" not in sys.modules


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_command_writes_scores_in_input_order(tmp_path, model, monkeypatch, suffix):
    expected = predict_table(model, TABLE)
    monkeypatch.setattr(tables, "BATCH_ROW_COUNT", 7)
    monkeypatch.setattr(csv_parsing, "CHUNK_BYTES", 512)
    write, read = {
        "csv": (pyarrow.csv.write_csv, pyarrow.csv.read_csv),
        "parquet": (pq.write_table, pq.read_table),
    }[suffix]
    paths = [str(tmp_path / name) for name in ("model", f"rows.{suffix}", f"scores.{suffix}")]
    save_model(model, paths[0])
    write(TABLE.drop_columns("label"), paths[1])
    result = CliRunner().invoke(app, ["predict", paths[0], paths[1], "--output", paths[2]])
    assert result.exit_code == 0, result.output
    np.testing.assert_allclose(read(paths[2])["score"], expected, rtol=1e-6, atol=1e-6)


def test_failure_keeps_the_previous_output(tmp_path, model):
    table = write_parquet(tmp_path / "rows.parquet", TABLE.drop_columns("amount"))
    output = tmp_path / "scores.csv"
    output.write_text("previous")
    with pytest.raises(DataError, match="column 'amount' is missing"):
        Predictor(model).write_scores(table, output)
    with pytest.raises(DataError, match="would replace the input"):
        Predictor(model).write_scores(table, table)
    assert output.read_text() == "previous"
    assert sorted(tmp_path.iterdir()) == [table, output]


def test_export_does_not_replace_its_input(tmp_path, model):
    path = str(tmp_path / "model.safetensors")
    save_model(model, path)
    result = CliRunner().invoke(app, ["export", path, "--output", path, "--format", "onnx"])
    assert "would replace the model file" in str(result.exception)
    assert remove_private_digests(load_model(path)) == remove_private_digests(model)


def test_onnx_gives_the_scores_of_predict_on_raw_rows(tmp_path, model):
    unusual_columns = {
        "amount": [np.inf, -np.inf, np.nan, None, 1e30, 0.0],
        "balance": [None, 1e-30, -1e12, 0.0, 1.0, np.nan],
        "weekday": [0, 9, None, 1, 7, 3],
        "is_foreign": [None, True, False, None, True, False],
        "city": ["Atlantis", None, "", "OSLO", "NULL", "Zürich"],
        "mcc": ["742", "5411.0", None, "9999", "", "5812"],
        "label": [0] * 6,
    }
    table = pa.concat_tables([create_table(seed=1), pa.table(unusual_columns, TABLE.schema)])
    export_onnx(model, tmp_path / "model.onnx")
    expected = predict_table(model, table)
    assert np.isfinite(expected).all() and expected.std() > 1
    actual = run_onnx(tmp_path / "model.onnx", model, table)
    np.testing.assert_allclose(actual, expected, atol=1e-5, rtol=0)


def test_onnx_and_predict_match_the_same_spellings(tmp_path):
    categories = ("", ".", "5", "A+", "A-", "Straße", "Zürich", "a+", "a.b|c", "x]\\", "ガス", "İz")
    model = create_trained_model(FeatureSpec((CategoricalFeature("x", categories),)))
    generator = np.random.default_rng(0)
    affixes = ["", "", "", " ", ".", "\u00a0", "\uff0e", '"', "\n", "-", "0", "x", "\u0308"]
    stems = [*categories, "N/A", "\uff15", "\uff21\uff0b", "STRASSE", "Zu\u0308RICH", "ｶﾞｽ", "axb"]
    texts = ["".join(map(generator.choice, (affixes, stems, affixes))) for _ in range(3000)]
    table = pa.table({"x": texts})
    export_onnx(model, tmp_path / "model.onnx")
    expected = predict_table(model, table)
    assert len(np.unique(expected.round(4))) == len(categories) + 1
    np.testing.assert_allclose(run_onnx(tmp_path / "model.onnx", model, table), expected, atol=1e-5)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_kept_columns_identify_the_scored_rows(tmp_path, model, monkeypatch, suffix):
    monkeypatch.setattr(tables, "BATCH_ROW_COUNT", 7)
    keys = [f"T,{index}" for index in range(len(TABLE))]
    path = write_parquet(tmp_path / "rows.parquet", TABLE.append_column("Key", pa.array(keys)))
    output = tmp_path / f"scores.{suffix}"
    Predictor(model).write_scores(path, output, kept_columns=["key", "weekday"])
    result = (pq.read_table if suffix == "parquet" else pyarrow.csv.read_csv)(output)
    assert result.column_names == ["key", "weekday", "score"]
    assert result["key"].to_pylist() == keys
    assert result["weekday"] == TABLE["weekday"]
    np.testing.assert_allclose(result["score"], predict_table(model, TABLE), atol=1e-5)


@pytest.mark.parametrize(("row_index", "is_offset"), [(1, True), (5, True), (301, False)])
def test_empty_rows_before_the_last_row_get_no_score(tmp_path, model, row_index, is_offset):
    path = tmp_path / "rows.csv"
    pyarrow.csv.write_csv(TABLE, path)
    lines = path.read_text().splitlines()
    path.write_text("\n".join(["Title", *lines[:row_index], ",,,,,,", "", *lines[row_index:]]))
    expected = np.insert(predict_table(model, TABLE), [row_index - 1] * 2, np.nan)
    np.testing.assert_allclose(
        predict_table(model, path), expected[: 300 + 2 * is_offset], atol=1e-5
    )


def test_column_of_unknown_categories_is_reported(model, caplog):
    codes = pa.array(["ZRH", "Oslo"] * (len(TABLE) // 2))
    predict_table(model, TABLE.drop_columns("city").append_column("city", codes))
    (message,) = caplog.messages
    assert "column 'city': 50% of the values" in message


def test_onnx_export_of_a_pytorch_module(tmp_path, holdout, monkeypatch):
    (tmp_path / "trusted_network.py").write_text(MODULE_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    allowed_modules = ["trusted_network:create_module"]
    model = create_trained_model(holdout.spec, allowed_modules[0])
    settings = add_module_signature(model.model_settings, holdout.spec.input_width)
    model = msgspec.structs.replace(model, model_settings=settings)
    assert_round_trip(tmp_path / "model", model, allowed_modules)
    export_onnx(model, tmp_path / "model.onnx", allowed_modules)
    actual = run_onnx(tmp_path / "model.onnx", model, TABLE)
    np.testing.assert_allclose(actual, predict_table(model, TABLE, allowed_modules), atol=1e-5)
