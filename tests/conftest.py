import gc
import os
import re

import pytest
from threadpoolctl import threadpool_limits
from xxhash import xxh3_64_intdigest


def pytest_collection_finish():
    threadpool_limits(1, "blas")  # A seeded job's rounding errors depend on the thread count.
    gc.freeze()  # Each collection would otherwise visit every imported module, in 0.4 s.


@pytest.fixture(scope="module", autouse=True)
def collect_garbage():
    """Run a module's finalizers at its end, so that their warnings cannot fail a later module."""
    yield
    gc.collect()


@pytest.fixture(scope="session", autouse=True)
def fix_partition_seeds(tmp_path_factory):
    """A partition's sample depends on its path, so omit the directory that varies between runs."""
    prefix = re.compile(re.escape(bytes(tmp_path_factory.getbasetemp())) + rb"/[^/]+")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(
            "fedauc.member.partition_cache.xxh3_64_intdigest",
            lambda data: xxh3_64_intdigest(prefix.sub(b"", data)),
        )
        yield


@pytest.fixture(scope="module")
def s3_url(tmp_path_factory):
    """An archive URL on a running S3 server, with the format field `prefix`."""
    from testing import s3_server

    if not (s3_server.PROGRAM or os.environ.get("CI")):
        pytest.skip("SeaweedFS's `weed` is not on PATH")
    with s3_server.run_s3_server(tmp_path_factory.mktemp("s3")) as url:
        yield url


@pytest.fixture
def quick_s3_retries(monkeypatch):
    """Keep the number of retries, but shorten the delays between them."""
    monkeypatch.setattr("fedauc.data.storage.s3_settings.MIN_BACKOFF_MILLISECONDS", 1)
    monkeypatch.setattr("fedauc.data.storage.s3_settings.MAX_BACKOFF_MILLISECONDS", 2)
