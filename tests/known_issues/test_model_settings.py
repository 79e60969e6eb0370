"""Models that differ from what the manual or the job file describes."""

import numpy as np
import pytest

from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.model import ModelSettings
from tests.data.support import fit_holdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an embedding has 2,048 terms")
def test_table_of_over_1024_numeric_columns_has_squares(tmp_path):
    numbers = np.random.default_rng(0).normal(size=(1025, 60))
    table = {f"x{index}": values for index, values in enumerate(numbers)}
    spec = fit_holdout(tmp_path, table | {"label": np.arange(60) % 2}).spec
    assert np.sum(create_spec_model(ModelSettings(), spec).term_orders == 1) == 1025
