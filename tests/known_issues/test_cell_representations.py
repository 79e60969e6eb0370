"""A value has one meaning, also if the held-out table has the unusual representation."""

import numpy as np
import pytest

from fedauc.api import predict_table
from tests.client.support import create_basis_model
from tests.data.support import create_prefixed_table, fit_holdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hashed key is not in NFKC")
def test_held_out_value_with_a_compatibility_character_matches_its_expansion(tmp_path):
    trained, other = create_prefixed_table("㈱山田"), create_prefixed_table("(株)山田")
    model = create_basis_model(fit_holdout(tmp_path, trained).spec)
    np.testing.assert_array_equal(predict_table(model, other), predict_table(model, trained))
