"""The arguments and the imports of the Python API."""

import subprocess
import sys
from contextlib import suppress

import msgspec
import pytest
import safetensors.numpy

from fedauc.algorithms.factory import add_module_signature
from fedauc.algorithms.model import ModelSettings
from fedauc.api import FedaucError, Predictor, extend_consent, predict_table, save_model
from fedauc.data.features.spec import FeatureSettings, LabelValues
from fedauc.protocol.job import JobFileError, JobSpec, validate_job_spec
from testing.window_bank import WindowBank
from tests.client.support import MODULE_SOURCE
from tests.data.models import create_trained_model
from tests.data.support import create_table, fit_holdout

# A string in place of a list of names is never read as a list of characters.


TABLE = create_table()


@pytest.fixture
def model(tmp_path):
    return create_trained_model(fit_holdout(tmp_path, TABLE).spec)


def test_consent_adds_one_column_and_one_finding(tmp_path):
    bank = WindowBank(tmp_path, day_count=1)
    bank.run_job()
    expected_columns = [*extend_consent(bank.directory).columns, "device_id"]
    assert extend_consent(bank.directory, columns="device_id").columns == expected_columns
    assert extend_consent(bank.directory, findings="volume").allowed_findings == ["volume"]


def test_predictor_keeps_one_column(model):
    table, predictor = TABLE, Predictor(model)
    for name in "x", "y", "xy":
        table = table.append_column(name, [range(len(TABLE))])
    assert predictor.score_table(table, "xy").column_names == ["xy", "score"]


def test_substring_of_an_allowed_module_is_not_imported(model, tmp_path, monkeypatch):
    (tmp_path / "substring_network.py").write_text(MODULE_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    settings = ModelSettings(module="substring_network:create_module")
    model = msgspec.structs.replace(model, model_settings=settings)
    with suppress(FedaucError):
        predict_table(model, TABLE, "reviewed.substring_network:create_module")
    assert "substring_network" not in sys.modules


def test_allowed_module_names_the_saved_tensors(model, tmp_path, monkeypatch):
    (tmp_path / "named_network.py").write_text(MODULE_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    model = create_trained_model(model.feature_spec, "named_network:create_module")
    settings = add_module_signature(model.model_settings, model.feature_spec.input_width)
    model = msgspec.structs.replace(model, model_settings=settings)
    save_model(model, tmp_path / "model", "named_network:create_module")
    assert len(safetensors.numpy.load_file(tmp_path / "model")) > 1


@pytest.mark.parametrize(
    ("settings_type", "field"),
    [(FeatureSettings, name) for name in ("ignore", "numeric", "categorical", "public", "optional")]
    + [(LabelValues, name) for name in ("positive", "negative", "skip")],
)
def test_job_settings_name_the_field_that_needs_a_list(settings_type, field):
    with pytest.raises(ValueError, match=f"{field}='device_id' must be a list"):
        settings_type(**{field: "device_id"})


def test_api_imports_onnx_on_use():
    program = (
        "import sys, fedauc.api; assert 'onnx' not in sys.modules; "
        "from fedauc.api import export_onnx; assert 'onnx' in sys.modules"
    )
    subprocess.run([sys.executable, "-c", program], check=True)


# A `JobSpec` from Python has the same keys as a job file.


@pytest.mark.parametrize(
    ("fields", "key"),
    [
        ({"features": {"ignored": ["x"]}}, "features.ignored"),
        ({"features": {"labels": {"skipped": ["x"]}}}, "features.labels.skipped"),
        ({"model": {"units": 3}}, "model.units"),
        ({"screening": {"enable": False}}, "screening.enable"),
    ],
)
def test_unknown_key_of_a_nested_dictionary_is_refused(fields, key):
    with pytest.raises(JobFileError, match=f"unknown field `{key}`"):
        validate_job_spec(JobSpec(**fields))
