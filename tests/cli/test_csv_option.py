"""The commands read a table with its declared CSV dialect."""

import json
import subprocess
import sys

import pyarrow.csv
import pytest
import typer

from fedauc.cli.csv_option import parse_csv_options
from fedauc.client.model_file import save_model
from tests.client.support import create_basis_model
from tests.data.support import create_table, fit_holdout


def run_command(directory, arguments):
    command = [sys.executable, "-m", "fedauc", *arguments.split()]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)


def test_scores_correspond_to_the_rows_above_a_declared_total(tmp_path):
    spec = fit_holdout(tmp_path, create_table().select(["amount", "label"])).spec
    save_model(create_basis_model(spec), tmp_path / "model.safetensors")
    (tmp_path / "rows.csv").write_text("id,amount\na,1.5\n,\nb,2.5\nTotal,4\n")
    arguments = "predict model.safetensors rows.csv --output scores.csv"
    assert "csv.footer_row_count" in run_command(tmp_path, arguments).stderr
    result = run_command(tmp_path, arguments + " --csv footer_row_count=1")
    assert result.returncode == 0, result.stderr
    scores = pyarrow.csv.read_csv(tmp_path / "scores.csv")["score"]
    assert scores.is_valid().to_pylist() == [True, False, True]


def test_job_file_declares_the_dialect_of_the_holdout(tmp_path):
    lines = (f"{index * 37 % 4001 / 8},{index % 5 == 0}\n" for index in range(4000))
    (tmp_path / "rows.csv").write_text("Gebühr,label\n" + "".join(lines), "windows-1252")
    (tmp_path / "job.toml").write_text('holdout = "rows.csv"\ncsv.encoding = "windows-1252"')
    result = run_command(tmp_path, "job check job.toml")
    assert result.returncode == 0, result.stderr


def test_simulated_members_read_their_files_with_the_declared_dialect(tmp_path):
    (tmp_path / "data/members").mkdir(parents=True)
    for offset, name in enumerate(["holdout", "members/a", "members/b", "members/c"]):
        lines = (f"{index * 37 % 4001}.{offset + 1},{index % 5 == 0}\n" for index in range(4000))
        text = "Gebühr,label\n" + "".join(lines)
        (tmp_path / f"data/{name}.csv").write_text(text, "windows-1252")
    (tmp_path / "job.toml").write_text('csv.encoding = "windows-1252"')
    result = run_command(tmp_path, "simulate data --output run --job job.toml --rounds 1")
    assert result.returncode == 0, result.stderr
    report = json.loads((tmp_path / "run/report.json").read_text())
    assert report["versions"][0]["participant_count"] == 3
    assert "ceilings are missing" not in report["margin"]


@pytest.mark.parametrize("option", ["sep=;", "delimiter=;;", "encoding=hex", "header_row=0"])
def test_invalid_option_is_named(option):
    with pytest.raises(typer.BadParameter, match=option.partition("=")[0]):
        parse_csv_options([option])
