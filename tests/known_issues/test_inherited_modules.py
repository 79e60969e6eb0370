"""A warm start that inherits a PyTorch module, which its job file does not name."""

import pytest
from msgspec.structs import replace

from fedauc.algorithms.model import ModelSettings
from fedauc.api import JobSpec
from fedauc.client.jobs.baseline import score_baseline
from fedauc.client.jobs.submission import read_job_table
from testing.category_tables import create_shop_table, list_shops
from tests.client.support import create_basis_model
from tests.client.torch_network import MODULE
from tests.data.support import write_parquet


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a named module is imported")
def test_warm_start_with_an_inherited_module_is_compared_with_its_parent(tmp_path):
    path = write_parquet(tmp_path / "holdout.parquet", create_shop_table(list_shops(300)))
    job = JobSpec(holdout=str(path), warm_start_version="latest", has_immutable_rows=True)
    parent = create_basis_model(read_job_table(job, None, None).holdout.spec, module=MODULE)
    holdout = read_job_table(job, parent, parent).holdout
    named_job = replace(job, model=ModelSettings(module=MODULE))
    if error := score_baseline(named_job, parent, holdout).baseline.error:
        pytest.fail(f"the job that names the module cannot be compared: {error}")
    assert not score_baseline(job, parent, holdout).baseline.error
