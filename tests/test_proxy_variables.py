import random
import string
from base64 import b64encode
from urllib.parse import quote, unquote, urlsplit

import pytest

from fedauc.data.storage.s3_settings import remove_credentials
from fedauc.errors import FedaucError
from fedauc.proxy_variables import find_environment_proxy, is_proxy_url


@pytest.fixture(autouse=True)
def clear_variables(monkeypatch):
    for name in "https_proxy", "no_proxy":
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("NO_PROXY", ".internal.invalid")


@pytest.mark.parametrize(
    ("value", "host", "expected"),
    [
        ("http://user:p%40ss@proxy:3128/", "a.invalid", "http://user:p%40ss@proxy:3128"),
        ("proxy:3128", "a.invalid", "http://proxy:3128"),
        ("https://[::1]", "a.invalid", "https://[::1]:443"),
        ("http://proxy", "127.invalid", "http://proxy:80"),
        ("http://proxy", "a.internal.invalid", None),
        ("http://proxy", "127.0.0.2", None),
        ("", "a.invalid", None),
    ],
)
def test_proxy_of_a_host(monkeypatch, value, host, expected):
    monkeypatch.setenv("HTTPS_PROXY", value)
    assert find_environment_proxy(host) == expected


@pytest.mark.parametrize(
    ("entries", "host", "is_excluded"),
    [
        ("a.invalid, 192.0.2.0/24", "192.0.2.7", True),
        ("192.0.2.1/24", "192.0.2.7", True),
        ("2001:db8::/32", "2001:db8::1", True),
        ("localhost, *", "a.invalid", True),
        ("192.0.2.0/25,::/0,a/b,", "192.0.2.200", False),
        ("0.0.0.0/0", "a.invalid", False),
    ],
)
def test_no_proxy_may_list_networks_and_a_wildcard(monkeypatch, entries, host, is_excluded):
    monkeypatch.setenv("HTTPS_PROXY", "http://proxy:3128")
    monkeypatch.setenv("NO_PROXY", entries)
    assert (find_environment_proxy(host) is None) == is_excluded


@pytest.mark.parametrize("value", ["socks5://user:secret@proxy:1080", "http://user:secret"])
def test_error_of_an_invalid_proxy_omits_its_password(monkeypatch, value):
    monkeypatch.setenv("HTTPS_PROXY", value)
    with pytest.raises(FedaucError, match="HTTPS_PROXY must") as error:
        find_environment_proxy("a.invalid")
    assert "secret" not in str(error.value) and error.value.__context__ is None


@pytest.mark.parametrize("scheme", ["", "http://"])
def test_password_of_any_characters_reaches_the_proxy_and_no_error(monkeypatch, scheme):
    generator, alphabet = random.Random(0), string.punctuation.replace("%", " ü1")
    for _ in range(300):
        password = "".join(generator.choices(alphabet, k=4)) + "secret"
        header = b64encode(f"user:{password}".encode()).decode()
        for spelling in password, quote(password, safe=""):
            monkeypatch.setenv("HTTPS_PROXY", text := f"{scheme}user:{spelling}@proxy:3128")
            url = urlsplit(proxy_url := find_environment_proxy("a.invalid"))
            assert (unquote(url.password), url.hostname, url.port) == (password, "proxy", 3128)
            assert is_proxy_url(proxy_url)
            assert not is_proxy_url(text) or urlsplit(text).hostname == "proxy"
            message = remove_credentials(OSError(f"{text} {proxy_url} Basic {header}"))
            assert "secret" not in message and header not in message
