"""The proxy variables apply to every host but a loopback address and those in `NO_PROXY`."""

import re
from contextlib import suppress
from ipaddress import ip_address, ip_network
from urllib.parse import urlsplit
from urllib.request import getproxies, proxy_bypass

from fedauc.errors import FedaucError

_DEFAULT_PORTS = {"http": 80, "https": 443}


def is_loopback_host(host: str) -> bool:
    return re.fullmatch(r"localhost|::1|127\.[0-9.]+", host) is not None


def find_environment_proxy(host: str, scheme: str = "https") -> str | None:
    """Return a URL with a scheme and a port. No error shows it, because it may hold a password."""
    text = getproxies().get(scheme)
    if not text or is_loopback_host(host) or _is_excluded_host(host):
        return None
    with suppress(ValueError):
        url = urlsplit(text if "://" in text else f"http://{text}")
        if url.scheme in _DEFAULT_PORTS and url.hostname:
            suffix = "" if url.port else f":{_DEFAULT_PORTS[url.scheme]}"
            return f"{url.scheme}://{url.netloc.removesuffix(':')}{suffix}"
    raise FedaucError(
        f"{scheme.upper()}_PROXY must have the form http://[user:password@]host[:port]"
    )


def _is_excluded_host(host: str) -> bool:
    """`proxy_bypass` matches no CIDR network, and `*` only as the whole of `NO_PROXY`."""
    entries = [entry.strip() for entry in getproxies().get("no", "").split(",")]
    for entry in entries:
        with suppress(ValueError):
            if ip_address(host) in ip_network(entry, strict=False):
                return True
    return "*" in entries or bool(proxy_bypass(host))
