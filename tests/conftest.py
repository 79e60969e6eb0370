import gc

import pytest
from threadpoolctl import threadpool_limits


def pytest_collection_finish():
    threadpool_limits(1, "blas")  # A seeded job's rounding errors depend on the thread count.
    gc.freeze()  # Each collection would otherwise visit every imported module, in 0.4 s.


@pytest.fixture(scope="module", autouse=True)
def collect_garbage():
    """Run a module's finalizers at its end, so that their warnings cannot fail a later module."""
    yield
    gc.collect()
