"""Every S3 request gets its endpoint, proxy, authority, credentials and retries from `S3Settings`.

deltalake reads Delta logs, and obstore sends all other requests. Both wrap `object_store`, which
also reads the environment, so each option that selects a store or a route is set explicitly.

A URL appears in records and logs, so it may hold no credentials, and no error here repeats it. No
library looks for other credentials, so `remove_credentials` knows all that an error can hold.
"""

import os
import random
import re
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple, TypeVar
from urllib.parse import parse_qsl, urlsplit

from fedauc.proxy_variables import find_environment_proxy, list_proxy_secrets

Result = TypeVar("Result")

CREDENTIAL_VARIABLES = {
    "access_key_id": "AWS_ACCESS_KEY_ID",
    "secret_access_key": "AWS_SECRET_ACCESS_KEY",
    "session_token": "AWS_SESSION_TOKEN",
}
# Each of these applies if the URL lacks the option. The first variable that is set counts.
ENDPOINT_VARIABLES = "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"
REGION_VARIABLES = "AWS_REGION", "AWS_DEFAULT_REGION"
DEFAULT_REGION = "us-east-1"
# By the prefix of a region's name, for Amazon's partitions with a domain other than amazonaws.com.
_AMAZON_DOMAINS = {
    "cn": "amazonaws.com.cn",
    "eusc-de": "amazonaws.eu",
    "eu-isoe": "cloud.adc-e.uk",
    "us-iso": "c2s.ic.gov",
    "us-isob": "sc2s.sgov.gov",
    "us-isof": "csp.hci.ic.gov",
}
CONNECT_TIMEOUT_SECONDS = 10
REQUEST_TIMEOUT_SECONDS = 60  # Also the time after which no retry starts.
MAX_RETRY_COUNT = 6
MIN_BACKOFF_MILLISECONDS, MAX_BACKOFF_MILLISECONDS = 250, 2000
URL_FORM = "s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME]"
# A `?` that no `name=` follows belongs to a glob.
_URL = re.compile(r"s3://([^/?]*)(.*?)(?:\?([\w-]{2,}=.*))?", re.DOTALL)


class S3Url(NamedTuple):
    bucket: str
    key: str
    options: dict[str, str]  # `endpoint` and `region`, if the URL has them.


@dataclass(frozen=True)
class S3Settings:
    endpoint: str
    region: str
    authority_path: str | None  # None selects the system's authorities.
    backoff_milliseconds: tuple[int, int]  # The minimum and the maximum.
    proxy_url: str | None = field(repr=False)
    credentials: tuple[tuple[str, str], ...] = field(repr=False)

    def format_store_options(self) -> dict[str, str]:
        """Return the options of `object_store`, the library below obstore and deltalake."""
        return {
            "aws_endpoint": self.endpoint,
            "aws_endpoint_url_s3": self.endpoint,
            "aws_region": self.region,
            "aws_virtual_hosted_style_request": "false",
            "aws_s3_express": "false",
            "aws_skip_signature": "false",
            "aws_conditional_put": "etag",
            "aws_checksum_algorithm": "sha256",  # A bucket with Object Lock requires a checksum.
        } | {f"aws_{key}": value for key, value in self.credentials}

    def format_client_options(self) -> dict[str, str]:
        """Return the HTTP options of `object_store`, which reads `SSL_CERT_FILE` itself."""
        return {
            "allow_http": "true",
            "allow_invalid_certificates": "false",
            "connect_timeout": f"{CONNECT_TIMEOUT_SECONDS}s",
            "timeout": f"{REQUEST_TIMEOUT_SECONDS}s",
            # Only a proxy that excludes every host makes it ignore the proxy variables.
            "proxy_url": self.proxy_url or self.endpoint,
            "proxy_excludes": "" if self.proxy_url else "*,0.0.0.0/0,::/0",
        }

    def format_delta_options(self) -> dict[str, str]:
        retry_options = {
            "max_retries": str(MAX_RETRY_COUNT),
            "retry_timeout": f"{REQUEST_TIMEOUT_SECONDS}s",
            "backoff_config.init_backoff": f"{self.backoff_milliseconds[0]}ms",
            "backoff_config.max_backoff": f"{self.backoff_milliseconds[1]}ms",
        }
        return self.format_store_options() | self.format_client_options() | retry_options


def parse_s3_url(text: str) -> S3Url:
    """Raise a `ValueError` whose message continues "the URL"."""
    form_error = ValueError(f"must have the form {URL_FORM}")
    if not (match := _URL.fullmatch(text)):
        raise form_error
    bucket, key, query = match.groups("")
    try:
        options = dict(parse_qsl(query, keep_blank_values=True, strict_parsing=True))
        endpoint = urlsplit(options.get("endpoint", "https://default"))
    except ValueError:
        raise form_error from None
    if "@" in bucket + endpoint.netloc or endpoint.query or {*options} - {"endpoint", "region"}:
        raise ValueError(
            "may hold no credentials, and no option but endpoint and region; set "
            "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment"
        )
    has_endpoint = endpoint.scheme in ("http", "https") and endpoint.netloc
    if not (re.fullmatch(r"[\w.-]+", bucket) and has_endpoint and key[:1] in ("", "/")):
        raise form_error
    return S3Url(bucket, key.strip("/"), options)


def read_credentials() -> dict[str, str]:
    credentials = {}
    for key, variable in CREDENTIAL_VARIABLES.items():
        if value := os.environ.get(variable):
            credentials[key] = value
        elif key != "session_token":
            raise OSError(f"the environment variable {variable} is not set")
    return credentials


def read_s3_settings(url_options: Mapping[str, str]) -> S3Settings:
    """`url_options` take precedence over the environment."""
    endpoint = url_options.get("endpoint") or _read_first_variable(ENDPOINT_VARIABLES)
    region = url_options.get("region") or _read_first_variable(REGION_VARIABLES) or DEFAULT_REGION
    domain = _AMAZON_DOMAINS.get(region.rsplit("-", 2)[0], "amazonaws.com")
    url = urlsplit(endpoint := endpoint or f"https://s3.{region}.{domain}")
    if url.scheme not in ("http", "https") or not url.hostname or "@" in endpoint:
        raise OSError(f"{' or '.join(ENDPOINT_VARIABLES)} must have the form https://HOST")
    return S3Settings(
        endpoint,
        region,
        os.environ.get("SSL_CERT_FILE") or None,
        (MIN_BACKOFF_MILLISECONDS, MAX_BACKOFF_MILLISECONDS),
        find_environment_proxy(url.hostname, url.scheme),
        tuple(read_credentials().items()),
    )


def retry_request(send: Callable[[], Result]) -> Result:
    """Apply the backoff of `object_store` to `BlockingIOError`."""
    deadline, delay = time.monotonic() + REQUEST_TIMEOUT_SECONDS, float(MIN_BACKOFF_MILLISECONDS)
    for _ in range(MAX_RETRY_COUNT):
        try:
            return send()
        except BlockingIOError:
            if time.monotonic() > deadline:
                raise
        time.sleep(delay / 1000)
        delay = min(random.uniform(MIN_BACKOFF_MILLISECONDS, 2 * delay), MAX_BACKOFF_MILLISECONDS)
    return send()


def remove_credentials(error: BaseException) -> str:
    """Return the error's text in one line. A server's response can repeat the credentials."""
    text = re.sub(r"\x1b\[[0-9;]*m", "", str(error))  # deltalake colours its messages.
    for variable in CREDENTIAL_VARIABLES.values():
        text = text.replace(os.environ.get(variable) or variable, variable)
    for secret in list_proxy_secrets():
        text = text.replace(secret, "***")
    return " ".join(text.partition("\n\nDebug source")[0].split())


def _read_first_variable(names: tuple[str, ...]) -> str | None:
    return next(filter(None, map(os.environ.get, names)), None)
