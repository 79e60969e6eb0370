import pytest

from fedauc.errors import FedaucError
from fedauc.proxy_variables import find_environment_proxy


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


@pytest.mark.parametrize("value", ["socks5://user:secret@proxy:1080", "http://user:secret"])
def test_error_of_an_invalid_proxy_omits_its_password(monkeypatch, value):
    monkeypatch.setenv("HTTPS_PROXY", value)
    with pytest.raises(FedaucError, match="HTTPS_PROXY must") as error:
        find_environment_proxy("a.invalid")
    assert "secret" not in str(error.value) and error.value.__context__ is None
