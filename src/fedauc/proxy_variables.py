"""The proxy variables apply to every host but a loopback address and those in `NO_PROXY`."""

import os
import re
from base64 import b64encode
from contextlib import suppress
from ipaddress import ip_address, ip_network
from urllib.parse import quote, unquote_to_bytes, urlsplit
from urllib.request import getproxies, proxy_bypass

from fedauc.errors import FedaucError

_DEFAULT_PORTS = {"http": 80, "https": 443}


def is_loopback_host(host: str) -> bool:
    return re.fullmatch(r"localhost|::1|127\.[0-9.]+", host) is not None


def is_proxy_url(text: str) -> bool:
    with suppress(ValueError):  # Its message can repeat a part of the password.
        url = urlsplit(text)
        is_unambiguous = url.netloc.count("@") == text.count("@")
        return bool(url.scheme in _DEFAULT_PORTS and url.hostname and url.port and is_unambiguous)
    return False


def find_environment_proxy(host: str, scheme: str = "https") -> str | None:
    """Return a URL with a scheme and a port. No error shows it, because it may hold a password."""
    text = getproxies().get(scheme)
    if not text or is_loopback_host(host) or _is_excluded_host(host):
        return None
    proxy_scheme, account, address = _split_proxy_url(text)
    with suppress(ValueError):
        url = urlsplit(f"{proxy_scheme}://{address}")
        if url.scheme in _DEFAULT_PORTS and url.hostname:
            prefix = ":".join(quote(part, safe="") for part in account) + "@" * bool(account)
            suffix = "" if url.port else f":{_DEFAULT_PORTS[url.scheme]}"
            return f"{url.scheme}://{prefix}{url.netloc.removesuffix(':')}{suffix}"
    raise FedaucError(
        f"{scheme.upper()}_PROXY must have the form http://[user:password@]host[:port]"
    )


def list_proxy_secrets() -> list[str]:
    """Return each form in which an error or a proxy's response can repeat a proxy's password."""
    secrets = []
    for _, account, _ in map(_split_proxy_url, getproxies().values()):
        if len(account) == 2 and (password := account[1]):
            header = b64encode(b":".join(account)).decode()
            secrets += [header, quote(password, safe=""), os.fsdecode(password)]
    return secrets


def _split_proxy_url(text: str) -> tuple[str, list[bytes], str]:
    """Return the scheme, the decoded user and password, and the rest.

    The account ends at the last `@`, so the password may hold any character without an encoding.
    """
    scheme = match[1] if (match := re.match(r"(\w+)://", text)) else "http"
    account, _, address = text.removeprefix(f"{scheme}://").rpartition("@")
    parts = os.fsencode(account).split(b":", 1) if account else []
    return scheme, list(map(unquote_to_bytes, parts)), address


def _is_excluded_host(host: str) -> bool:
    """`proxy_bypass` matches no CIDR network, and `*` only as the whole of `NO_PROXY`."""
    entries = [entry.strip() for entry in getproxies().get("no", "").split(",")]
    for entry in entries:
        with suppress(ValueError):
            if ip_address(host) in ip_network(entry, strict=False):
                return True
    return "*" in entries or bool(proxy_bypass(host))
