"""A PyTorch version that 0.3.0 committed. See journal/module-signature.md."""

from functools import partial

import numpy as np
import pytest

from fedauc.api import FedaucError, predict_table
from tests.client import test_modules
from tests.client.support import create_basis_model
from tests.client.test_modules import MODULE, SPEC, TABLE, Network


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.3.0 logged no parameter names")
def test_version_without_a_signature_keeps_its_scores_after_layers_are_reordered(monkeypatch):
    model = create_basis_model(SPEC, module=MODULE)  # Flat weights and no `module_signature`.
    expected = predict_table(model, TABLE, [MODULE])
    reordered_network = partial(Network, names=("output", "hidden"))
    monkeypatch.setattr(test_modules, "create_network", reordered_network)
    try:
        actual = predict_table(model, TABLE, [MODULE])
    except FedaucError:
        return  # A refusal is also correct.
    np.testing.assert_array_equal(actual, expected)
