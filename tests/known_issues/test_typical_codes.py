"""An explanation whose typical code is hidden."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.api import Predictor, predict_table
from tests.client.support import fit_model


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the number would reveal the code")
def test_effect_is_relative_to_the_most_frequent_code_if_that_is_hidden(tmp_path):
    codes = [*range(5000, 5400), 5003]
    model, table = fit_model(tmp_path, "mcc", codes), pa.table({"mcc": codes})
    (feature,) = model.feature_spec.features
    if not (feature.quantity and feature.bucket_count) or feature.get_matcher().is_listed("5003"):
        pytest.fail("the feature must have a quantity, and must hide the code 5003")
    scores = predict_table(model, table)
    effects = Predictor(model, reason_count=1).score_table(table)["reason_1_effect"].fill_null(0)
    np.testing.assert_allclose(effects, np.maximum(scores - scores[-1], 0), atol=1e-5)
