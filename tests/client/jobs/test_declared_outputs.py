from functools import partial

import msgspec
import numpy as np
import pytest

from fedauc.algorithms.model import ModelSettings
from fedauc.client.jobs.declared_outputs import scale_declared_outputs
from fedauc.client.jobs.submission import read_job_holdout
from fedauc.data.features.spec import FeatureSettings, NumericFeature
from fedauc.protocol.job import JobSpec
from testing import in_process
from tests.client.support import create_basis_model
from tests.data.support import write_parquet
from tests.training.table_jobs import COLUMN_COUNT, MAX_AUC_LOSS, draw_rows, run_job

LARGE, SCALED, SMALL = (
    NumericFeature("amount", (0, 100, 1000), outputs)
    for outputs in [(-50, 0, 100), (-2, 0, 4), (-1, 0, 2)]
)


def test_scale_of_the_outputs_costs_little_auc(tmp_path, monkeypatch):
    def measure_auc(max_output):
        outputs = -max_output, max_output
        spec = tuple(NumericFeature(f"x{i}", (-4, 4), outputs) for i in range(COLUMN_COUNT))
        spec = scale_declared_outputs(
            JobSpec(features=FeatureSettings(spec=spec)), ModelSettings()
        ).spec
        monkeypatch.setattr(in_process, "FeatureSettings", partial(FeatureSettings, spec=spec))
        return run_job(tmp_path, draw_rows)[-1].metrics.auc

    assert measure_auc(4) - measure_auc(100) < MAX_AUC_LOSS


@pytest.mark.parametrize(
    ("declared", "inherited", "expected"),
    [(SMALL, None, SMALL), (LARGE, None, SCALED), (LARGE, SCALED, SCALED)],
)
def test_job_scales_large_outputs(tmp_path, declared, inherited, expected):
    table = {"amount": np.arange(400.0), "label": np.arange(400) % 2}
    path = write_parquet(tmp_path / "holdout.parquet", table)
    job = JobSpec(
        holdout=str(path), features=FeatureSettings(spec=(declared,)), has_immutable_rows=True
    )
    spec = read_job_holdout(job, None).spec
    if inherited:
        parent = create_basis_model(msgspec.structs.replace(spec, features=(inherited,)))
        spec = read_job_holdout(job, parent).spec
    assert spec.features[0].outputs == expected.outputs


def test_module_gets_the_declared_outputs():
    model = ModelSettings(module="package:create_network")
    features = FeatureSettings(spec=(LARGE,))
    assert scale_declared_outputs(JobSpec(features=features), model) == features
