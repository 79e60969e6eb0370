"""Models that differ from what the manual or the job file describes."""

import numpy as np
import pytest

from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.model import ModelSettings
from fedauc.client.submission import resolve_warm_start
from fedauc.data.spec import CategoricalFeature, FeatureSpec
from fedauc.protocol.job import load_job_spec
from tests.client.support import create_basis_model
from tests.data.support import fit_holdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an embedding has 2,048 terms")
def test_table_of_over_1024_numeric_columns_has_squares(tmp_path):
    numbers = np.random.default_rng(0).normal(size=(1025, 60))
    table = {f"x{index}": values for index, values in enumerate(numbers)}
    spec = fit_holdout(tmp_path, table | {"label": np.arange(60) % 2}).spec
    assert np.sum(create_spec_model(ModelSettings(), spec).term_orders == 1) == 1025


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a default looks like an absent key")
def test_parent_does_not_replace_a_model_table_that_equals_the_defaults(tmp_path):
    parent = create_basis_model(FeatureSpec((CategoricalFeature("shop", ("a",)),)), unit_count=4)
    (tmp_path / "job.toml").write_text("[model]\nunit_count = 40\n")
    assert resolve_warm_start(load_job_spec(tmp_path / "job.toml"), parent).model.unit_count == 40
