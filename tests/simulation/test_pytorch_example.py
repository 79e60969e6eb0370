"""The module of examples/pytorch_model trains on real processes, with screening on."""

import os
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from sklearn.metrics import roc_auc_score

from fedauc.api import load_model, predict_table
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import read_holdout
from fedauc.data.synthetic.writing import SyntheticSettings, write_consortium
from fedauc.simulation.runner import run_simulation
from fedauc.simulation.settings import SimulationSettings
from fedauc.training.holdout.parts import compute_report_mask

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "pytorch_model"
HOSTILE_NAME = "member_0007"


def test_pytorch_module_trains_while_screening_excludes_a_hostile_member(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(EXAMPLE_DIRECTORY), prepend=os.pathsep)
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    data_settings = SyntheticSettings(
        member_count=20, row_count=60_000, fraud_rate=0.1, holdout_row_counts=(500, 3000)
    )
    write_consortium(tmp_path / "data", data_settings)
    job_path, scenario_path = tmp_path / "job.toml", tmp_path / "scenario.toml"
    batch_sizes = "positive_batch_rows = 2000\nnegative_batch_rows = 4000\n"
    job_path.write_text(batch_sizes + (EXAMPLE_DIRECTORY / "job.toml").read_text())
    scenario_path.write_text(f'[[hostile]]\nmembers = ["{HOSTILE_NAME}"]\nattacks = ["sign_flip"]')

    report = run_simulation(
        SimulationSettings(
            tmp_path / "data",
            tmp_path / "run",
            round_count=30,
            job_path=job_path,
            scenario_path=scenario_path,
            member_process_count=1,
        )
    )

    assert report.list_problems() == []
    assert report.excluded_members == [HOSTILE_NAME]
    assert report.versions[-1].holdout_auc > 0.8
    holdout = pq.read_table(tmp_path / "data" / "holdout.parquet")
    model = load_model(tmp_path / "run" / "model.safetensors")
    scores = predict_table(model, holdout, ["residual_network:create_network"])
    expected_auc = pytest.approx(report.versions[-1].holdout_auc, abs=1e-3)
    rows = read_holdout(tmp_path / "data" / "holdout.parquet", "label", FeatureSettings())
    is_report = compute_report_mask(rows, None, False)
    assert roc_auc_score(rows.labels[is_report], scores[is_report]) == expected_auc
