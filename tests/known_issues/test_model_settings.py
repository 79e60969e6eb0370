"""Models that differ from what the manual or the job file describes."""

import numpy as np
import pytest

from fedauc.algorithms.factory import add_square_terms, create_spec_model
from fedauc.algorithms.model import ModelSettings
from fedauc.data.features.spec import FeatureSpec, NumericFeature


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they exceed MAX_PARAMETER_COUNT")
def test_table_of_2048_numeric_columns_has_all_squares():
    knots, settings = (-1.0, 0.0, 1.0), ModelSettings()
    spec = FeatureSpec(tuple(NumericFeature(f"x{index}", knots, knots) for index in range(2048)))
    model = create_spec_model(settings, add_square_terms(settings, spec))
    assert np.sum(model.term_orders == 1) == 2048
