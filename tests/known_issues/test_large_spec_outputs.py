"""See journal/large-spec-outputs.md."""

from functools import partial

import pytest

from fedauc.data.spec import FeatureSettings, NumericFeature
from testing import in_process
from tests.training.table_jobs import COLUMN_COUNT, MAX_AUC_LOSS, draw_rows, run_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="training assumes inputs of scale 1")
def test_scale_of_the_outputs_costs_little_auc(tmp_path, monkeypatch):
    def measure_auc(max_output):
        outputs = -max_output, max_output
        spec = tuple(NumericFeature(f"x{i}", (-4, 4), outputs) for i in range(COLUMN_COUNT))
        monkeypatch.setattr(in_process, "FeatureSettings", partial(FeatureSettings, spec=spec))
        return run_job(tmp_path, draw_rows)[-1].metrics.auc

    assert measure_auc(4) - measure_auc(100) < MAX_AUC_LOSS
