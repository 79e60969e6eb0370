"""Lists a bucket with ListObjectsV2. A listing is complete, or it raises `OSError`.

No library serves here. If a truncated page has no continuation token, Arrow requests the first page
forever, and obstore ends the listing. obstore also hangs after a fork, and refuses a key with `//`.
"""

import hashlib
import hmac
import re
import ssl
import urllib.request
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from functools import lru_cache, partial
from http.client import HTTPException
from typing import NamedTuple
from urllib.error import HTTPError
from urllib.parse import quote, unquote_plus, urlencode, urlsplit
from xml.etree import ElementTree

from fedauc.data.storage import s3_settings
from fedauc.data.storage.s3_settings import S3Settings

_EMPTY_SHA256 = hashlib.sha256().hexdigest()
_EPOCH = datetime.fromtimestamp(0, UTC)


class ListingError(OSError):
    def __init__(self, message: str, status: int | None = None) -> None:
        """`status` is None if no response arrived."""
        super().__init__(message)
        self.status = status


class ListedObject(NamedTuple):
    key: str  # That of a common prefix or a directory marker ends with `/`.
    size: int
    mtime_ns: int


def list_objects(
    settings: S3Settings, bucket: str, prefix: str, is_recursive: bool = True
) -> list[ListedObject]:
    query = {"list-type": "2", "prefix": prefix, "encoding-type": "url"}  # XML lacks some bytes.
    query |= {} if is_recursive else {"delimiter": "/"}
    objects: list[ListedObject] = []
    tokens = {""}
    while True:
        request = partial(_request_page, settings, bucket, query)
        page = s3_settings.retry_request(request, _is_transient)
        prefixes = page.iterfind("{*}CommonPrefixes/{*}Prefix")
        items = [ListedObject(item.text or "", 0, 0) for item in prefixes]
        items += map(_parse_object, page.iterfind("{*}Contents"))
        is_encoded = page.findtext("{*}EncodingType") == "url"
        objects += (x._replace(key=unquote_plus(x.key)) if is_encoded else x for x in items)
        if page.findtext("{*}IsTruncated", "").strip().lower() != "true":
            return objects
        if (token := page.findtext("{*}NextContinuationToken", "")) in tokens:
            raise ListingError("a truncated listing has no new NextContinuationToken", 200)
        tokens.add(token)
        query["continuation-token"] = token


def _parse_object(element: ElementTree.Element) -> ListedObject:
    key, size, time = (element.findtext(f"{{*}}{x}", "") for x in ("Key", "Size", "LastModified"))
    try:
        elapsed = datetime.fromisoformat(time) - _EPOCH
        return ListedObject(key, int(size), elapsed // timedelta(milliseconds=1) * 1_000_000)
    except (TypeError, ValueError):
        raise ListingError(
            f"a listed object has Size={size!r}, LastModified={time!r}", 200
        ) from None


def _is_transient(error: OSError) -> bool:
    status = error.status if isinstance(error, ListingError) else 0
    return status in (None, 408, 429) or status >= 500


def _request_page(settings: S3Settings, bucket: str, query: dict[str, str]) -> ElementTree.Element:
    endpoint = settings.resolve_endpoint().rstrip("/")
    url = f"{endpoint}/{bucket}?{urlencode(sorted(query.items()), quote_via=quote)}"
    request = urllib.request.Request(url)
    for name, value in _sign_request(settings, url, datetime.now(UTC)).items():
        request.add_unredirected_header(name, value)
    try:
        opener = _create_opener(settings.proxy_url, settings.authority_path)
        with opener.open(request, timeout=s3_settings.REQUEST_TIMEOUT_SECONDS) as response:
            page = ElementTree.fromstring(response.read())
    except HTTPError as error:
        body = ""
        with error, suppress(OSError, HTTPException):
            body = error.read().decode(errors="replace")
        text = ": ".join(re.findall("<(?:Code|Message)>([^<]*)", body))
        raise ListingError(f"a listing has status {error.code}: {text}", error.code) from None
    except (OSError, HTTPException, ElementTree.ParseError) as error:
        raise ListingError(f"cannot list the bucket: {error}") from None
    if not page.tag.endswith("ListBucketResult"):
        raise ListingError(f"the response to a listing is a {page.tag[:40]!r}", 200)
    return page


def _sign_request(settings: S3Settings, url: str, time: datetime) -> dict[str, str]:
    """Return the headers of AWS Signature Version 4 for a GET. The query must be canonical."""
    parts, credentials, stamp = urlsplit(url), dict(settings.credentials), f"{time:%Y%m%dT%H%M%SZ}"
    headers = {"host": parts.netloc, "x-amz-content-sha256": _EMPTY_SHA256, "x-amz-date": stamp}
    if token := credentials.get("session_token"):
        headers["x-amz-security-token"] = token
    names, scope = ";".join(headers), f"{stamp[:8]}/{settings.region}/s3/aws4_request"
    lines = [f"{name}:{value}" for name, value in headers.items()]
    request = "\n".join(["GET", parts.path, parts.query, *lines, "", names, _EMPTY_SHA256])
    text = f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"
    key = f"AWS4{credentials['secret_access_key']}".encode()
    for message in *scope.split("/"), text:
        key = hmac.digest(key, message.encode(), "sha256")
    credential = f"{credentials['access_key_id']}/{scope}"
    fields = f"Credential={credential}, SignedHeaders={names}, Signature={key.hex()}"
    return headers | {"authorization": f"AWS4-HMAC-SHA256 {fields}"}


@lru_cache(maxsize=16)
def _create_opener(
    proxy_url: str | None, authority_path: str | None
) -> urllib.request.OpenerDirector:
    proxies = dict.fromkeys(["http", "https"], proxy_url) if proxy_url else {}
    context = ssl.create_default_context(cafile=authority_path)
    return urllib.request.build_opener(
        urllib.request.ProxyHandler(proxies), urllib.request.HTTPSHandler(context=context)
    )
