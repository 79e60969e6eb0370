import pytest

from fedauc import api
from tests.client.bank import create_shared_model, draw_rows


@pytest.fixture(scope="session")
def shared_model(tmp_path_factory):
    return create_shared_model(tmp_path_factory.mktemp("shared"))


@pytest.fixture(scope="session")
def adapted_model(shared_model):
    return api.adapt_model(shared_model, draw_rows(1), amount_column="amount", fraud_rate=0.002)
