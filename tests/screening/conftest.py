import pytest

from tests.screening.support import SmallConsortium


@pytest.fixture(scope="session")
def consortium(tmp_path_factory):
    return SmallConsortium(tmp_path_factory.mktemp("consortium"))
