"""Tables, outputs, Delta logs and the archive have the same store, route and retries."""

import datetime
import ipaddress
import itertools
import os
import ssl
import time
from base64 import b64encode

import numpy as np
import pyarrow as pa
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from fedauc.data.batches.selection import Selection
from fedauc.data.storage import s3_settings
from fedauc.data.storage.base import StorageError
from fedauc.data.storage.locations import parse_location
from fedauc.data.tables.reading import Dataset
from fedauc.deployment.archive_store import ArchiveStore, ArchiveStoreError
from testing.s3_proxy import run_s3_proxy
from testing.s3_server import ENVIRONMENT
from testing.stored_tables import DeltaDirectory, ParquetDirectory

STORE_ERRORS = StorageError, ArchiveStoreError
NUMBERS = itertools.count(1)
# This is 127.0.0.1, in a spelling to which the proxy variables apply.
PROXIED_HOST = "2130706433"


def read_table(url):
    (batch,) = Dataset(url, ["id"]).read_batches(Selection(["id"]))
    assert batch.cells["id"].to_pylist() == [7]


def write_output(url, content=b"output"):
    with parse_location(url).replace_file() as path:
        path.write_bytes(content)


def read_output(url):
    with parse_location(url).fetch_file() as path:
        return path.read_bytes()


def write_archive(url):
    assert ArchiveStore(url).create_object(next(NUMBERS), b"entry")


# By prefix: a use of the store, and a text in the target of one of its requests.
CLIENTS = {
    "parquet": (read_table, "rows.parquet"),
    "delta": (read_table, "00000.json"),
    "output": (write_output, "/output"),
    "archive": (write_archive, "entries"),
}
for_clients = pytest.mark.parametrize("prefix", CLIENTS)


@pytest.fixture(scope="module")
def endpoint(s3_url):
    for prefix, directory_type in ("parquet", ParquetDirectory), ("delta", DeltaDirectory):
        directory_type(s3_url.format(prefix=prefix)).write_day(1, pa.table({"id": [7]}))
    return s3_settings.parse_s3_url(s3_url).options["endpoint"]


@pytest.fixture
def proxy(endpoint, monkeypatch):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    with run_s3_proxy(endpoint) as proxy:
        yield proxy


def format_url(prefix, endpoint):
    return f"s3://archive/{prefix}?endpoint={endpoint}&region=us-east-1"


def use_store(prefix, endpoint):
    CLIENTS[prefix][0](format_url(prefix, endpoint))


def has_request(proxy, prefix):
    return any(CLIENTS[prefix][1] in item.target for item in proxy.exchanges)


@for_clients
@pytest.mark.parametrize("variable", [*s3_settings.ENDPOINT_VARIABLES, "AWS_PROXY_URL"])
def test_no_variable_overrides_the_endpoint_of_a_url(
    endpoint, proxy, monkeypatch, prefix, variable
):
    monkeypatch.setenv(variable, proxy.endpoint)
    use_store(prefix, endpoint)
    assert not proxy.exchanges


@pytest.mark.parametrize("variable", s3_settings.ENDPOINT_VARIABLES)
def test_variable_gives_the_endpoint_that_a_url_lacks(proxy, monkeypatch, variable):
    monkeypatch.setenv(variable, proxy.endpoint)
    assert s3_settings.read_s3_settings({}).endpoint == proxy.endpoint
    for prefix, (use_url, _) in CLIENTS.items():
        use_url(f"s3://archive/{prefix}?region=us-east-1")
        assert has_request(proxy, prefix)


@for_clients
@pytest.mark.parametrize(
    ("host", "excluded_host", "is_proxied"),
    [
        (PROXIED_HOST, "", True),
        (PROXIED_HOST, "127.0.0.0/8", True),
        (PROXIED_HOST, PROXIED_HOST, False),
        ("127.0.0.1", "", False),
    ],
)
def test_proxy_variables_select_one_route(
    endpoint, proxy, monkeypatch, prefix, host, excluded_host, is_proxied
):
    monkeypatch.setenv("HTTP_PROXY", proxy.endpoint)
    monkeypatch.setenv("NO_PROXY", excluded_host)
    use_store(prefix, endpoint.replace("127.0.0.1", host))
    assert has_request(proxy, prefix) == bool(proxy.exchanges) == is_proxied


def create_server_context(directory):
    """Write the certificate of its authority to authority.pem."""
    keys = {name: ec.generate_private_key(ec.SECP256R1()) for name in ("authority", "server")}
    names = {name: x509.Name.from_rfc4514_string(f"CN={name}") for name in keys}
    address, day = x509.IPAddress(ipaddress.ip_address("127.0.0.1")), datetime.timedelta(1)
    now, encoding = datetime.datetime.now(datetime.UTC), serialization.Encoding.PEM
    for name, extension in {
        "authority": x509.BasicConstraints(True, None),
        "server": x509.SubjectAlternativeName([address]),
    }.items():
        builder = x509.CertificateBuilder(
            names["authority"], names[name], keys[name].public_key(), 1, now - day, now + day
        )
        certificate = builder.add_extension(extension, False).sign(
            keys["authority"], hashes.SHA256()
        )
        (directory / f"{name}.pem").write_bytes(certificate.public_bytes(encoding))
    key_format = serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    (directory / "key.pem").write_bytes(keys["server"].private_bytes(encoding, *key_format))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "server.pem", directory / "key.pem")
    return context


@for_clients
def test_private_authority_comes_from_one_variable(
    endpoint, tmp_path, monkeypatch, quick_s3_retries, prefix
):
    monkeypatch.setenv("AWS_ALLOW_INVALID_CERTIFICATES", "true")
    with run_s3_proxy(endpoint, create_server_context(tmp_path)) as proxy:
        with pytest.raises(STORE_ERRORS):
            use_store(prefix, proxy.endpoint)
        monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "authority.pem"))
        use_store(prefix, proxy.endpoint)


@for_clients
@pytest.mark.parametrize(
    "refusal", [(429, "TooManyRequests"), (500, "InternalError"), (502, "X"), (503, "SlowDown")]
)
def test_transient_failure_is_retried(proxy, quick_s3_retries, prefix, refusal):
    refusals = [refusal] * 6

    def refuse_request(request):
        is_selected = CLIENTS[prefix][1] in request.target and request.method != "HEAD"
        return refusals.pop() if is_selected and refusals else None

    proxy.refuse_request = refuse_request
    use_store(prefix, proxy.endpoint)
    assert not refusals


@for_clients
def test_retries_have_a_backoff_and_end_in_a_plain_error(proxy, monkeypatch, prefix):
    monkeypatch.setattr(s3_settings, "MAX_BACKOFF_MILLISECONDS", 251)
    times = []

    def refuse_request(request):
        if CLIENTS[prefix][1] not in request.target or request.method == "HEAD":
            return None
        times.append(time.monotonic())
        return 429, "TooManyRequests"

    proxy.refuse_request = refuse_request
    with pytest.raises(STORE_ERRORS) as error:
        use_store(prefix, proxy.endpoint)
    assert times[-1] - times[0] >= 1.5 and str(error.value).isprintable()


@pytest.mark.parametrize("byte_count", [0, 1000, 21 << 20])
@pytest.mark.parametrize("refusal", [(403, "AccessDenied"), (400, "BadDigest"), (200, "Failed")])
def test_upload_succeeds_exactly_if_it_replaces_the_object(
    endpoint, proxy, quick_s3_retries, byte_count, refusal
):
    prefix, content = f"upload-{next(NUMBERS)}", np.random.default_rng(0).bytes(byte_count)
    url, proxy_url = format_url(prefix, endpoint), format_url(prefix, proxy.endpoint)
    write_output(proxy_url, content)
    assert read_output(url) == content

    def describe_request(request):
        return request.method, request.target.partition("uploadId")[0]

    requests = sorted(set(map(describe_request, proxy.exchanges)))
    assert requests
    for failed in requests:
        write_output(url, b"previous")
        proxy.refuse_request = lambda item, failed=failed: (
            refusal if describe_request(item) == failed else None
        )
        with pytest.raises(StorageError):
            write_output(proxy_url, content)
        assert read_output(url) == b"previous"


@pytest.mark.parametrize("byte_count", [0, 1000, 11 << 20])
def test_upload_has_no_chunked_encoding(proxy, byte_count):
    proxy.refuse_request = lambda item: (
        (501, "NotImplemented") if "chunked" in item.headers.get("content-encoding", "") else None
    )
    write_output(url := format_url("unchunked", proxy.endpoint), bytes(byte_count))
    assert read_output(url) == bytes(byte_count)


@pytest.mark.parametrize("failed_target", ["partNumber=1", "partNumber=6", "?uploadId"])
def test_failed_multipart_upload_is_aborted(proxy, failed_target):
    proxy.refuse_request = lambda item: (
        (403, "AccessDenied") if failed_target in item.target and item.method != "DELETE" else None
    )
    with pytest.raises(StorageError):
        write_output(format_url("aborted", proxy.endpoint), bytes(26 << 20))
    assert [item.method for item in proxy.exchanges].count("DELETE") == 1


@for_clients
@pytest.mark.parametrize("password", ["Example@Pass^word", "Example#Pass/word", "Example%40Pass"])
def test_proxy_gets_its_password_and_no_error_repeats_it(
    endpoint, proxy, monkeypatch, prefix, password
):
    header = b64encode(f"user:{password.replace('%40', '@')}".encode()).decode()
    monkeypatch.setenv("HTTP_PROXY", proxy.endpoint.replace("//", f"//user:{password}@"))
    proxy.refuse_request = lambda item: (
        None if item.headers.pop("proxy-authorization") == f"Basic {header}" else (407, "Wrong")
    )
    use_store(prefix, endpoint := endpoint.replace("127.0.0.1", PROXIED_HOST))
    proxy.refuse_request = lambda item: (
        (407, f"{password} {header}") if CLIENTS[prefix][1] in item.target else None
    )
    with pytest.raises(STORE_ERRORS, match="407") as error:
        use_store(prefix, endpoint)
    assert "Example" not in str(error.value) and header not in str(error.value)


@pytest.mark.parametrize(
    ("region", "domain"),
    [
        ("eu-west-1", "amazonaws.com"),
        ("us-gov-west-1", "amazonaws.com"),
        ("cn-north-1", "amazonaws.com.cn"),
        ("cn-northwest-1", "amazonaws.com.cn"),
        ("eusc-de-east-1", "amazonaws.eu"),
        ("us-iso-east-1", "c2s.ic.gov"),
        ("us-isob-east-1", "sc2s.sgov.gov"),
    ],
)
def test_region_selects_the_domain_of_its_partition(monkeypatch, region, domain):
    """This creates no client."""
    monkeypatch.setattr(os, "environ", dict(ENVIRONMENT))
    options = s3_settings.read_s3_settings({"region": region}).format_delta_options()
    assert options["aws_endpoint"] == f"https://s3.{region}.{domain}"


def test_endpoint_variable_with_credentials_is_refused_and_not_repeated(monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", "http://user:Example@127.0.0.1:1")
    with pytest.raises(OSError, match=r"must have the form https://HOST$"):
        s3_settings.read_s3_settings({})


def test_absent_object_is_a_plain_error(endpoint):
    with pytest.raises(FileNotFoundError, match=r"the object does not exist$"):
        read_output(format_url("absent", endpoint))


def test_request_of_a_forked_process_fails_instead_of_hanging(endpoint):
    read_table(url := format_url("parquet", endpoint))
    with pytest.MonkeyPatch.context() as patch, pytest.raises(StorageError, match="was forked"):
        patch.setattr(os, "getpid", lambda: -1)
        read_table(url)


def test_archive_sends_the_checksum_that_object_lock_requires(proxy):
    def refuse_request(request):
        has_checksum = any(name.startswith("x-amz-checksum-") for name in request.headers)
        return (400, "InvalidRequest") if request.method == "PUT" and not has_checksum else None

    proxy.refuse_request = refuse_request
    store = ArchiveStore(format_url("locked", proxy.endpoint))
    store.initialize("cluster")
    assert store.create_object(1, b"entry")
    store.replace_objects({1: bytes(11 << 20)})


@pytest.mark.parametrize("conflict_count", [1, 6, 100])
def test_conflict_is_not_an_existing_object(proxy, quick_s3_retries, conflict_count):
    store = ArchiveStore(format_url(f"conflict-{conflict_count}", proxy.endpoint))
    store.initialize("cluster")
    refusals = [(409, "ConditionalRequestConflict")] * conflict_count
    proxy.refuse_request = lambda item: (
        refusals.pop() if item.method == "PUT" and refusals else None
    )
    if conflict_count > s3_settings.MAX_RETRY_COUNT:
        with pytest.raises(ArchiveStoreError, match="status 409"):
            store.create_object(1, b"entry")
    else:
        assert store.create_object(1, b"entry") and not store.create_object(1, b"other")
        assert store.read_object(1) == b"entry"
