"""See journal/bugs/rounds/module-signature.md."""

from contextlib import suppress
from functools import partial

import pytest

from fedauc.api import FedaucError, load_model, predict_table, save_model
from tests.client import torch_network
from tests.client.support import create_basis_model
from tests.client.torch_network import MODULE, SPEC, TABLE, Network


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file has no parameter names")
def test_flat_file_keeps_its_scores_or_is_refused_after_a_reordering(tmp_path, monkeypatch):
    save_model(create_basis_model(SPEC, module=MODULE), path := tmp_path / "model")
    expected = predict_table(load_model(path), TABLE, [MODULE])
    create_reordered = partial(Network, names=("output", "hidden"))
    monkeypatch.setattr(torch_network, "create_network", create_reordered)
    with suppress(FedaucError):
        assert predict_table(load_model(path), TABLE, [MODULE]) == pytest.approx(expected)
