import pytest

from tests.transport.support import Network


@pytest.fixture
def network(tmp_path):
    return Network(tmp_path)
