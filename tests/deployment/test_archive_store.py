"""One contract for every kind of archive store."""

import re
import secrets
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import parse_qs, urlsplit

import pytest

from fedauc.deployment.archive_store import ArchiveStore, ArchiveStoreError, normalize_archive_url
from fedauc.simulation.cluster.local_cluster import reserve_port
from testing.s3_proxy import run_s3_proxy
from testing.s3_server import ENVIRONMENT


@pytest.fixture(params=["directory", "s3"])
def url(request, tmp_path):
    if request.param == "directory":
        return (tmp_path / "the archive").as_uri()
    return request.getfixturevalue("s3_url").format(prefix=f"tests/{secrets.token_hex(4)}")


@pytest.fixture
def store(url):
    store = ArchiveStore(url)
    store.initialize("cluster")
    return store


@pytest.fixture
def credentials(monkeypatch):
    for variable, value in (ENVIRONMENT | {"AWS_SESSION_TOKEN": "test-token"}).items():
        monkeypatch.setenv(variable, value)
    return ENVIRONMENT["AWS_ACCESS_KEY_ID"], ENVIRONMENT["AWS_SECRET_ACCESS_KEY"], "test-token"


def format_loopback_url(port):
    return f"s3://archive?endpoint=http://127.0.0.1:{port}&region=us-east-1"


@contextmanager
def serve_status(status):
    """Yield the URL of a server that answers each PUT with `status` and the request's headers."""

    class Handler(BaseHTTPRequestHandler):
        def do_PUT(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            body = f"{self.headers['x-amz-security-token']} {self.headers['Authorization']}"
            self.send_response_only(status)
            self.send_header("ETag", "1")
            self.end_headers()
            self.wfile.write(body.encode())

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield format_loopback_url(server.server_port)
        finally:
            server.shutdown()


@pytest.mark.parametrize("byte_count", [0, 1, 100_000, 16 << 20])
def test_created_object_is_read_by_another_client_and_never_replaced(store, url, byte_count):
    content, other = secrets.token_bytes(byte_count), ArchiveStore(url)
    assert (other.has_object(7), other.read_object(7)) == (False, None)
    assert store.create_object(7, content)
    assert not other.create_object(7, b"other") and not store.create_object(7, content)
    assert (other.has_object(7), other.read_object(7)) == (True, content)
    assert not other.has_object(70)


def test_replaced_objects_leave_no_gap(store, url):
    for index in 1, 2, 3:
        store.create_object(index, b"row")
    store.replace_objects({2: b"tombstone", 0: b"progress"})
    contents = list(map(ArchiveStore(url).read_object, range(4)))
    assert contents == [b"progress", b"row", b"tombstone", b"row"]
    store.check_completeness()


def test_replacement_removes_the_copy_that_a_crashed_writer_has_left(tmp_path):
    (store := ArchiveStore(str(tmp_path))).initialize("cluster")
    store.create_object(1, b"row")
    for index in 1, 2:
        (tmp_path / f"entries/.{index:016d}.ab.tmp").write_bytes(b"row")
    store.replace_objects({1: b"tombstone"})
    paths = [path for path in (tmp_path / "entries").iterdir() if path.read_bytes() == b"row"]
    assert [path.name for path in paths] == [f".{2:016d}.ab.tmp"]


def test_replacement_removes_temporary_files_of_reused_and_of_lost_indexes(tmp_path):
    (store := ArchiveStore(str(tmp_path))).initialize("cluster")
    store.create_object(1, b"generation")
    for index in 1, 9:
        (tmp_path / f"entries/.{index:016d}.ab.tmp").write_bytes(b"row")
    store.replace_objects({0: b"progress"})
    assert not list((tmp_path / "entries").glob(".*"))


def test_one_of_several_concurrent_writers_creates_each_object(store, url):
    writers, barrier = [ArchiveStore(url) for _ in range(4)], threading.Barrier(4, timeout=120)
    object_count = 1 if url.startswith("s3") else 50  # SeaweedFS polls a held lock once a second.

    def create_objects(writer_index):
        results = []
        for index in range(1, object_count + 1):
            barrier.wait()
            results.append(writers[writer_index].create_object(index, bytes([writer_index]) * 9999))
        return results

    with ThreadPoolExecutor(4) as executor:
        results_by_writer = list(executor.map(create_objects, range(4)))
    for index, results in enumerate(zip(*results_by_writer, strict=True), 1):
        assert results.count(True) == 1
        assert store.read_object(index) == bytes([results.index(True)]) * 9999


def test_every_gap_before_the_last_entry_is_named(store):
    store.check_completeness()
    store.create_object(12, b"entry")
    for index in range(1, 12):
        with pytest.raises(ArchiveStoreError, match=f"up to 12, but lacks entries/{index:016d}"):
            store.check_completeness()
        store.create_object(index, b"entry")
    store.check_completeness()


@contextmanager
def run_archive_proxy(s3_url, indexes):
    """Yield a proxy, and a store behind it that has objects at `indexes`."""
    url = s3_url.format(prefix=f"tests/{secrets.token_hex(4)}")
    endpoint = parse_qs(urlsplit(url).query)["endpoint"][0]
    with run_s3_proxy(endpoint) as proxy:
        (store := ArchiveStore(url.replace(endpoint, proxy.endpoint))).initialize("cluster")
        for index in indexes:
            store.create_object(index, b"entry")
        yield proxy, store


def truncate_listing(exchange, page_size):
    """Keep the first `page_size` objects of a listing, and add no continuation token."""
    if not exchange.is_listing:
        return exchange
    body = exchange.body
    for item in re.findall(b"<Contents>.*?</Contents>", body)[page_size:]:
        body = body.replace(item, b"").replace(b"<IsTruncated>false", b"<IsTruncated>true")
    return exchange._replace(body=body)


@pytest.mark.parametrize("page_size", [1, 4, 5])
def test_listing_that_is_truncated_without_a_token_hides_no_entry(s3_url, page_size):
    with run_archive_proxy(s3_url, [*range(1, 6), *range(7, 13)]) as (proxy, store):
        proxy.change_response = partial(truncate_listing, page_size=page_size)
        assert store.find_listed_end() == 12
        with pytest.raises(ArchiveStoreError, match=f"up to 12, but lacks entries/{6:016d}"):
            store.check_completeness()


def test_listing_ends_although_an_entry_is_created_after_each_request(s3_url):
    def create_entry(exchange):
        if exchange.is_listing and (index := next(indexes, None)):
            store.create_object(index, b"entry")
        return exchange

    indexes = iter(range(4, 50))
    with run_archive_proxy(s3_url, range(1, 4)) as (proxy, store):
        proxy.change_response = create_entry
        assert 3 <= store.find_listed_end() < 10


def test_initialization_is_repeatable_and_bound_to_one_cluster(store, url, tmp_path):
    token = store.read_token("cluster")
    assert ArchiveStore(url).initialize("cluster") == token
    assert ArchiveStore(str(tmp_path / "other")).initialize("cluster") != token
    with pytest.raises(ArchiveStoreError, match="belongs to cluster 'cluster', not to 'other'"):
        store.initialize("other")


def test_uninitialized_location_is_an_error_and_not_an_empty_archive(url):
    store = ArchiveStore(url)
    for method in store.read_object, store.has_object:
        with pytest.raises(ArchiveStoreError, match="check the URL and any mount"):
            method(1)


def test_empty_mount_point_accepts_no_object(tmp_path):
    with pytest.raises(ArchiveStoreError, match="No such file"):
        ArchiveStore(str(tmp_path)).create_object(1, b"entry")
    assert not list(tmp_path.iterdir())


def test_wrong_secret_is_an_error_and_not_an_absent_object(s3_url, monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret")
    store = ArchiveStore(s3_url.format(prefix="readiness"))
    for call in store.read_object, store.has_object, lambda index: store.create_object(index, b""):
        with pytest.raises(ArchiveStoreError, match="403"):
            call(1)


def test_unreachable_server_is_an_error_and_not_an_absent_object(credentials):
    with ExitStack() as stack, pytest.raises(ArchiveStoreError, match="error sending request"):
        ArchiveStore(format_loopback_url(reserve_port(stack))).read_object(1)


def test_store_that_overwrites_objects_is_refused(credentials):
    with serve_status(200) as url, pytest.raises(ArchiveStoreError, match="ignores If-None-Match"):
        ArchiveStore(url).initialize("cluster")


def test_error_omits_the_credentials_that_the_server_repeats(credentials):
    with serve_status(400) as url, pytest.raises(ArchiveStoreError) as error:
        ArchiveStore(url).create_object(1, b"entry")
    text = "".join(traceback.format_exception(error.value))
    assert "AWS_SESSION_TOKEN" in text and "Credential=AWS_ACCESS_KEY_ID" in text
    assert not [value for value in credentials if value in text]


def test_missing_credentials_are_named_before_any_request(credentials, monkeypatch):
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    with serve_status(200) as url, pytest.raises(ArchiveStoreError, match="ACCESS_KEY is not set"):
        ArchiveStore(url)


@pytest.mark.parametrize(
    "text",
    [
        "s3://key:secret@bucket/prefix",
        "s3://key:secret/more@bucket/prefix",
        "s3://bucket?secret_access_key=secret",
        "s3://bucket?endpoint=https://key:secret@127.0.0.1",
        "s3://bucket?endpoint=secret",
        "s3://bucket?secret",
        "s3://bucket#secret",
        "s3:///secret",
        "s3://[secret",
        "gs://secret",
        "file://secret/directory",
        "relative/secret",
        "",
    ],
)
def test_invalid_url_is_refused_without_repeating_it(text):
    with pytest.raises(ArchiveStoreError, match="the archive URL") as error:
        normalize_archive_url(text)
    assert "secret" not in str(error.value)
