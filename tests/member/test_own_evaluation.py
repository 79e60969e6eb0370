"""`evaluate` and `compare` at a bank, whose member has noted its trained rows."""

import json

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from sklearn.metrics import roc_auc_score
from typer.testing import CliRunner

from fedauc.api import TrainedRowNotes, compare_models, evaluate_model, predict_table, save_model
from fedauc.cli.main import app
from tests.member.evaluating_bank import EvaluatingBank, clear_ids, create_model, draw_day


def train_on_first_day(directory, id_column, **settings):
    """The model has no split rule, so only the notes exclude rows."""
    bank, generator = EvaluatingBank(directory), np.random.default_rng(1)
    model, days = create_model(directory, id_column, **settings), []
    spec = msgspec.structs.replace(model.feature_spec, split=None, statistics=None)
    days += [draw_day(generator), draw_day(generator)]
    bank.write_file("a.parquet", days[0])
    bank.join_job(model)
    return bank, msgspec.structs.replace(model, feature_spec=spec), days


@pytest.mark.parametrize("id_column", ["id", None])
@pytest.mark.parametrize("change", [lambda x: x, clear_ids, lambda x: x.drop_columns("id")])
def test_bank_measures_no_row_that_it_trained_on(tmp_path, id_column, change):
    bank, model, days = train_on_first_day(tmp_path, id_column)
    bank.write_file("b.parquet", days[1])
    bank.join_job(model, 2, model.version)  # A later job.
    table, notes = change(pa.concat_tables(days)), TrainedRowNotes(tmp_path)
    result = evaluate_model(model, table, notes=notes)
    expected = roc_auc_score(days[1]["label"], predict_table(model, days[1]))
    assert (result.auc.value, result.member_row_count) == (pytest.approx(expected), len(days[0]))
    assert result.all_rows.fraud_row_count == 2 * result.fraud_row_count
    assert compare_models("column:risk", model, table, notes=notes).second.auc == result.auc


def test_only_note_of_format_1_has_unsorted_hashes(tmp_path):
    _, model, days = train_on_first_day(tmp_path, "id")
    (path,) = (tmp_path / "trained").iterdir()
    hashes = msgspec.msgpack.decode(path.read_bytes())["row_sets"][0]["id_hashes"]
    fields = {"files": [], "row_hashes": np.frombuffer(hashes, np.uint64)[::-1].tobytes()}
    path.write_bytes(msgspec.msgpack.encode(fields | {"format_version": 1}))
    result = evaluate_model(model, days[0], notes=TrainedRowNotes(tmp_path))
    assert result.member_row_count == len(days[0])


def test_chance_matches_exclude_no_row(tmp_path):
    _, model, days = train_on_first_day(tmp_path, None, ignore=("amount", "risk"))
    assert not evaluate_model(model, days[1], notes=TrainedRowNotes(tmp_path)).excluded_row_count


@pytest.mark.parametrize("command", [["evaluate"], ["compare", "column:risk"]])
def test_commands_read_the_notes_beside_the_model_file(tmp_path, command):
    bank, model, days = train_on_first_day(tmp_path, "id")
    bank.write_file("b.csv", days[1])
    save_model(model, path := tmp_path / "model.safetensors")
    arguments = [*command, str(path), str(tmp_path / "data")]
    result = json.loads(CliRunner().invoke(app, [*arguments, "--json"]).stdout)
    assert result.get("second", result)["legitimate_row_count"] == 340
    assert "Without the 400 rows that this member" in CliRunner().invoke(app, arguments).stdout
